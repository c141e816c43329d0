# promtool test rules alerts_test.yml. In each story the alert first keeps quiet, and then fires.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: One monitor that is cut off is no outage, but two are
    interval: 15s
    input_series:
      - series: 'tidelock_probe_success{cluster_id="c",instance="a"}'
        values: 0x20
      - series: 'tidelock_probe_success{cluster_id="c",instance="b"}'
        values: 1x8 0x12
    promql_expr_test:
      - expr: &TidelockNotServing count by (cluster_id) (ALERTS{alertname="TidelockNotServing",alertstate="firing"})
        eval_time: 2m
      - expr: *TidelockNotServing
        eval_time: 3m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: Four voters of five can spare one, and three cannot
    interval: 15s
    input_series:
      - series: 'tidelock_voters{cluster_id="c"}'
        values: 4x12 3x12
      - series: 'tidelock_majority{cluster_id="c"}'
        values: 3x25
    promql_expr_test:
      - expr: &TidelockNoVoteToSpare count by (cluster_id) (ALERTS{alertname="TidelockNoVoteToSpare",alertstate="firing"})
        eval_time: 3m
      - expr: *TidelockNoVoteToSpare
        eval_time: 5m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: A standby that is soon replaced is no news
    interval: 15s
    input_series:
      - series: 'tidelock_up{cluster_id="c",role="sequencer",server="sequencer-0"}'
        values: 1x40
      - series: 'tidelock_up{cluster_id="c",role="sequencer",server="sequencer-1"}'
        values: 1 0 0 0 1x8 0x20
    promql_expr_test:
      - expr: &TidelockNoStandby count by (cluster_id) (ALERTS{alertname="TidelockNoStandby",alertstate="firing"})
        eval_time: 2m30s
      - expr: *TidelockNoStandby
        eval_time: 6m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: A standby that could not take over is none
    interval: 15s
    input_series:
      - series: 'tidelock_up{cluster_id="c",role="sequencer",server="sequencer-0"}'
        values: 1x30
      - series: 'tidelock_up{cluster_id="c",role="sequencer",server="sequencer-1"}'
        values: 1x30
      - series: 'tidelock_sequencer_ready{cluster_id="c",role="sequencer",server="sequencer-1"}'
        values: 1x8 0x22
    promql_expr_test:
      - expr: *TidelockNoStandby
        eval_time: 2m30s
      - expr: *TidelockNoStandby
        eval_time: 6m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: One monitor is enough
    interval: 15s
    input_series:
      - series: 'up{job="tidelock",instance="a"}'
        values: 0x30
      - series: 'up{job="tidelock",instance="b"}'
        values: 1x12 0x18
    promql_expr_test:
      - expr: &TidelockUnmonitored count(ALERTS{alertname="TidelockUnmonitored",alertstate="firing"})
        eval_time: 3m
      - expr: *TidelockUnmonitored
        eval_time: 5m
        exp_samples: [{labels: '{}', value: 1}]

  - name: A server gets two minutes to restart
    interval: 15s
    input_series:
      - series: 'tidelock_up{cluster_id="c",server="replica-3"}'
        values: 0x20
      - series: 'tidelock_up{cluster_id="c",server="replica-4"}'
        values: 1x20
    promql_expr_test:
      - expr: &TidelockServerSilent count by (server) (ALERTS{alertname="TidelockServerSilent",alertstate="firing"})
        eval_time: 1m
      - expr: *TidelockServerSilent
        eval_time: 3m
        exp_samples: [{labels: '{server="replica-3"}', value: 1}]

  - name: No replica is blamed for not voting during an outage
    interval: 15s
    input_series:
      - series: 'tidelock_replica_voting{cluster_id="c",server="replica-3"}'
        values: 0x60
      - series: 'tidelock_serving{cluster_id="c"}'
        values: 0x28 1x32
    promql_expr_test:
      - expr: &TidelockReplicaNotVoting count by (server) (ALERTS{alertname="TidelockReplicaNotVoting",alertstate="firing"})
        eval_time: 7m
      - expr: *TidelockReplicaNotVoting
        eval_time: 13m
        exp_samples: [{labels: '{server="replica-3"}', value: 1}]

  - name: A rolling restart is not flapping
    interval: 15s
    input_series:
      - series: 'tidelock_view{cluster_id="c"}'
        values: 1+1x7 8x20 9+1x10
    promql_expr_test:
      - expr: &TidelockFrequentFailovers count by (cluster_id) (ALERTS{alertname="TidelockFrequentFailovers",alertstate="firing"})
        eval_time: 5m
      - expr: *TidelockFrequentFailovers
        eval_time: 9m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: Half a percent of slow calls is well, and five percent is not
    interval: 15s
    input_series:
      - series: 'tidelock_request_duration_seconds_bucket{cluster_id="c",le="0.05"}'
        values: 0+995x28 28810+950x32
      - series: 'tidelock_request_duration_seconds_bucket{cluster_id="c",le="0.1"}'
        values: 0+1000x61
      - series: 'tidelock_request_duration_seconds_bucket{cluster_id="c",le="+Inf"}'
        values: 0+1000x61
    promql_expr_test:
      - expr: &TidelockSlow count by (cluster_id) (ALERTS{alertname="TidelockSlow",alertstate="firing"})
        eval_time: 7m
      - expr: *TidelockSlow
        eval_time: 14m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: A burst of refusals is not overload, but a steady sum over the proxies is
    interval: 15s
    input_series:
      - series: 'tidelock_calls_refused_total{cluster_id="c",server="proxy-0"}'
        values: 0 50000x12 51000+1000x20
      - series: 'tidelock_calls_refused_total{cluster_id="c",server="proxy-1"}'
        values: 0x13 1000+1000x20
    promql_expr_test:
      - expr: &TidelockOverloaded count by (cluster_id) (ALERTS{alertname="TidelockOverloaded",alertstate="firing"})
        eval_time: 3m
      - expr: *TidelockOverloaded
        eval_time: 7m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: A principal that stays over its rate, summed over the proxies, pages
    interval: 15s
    input_series:
      - series: 'tidelock_calls_over_rate_total{cluster_id="c",server="proxy-0"}'
        values: 0+15x28 520+100x32
      - series: 'tidelock_calls_over_rate_total{cluster_id="c",server="proxy-1"}'
        values: 0+15x28 520+100x32
    promql_expr_test:
      - expr: &TidelockPrincipalOverRate count by (cluster_id) (ALERTS{alertname="TidelockPrincipalOverRate",alertstate="firing",severity="page"})
        eval_time: 7m
      - expr: *TidelockPrincipalOverRate
        eval_time: 14m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: One percent of loss is expected, and ten is not
    interval: 15s
    input_series:
      - series: 'tidelock_events_total{cluster_id="c",server="sequencer-0",event="requests_stamped"}'
        values: 0+1000000x61
      - series: 'tidelock_events_total{cluster_id="c",server="replica-0",event="leader_gaps"}'
        values: 0+10000x61
      - series: 'tidelock_events_total{cluster_id="c",server="replica-1",event="follower_gaps"}'
        values: 0+10000x28 380000+100000x32
    promql_expr_test:
      - expr: &TidelockHeavyLoss count by (server) (ALERTS{alertname="TidelockHeavyLoss",alertstate="firing"})
        eval_time: 7m
      - expr: *TidelockHeavyLoss
        eval_time: 14m
        exp_samples: [{labels: '{server="replica-1"}', value: 1}]

  - name: Each principal is held against its own quota
    interval: 15s
    input_series:
      - series: 'tidelock_principal_quota_used{cluster_id="c",principal="batch",quota="leases"}'
        values: 10x28 90x32
      - series: 'tidelock_principal_quota_limit{cluster_id="c",principal="batch",quota="leases"}'
        values: 100x61
    promql_expr_test:
      - expr: &TidelockQuotaNearlyUsed count by (principal) (ALERTS{alertname="TidelockQuotaNearlyUsed",alertstate="firing"})
        eval_time: 7m
      - expr: *TidelockQuotaNearlyUsed
        eval_time: 14m
        exp_samples: [{labels: '{principal="batch"}', value: 1}]

  - name: A fleet that always lets its leases expire is no mass expiry, but a sudden half of them is
    interval: 15s
    input_series:
      - series: 'tidelock_lease_expiries_total{cluster_id="c"}'
        values: 0+100x280 33000+100x8
      - series: 'tidelock_table_entries{cluster_id="c",table="leases"}'
        values: 10000x289
    promql_expr_test:
      - expr: &TidelockMassExpiry count by (cluster_id) (ALERTS{alertname="TidelockMassExpiry",alertstate="firing"})
        eval_time: 69m
      - expr: *TidelockMassExpiry
        eval_time: 71m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: Each table is held against its own capacity
    interval: 15s
    input_series:
      - series: 'tidelock_table_entries{cluster_id="c",table="leases"}'
        values: 900x61
      - series: 'tidelock_table_capacity{cluster_id="c",table="leases"}'
        values: 3000x61
      - series: 'tidelock_table_entries{cluster_id="c",table="waiters"}'
        values: 100x28 190x32
      - series: 'tidelock_table_capacity{cluster_id="c",table="waiters"}'
        values: 200x61
    promql_expr_test:
      - expr: &TidelockNearlyFull count by (table) (ALERTS{alertname="TidelockNearlyFull",alertstate="firing"})
        eval_time: 7m
      - expr: *TidelockNearlyFull
        eval_time: 14m
        exp_samples: [{labels: '{table="waiters"}', value: 1}]

  - name: A key rotation gets a quarter of an hour
    interval: 15s
    input_series:
      - series: 'tidelock_config_matches{cluster_id="c",server="replica-2"}'
        values: 1x70
      - series: 'tidelock_keys_match{cluster_id="c",server="replica-2"}'
        values: 0x70
    promql_expr_test:
      - expr: &TidelockServersDisagree count by (server) (ALERTS{alertname="TidelockServersDisagree",alertstate="firing"})
        eval_time: 14m
      - expr: *TidelockServersDisagree
        eval_time: 16m
        exp_samples: [{labels: '{server="replica-2"}', value: 1}]

  - name: A journal may be over half full now and then, but not on average
    interval: 15s
    input_series:
      - series: 'tidelock_replica_journal_bytes{cluster_id="c",server="replica-0"}'
        values: 30x19 60 30x19 60x60
      - series: 'tidelock_replica_journal_bound_bytes{cluster_id="c",server="replica-0"}'
        values: 100x101
    promql_expr_test:
      - expr: &TidelockJournalFilling count by (server) (ALERTS{alertname="TidelockJournalFilling",alertstate="firing"})
        eval_time: 11m
      - expr: *TidelockJournalFilling
        eval_time: 20m
        exp_samples: [{labels: '{server="replica-0"}', value: 1}]

  - name: A volume is short of space, or something else fills it, but a journal may grow
    interval: 1m
    input_series:
      - series: 'tidelock_replica_volume_free_bytes{cluster_id="c",server="replica-0"}'
        values: 1000x480
      - series: 'tidelock_replica_volume_wanted_bytes{cluster_id="c",server="replica-0"}'
        values: 2000x480
      - series: 'tidelock_replica_volume_free_bytes{cluster_id="c",server="replica-1"}'
        values: 20000-10x480
      - series: 'tidelock_replica_volume_wanted_bytes{cluster_id="c",server="replica-1"}'
        values: 2000x480
      - series: 'tidelock_replica_volume_free_bytes{cluster_id="c",server="replica-2"}'
        values: 2500-2x480
      - series: 'tidelock_replica_volume_wanted_bytes{cluster_id="c",server="replica-2"}'
        values: 2000-2x480
    promql_expr_test:
      - expr: &TidelockVolumeFilling count by (server) (ALERTS{alertname="TidelockVolumeFilling",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{server="replica-0"}', value: 1}]
      - expr: *TidelockVolumeFilling
        eval_time: 7h
        exp_samples: [{labels: '{server="replica-0"}', value: 1}, {labels: '{server="replica-1"}', value: 1}]

  - name: Duplicates are ordinary, and forgeries are not
    interval: 15s
    input_series:
      - series: 'tidelock_dropped_datagrams_total{cluster_id="c",server="sequencer-0",cause="replayed"}'
        values: 0+9000x61
      - series: 'tidelock_dropped_datagrams_total{cluster_id="c",server="sequencer-0",cause="forged"}'
        values: 0x28 0+9000x32
    promql_expr_test:
      - expr: &TidelockStrangers count by (cause) (ALERTS{alertname="TidelockStrangers",alertstate="firing"})
        eval_time: 7m
      - expr: *TidelockStrangers
        eval_time: 14m
        exp_samples: [{labels: '{cause="forged"}', value: 1}]

  - name: One doubted clock is worth a look
    interval: 15s
    input_series:
      - series: 'tidelock_session_changes_total{cluster_id="c",server="replica-0",reason="sequencer_clock"}'
        values: 0x12 1x12
    promql_expr_test:
      - expr: &TidelockSequencerClock count by (cluster_id) (ALERTS{alertname="TidelockSequencerClock",alertstate="firing"})
        eval_time: 3m
      - expr: *TidelockSequencerClock
        eval_time: 4m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: Half of the proxies are enough, and a cluster need have none
    interval: 15s
    input_series:
      - series: 'tidelock_proxies_listed{cluster_id="c"}'
        values: 4x25
      - series: 'tidelock_proxies_in_service{cluster_id="c"}'
        values: 2x12 1x12
      - series: 'tidelock_serving{cluster_id="c"}'
        values: 1x25
      - series: 'tidelock_proxies_listed{cluster_id="small"}'
        values: 0x25
      - series: 'tidelock_proxies_in_service{cluster_id="small"}'
        values: 0x25
      - series: 'tidelock_serving{cluster_id="small"}'
        values: 1x25
    promql_expr_test:
      - expr: &TidelockFewProxies count by (cluster_id) (ALERTS{alertname="TidelockFewProxies",alertstate="firing"})
        eval_time: 3m
      - expr: *TidelockFewProxies
        eval_time: 5m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: No frontend is blamed for stalling during an outage
    interval: 15s
    input_series:
      - series: 'tidelock_frontend_in_service{cluster_id="c",server="proxy-3"}'
        values: 0x40
      - series: 'tidelock_serving{cluster_id="c"}'
        values: 0x20 1x20
    promql_expr_test:
      - expr: &TidelockFrontendStalled count by (server) (ALERTS{alertname="TidelockFrontendStalled",alertstate="firing"})
        eval_time: 5m
      - expr: *TidelockFrontendStalled
        eval_time: 8m
        exp_samples: [{labels: '{server="proxy-3"}', value: 1}]

  - name: A new proxy's entry gets a quarter of an hour to reach the monitors
    interval: 15s
    input_series:
      - series: 'tidelock_proxies_unlisted{cluster_id="c"}'
        values: 1x70
    promql_expr_test:
      - expr: &TidelockUnlistedProxy count by (cluster_id) (ALERTS{alertname="TidelockUnlistedProxy",alertstate="firing"})
        eval_time: 14m
      - expr: *TidelockUnlistedProxy
        eval_time: 16m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: One mismatch of fingerprints is enough
    interval: 15s
    input_series:
      - series: 'tidelock_fingerprint_mismatches_total{cluster_id="c",server="replica-1"}'
        values: 0x8 1x8
    promql_expr_test:
      - expr: &TidelockDiverged count by (cluster_id) (ALERTS{alertname="TidelockDiverged",alertstate="firing"})
        eval_time: 2m
      - expr: *TidelockDiverged
        eval_time: 4m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: A minute of doubt is no alarm, but doubt that keeps coming back is
    interval: 15s
    input_series:
      - series: 'tidelock_sequencer_slows_lease_time{cluster_id="brief",server="sequencer-0"}'
        values: 0x4 1x4 0x15
      - series: 'tidelock_sequencer_slows_lease_time{cluster_id="c",server="sequencer-0"}'
        values: 1x3 0 1x3 0 1x3 0 1x3 0 1x4
    promql_expr_test:
      - expr: &TidelockInDoubt count by (cluster_id) (ALERTS{alertname="TidelockInDoubt",alertstate="firing"})
        eval_time: 2m
      - expr: *TidelockInDoubt
        eval_time: 5m
        exp_samples: [{labels: '{cluster_id="c"}', value: 1}]

  - name: A restart puts a zone at risk only briefly
    interval: 1m
    input_series:
      - series: 'tidelock_survives_zone_loss{cluster_id="c",zone="a"}'
        values: 0x20
      - series: 'tidelock_survives_zone_loss{cluster_id="c",zone="b"}'
        values: 0x5 1x14
      - series: 'tidelock_serving{cluster_id="c"}'
        values: 1x20
    promql_expr_test:
      - expr: &TidelockZoneAtRisk count by (zone) (ALERTS{alertname="TidelockZoneAtRisk",alertstate="firing"})
        eval_time: 14m
      - expr: *TidelockZoneAtRisk
        eval_time: 16m
        exp_samples: [{labels: '{zone="a"}', value: 1}]
