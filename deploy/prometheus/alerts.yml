# Each alert has an entry in docs/runbook.md, and a test in alerts_test.yml. The rules take the
# `max` over monitors, so you may scrape several for one cluster.
groups:
  - name: tidelock
    rules:
      - alert: TidelockNotServing
        expr: max by (cluster_id) (tidelock_probe_success) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cluster_id }} answers no requests."
          runbook: docs/runbook.md#tidelocknotserving

      - alert: TidelockNoVoteToSpare
        expr: max by (cluster_id) (tidelock_voters) == max by (cluster_id) (tidelock_majority)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "One more failed replica would stop {{ $labels.cluster_id }}."
          runbook: docs/runbook.md#tidelocknovotetospare

      - alert: TidelockNoStandby
        expr: |
          count by (cluster_id) (max by (cluster_id, server) (tidelock_up{role="sequencer"}) == 1
            unless max by (cluster_id, server) (tidelock_sequencer_ready) == 0) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "If its one sequencer's machine fails, {{ $labels.cluster_id }} stops."
          runbook: docs/runbook.md#tidelocknostandby

      - alert: TidelockFewProxies
        expr: |
          2 * max by (cluster_id) (tidelock_proxies_in_service) < max by (cluster_id) (tidelock_proxies_listed)
          and on (cluster_id) tidelock_serving == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Fewer than half of the proxies of {{ $labels.cluster_id }} are in service."
          runbook: docs/runbook.md#tidelockfewproxies

      - alert: TidelockUnmonitored
        expr: absent(up{job="tidelock"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No monitor can be scraped, so no other alert can fire."
          runbook: docs/runbook.md#tidelockunmonitored

      - alert: TidelockDiverged
        expr: max by (cluster_id) (increase(tidelock_fingerprint_mismatches_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: "Two replicas of {{ $labels.cluster_id }} have had different states for one log."
          runbook: docs/runbook.md#tidelockdiverged

      - alert: TidelockInDoubt
        expr: max by (cluster_id) (avg_over_time(tidelock_sequencer_slows_lease_time[2m])) > 0.5
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster_id }} doubts that it hears all holders, so leases pass on late."
          runbook: docs/runbook.md#tidelockindoubt

      - alert: TidelockZoneAtRisk
        expr: |
          max by (cluster_id, zone) (tidelock_survives_zone_loss) == 0
          and on (cluster_id) tidelock_serving == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The loss of zone {{ $labels.zone }} would stop {{ $labels.cluster_id }}."
          runbook: docs/runbook.md#tidelockzoneatrisk

      - alert: TidelockServerSilent
        expr: max by (cluster_id, server) (tidelock_up) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} does not answer."
          runbook: docs/runbook.md#tidelockserversilent

      - alert: TidelockReplicaNotVoting
        expr: |
          max by (cluster_id, server) (tidelock_replica_voting) == 0
          and on (cluster_id) tidelock_serving == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} is running but does not vote."
          runbook: docs/runbook.md#tidelockreplicanotvoting

      - alert: TidelockFrontendStalled
        expr: |
          max by (cluster_id, server) (tidelock_frontend_in_service) == 0
          and on (cluster_id) tidelock_serving == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} is running but cannot serve clients."
          runbook: docs/runbook.md#tidelockfrontendstalled

      - alert: TidelockUnlistedProxy
        expr: max by (cluster_id) (tidelock_proxies_unlisted) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A proxy of {{ $labels.cluster_id }} is not in the monitor's configuration."
          runbook: docs/runbook.md#tidelockunlistedproxy

      - alert: TidelockFrequentFailovers
        expr: max by (cluster_id) (changes(tidelock_view[15m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster_id }} keeps changing its leader or sequencer."
          runbook: docs/runbook.md#tidelockfrequentfailovers

      - alert: TidelockSlow
        expr: |
          histogram_quantile(0.99,
            sum by (cluster_id, le) (rate(tidelock_request_duration_seconds_bucket[1m]))) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 within {{ $labels.cluster_id }} is over 50 ms."
          runbook: docs/runbook.md#tidelockslow

      - alert: TidelockOverloaded
        expr: |
          sum by (cluster_id) (max by (cluster_id, server) (rate(tidelock_calls_refused_total[1m]))) > 100
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cluster_id }} is refusing requests."
          runbook: docs/runbook.md#tidelockoverloaded

      - alert: TidelockPrincipalOverRate
        expr: |
          sum by (cluster_id) (max by (cluster_id, server) (rate(tidelock_calls_over_rate_total[1m]))) > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A principal of {{ $labels.cluster_id }} is held to its rate, and may lose leases."
          runbook: docs/runbook.md#tidelockprincipaloverrate

      - alert: TidelockHeavyLoss
        expr: |
          max by (cluster_id, server) (rate(tidelock_events_total{event=~"(leader|follower)_gaps"}[1m]))
          > on (cluster_id) group_left
          10 + 0.05 * max by (cluster_id) (rate(tidelock_events_total{event="requests_stamped"}[1m]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} misses many stamps."
          runbook: docs/runbook.md#tidelockheavyloss

      - alert: TidelockNearlyFull
        expr: max by (cluster_id, table) (tidelock_table_entries / tidelock_table_capacity) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The table of {{ $labels.table }} is over 80% full."
          runbook: docs/runbook.md#tidelocknearlyfull

      - alert: TidelockQuotaNearlyUsed
        expr: |
          max by (cluster_id, principal, quota)
            (tidelock_principal_quota_used / (tidelock_principal_quota_limit > 0)) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.principal }} uses over 80% of its quota of {{ $labels.quota }}."
          runbook: docs/runbook.md#tidelockquotanearlyused

      - alert: TidelockMassExpiry
        expr: |
          max by (cluster_id) (increase(tidelock_lease_expiries_total[2m])) > 100
            > 0.05 * max by (cluster_id) (max_over_time(tidelock_table_entries{table="leases"}[5m]))
            unless max by (cluster_id) (rate(tidelock_lease_expiries_total[2m]))
              < 5 * max by (cluster_id) (rate(tidelock_lease_expiries_total[1h] offset 5m))
        labels: {severity: page}
        annotations:
          summary: "Over 5% of all leases expired within two minutes, at five times the usual rate."
          runbook: docs/runbook.md#tidelockmassexpiry

      - alert: TidelockJournalFilling
        expr: |
          max by (cluster_id, server) (avg_over_time(tidelock_replica_journal_bytes[5m])
            / tidelock_replica_journal_bound_bytes) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The snapshots of {{ $labels.server }} do not keep up with its log."
          runbook: docs/runbook.md#tidelockjournalfilling

      # The trend is of what exceeds the replica's own needs, so a journal that grows is none.
      - alert: TidelockVolumeFilling
        expr: |
          min by (cluster_id, server) (tidelock_replica_volume_free_bytes - tidelock_replica_volume_wanted_bytes) < 0
          or predict_linear(min by (cluster_id, server)
            (tidelock_replica_volume_free_bytes - tidelock_replica_volume_wanted_bytes)[6h:5m], 86400) < 0
            and on (cluster_id, server) tidelock_replica_volume_free_bytes offset 6h
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The volume of {{ $labels.server }} is short of space, or will be within a day."
          runbook: docs/runbook.md#tidelockvolumefilling

      - alert: TidelockServersDisagree
        expr: max by (cluster_id, server) (tidelock_config_matches * tidelock_keys_match) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} has another configuration or key file than the monitor."
          runbook: docs/runbook.md#tidelockserversdisagree

      - alert: TidelockStrangers
        expr: |
          max by (cluster_id, server, cause) (rate(
            tidelock_dropped_datagrams_total{cause!="replayed"}[1m])) > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} drops many datagrams as {{ $labels.cause }}."
          runbook: docs/runbook.md#tidelockstrangers

      - alert: TidelockSequencerClock
        expr: |
          max by (cluster_id) (increase(tidelock_session_changes_total{reason="sequencer_clock"}[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A sequencer's clock ran at another rate than the replicas'."
          runbook: docs/runbook.md#tidelocksequencerclock
