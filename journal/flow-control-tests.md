# Testing the new flow control

Flow control was rebuilt on [six rules](../docs/internals/frontends.md#the-six-rules) after 02c6d6f. This file answers two questions. Does
each mechanism have a test that fails without it? And what became of each test that the rewrite removed or changed?

## What the tests found

- **A client whose reads exceeded its `--connection-rate` lost its lease.** Urgent and ordinary calls drew on one token bucket, and
  the frontend refused whichever call found the bucket empty. Now urgent calls have the first claim on that rate.
- **A leader with a fifth of its CPU was not replaced.** Its starvation meter read about 20% where 80% was true. The meter and
  the new flow control had been written side by side, and `SlowLeader.IsReplacedOnceIfItIsStarvedOfCpu` failed once they met. The meter was rebuilt (a312371).
- **Two stories passed only on some seeds.** `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` failed on 2 of 12, and
  `Gaps.ARequestThatBecameANoOpIsStampedAgainWithoutItsClient` on 4. Both tests were wrong, and the tables below have their changes.
- **One new test could not fail.** It filled the result table under a name that the service rejects. Only the ablation showed that.

## Ablation

Each mechanism was removed in turn, by an edit of a line or two: 158 at 46338fa, and the later ones as they came. Then the unit tests of that component ran, with the
simulator's stories in `Frontends`, `Flooded`, `Fairness`, `SlowGroup`, `Linger` and `Failover`. The seeded fleets did not run. Nor did the
[scenarios](../tests/clients/scenarios.txt), which pin the client's exact outputs and so cannot show why a rule is needed.

At first 28 removals failed none of those tests. Two of them failed a story in another suite. Now 25 of the 28 have a test that was written or
mended for them. For the other three no behaviour was found that needs them:

| mechanism | why no test can tell | outcome |
|---|---|---|
| Stamping stops when a stamp has waited 500 ms | The limit on unanswered slots bounds the log already. | removed |
| A long queue at the sequencer does not linger | The linger limits only a rate of over 32 stamps a linger, which is at least a million renewals a second. | removed |
| At most 256 callers share one renewal | With the client's queue, that bounds the callers at four million. | removed |

A unit test shows that a mechanism does what it claims. A story shows that a whole cluster needs the mechanism, and only 52 of the 169 removals below fail a story.
`tests/mutants` keeps at least one removal for each rule:

| rule | mutants |
|---|---|
| 1 | `due-renewal-is-ordinary`, `early-renewal-is-urgent`, `reads-claim-the-rate-first` |
| 2 | `client-ignores-its-batch` |
| 3 | `frontend-without-window` |
| 4 | `frontend-ignores-hosts`, `host-fills-urgent-window` |
| 5 | `time-through-outages`, `time-through-overload` |
| 6 | `slow-group-looks-dead`, `cut-off-frontend-defers` |

### The client: which requests leave

| mechanism | unit test that fails without it | story that fails without it |
|---|---|---|
| An automatic renewal is urgent | `SendWindow.ReadsThatWaitAtTheFrontendDoNotHoldBackARenewal` | `Fairness.AClientWhoseReadsAreBeyondItsRateKeepsItsLease` |
| A manual renewal is urgent once it is due | `SlowService.ARenewalThatWaitsInTheClientBecomesUrgentWhenItIsDue` and 5 more |  |
| A renewal that is not due is ordinary | `SlowService.ARenewalThatWaitsInTheClientBecomesUrgentWhenItIsDue` and 1 more |  |
| A second manual renewal is not due at once | `SlowService.AskingOftenMakesNoMoreUrgentCalls` |  |
| A renewal is not promoted while an urgent renewal of its lease is out | `SlowService.AnOutageDrawsOneUrgentRenewalOfALeaseHoweverOftenItsHolderAsks` | (not run) |
| A confirmation is urgent | `SendWindow.ConfirmationsDoNotWaitForTheBatchButReleasesDo` |  |
| Renewals that wait are merged | `SlowService.RenewalsThatWaitShareOneRequestUnlessTheirTtlsDiffer` and 2 more |  |
| Only an unsent renewal is merged | `SlowService.ARenewalDoesNotShareARequestThatHasBeenSent` |  |
| A merged renewal takes the earlier due time | `SlowService.ARenewalThatIsDueTakesOneThatWaitsAlong` |  |
| A renewal in the open batch can be merged until it is sent | `FullWindow.RenewalsThatAreAlikeShareARequestButOnlyUntilItIsSent` |  |
| A queued renewal is promoted | `SlowService.ARenewalThatWaitsInTheClientBecomesUrgentWhenItIsDue` and 1 more |  |
| A renewal that is out is promoted with a new call | `SlowService.ARenewalThatWaitsAtTheFrontendBecomesUrgentWhenItIsDue` and 1 more |  |
| An urgent write that has no number promotes the batch | `SlowService.UrgentWritesThatRunOutOfNumbersPromoteTheWriteThatHoldsThemBack` |  |
| An urgent write that finds the result table full promotes the batch | `SendWindow.ARenewalThatFindsTheResultTableFullPromotesTheWritesThatItWaitsFor` |  |
| One batch is out | `SendWindow.LaterCallsWaitUntilTheWholeBatchIsAnsweredAndThenLeaveTogether` and 2 more |  |
| A batch that is being resolved is out | `SendWindow.ABatchThatIsBeingResolvedIsStillOut` |  |
| Half of the write numbers are kept for urgent calls | `Client.RequestsBeyondItsQueueAreRefusedAtOnce` | `Fairness.AClientWhoseReadsAreBeyondItsRateKeepsItsLease` |
| A call that waited gets half of `retry_for` again | `SendWindow.AWriteThatWaitedForTheBatchStillHasTimeToBeAnswered` |  |
| The client's queue is bounded | `Client.RequestsBeyondItsQueueAreRefusedAtOnce` |  |
| A registration that a renewal waits for is urgent | `SendWindow.TheKeepaliveAndTheRegistrationThatARenewalWaitsForAreUrgent` |  |
| A keepalive is urgent | `SendWindow.TheKeepaliveAndTheRegistrationThatARenewalWaitsForAreUrgent` |  |
| A renewal that fails at once is not repeated at once | `Upkeep.ARenewalThatFailsAtOnceIsNotRepeatedAtOnce` |  |
| A second manual renewal falls due later | `SlowService.ARenewalThatIsAskedForWhileAnotherIsOutFallsDueToo` |  |

### The client: when and where a call is sent

| mechanism | unit test that fails without it | story that fails without it |
|---|---|---|
| A datagram holds at most 64 calls |  | `Fairness.AClientWhoseReadsAreBeyondItsRateKeepsItsLease` |
| A search asks for a reply at once |  | `Frontends.ASearchEndsAtTheFirstLiveFrontendThoughTheReplicasAreDown` |
| New calls do not hurry a search | `Retrying.NewCallsDoNotMakeASearchSendMore` |  |
| A connection with no calls starts afresh | `Connection.EveryCallFollowsWhenOneDatagramFindsALiveFrontend` |  |
| The timeout follows the advice | `Connection.EveryCallFollowsWhenOneDatagramFindsALiveFrontend` and 1 more |  |
| The timeout includes the round trip | `Connection.EveryCallFollowsWhenOneDatagramFindsALiveFrontend` and 2 more |  |
| One long round trip is ignored | `Retrying.OneLateReplyDoesNotDelayTheNextRetry` |  |
| A round trip counts as at most 100 ms | `Retrying.LongPausesOfTheClientDelayTheNextRetryByLittle` |  |
| Replayed advice is ignored | `Retrying.AReplayedReplyDoesNotKeepTheClientAtADeadFrontend` |  |
| A search ends at the frontend that replied | `Connection.ASearchEndsAtTheFrontendThatRepliedHoweverLate` |  |
| A deferral postpones the next copy | `Connection.CallsThatWereDeferredAtDifferentTimesComeToShareADatagram` and 1 more | `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` |
| A deferral keeps the client at its frontend | `Connection.ItStaysWithAFrontendThatPausesBrieflyOrDefersForLong` and 1 more | `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` and 1 more |
| A deferral that has run out is ignored | `Retrying.AReplayedReplyDoesNotKeepTheClientAtADeadFrontend` |  |
| A deferral is bounded | `Retrying.AFrontendThatDefersForAnHourAndDiesIsLeftSoon` |  |
| Datagrams are spaced | `Retrying.CallsThatComeWhileOneIsOutShareADatagram` |  |
| The spacing is at most 10 ms | `Retrying.ACallWaitsAtMost10MsToShareADatagramHoweverSlowTheServiceIs` |  |
| A client leaves a frontend that ignores a call | `Connection.ItLeavesAFrontendThatAnswersOtherCallsButIgnoresOne` and 8 more | `Frontends.ClientsLeaveAProxyThatIsCutOffFromTheSequencers` and 8 more |
| Three copies take at least 40 ms | `Retrying.AFastFrontendKeepsItsClientThroughAPauseOf35Ms` and 1 more |  |
| Deferred calls share a timer | `Connection.CallsThatWereDeferredAtDifferentTimesComeToShareADatagram` |  |
| Only the end of a deferral takes the other deferred calls along | `Retrying.NewCallsDoNotCarryCopiesOfADeferredCall` |  |
| A search backs off | `Connection.AnOutageCostsTheSameHoweverManyCallsPileUp` |  |
| A search sends one datagram to each frontend | `Connection.AnOutageCostsTheSameHoweverManyCallsPileUp` and 1 more |  |
| A client follows its route | `Retrying.AClientThatHasMovedAsksForItsRouteAgainAfterAWhile` and 1 more | `Frontends.ClientsLeaveADeposedSequencerThatDoesNotKnowIt` and 4 more |
| A client that moved asks for its route again after 5 s | `Retrying.AClientThatHasMovedAsksForItsRouteAgainAfterAWhile` |  |
| A client behind a translated address ignores routes | `Retrying.AClientBehindATranslatedAddressKeepsToItsConfiguredFrontends` |  |
| Every second try is at a sequencer | `FrontendList.TheSequencersAreTriedEarlyAndOftenHoweverManyProxiesThereAre` |  |
| Clients start at different frontends | `FrontendList.AFleetSpreadsOverTheConfiguredFrontendsBeforeItHasRoutes` |  |
| A refusal is remembered for the error message | `Connection.ItWaitsAsLongAsAnOverloadedFrontendAsksAndRemembersWhy` |  |

### The frontend: calls, replies and advice

| mechanism | unit test that fails without it | story that fails without it |
|---|---|---|
| A copy joins its call | `Replying.ACopyOfAnOpenCallIsDeferredAndNotForwarded` |  |
| A connection has a rate | `Rates.UrgentCallsHaveTheFirstClaimOnAConnectionsRateAndStayWithinIt` and 4 more |  |
| Urgent calls have the first claim on a connection's rate | `Rates.UrgentCallsHaveTheFirstClaimOnAConnectionsRateAndStayWithinIt` | `Fairness.AClientWhoseReadsAreBeyondItsRateKeepsItsLease` |
| A frontend that is out of service keeps no backlog | `Forwarding.AFrontendThatIsOutOfServiceKeepsNoBacklog` |  |
| The backlog is bounded | `Queueing.AHostWithManyConnectionsGetsAtMostHalfOfTheBacklog` and 4 more | `Flooded.NoQueueGrowsBeyondItsBoundEvenWhileTheGroupIsStopped` and 2 more |
| A call that is held back is deferred at once | `Replying.ACallThatMustWaitForItsShareOrTheWindowIsDeferredAtOnce` and 3 more |  |
| A call that will be late is deferred at once | `Replying.ACallThatWillBeLateIsDeferredAtOnceAndNeverUnasked` and 1 more | `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` |
| The expected latency grows during a stall | `Replying.ACallThatWillBeLateIsDeferredAtOnceAndNeverUnasked` and 1 more | `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` |
| A copy that crossed the reply is ignored | `Replying.AFrontendThatIsBehindIgnoresACopyThatMayHaveCrossedItsReply` |  |
| Only a frontend that is behind ignores copies | `Replying.ADatagramOfCopiesDrawsAboutOneDatagramOfAnswers` and 3 more |  |
| Copies are ignored for at most 20 ms | `Replying.AFrontendThatIsBehindIgnoresACopyThatMayHaveCrossedItsReply` |  |
| A copy of an open call is deferred | `Replying.ACopyOfAnOpenCallIsDeferredAndNotForwarded` and 4 more | `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` and 3 more |
| Copies draw about one datagram of answers | `Replying.ADatagramOfCopiesDrawsAboutOneDatagramOfAnswers` |  |
| Answers are remembered | `Replying.OnlyTheLatestAnswersAreRemembered` and 4 more |  |
| A frontend that is out of service does not defer | `Forwarding.AFrontendThatIsCutOffIsSilentUntilItHearsTheSequencerAgain` | `Frontends.ClientsLeaveADeposedSequencerThatDoesNotKnowIt` and 4 more |
| A frontend that is out of service refuses in silence | `Forwarding.AFrontendThatIsOutOfServiceKeepsNoBacklog` |  |
| A deferral grows with the call's own wait | `Replying.ACallThatHasWaitedLongIsDeferredLongThoughOthersAreAnsweredQuickly` |  |
| A deferral is four times the delay | `Replying.DeferralsGrowWithTheWaitUpToALimit` | `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` |
| Calls that were held back do not lengthen the advice | `Replying.OneHostsBacklogDoesNotLengthenTheAdvice` |  |
| Only the current session finishes calls | `Forwarding.AnOldSessionsAnswersCountButItFinishesNothing` |  |
| Only the current session reports missing Forwards | `Forwarding.AnOlderSessionCountsOnlyOnceThePresentOneIsSilent` |  |
| Only the current session gives allowances | `Rates.AStandbysReplyDoesNotCancelAnAllowance` and 3 more | `Fairness.APrincipalsRateHoldsAcrossAllFrontends` |
| Heartbeats fill a datagram | `Forwarding.AHeartbeatIsAsLargeAsAnyForward` | `Frontends.AProxyWhoseLargeDatagramsAreLostDelaysNobodyForLong` |
| A frontend can be drained | `Forwarding.ADrainingFrontendServesOnAndAsksToLeaveService` | `Frontends.ADrainedProxyIsLeftWithoutAnyRetry` |
| The frontend's own call is never abandoned | `Forwarding.TheFrontendsOwnCallIsNeverDropped` |  |
| Hosts take turns | `Queueing.HostsTakeTurnsHoweverManyCallsAndConnectionsEachHas` and 7 more | `Flooded.AnotherHostWithTheSameKeyIsAnsweredPromptlyAndKeepsItsLease` and 1 more |
| Connections take turns | `Queueing.AHostsConnectionsTakeTurnsByCost` and 3 more | `Flooded.AnotherConnectionOnTheFloodingHostKeepsItsLease` |
| Calls have costs | `Queueing.AHostsConnectionsTakeTurnsByCost` and 1 more | `Fairness.APrincipalsRateHoldsAcrossAllFrontends` |
| Urgent calls have their own queue and window | `Queueing.AHostsUrgentCallOvertakesItsOwnFullQueueAndWindow` and 11 more | `Fairness.AClientWhoseReadsAreBeyondItsRateKeepsItsLease` |
| One stalled call hardly moves the advice | `Replying.OneStalledCallHardlyMovesTheAdvice` |  |
| The advice includes the deviation | `Replying.TheAdviceCoversNearlyAllOfLatenciesThatVary` | `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` |
| A client with an old list is sent a route | `Replying.OnlyAClientWithAnotherDigestIsSentARoute` | `Frontends.ClientsLeaveADeposedSequencerThatDoesNotKnowIt` and 4 more |
| Routes use rendezvous hashing |  | `Frontends.ANewProxyTakesItsShareOfTheClientsAndMovesNoOthers` |
| The echo leaves out the time at the frontend | `Replying.TheEchoLeavesOutTheTimeThatTheCallWasHeld` |  |
| The advice forgets an outage quickly | `Replying.TheAdviceIsShortAgainSoonAfterALongOutage` |  |
| A frontend that is behind with its socket is late | `Forwarding.UrgentCallsAreLateWhileTheFrontendIsBehindWithItsSocket` |  |

### The frontend: queues and rates

| mechanism | unit test that fails without it | story that fails without it |
|---|---|---|
| A host fills only a part of the free backlog | `Queueing.AHostWithManyConnectionsGetsAtMostHalfOfTheBacklog` |  |
| A connection fills only a part of its host's room | `Queueing.AQuietConnectionIsServedThoughAnotherOnItsHostIsRefused` | `Flooded.AnotherConnectionOnTheFloodingHostKeepsItsLease` |
| Windows | `Queueing.TheUrgentWindowHoldsHoweverManyHostsCall` and 13 more | `SlowGroup.ANewcomerIsServedThoughAnotherHostKeepsEveryWindowFull` and 3 more |
| The window holds however many hosts there are | `Queueing.TheUrgentWindowHoldsHoweverManyHostsCall` and 2 more |  |
| A host has a cap on urgent calls | `Queueing.AHostThatIsAloneStillLeavesMostOfTheUrgentWindow` and 1 more |  |
| A host has a share of the ordinary window | `Queueing.AHostGainsNoShareByGoingToAFrontendThatNobodyElseUses` and 3 more |  |
| A host that is alone has the whole ordinary window | `Queueing.AHostHasTheWholeOrdinaryWindowOnceTheOthersAreAnswered` and 5 more |  |
| A share is at least 64 units | `Queueing.AHostGainsNoShareByGoingToAFrontendThatNobodyElseUses` and 3 more |  |
| Senders take turns | `Queueing.AHostsConnectionsTakeTurnsByCost` and 3 more |  |
| A turn holds a usual batch | `Queueing.BatchesThatFitATurnAreServedFirstComeFirstServed` and 2 more |  |
| Urgent calls have the first claim on a principal's rate | `Rates.UrgentCallsHaveTheFirstClaimOnARateThatIsUsedUp` | `Fairness.AClientWhoseReadsAreBeyondItsRateKeepsItsLease` |
| A principal has a rate | `Rates.ARunawayGetsItsOwnShareAndThePrincipalNoMoreThanItsRate` and 8 more | `Fairness.APrincipalsRateHoldsAcrossAllFrontends` |
| The rate is shared among frontends | `Rates.WhatIsQueuedIsReportedAsDemandAndTheAllowanceReplacesTheRate` and 1 more | `Fairness.APrincipalsRateHoldsAcrossAllFrontends` |
| Keys that are not in force share a trickle | `Rates.KeysThatAreNotInForceShareATrickleAndCostTheirPrincipalNothing` and 1 more |  |
| What is queued counts as demand | `Rates.WhatIsQueuedIsReportedAsDemandAndTheAllowanceReplacesTheRate` |  |
| Demand is measured over 100 ms | `Rates.DemandIsAveragedOverSeveralHeartbeats` |  |
| An idle frontend does not list the principals | `Rates.ABusyFrontendListsThePrincipalsFourTimesASecondAndAnIdleOneNever` and 4 more | `Fairness.APrincipalsRateHoldsAcrossAllFrontends` |
| A long list of principals is read less often | `Rates.ThousandsOfPrincipalsCostTheGroupAtMostFiftyPagesASecond` |  |
| The principals nearest their rates are reported | `Rates.OfManyPrincipalsThoseNearestTheirRatesAreReported` |  |
| Handshakes have a rate | `Rates.KeysThatAreNotInForceShareATrickleAndCostTheirPrincipalNothing` |  |
| Idle flows are freed | `Queueing.TheHeartbeatCountsTheConnectionsThatHaveCallsOrHadLately` |  |
| The table of flows is bounded | `Flows.AFloodOfNewConnectionsTakesBoundedMemory` |  |
| Shares are counted at the frontend with the most busy hosts | `Forwarding.AHostGetsNoLargerShareAtAFrontendThatOtherHostsDoNotUse` |  |

### The frontend: its link to the sequencer

| mechanism | unit test that fails without it | story that fails without it |
|---|---|---|
| A new session is sent the windows again | `Forwarding.EachNewSessionIsSentTheCallsInFlightAtOnce` and 1 more |  |
| An older session counts only once the present one is silent | `Forwarding.AnOlderSessionCountsOnlyOnceThePresentOneIsSilent` |  |
| An older session counts at all | `Forwarding.AnOlderSessionCountsOnlyOnceThePresentOneIsSilent` |  |
| A missing Forward is sent again at once | `Forwarding.OnlyTheCallsOfAMissingForwardAreSentAgain` and 1 more |  |
| A call that finished without an answer is sent again | `Forwarding.ACallThatIsFinishedWithoutAnAnswerIsSentAgainOnce` and 5 more | `Failover.ALeaderThatGetsNoLargeStampsStepsDownThoughStampsAreFarApart` and 4 more |
| A frontend that is cut off is out of service | `Forwarding.AFrontendThatIsOutOfServiceKeepsNoBacklog` and 1 more | `Frontends.ClientsLeaveAProxyThatIsCutOffFromTheSequencers` and 3 more |
| A sequencer without a majority may have been replaced | `Forwarding.ASequencerWithoutAMajorityIsTrustedOnlyWhileNoOtherCouldHaveTakenOver` | `Frontends.ClientsLeaveADeposedSequencerThatDoesNotKnowIt` |
| Without a majority, a frontend that hears every sequencer stays in service | `Forwarding.ASequencerWithoutAMajorityIsTrustedOnlyWhileNoOtherCouldHaveTakenOver` | `Frontends.ClientsStayWhereTheyAreWhileTheReplicasAreDown` |
| A slow group takes no frontend out of service | `Forwarding.AFrontendStaysInServiceHoweverSlowTheGroupIs` | `SlowGroup.ANewcomerIsServedThoughAnotherHostKeepsEveryWindowFull` and 1 more |
| The clients of a frontend that is out of service are unserved | `Forwarding.AFrontendThatIsCutOffIsSilentUntilItHearsTheSequencerAgain` |  |
| Urgent calls that wait for the window are late | `Forwarding.UrgentCallsAreLateOnlyIfHostsWaitLongForTheirTurns` |  |
| Urgent calls that stay in flight are late | `Forwarding.UrgentCallsAreLateWhileOneHasBeenInFlightForHalfTheTimeout` |  |
| Calls linger to share a Forward | `Forwarding.CallsWaitOutTheLingerAndShareAForward` |  |
| A lost call does not linger | `Forwarding.ALostCallDoesNotLingerAndNoCallLingersLongerThanAHeartbeat` |  |
| The frontend wakes when a rate refills | `Rates.TheFrontendWakesWhenARateAllowsTheNextCall` |  |
| Empty Forwards probe for a loss | `Forwarding.EmptyForwardsAskAfterCallsInFlightAndStopOnceAllAreAnswered` and 1 more |  |
| Probes back off | `Forwarding.EmptyForwardsBeginQuicklyAndBackOffToOneForEachHeartbeat` |  |
| A lost call is dropped once its client stops asking | `Forwarding.ALostCallIsDroppedIfItsClientHasStoppedAskingForIt` |  |
| A full window is late only if hosts wait long for their turns | `Forwarding.UrgentCallsAreLateOnlyIfHostsWaitLongForTheirTurns` |  |

### The sequencer

| mechanism | unit test that fails without it | story that fails without it |
|---|---|---|
| Urgent requests are stamped first | `Requests.UrgentOnesOvertakeAndOrdinaryOnesFillTheRestOfTheStamp` and 2 more |  |
| One batch in eight takes ordinary requests first | `Requests.AFloodOfUrgentOnesLeavesOneStampInEightToTheOthers` |  |
| The sequencer's queue is bounded | `Requests.TheQueueIsBoundedAndOrdinaryOnesLeaveRoomForUrgentOnes` |  |
| The unanswered slots are bounded | `WithFrontends.ABurstWaitsInTheQueueOnceTheUnansweredSlotsAreAtTheirLimit` | `Retries.DoNotMultiplyTheWorkOfASequencerThatIsBehind` |
| The linger grows with the distance |  | `Linger.StampsAreFullerWhereTheReplicasAreFarAway` |
| Lease time stops while nothing is saved | `WithFrontends.LeaseTimeStopsWhileNoStampIsAnswered` | `LeaseTime.StandsStillWhileNothingIsCommitted…`, and no longer `LeaseTime.CountsATenthOfASecondOfAnOutageAtMost` ([why](bugs/review-of-mutants.md#at-13d3a13)) |
| Lease time slows while most clients are unserved | `WithFrontends.LeaseTimeIsSlowWhileTheyAreLateWithUrgentCalls` | `Frontends.NoLeaseExpiresWhileAllProxiesArePausedForThreeTtls` |
| Lease time never stops for unserved clients | `WithFrontends.LeaseTimeIsSlowWhileTheyAreLateWithUrgentCalls` |  |
| Replies to heartbeats fill a datagram |  | `Frontends.AProxyWhoseLargeDatagramsAreLostDelaysNobodyForLong` and 1 more |
| A new sequencer tells the frontends at once | `WithFrontends.TheyAreToldAtOnceWhenAStandbyBeginsToStamp` |  |
| The sequencer's own frontends do not linger | `WithFrontends.TheyAreToldAtOnceWhenAStandbyBeginsToStamp` |  |
| Proxies are told to linger | `WithFrontends.TheyAreToldAtOnceWhenAStandbyBeginsToStamp` |  |
| A standby reports frontends that are cut off |  | `Failover.ASequencerThatTheProxiesCannotReachIsReplaced` and 2 more |
| Complaints just after a new session are ignored |  | `Failover.ANewSequencerIsNotSilentWhileItWaitsForSlowDisks` |
| A late or repeated Forward is dropped | `WithFrontends.AForwardThatArrivesTwiceIsStampedOnce` |  |
| A gap in Forwards is reported | `Links.AGapIsReportedOnceAndItsLateForwardsAreRefused` |  |
| Only a Forward that is awaited draws a message | `Links.AGapIsReportedOnceAndItsLateForwardsAreRefused` and 1 more | `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` |
| Receipts are bounded | `Links.AnOutageLeavesABoundedNumberOfReceiptsAndTheNextForwardMakesUpForTheRest` |  |
| A list is published once it is stable | `Directory.TheFirstFrontendToRecoverFromAnOutageIsNotSentAllTheClients` |  |
| The digest changes after an outage | `Directory.TheDigestChangesAfterAnOutageAndNotBefore` | `Frontends.ClientsReturnToTheirOwnProxiesSoonAfterAllSequencersWerePaused` |
| No list is published while it changes | `Directory.AProxyThatHasLeftServiceIsNotListedThoughAnotherKeepsTheListChanging` |  |
| A slow proxy is not listed | `Directory.OnlyAProxyThatStaysMuchSlowerThanMostIsNotListed` |  |
| Round trips of heartbeats are smoothed | `Directory.OnlyAProxyThatStaysMuchSlowerThanMostIsNotListed` |  |
| On one machine only the stamping sequencer is listed | `Directory.OnOneMachineOnlyTheStampingSequencerServesWhileItCan` | `Frontends.ClientsLeaveADeposedSequencerThatDoesNotKnowIt` |
| A silent proxy's clients are unserved | `Directory.TheClientsOfSilentProxiesAreUnservedForHalfAMinuteAtMost` | `Frontends.NoLeaseExpiresWhileAllProxiesArePausedForThreeTtls` |
| A silent sequencer's clients are not | `Directory.ASilentSequencersClientsDoNotCountAsUnserved` |  |
| A silent proxy is forgotten after 30 s | `Directory.TheClientsOfSilentProxiesAreUnservedForHalfAMinuteAtMost` |  |
| A silent proxy is forgotten once its clients have moved | `Directory.ASilentProxyIsForgottenOnceItsClientsHaveMoved` |  |
| Lease time slows only for two thirds of the clients | `Directory.RenewalsAreUnservedOnlyWhileMostClientsAreAtFrontendsThatAreLate` and 1 more |  |
| One process cannot have the sequencer replaced | `Directory.FrontendsAreCutOffIfTwoProcessesAndHalfOfAllSaySo` |  |
| Nor can a minority | `Directory.FrontendsAreCutOffIfTwoProcessesAndHalfOfAllSaySo` |  |
| Allowances are max-min fair | `Directory.APrincipalOverItsRateIsSharedOutMaxMinFairly` |  |
| Only a frontend that hears the sequencer is sent the list |  | `Frontends.AProxyThatReturnsDoesNotSendItsClientsToTheSequencers` |
| A new sequencer does not list its predecessor's frontends |  | `Frontends.ANewSequencerSendsNoClientBackToTheDeadOne` |
| The sequencer tells each frontend the most busy hosts | `WithFrontends.TheyAreToldHowManyHostsTheBusiestOfThemHas` |  |
| Any full batch ends a run of lost batches | `LostBatches.ARunOfLossesEndsWithAFullBatchThoughThatIsAFewBytesSmaller` |  |
| A proxy that returns is not given the list from its absence |  | `Frontends.AProxyThatReturnsDoesNotSendItsClientsToTheSequencers` |
| A sequencer that starts before the proxies slows lease time | `Directory.ASequencerThatStartsBeforeAllProxiesWaitsForThemForHalfAMinuteAtMost` | `Frontends.NoLeaseExpiresIfTheSequencersRestartLongBeforeTheProxies` |
| Unserved proxies count only if they are most of the proxies | `Directory.OneSilentProxyOfTwoDoesNotSlowLeaseTimeHoweverManyConnectionsItHad` |  |
| A complaint about the sequencer must last |  | `Frontends.ProxiesThatHearTheStandbyFirstAfterAPauseDeposeNobody` |

## Tests that were removed or changed since 02c6d6f

The list comes from comparing the body of every C++ test at 02c6d6f and at 49bbed6, and adds the later changes to tests of flow control. To check a row, use `git diff 02c6d6f -- tests`.

### The behaviour is weaker than it was

These losses were accepted, as the price of fewer mechanisms.

| test at 02c6d6f | successor | what was given up, and why |
|---|---|---|
| `Frontends.ClientsSendNothingExtraDuringAFailover` | `Frontends.ClientsStayAndSendFewCopiesDuringAFailover` | About one in three of the calls that meet a failover is sent again, where none was. The limit is three in four, with 600 holders and not 200. A frontend now defers only in reply to a datagram. The successor also checks that no client moves. |
| `Connection.EveryCallFollowsWhenOneDatagramFindsALiveFrontend` | the same | The limit rose from 35 to 50 ms. Rule 6 gives a frontend three copies and 40 ms. |
| `Failover.FrontendsDoNotWaitOutTheirTimeoutWhileTheSameCallKeepsBeingLost` | `Failover.ASequencerWhoseLargeAnswersToFrontendsAreLostIsReplaced` | A frontend no longer counts a call's losses (cf4e5ce), so it leaves service after 300 ms and not within 200. The fault is the same, and the call must end within 2 s, where it had 2.2. |
| `Queueing.TheOperatorIsForwardedThoughTheWindowIsFullAndTheFrontendStalled`, `Queueing.TheOperatorsCallInFlightTakesNoRoomFromOthers` | `Queueing.TheOperatorWaitsOneTurnThoughItsHostFloods` | The operator has no tier of its own. It is a principal, and waits for one turn. `Flooded.TheOperatorGetsThroughFromTheFloodingHost` keeps its limit of 10 ms. |
| `Directory.AListIsNotPublishedWhileOneOfItsFrontendsIsSilent` | `Directory.AProxyThatHasLeftServiceIsNotListedThoughAnotherKeepsTheListChanging` | A dead proxy stays in the routes until it has been silent for 300 ms. A client that is sent there leaves by rule 6. A new sequencer does not list its predecessor's frontends. |
| `Queueing.AHostWithNoCallHereMayAddOneToAFullBacklog`, `Forwarding.AStalledFrontendTakesOneCallEachFromAsManyHostsAsItsWindowHolds` | `Queueing.FloodsAreRefusedAndLeaveRoomInTheBacklogForOtherHosts` | No room is reserved for a host's first call. The rule of an eighth leaves room, and urgent calls have a backlog of their own. |
| `Queueing.ALongQueueThatIsSecondsOldTakesNoMoreButAShortOneDoes` | `Queueing.AQuietConnectionIsServedThoughAnotherOnItsHostIsRefused` | A queue is limited by its length, and no longer by its age. The successor lost its case of a queue that is 2.1 s old. |

### The mechanism is gone, and another gives the behaviour

| test at 02c6d6f | successor | reason |
|---|---|---|
| `WindowSize.*` (four tests), `Forwarding.ARoundTripThatGrowsUnderLoadLeavesAQuarterOfTheRate`, `Forwarding.RepairsThatTripleTheRoundTripLeaveTheWholeRate`, `Directory.TheCapacityIsSharedAmongTheBusyFrontends` | `Forwarding.NoMoreThanTheWindowIsInFlightHoweverLongTheGroupTakes`, `Queueing.TheUrgentWindowHoldsHoweverManyHostsCall`, `Queueing.AHostHasTheWholeOrdinaryWindowOnceTheOthersAreAnswered` | Windows are fixed (rule 3). |
| `Queueing.AHostBeyondItsShareGetsOnlyWhatMakesNoQueueAtTheSequencer` | `Queueing.AFloodLeavesRoomInTheWindowForOtherHosts`, `Queueing.AHostsShareHoldsAUsualBatchHoweverManyHostsCall` | A host has a cap (rule 4), and no second tier. |
| `Queueing.RenewalsGetHalfAndSevenEighthsOnceTheyAreLate`, `Queueing.AHostsRenewalOvertakesItsOwnFullQueueOfReads` | `Queueing.AHostsUrgentCallOvertakesItsOwnFullQueueAndWindow`, `Queueing.UrgentCallsDoNotHoldBackOrdinaryOnes`, `Requests.AFloodOfUrgentOnesLeavesOneStampInEightToTheOthers` | A due renewal waits for no ordinary call, and a renewal that is not due is ordinary (rule 1). |
| `Queueing.AHostWhoseCallsAreASecondLateGetsLongerTurns` | `Queueing.BatchesThatFitATurnAreServedFirstComeFirstServed` | Turns no longer depend on age. One turn holds a usual batch. |
| `Rates.RenewalsKeepTheirThreePartsOfARateThatIsUsedUp` | `Rates.UrgentCallsHaveTheFirstClaimOnARateThatIsUsedUp` | Due renewals get the whole rate, where renewals got three quarters. |
| `Classify.*` (five tests) | `Cost.*` (five tests), `SendWindow.ConfirmationsDoNotWaitForTheBatchButReleasesDo` | The client decides what is urgent, and a release is not. What does not decode costs the maximum. |
| `Window.UnderOverloadALeaseHasOneRenewalInFlight` | `SlowService.RenewalsThatWaitShareOneRequestUnlessTheirTtlsDiffer`, `SlowService.AskingOftenMakesNoMoreUrgentCalls` | Rule 2 holds at all times, and not only when the advice is long. |
| `Replying.ACallIsDeferredJustBeforeTheClientsWaitEndsAndAgainBeforeThatDeferralDoes` | `Replying.ACallThatWillBeLateIsDeferredAtOnceAndNeverUnasked`, `Replying.ACopyOfAnOpenCallIsDeferredAndNotForwarded` | A frontend has no timer for each call. |
| `Replying.TheRepeatedDeferralsOfOneConnectionShareADatagram` | `Connection.CallsThatWereDeferredAtDifferentTimesComeToShareADatagram` | The client does the sharing. |
| `Replying.ACallThatIsNotUrgentIsDeferredLessOftenTheLongerItWaits` | `Replying.DeferralsGrowWithTheWaitUpToALimit` | Every deferral grows, to at most 200 ms. |
| `Replying.OneHostsBacklogLengthensOnlyItsOwnAdvice` | `Replying.OneHostsBacklogDoesNotLengthenTheAdvice` | All hosts get one advice. The limit for the other host is the same. |
| `Forwarding.AStalledFrontendIsSilentUntilItsCallsAreAnswered` | `Forwarding.AFrontendThatIsCutOffIsSilentUntilItHearsTheSequencerAgain`, `Forwarding.AFrontendStaysInServiceHoweverSlowTheGroupIs` | Slow is not dead (rule 6). |
| `Forwarding.AFrontendThatHearsNoSequencerIsStalledThoughItHasNoCalls` | `Forwarding.AFrontendThatHasNeverHeardTheSequencerIsCutOffOnlyAfterTheTimeout`, `Forwarding.ASequencerWithoutAMajorityIsTrustedOnlyWhileNoOtherCouldHaveTakenOver` | The same. |
| `Forwarding.AStalledFrontendKeepsNoBacklog` | `Forwarding.AFrontendThatIsOutOfServiceKeepsNoBacklog` | The same. |
| `Directory.TheFirstFrontendToRecoverFromAStallIsNotSentAllTheClients`, `Directory.TheDigestChangesAfterAStallAndNotBefore` | the same names, with `AnOutage` for `AStall` | The directory is not told of stalls. It publishes no list while the list changes. |
| mutants `stalled-frontend-defers`, `fair-queue-refills-on-return` | `cut-off-frontend-defers`, `reads-claim-the-rate-first` | Their code is gone. The successors have the same effect. |

### The workload or an assertion changed

| test | change | reason |
|---|---|---|
| `Fairness.APrincipalsRateHoldsAcrossAllFrontends` | A request counts as 1.5 units, and not 8/7. | The test counts requests and infers their cost. The flood's renewals are not urgent, so as many Gets pass as renewals. With the old factor a true 3,000 reads as 2,300. |
| `Frontends.AProxyWhoseLargeDatagramsAreLostDelaysNobodyForLong` | The fault ends after each round. Every client of the proxy makes a large call, and none may return while the fault lasts. | The old test needed clients to return to the broken proxy. Each call still has 1 s. |
| `Frontends.ClientsReturnToTheProxiesSoonAfterAnOutage` | The outage cuts the frontends off, where it paused the replicas. | Paused replicas no longer move clients, which `Frontends.ClientsStayWhereTheyAreWhileTheReplicasAreDown` checks. The mutant `route-survives-an-outage` passed the changed story, and now names `Frontends.ClientsReturnToTheirOwnProxiesSoonAfterAllSequencersWerePaused`. |
| `Gaps.ARequestThatBecameANoOpIsStampedAgainWithoutItsClient` | It counts the resent call at both sequencers' frontends. | The seed decides which frontend a new client tries first. |
| `SlowGroup.ANewcomerIsServedThoughAnotherHostKeepsEveryWindowFull` | The frontends must stay in service, where they had to leave it. | Rule 6. |
| `Linger.StampsAreFullerWhereTheReplicasAreFarAway` | 500 clients make the calls, and not one. | One client's calls would wait for its batch (rule 2). |
| `OneLog.AStampOfAnEndedSessionFillsNoSlotOfTheNext` | The calls are confirmations, and not reads. | The same. |
| `FullWindow.RenewalsThatAreAlikeShareARequestButOnlyUntilItIsSent` | It no longer asserts that a shared request's `first_sent` follows the second caller. | A request can be shared after it has begun, until its first datagram leaves. An earlier `first_sent` only shortens the belief. |
| `Flooded.*`, `SlowGroup.*`, `Progress.ANewcomerIsServedThoughAnotherClientKeepsTheQueueFull`, `SessionChange.TwentyThousandRequestsInFlightEachEndExactlyOnce`, and two settings in `tests/audit` | They set a window, where they set a capacity. | The ordinary window is the one that the capacity gave at rest. |
| `Queueing.*` | The backlog is 60,000 and not 6,000. `AHostWithManyConnections…` and `PrincipalsTakeTurns…` make ten times the calls. Most tests use turns of 4. | A turn is now 64 units, so proportions need more calls or shorter turns. |
| `Replying.OnlyTheLatestAnswersAreRemembered` | 10,000 calls, and not 20,000. | A frontend remembers 8,192 answers. |
| `Replying.OneConnectionsBacklogLengthensNoAdviceOrDeferralOfAnotherOnItsHost` | The other connection is deferred without a copy, and is served within 100 calls and not 10. | A turn is 64 units. |
| `Replying.AStallLengthensTheAdviceOnlyALittle` | It has no lower limit. | A stall lengthens deferrals, and not the advice. |
| `Forwarding.UrgentCallsAreLateIfManyHosts…`, and four tests of the count of each call's losses | Replaced by `Forwarding.UrgentCallsAreLateOnlyIfHostsWaitLongForTheirTurns` and `Forwarding.AHeartbeatIsAsLargeAsAnyForward`. | These tests were written during the rewrite, for mechanisms that then changed. |
| `Replying.ADatagramWithOneBadPartIsDroppedWhole`, `Protocol.Messages` | One more bad case; a call has a priority. | The format changed. |

### Only names and interfaces changed

- Renamed, with as many checks or more: `Queueing.TurnsAreChargedByCost` is `TurnsAndSharesAreChargedByCost`; `Forwarding.ANewSessionIsSentTheCallsInFlightAtOnce` is
  `EachNewSession…`; `Links.AForwardIsFinishedOnlyWithItsLastSlot…` is `…ItsLastRequest…`; and the three tests of `RequestQueue` are in `Requests`.
- The same checks through a new interface: `AHostsConnectionsTakeTurnsByCost`, `AFloodLeavesRoom…`, `FloodsAreRefused…` and `TheBusiestHost…` in `Queueing`; four tests of `Rates`; seven of `Forwarding`;
  `Replying.ACallBehindALongQueueIsDeferredOnlyOnce`; `Directory.APrincipalOverItsRateIsSharedOutMaxMinFairly`;
  `CommitTracker.OneViewsVotesDoNotCertifyAnothersResults`; and `Sequencer.AStampsTimeIsReadAfterItsRequestsWereTaken`.

### Changed by other work, up to 46338fa

| commit | tests |
|---|---|
| c86d7dc, the failure detector | `HealthRules.ALeaderThatFoundItselfUnfitStandsAfterAReplicaThatOnceFailedOften` was removed, and `Failover.TwoUnfitLeadersDoNotTakeTurns` added. Four tables of `HealthRules` changed, and one lost its row for a sequencer that an earlier stall left in place. Three stories of `Failover` about unreachable sequencers check a new reason, or that no view begins. |
| b4efd86 and 638577a, the bench | Two tests of `Planted`, five of `Lapsed`, and one each of `Bench` and `Merging` check more figures. |
| 0f8f509, key rotation | `Access.ARunningClientFollowsItsRotatedKeyAndTheOldOneStops` also runs a rotation twice. |
| 7749b68, health checks | `Diagnosing.ProxiesWithOneProblemShareAFindingAndNoneIsBlamedForAnOutage` says which proxies the sequencers hear. |
| 48a348c, the Go and Python clients | The scenarios follow the new rules. |
| 9454c63, the simulator's fleet | `tests/sim/fleet` replaced the old fleet. |
