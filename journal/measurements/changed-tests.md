# Tests that the fixes changed

A model that wrote none of the code read each against the test that it replaces, at cecd3e5.

| Test | Its verdict |
|---|---|
| `FileDiskTest.ReportsAWriteThatFails` | As strict. A file takes the folder's place, since a removed folder is now made again. |
| The planted bug `kSkipFence` | As strict. It also strips tokens, since the rule for new owners had made it harmless. |
| The log simulator's readers | As strict. Only those whose copy has gone are dropped. |
| `takeover.test.cc` | Sound, with one expectation reversed on purpose: a stream that stays behind goes home once. |
| `channel.test.cc` | Sound, with one reversed on purpose: twelve repeats of a promise are left out. A changed incarnation isn't tested. |
| `rollbacks.test.cc`, `faults.testing.cc`, `faults/restores.py` | Stricter. |
| `test_gaps.py`, `model_rules.py` | Stricter. Their oracle changed with the product, so it checked 3,000 models' infinite gaps against Stim's search. |
| `simulated_units.testing.cc` | Kinder to the scheduler, but as `LocalUnits::cancel` is. |
| `test_version_1_cluster.py` | All its assertions are in `test_stored_clusters.py`. |

## From 2f3d086 to 1390b56

Another model that wrote none of the code gave these verdicts. They come from reading the changes, not from running them. Tests that are only added, and `tests/bugs`, are left out.

### Looser or doubtful

| Test | What changed | Verdict |
|---|---|---|
| The fault runner's final wait (`tests/faults/traffic.py`) | The job has 120 s for each rise in its count of shots, from 120 s in all. | **Looser.** The full set has the same workload and no longer any deadline. A job that crawls passes. One that overruns its stop rule keeps counting, so the runner waits for ever and reports nothing. A failed `job show` reads as 0 shots, so the next answer passes for progress. The mend is the old 120 s in all. A replacement needs a deadline in all, a highest count that never falls, and a failure once a point is well past its stop rule. |
| `etcd_is_whole` (`src/sim/audit.testing.cc`) | It counts every voter, not only those in the cluster file. This undoes 58f1a4e. | **Looser.** A removed machine that votes in a spare's place passes. The new removal check covers the moment at which the removal returns, but not a member that comes back later. The mend is to keep both checks. |
| `test_a_cluster_in_a_slurm_allocation` | It moves to `tests/job/test_slurm.py`. Its clocked stream has rate 200, from 2000. It also runs a restart. | **Looser in load**, stricter in what it checks. It injects no fault and sets no bound on lag, and the counts are the same. The mend is rate 2000 for this test, and 200 only for new tests that need a longer job. |
| `Admission.AUserWhoClaimsEverythingGetsOnlySoFar` | The allowance is 32 MiB, from 33. The liar meets the bound on undecoded rounds, and its streams are no longer within their reserve. | **Doubtful.** The figure is tighter, and `NoClaimTakesAUserOrAStreamPastItsUnreadBytes` forbids the old overshoot. But neither takes claims from streams within their reserve, which `judge` admits up to twice the shared bounds. The mend is to run the latter with `within_reserve` too. |
| The simulator's wait for a removal (`Cluster::remove_machine`) | It waits on the product's `has_left_etcd`, then requires that etcd's newest store lacks the node. | Stricter on etcd: the check is independent, and an early return fails. It no longer waits for every answering node's catalog to drop the member, but it follows the real command in that. It doesn't replace the old `etcd_is_whole`. |

The first four were then mended, without a second reading. The job has its deadline again, of 120 s in the full set and 20 minutes in the quick one.
`etcd_is_whole` and the Slurm test's rate are as they were. `ClaimsWithinTheReserveStopAtTwiceTheUsersBound` takes the liar's other claim.

### As strict or stricter

| Test | What changed | Verdict |
|---|---|---|
| `LeftOutCopy.IsSetAsideIfTheStreamHasGoneOnWithoutIt` | It appends seven rounds that differ from the copy's. | As strict. The old rounds were a prefix of the copy, so the stream hadn't diverged. Every assertion stays, and `CompletesAStreamThatWentBackWithoutIt` covers a prefix. |
| `StreamFigures.TheLargestFitInACursorAndKeepTheirP99` | The tally has 2^40 shots and 2^27 errors, from none. | Stricter. The old tally is impossible and is now refused. The cursor is larger, and the assertions stay. |
| `test_slurm_gives_every_machine_every_stream` | It moves, and uses the shared stand-ins. | As strict: seven machines and the same assertions. |
| The planted bug `kSkipsAChange` | It drops the first of several writes to streams in a batch, not a last entry. | As strict. A count now follows each opening, so the old form never strikes. The symptom and the 500 seeds stay. |
| `GridTest.ClustersOnACutSeamSpanTwentyUnits` | Four shots of 24 rounds at 0.8% and 30%, from two of 60 at 0.4% and 20%. It requires a cluster over 20 units. | Stricter. The shots are shorter but denser, each is still compared with the reference, and the width is measured. |
| `tests/model_rules.py` | It unrolls loops that shift no detectors, and no longer merges them. | Stricter: the reference no longer shares the compiler's shortcut. `Compile.ALoopThatStaysInPlaceMergesItsPasses` covers loops past the limit. |
| `tests/junction_rule.py` | Its search expands each vertex once. | As strict: the distances are the same. |
| `tests/decode_rule.py` | It can decode a sealed shot, and keeps the defects left for junctions. | As strict: without a seal, the segments and results are the same. |
| `test_other_sources` | A graph whose file has changed gives its original edges, and no longer an error. | Stricter: it requires the right answer where a refusal passed. |
| `tests/faults/ledger.py` | Under the log's exception it excuses only what fewer than a majority of disks hold. | Stricter: it excused every loss there. The other branches stay. |
| `tests/upgrade.py` | It also upgrades from 0.2.0, under a job whose counts must match. | Stricter. From 0.1.0 every check stays. From 0.2.0 a new client must work beside old nodes, since the rules are the same. |
| `tests/cluster/test_promises.py`, `faults/scenarios.py`, `job_load.py`, `runner.py` | All five generators are killed, with service required throughout. The quick set counts 200,000 errors, from 10,000. | Stricter, but for the final wait above. |
| The wait for a job's first shots | It sums the points' shots, and no longer takes the largest. | As strict: both are above 0 together. |
| The catalog's simulation (`src/control/sim`) | 30% of openings go to two nodes. An id counts as reused only with another token. Commits without conditions are a planted bug. | Stricter. Two answers for one stream are no reuse, and different streams have different tokens. The seeds are the same, though the extra draw gives other stories. |
| The simulated etcd | It honours lenient prefixes. | As strict: it mirrors the condition that the real gateway sends. |
| `test_a_node_without_a_current_catalog_refuses_nothing_for_good` | `StaleOpening.ANodeThatMissedADeletionRefusesNothingForGood` replaces it. | Stricter on the bug: it asks the stale node itself, and the journal records that the old one passes without the fix. It runs in the simulator, so no real client's wait through that outage is checked here. |
| `test_a_correction_too_long_to_send_ends_no_node` | As `test_a_correction_longer_than_a_frame_is_delivered`, it requires the exact edges of a longer shot. | Stricter. The refusals that it expected are gone with the limit, and the node must still serve. |
| `test_nodes_stay_root_if_only_root_can_read_their_libraries` | Two tests replace it: the node leaves root and decodes, or refuses to start unless told to stay. | Stricter. |
| `test_of_two_times_a_loop_takes_the_same_as_its_unrolled_text` | As `test_an_odd_loop_decodes_as_its_unrolled_text`, it must pass, on six models, and compares whole graphs. | Stricter: it was expected to fail. |
| `test_no_request_fills_the_memory` | Endless headers go to both ports, and one endless header too. | Stricter, with the same bound. |
| `test_a_worker_waits_for_a_slow_node_however_it_ends`, `test_a_cursor_in_mid_shot_without_its_observables_is_refused`, `test_a_consumer_that_read_what_a_restore_took_skips_no_new_round` | Each has one more case. | Stricter: the old cases stay. |
| `SchedulerTest.NeverFailsAWindowWhoseUnitsAreKilledButSlowsItsAttempts`, `Access.EachEndRefusesACertificateOfAnotherCluster`, `ClientTest.ANewConsumerFetchesTheModelAndResumesAtTheCursor` | Each has more assertions. | Stricter. |
| `WriterTest.SendsWhatItHeldBackAsTheCommitPointMoves` | Its stand-in nodes first answer the opener's survey. | As strict: it follows the protocol, and the assertions stay. |
| `ClusterViewTest.AllStreamsCanHedgeAtOnceAndThenAFifthEachSecond`, `RouteTest.LeavesASuspectNodeOnlyWithinTheBudgetAndALostOneAlways` | A hedge names its node. | As strict: the figures stay. |
| `Credentials.AUserCannotPassAsANode`, `RealEtcd.AListingIsWholeThroughAGatewayThatBoundsItsReplies` | Their stand-ins use the new HTTP server. | As strict: the same identity, bound and assertions. |
| `test_rounds_are_acknowledged_only_once_synced`, the relay of `test_slow_links.py`, and shared code in `test_job_faults.py`, `test_ownership.py` and `make_models.py` | Code is shared, or takes options whose defaults act as before. | As strict. |
| The simulators' job plan, machine, generator, client cluster, log checker and log node | They follow new interfaces, fill new fields and count one more message. | As strict: no check or limit changes. |
| `scripts/sanitize` | It leaves out `Cells.*Within50Ms*`. | As strict: the pattern matches only a new test of lag, which the plain build runs. |

## From 1390b56 to 560929a

A third model that wrote none of the code compared these with the tests at f6cc9c6.

| Test | Verdict |
|---|---|
| The quick fault set's job has 1,200 s | **Looser**, and mended. A job could stall for ten times as long as before. Now what the old job had to count is due in 120 s, and after that its count must rise within each 120 s. |
| `etcd_is_whole` | As strict: the file is the same as at f6cc9c6. |
| `test_a_cluster_in_a_slurm_allocation` | As strict: the same workload, two cores and assertions, and then a restart. |
| `ClaimsWithinTheReserveStopAtTwiceTheUsersBound` | Stricter in its bound, but **narrower**, and mended. The old liar sent batches of 1 MiB, and this one only of 50 bytes. It now sends both. It fails if a reserve always excuses a stream. |
| `GridTest.ClustersOnACutSeamSpanTwentyUnits` skips the thread sanitizer | **Looser**, and undone. The test that it replaced ran there. |
| `KernelTest.MatchesTheReferenceWhenClustersGrowForThousandsOfTicks` skips it | As strict. It is new, `strace` shows that it starts no thread, and the other sanitizers run it. |
| `tests/model_rules.py` ignores coordinates of 1e18 or more | As strict. The oracle followed the program, but edges must still be equal, and the manual states the limit. With the old oracle the new test fails at 1e18, -1e18 and 1e300, and passes at 9e17. |

It also changed these, where an outcome could hang on the machine's speed. None had been seen to fail.

| Test | What could happen | Change |
|---|---|---|
| `Job.wait_for_shots` | It read the shots once more, and got none if nodes were slow to answer. | It returns the reading that ended the wait. |
| `test_a_machine_that_never_came_is_taken_out_again` | `--timeout_s 1` also bounded the changes to the catalog that undo the addition. | 15 s. |
| `test_recover_takes_a_stream_from_a_machine_that_it_had_left` | The machine was killed before it had saved the rounds that it was to bring back. | It waits for that node's count of saved rounds. |
| `test_a_worker_waits_for_a_slow_node_however_it_ends` | The node's threads ran on after SIGSTOP, and acknowledged the shots. | The worker waits until all have stopped. |
| `test_a_generators_threads_do_not_grow_with_its_jobs` | The first shots were another generator's, and this one had yet to start. | It waits for its threads. |
| `test_a_job_keeps_the_counts_of_streams_that_go_with_its_lead` | A slow `status` listed no streams, and the wait raised an error. | It waits on. |
| `test_a_node_rejoins_after_the_sockets_were_cleaned_away`, `test_clients_that_wait_for_the_catalog_keep_no_majority_from_resuming` | After `up`, one `status` had to find the nodes serving within 3 s. | They wait for that. `up` must still succeed. |

`test_recover_names_a_stream_before_it_accepts_its_loss` is unchanged. It lets `recover` run in steps of 50 ms, so on a very slow machine that could time out.

## From 560929a to b0fcc68

A fourth model that wrote none of the code read these changes, those of the table above included. It ran none of the tests.

| Test | Verdict |
|---|---|
| `faults/streams.py` has an `accurate` stream | **Another workload**, and mended. The seeds went by the number of streams, so the old five drew other shots. They have their old seeds again. |
| `test_a_node_rejoins_after_the_sockets_were_cleaned_away`, `test_clients_that_wait_for_the_catalog_keep_no_majority_from_resuming` | **Looser**, and undone. `up` promises that the nodes serve when it returns. As they were, both passed 8 of 8 runs on a busy machine. |
| `test_an_absent_node_keeps_its_streams_through_the_recovery_of_a_fork` | The same assertions, but **narrower**: `recover` no longer meets the node while it restarts. |
| `test_recover_keeps_the_fuller_of_a_runs_two_results` | As strict, with a new case. It waits for a node's files, so it no longer shows that `safe_to_stop` covers a job's result. |
| `test_a_sweep_that_slept_goes_on_after_the_nodes_seal_its_shots` | As strict. `stop_s` replaces `max_shots`, whose shots are no longer sealed. A new test has the old entry. |
| The scripts `a_logged_point_gets_its_seconds_through_an_outage`, `a_consumer_that_hides_its_waiting_meets_the_bound` and `a_renewal_of_the_second_release_holds_after_recover` are gone | **Narrower**: unit and simulator tests replace them, and none on real nodes. |
| The script `rounds_of_a_missed_move_are_kept_or_named` is gone | **Narrower**: `test_lost_rounds_are_named.py` has no missed move. It didn't check the simulator for one. |
| Three other scripts that are gone | As strict: each has a successor on real nodes. |
| `scripts/sanitize` | Stricter on the whole, but the thread sanitizer leaves out `*PlantedBug*`. |
| The fault runner's wait for its job, `tar_copies_a_running_sweep`, `ClaimsWithinTheReserveStopAtTwiceTheUsersBound`, and tests of `JobMemory` and `Cells` | Stricter. |
| The rest of the table above, `test_slurm.py`, `test_a_whole_shot_may_pass_its_streams_bound_but_never_waits_for_ever`, `JobStream.WithoutARateItGetsTheTimeThatItsRunHasMissed`, `Rebuild.KeepsTheLatestCertificateThatAnyCopyKnows` | As strict. |

## From b0fcc68 on

Two more models that wrote none of the code read these.

| Test | Verdict |
|---|---|
| `SendsWhatItHeldBackAsTheCommitPointMoves`, `AWriterThatGoesBackWaitsBehindNoneOfItsOwnRounds` | As strict. |
| `test_a_node_that_reaches_nobody_serves_no_user` | **Reversed**, since [its fix was undone](../bugs/membership/bug-a_cut_off_node_shuts_a_revoked_user_out.md). Its successor checks only the greeting, not that a stream goes on. |
| The log simulator's `Faults::note_recoveries` | The same faults and checks. It clears `known_old` sooner than a real node, so it can't show a false alarm from that flag. |

A further model that wrote none of them read the last changes, up to 0c6c235.

| Test | Verdict |
|---|---|
| `RunClock.GoesByMostWallClocksAfterAPowerLoss` | **Reversed** on purpose, and still exact: a start an hour ahead was the bug. The earlier of two clocks would still fail it. But the value is now the cap on any start, not a clock's, so `GoesByTheLaterOfTwoWallClocksThatBothPutItsStartInThePast` is added. |
| `JobStream.ABacklogPassesMaxErrorsByLittle` | As strict. The helper has the same plan and loop, an empty stall is the default, and both bounds stay. |
| `Shares.OneStreamGetsItsPartOfEveryMachineBesideForty` | As strict: the same seed, load and bounds. It passes `background = false`, which is the default. |
| The binding in `Rebuild.KeepsBothSidesOfAForkAndEveryRevocation` | As strict. It names the result's new field, and the others keep their order and assertions. |
| `Rebuild.KeepsTheLatestCertificateThatAnyCopyKnows` clears `restored` | As strict for the fields that it compared before. Two other tests cover the new one. |
| The fault streams' seeds | As strict. The first five have `5 * seed + index`, as before the sixth came, and that one's seeds are above 2³². Nothing else in the runner draws by the number of streams. |

It also gave the six narrower tests their cases back, on real nodes. The first five of these fail on the program from before their fixes.

| What was missing | Its test |
|---|---|
| A logged point's seconds through an outage | `test_a_logged_point_gets_its_seconds_through_an_outage`. It bounds each point's end from below, where the script compared counts after 6 s. |
| A consumer that hides its waiting | `test_a_consumer_that_hides_its_waiting_meets_the_bound`. It writes until it is refused, which must be within an eighth of the bound on unread bytes. |
| A missed move | `test_the_rounds_of_a_missed_move_are_named`. The simulator has one too, in `KeepsOrNamesTheRoundsOfANodeThatMissedARecovery`. |
| A renewal under 0.2.0 | `test_a_renewal_of_the_second_release_holds_after_recover`. Like its script, it is skipped without `$SECOND_RELEASE`. |
| `recover` meets a node that restarts | A second case of `test_an_absent_node_keeps_its_streams_through_the_recovery_of_a_fork` kills the node once it has taken the catalog. No test can time `recover` to the restart itself. |
| `safe_to_stop` covers a job's result | `test_no_node_is_safe_to_stop_until_one_that_missed_a_jobs_end_has_its_result`. |

## From 0c6c235 on

Models that wrote none of the code gave these verdicts.

| Test | Verdict |
|---|---|
| `test_a_raised_limit_saves_the_shot_that_did_not_fit` | Stricter. It no longer waits before `close`, and tries `seal` and `flush` too. |
| The tests of fda825b | They only add cases. |
| `test_python_graphs.py`, `model_rules.py` | As strict. |
| `RacingPlans.*` replaces `Plans.CreateNoStreamNearItsLimitBesideANewOneOfUnknownSize` | **Narrower**: every record had sizes. `PlansBesideAStreamWithoutSizes.*` has the old cases again. One showed [a regression](../bugs/limits/bug-a_stream_without_sizes_takes_room.md), and passes since its fix. |
| `HeldStreamsTest.ANewStreamTakesRoomWhileItsModelIsStillSought` | **Narrower** in the same way. `AStreamWithoutSizesLeavesItsUsersRoomUnknownUntilItsModelIsRead` is stricter than the old checks: such a stream holds up its user's openings at any distance from the limit. |
| The script `tiny_streams_that_race_a_large_one_keep_within_a_users_limit` is gone | Unit tests replace it, and on real nodes `test_tiny_streams_that_race_a_large_one_get_no_more_than_in_turn`. |

A model that wrote none of them found the rewritten `Rebuild.KeepsARevocationThatIsKnownToBeNoMembers` as strict as before. It found the successor of
`a_late_disks_revocation_holds_while_a_new_member_is_down.py` **weaker**: it probes one node's control port, where the script probed three ports on three nodes. No test pins
restore seed 91113. That script and that seed each passed once on a13bfb5.

`test_recover_works_after_the_administrators_certificate_was_renewed` failed once under load. It ran `recover --yes` before its third node listened, and `recover` rightly said
that a stream waits for that node. It now waits until all three answer, and asserts the same.

A model that wrote none of them found the changes of 89d7bc2 and dde84f5 as strict as before.

`test_cancel_waits_for_the_replicas_of_every_stream` wanted a warning as the command's first line. That comes after 9.5 s and some requests, and a line of progress after 10 s,
so it failed under load, and then hung. It now passes over lines of progress, and asserts the same of the next.

## From 8ae2d7d on

A model that wrote none of the code gave these verdicts.

| Test | Verdict |
|---|---|
| `BatchSchedule.OnlyWhileItsConsumerStallsDoesAStreamRunAheadOfItsErrors` | **Narrower.** It had asserted the bug, and rightly got a far limit, but lost the case in which nothing has been read. That is back, and now holds in the stall too. |
| `HeldStreamsTest.AStreamWithoutSizesLeavesItsUsersRoomUnknownUntilItsModelIsRead` | Stricter for the two checks that were expected to fail. It had **lost** the one that another user's stream changes nothing, which is back. |
| `PlansBesideAStreamWithoutSizes.CreateNoStreamNearItsLimitBesideANewOneOfAnotherModel` | Stricter. It is no longer expected to fail. |
| `test_cancel_waits_for_the_replicas_of_every_stream` | As strict. Only lines of progress may come before the warning. |
| `test_a_decoder_outlives_a_stream_that_expires_as_it_opens` | As strict. It makes the same two deletions, under a lock. |
| The two tests of `recover` in `test_job_files.py` | As strict. Only their wait for the nodes changed. |
| `test_a_worker_waits_for_a_slow_node_however_it_ends` | Stricter. Its seven cases are among the fifteen. |
| `Simulation.AgreesAgainAfterMostDisksGoBack` | As strict: the same seeds, draws and waits. The longer wait is only in the new test with uneven batches. |
| `simulation.testing.cc`, `network.testing.cc` | Stricter, by two checks for false losses. Links are slow only where a test says so. |
| `scripts/sanitize` | As strict. ThreadSanitizer leaves out the new test with uneven batches, which starts no thread, and no other. |
| `Recovery.RebuildsASoundCatalogOnlyIfAStreamWaitsForAMachineThatWasReplaced` | As strict. Its newcomer now gives its id. `PutsNoRemovedMachineInAMembersPlace` has one that doesn't. |
| `Recovery.PutsNoRemovedMachineInAMembersPlace` | **One case was reversed** by 37bb8ec: a machine with a removed id and an empty disk now takes a member's place. The README lists what that can lose. |
| `Out.AFetchKeepsOthersRowsOfItsPoints`, `Rebuild.KeepsBothSidesOfAForkAndEveryRevocation`, the fixtures in `links.test.cc`, `producer_core.test.cc` and `absences.test.cc` | As strict. They gain an argument, a field or an option, and keep their assertions. |
| `Restore.AReleaseWhoseCursorIsLostEverywhereIsReportedAndBecomesTheCursor` | As strict. It first lets every replica commit, since one that hasn't now takes no release. |
| The open script `a_false_release_makes_no_node_unhealthy` | Another input: it releases 10 rounds, and no longer 1,000, which are past the end and now not taken. Its assertion is the same. |

Ten scripts left `tests/bugs/open`.

| Script | Its successor |
|---|---|
| `a_good_code_beside_a_noisy_one_keeps_its_ratios`, `a_stalled_consumer_does_not_defeat_max_errors` | As strict, with the same load and bound. |
| `a_heavy_seam_keeps_its_ratios` | Stricter: 1.4 times PyMatching's errors, not twice. |
| The two of workers | As strict. They append fewer shots, but to a paused node, and the worker must wait for it. |
| `an_interrupted_remove_of_an_older_node_carries_on` | As strict, and like its script skipped without `$SECOND_RELEASE`. Two tests of `Plans` always run. |
| The three of returning and paused replicas | **Narrower**: only the simulator has them. |
| `a_job_catches_up_on_slow_disks_and_links` | **Narrower**: only the simulator has it. On real nodes it is a race. |

The six scripts of workers, the removal and replicas each passed once, unchanged, on 038ff0a.

The same model took luck out of these, and loosened no assertion.

| Test | What it depended on |
|---|---|
| `test_recover_says_how_to_do_without_a_machine_that_was_removed_since` | That node 0, whose disk alone is kept, was among the three of four that saved the rounds. On two loaded cores it once wasn't, and the test hung. Another node is now down meanwhile. |
| `test_a_job_leaves_the_room_to_a_stream_that_was_opened_just_before` | That a job's stream is gone as soon as the job has ended. It now names the other streams. |
| `test_cancel_waits_for_the_replicas_of_every_stream` | That the command printed nothing once its pipe was closed. |
| The three tests of `sweep --check` on a cluster | That a node answers within 2 s. They now judge the first check that doesn't say that the cluster is unreachable. |

## From 843e18f on

A model that wrote none of the code read every test, lab and script that was changed, replaced or deleted, whether or not its author had listed it.

### Looser or narrower

| Test | Verdict |
|---|---|
| The simulated job's result (`sim/job.testing.cc`) | **Looser**, and mended. Every result that a lead saved had to be exact, and then only the one that the run ended with. |
| `takeover.test.cc` | Rewritten with its rule, and much wider. **Three cases had no successor**, and now do: a last cursor that is lost, a replica that is still loading, and streams that are catching up. |
| `JobProgress.RunsThatDoNotFitInOneVisitTakeTurns` | **Narrower**, and mended. Its successors had one run. The case with several **found that one run could starve the others**, which is fixed. |
| `Batons.MayBeLostOrStale` | **Looser** for a while: it lost two batons, not two of every three. That is undone. |
| The stories' faults (`sim/faults.testing.cc`) | Wider, but **thinner**. Grey faults take 3 of 23 passing draws and 40% of lasting harms, and lost racks take more. The quick set still has 24 seeds, with other stories. |
| `.ci/run` | **Narrower** on purpose. It replays stored inputs where it fuzzed for 20 s. Only `scripts/open-bugs` runs `tests/bugs/replaced`. The sanitizers skip the same tests as before. |
| The intervals of projections (`test_analysis.py`) | The least coverage rises from 276 to 285 of 300, and the upper limit has gone. A new test bounds the width, at three times the needed distance, which is **looser**. The intervals are wider on purpose. |

### As strict or stricter

| Test | Verdict |
|---|---|
| `a_returning_node_seals_no_whole_shot` | As strict: only the way to fork differs. It passed. |
| The four scripts of upgrades from e471366 | As strict, for an upgrade from a stop. Three assert more. |
| The workers' tests, and `a_worker_with_faulthandler_saves` | Stricter: what an append returned for must outlive SIGKILL to the worker and the node. The promise that they replace, of saving after a signal, has gone. |
| `out_directory.test.cc`, `leftovers.test.cc` and the five scripts of `stats.csv` | Stricter. Rows that could be set aside must now be counted. The test for `tar` checks the cause, that the file only grows, in place of a race. |
| `test_gaps`, `test_jobs`, `test_sweep_results` | As strict. They leave out only the `run:` keys, and a job's must still equal a sweep's. |
| The scripts of the torus and the noisy neighbour | The same bounds. The second has half the shots, and no slack for chance. |
| `test_close_weights_give_the_model_that_the_second_release_stored`, `test_stored_models.py` | Two sets of weights and five unused decoders are reversed on purpose. Stored models keep their edges. |
| The scripts of restores, and of `replace` beside a dead machine | As strict on the bug. The wiped machine's test requires the refusal, and no longer reads the shots afterwards. |
| `LastCopy.*`, `LeftOutCopy.CompletesAStreamFromATail…`, `Rebuild.KeepsTheLimit…`, `LaggingReplica.*`, `has_left_etcd` | Stricter, or with the same assertions after a setup that needs no luck. |
| Frames and requests that tests make by hand | As strict. They gain checksums, tokens and hashes, or they would be refused for those alone. `ReplicasIgnoreMalformedAppends` now shows that a sound one is taken. |
| Two tests of leniency, and three of a live upgrade from e471366 | Reversed or deleted with their feature. |
| The planted bugs `kSkipFence` and `kAddsASavedCountToItsOwn`, and the catalog's | As strict, with the same symptoms and seeds. The catalog's stories gain racks, a fault and a check. |
| `tests/odd_machine.c` | As strict. On real nodes, its cut refused 25 links of a generator and 8 connections to the control port. |
| Five tests that slept, `test_recover_keeps_the_fuller_of_a_runs_two_results`, and the older etcd's | As strict. |
| `route.test.cc`, `commit_gate.test.cc`, `replacer.test.cc`, `tests/upgrade.py`, `test_stored_clusters.py` | As strict. They follow new signatures, version 3, and a second's probation before a stream moves. |
| The tests of new code that changed after they were added, up to b412e81 | As strict, but two waits of the takeover's grew with its policy, from 10 to 20 s and from 20 to 25 s. |
| `FileDiskTest.ReadsWithNoDescriptorToSpare` | As strict. Another disk reads first, with descriptors, since UBSan needs a pipe when it meets a type. |

## From a4278f1 to ff0f533

A model that wrote none of the code read the changes to existing tests. It planted no bug to show that one can fail.

### Looser or narrower

| Test | Verdict |
|---|---|
| `full-disk:3` and `stuck-disk:3` | Stricter on what is saved, since the full disks alone must hold it. The check of times is the same, on frozen disks. **Narrower** in one way: no fault now lets a full majority carry on without a restart. The former fault [passed once](fault-check.md#the-check-after-a4278f1). |
| `tests/upgrade.py` | **Looser.** It takes any version below 4 in mid-upgrade, so an early rise from 2 to 3 would pass. It should require the version that the cluster started with. |
| `ShortOfRoom.*` in `takeover.test.cc` | New, but **loosened** after they failed. The first limits were 25 takeovers and 25% late, and the rule gives 139 and 50%. Two of the three now bound only moves. |
| The suite `thread` | **Narrower** on purpose. It now skips `*Simulation.KeepsEveryPromise` and the new `Splitting.GivesTheExactSum*`. |

### As strict or stricter

| Test | Verdict |
|---|---|
| `ShunOnlyOneOfTwoThatAreLate` | Reversed with its rule. Its successor has exact counts, and another test bounds how many are shunned. |
| `GiveOneThatReturnsItsShare…`, `GiveOneThatKeepsDyingEverFewerChances` | The same assertions. Their times grew fourfold with the policy, so a machine that returns has 18 s to get its share, not 12. |
| `NothingIsWrongWhileUnitsAreStoppedAndKilledAtRandom` | As strict on answers. Its last check, that a kill took effect, now waits, and throws after two minutes. |
| `test_every_interface_warns_of_a_buffer_that_is_too_short` | As strict. It leaves out only the label's own `buffer=N`. |
| `kernel.test.cc`, `reference.test.cc`, `window_part.test.cc`, `shot_decoder.test.cc`, `test_decode_rule.py`, `test_gaps.py` | As strict for the three older rules, but that `reference.test.cc` gives each 40th graph to `ensemble`. That rule is only sampled, and four of the kernel's extreme cases skip it. |
| `GrowsOnlyTheEndsOfALongCluster` | The same bounds, at the pauses of long growth. It still fails if there is none. |
| `SlowRoundsDoNotWaitForTheirWindow`, `StreamWalks.*`, `OnlyAReplicaThatAQuorumNeeds…` | The same assertions, after a setup that follows the new policy. |
| The simulated job | A point that a result lacks counts as empty, and its counts are still checked. Using a device that isn't loaded now fails. |
| The tests of `recover`, and `restores.py` | They pass `--gone`. One first requires the refusal without it. |
| The other tests of versions and formats, the disks' tests, `model_rules.py` | They follow version 4, new signatures and the new layering. The simulated disk's buffer now starts dirty. |

## From c689fd7a to 0.4.0

Models that wrote none of the changes read each changed test, as they tested the fixes. These are the ones that they found looser. All others that they read were as strict or stricter.

| Test | Change | Verdict |
|---|---|---|
| `test_a_worker_that_is_refused_makes_room_by_reading_and_repeats_its_call` | It demanded `BacklogFull` for a call that was in part saved, which was the bug. `test_refused_workers.py` replaces it. | **Looser:** only calls that fit one batch must be repeatable. `a_workers_large_call_can_be_repeated` keeps the first demand, as a known issue. |
| `GreyStories.SoDoThoseOfBusyCells` | Its story no longer had a takeover, so it failed. It now goes on through seeds until each kind of move has occurred. | **A change of seeds.** Each seed's own checks are the same. |
| `SplitDealer.KeepsAUserWithinALimitOnCores` | The limit moved to the generator, and the test now slows its own runs. | **Looser:** it no longer shows that the limit is enforced. |
| `SimulatedLead.TellsANodeOnly*` | Every node now saves every point. | Its bound on traffic is about seven times higher, by design. |
| `SimulatedShare` | Its bids' timeouts grow, as a real generator's do. | Truer, but more lenient. |
| The simulated etcd | A leader that removes itself passes that commit on. | More lenient. That real etcd does so wasn't checked, but the scripts on real nodes pass. |

Two bugs' own scripts still fail, since they accept no refusal. `long_runs_of_splitting_starve_no_other_user` passes the new limit of a million detectors, and passes with 700 rounds for its 1,000.
`soft_input_chooses_between_parallel_edges` is a known issue.

## Tests that were loosened before c689fd7a

A model that wrote none of the code read each commit against the tests at d2bb4003, and ran what it restored, without sanitizers.

| Test | Verdict | Now |
|---|---|---|
| `Splitting.*` (ff0f533b, 4503f2cc) | **Looser.** Five skipped the thread sanitizer, and no other there split under another rule than the default. A hang had 25 minutes, from 5. | It has 5 again. The long tests are cut into cases, with the same inputs and bounds. Two cases still skip that sanitizer: the exact sum under `ensemble`, and the short quiet code. `*.ThreadsShareThePlan*` plan the same points there, and make four runs on two threads. |
| `full-disk:3`, `full-disk-and-freed` (9b7787b3, 8fc9349a) | The first check was **wrong**, since a node frees room and then rightly saves. Wiping the healthy disks is stricter on what is saved. But it is **narrower**: a frozen disk fails no write, so nothing forbade an answer after `ENOSPC` in a cluster that isn't restarted. | The faults stay. `test_full_majority.py` fails every write of three or five journals. Nothing may be acknowledged or corrected, and then all must be right without a restart. It passes, with one stream and no other load. |
| `GreyJob.*` (be8e7edf, 8c8b6761) | **Looser.** The first step, to 20 s, came with no change of policy. | **All six first limits fail**, which is [a known issue](../bugs/recovery/bug-a_returning_machine_soon_gets_streams.md). The tests allow those plus the manual's 8 s, so 13 to 20 s. |
| `FiveMachines.GiveOneThat…` (8c8b6761, 437f062a) | As strict. Their times are the same multiples of the probation as at first, with the same 10 s after it, and the same counts. | Unchanged. `GreyJob.*` now hold the probation to a number. |
| The fixture `FiveMachines` (32ee05be) | As strict on the result. It settles for 20 s, from 10, since that commit made a stream rest for 5 s after the start and after each move. | Unchanged. |
| `Racks.ALostOneIsMadeGood`, `Racks.OneRestartGivesThem…` (eac27563) | **Looser.** Nothing bounded the calm lag. | Both limits hold: 150 ms, and the calm lag plus 50 ms. |
| `KernelTest.*` under `ensemble` (7fd90cee) | **Looser.** Five compared 2.5 to 5.5 times fewer windows, and two no longer any. | All seven are as they first were, and pass. |
| The stories' faults (be8e7edf, 7e170f01) | **Thinner.** The older faults kept 20 of 23 passing draws, but only 60% of lasting harms, and 36% of pairs of those, before lost racks. | `MoreStories` adds seeds 24 to 95, so each older fault is expected at least as often as before. They pass. The old stories themselves can't be told, since any change of the nodes' timing changes the draws. |
| `a_wiped_machine_of_the_second_release_swaps_no_member` (0f9c2f35) | **Looser.** Its successor never runs `--yes`, reads no shot, and has no disk of 0.2.0. | The script is in `tests/bugs/fixed`, unchanged, and passes. |

## When seven nodes came to vote

The same model read d2bb4003.

| Test | Verdict | Now |
|---|---|---|
| `FiveOfSevenNodesVoteAndASpareReplacesOne` | As strict: spares now need `replicas`. It **lost** seven real members without that. | `AllOfSevenNodesVoteWithoutReplicasAndOutlastThree` has them. |
| `test_recover_starts_no_catalog_beside_silent_voters` | As strict, and it **lost** the same case. | It also runs with four of seven voters dead. `recover` then refuses for want of a majority. |
| `a_stream_opens_while_three_of_seven_are_down` | As strict. Waiting for exactly five voters asserted the bug's cause, and the fault and checks are the same. Its control now kills only one node, which no longer matters. | Unchanged. |
| `Stories.*` | **Looser, by accident.** They lose racks only if a majority of `kMaxVoters` is left, which went from three nodes to eight. | They go by `kUsualVoters`. |
| `CatalogSimulation.KeepsEveryPromise` | **Narrower, by accident.** Its stories of seven nodes no longer had spare voters. | `KeepsEveryPromiseWithSpareVoters` tells those seeds with `replicas` too. |

## From c8a99e1 to 214e2c2

Models that wrote none of the code judged the other changes by reading. One more then read each looser test as it is at 214e2c2, and ran nothing.

### Still looser or narrower

| Test | Verdict |
|---|---|
| `test_errors_beside_pymatchings[biased]` | **Looser than it first was**, though not than at c8a99e1. `ensemble` must still beat `accurate`, and correlated PyMatching by a tenth. Only the first limit, a tenth under `accurate`, is [expected to fail](../bugs/decoding/bug-ensemble_gains_a_tenth_under_biased_noise.md). That mark is strict, and is set after the other assertions, so it hides none. The other three cases have the first limit back. |
| `JobWaits.ForDeadReplicasUnderOneLead` | New since c8a99e1, and then **loosened** (0c328053). A waiting lead may tell 41 points in 40 s, from none. A new lead would tell 51, so one is still caught. |
| `JournalFormat.TellsFlippedBits…`, `TellsThemApartAmongQuietRoundsToo` | Rightly removed with the column sums. But it is **narrower**: no unit test tears a write of quiet rounds. |
| The client's `SimulatedCluster` | No assertion changed. It is **narrower**, since it now sends only this release's `Welcome`. |
| `test_the_limit_on_models_counts_those_of_every_cell` | New since c8a99e1, and **removed** when [its fix was undone](../bugs/decoding/bug-a_users_models_count_in_every_cell.md). Its limit is now an expected failure in `tests/bugs/open`. |
| `test_a_soft_stream_resumes_only_at_a_length_that_its_windows_hold` | New since c8a99e1, and then **reversed** on purpose in one case. 9,000 rounds after 3,000 must be refused, since such shots [got wrong answers](../bugs/devices/bug-a_soft_streams_long_shots_outlast_leaks_after_a_short_one.md). |

### Loosened, and restored

| Test | What it had lost | Now |
|---|---|---|
| `test_files_without_stated_rounds_are_joined_by_their_lengths` | Three cases went from joined to refused. | They are as they were. |
| `test_a_call_that_is_larger_than_the_room_says_that_it_was_taken` | No successor checked the `TimeoutError`. | `test_a_devices_call_that_is_larger_than_any_grant_*` has all its assertions. A producer's call must take nothing. |
| The scripts on a compared Floquet rule, postselection and sorting | Their successors were narrower. | They are in `tests/bugs/fixed`, unchanged. |
| `BirthMark.*`, now `CopyMarks.*` | A mark that is put back alone, an empty mark, and that a copy counts as a restore. | All are there. The last is asked only of a restore into an empty directory, since one in place no longer counts. That must still show as a copy. |
| `JournalTest.RefusesTheFilesOfTwoJournalsAndRemovesNone` | The refusal needed a disk that is marked as a copy. | Its first input is refused again. |
| `FalseClaims.AReleasePastTheSavedCursorDiscardsNothing` | The check of the first round before the restart. | It is back. |
| `a_job_starts_promptly_beside_a_nearly_full_disk` | Any check that the full node is up. | That node must be `failing`, as one under its reserve now is. The 28 s stay. |
| `Operations.OpenAStreamOnThoseThatReturnFromAPowerLoss` | Two more shapes of cluster gave seed 37 another story. | Seed 45 has its place. It keeps its shape, and the fix's author saw it fail before the fix. |

### As strict or stricter

| Test | Verdict |
|---|---|
| `etcd_is_whole` | As strict. It still allows no learner or stranger, and wants an exact count. That is as before, unless seven or more nodes are undrained without `replicas`: then it is their number, up to 15. It works that out itself, and doesn't read the catalog's `most_voters`. It doesn't check that the drained ones are those left out, which `Voters.CountOnNoDrainedMachine` covers. |
| `streams_are_spread` | As strict. It leaves out drained nodes, which take no stream. The older stories and tests of racks have no step that leaves one drained. |
| `can_spare`, in the catalog's simulator | The same five, by another name. Where seven vote, three intact voters are no quorum, so it errs towards more faults. |
| `Rebuild.KeepsBothSidesOfAFork…`, `CatalogSimulation.RecoveryKeeps…`, `test_a_stream_whose_id_another_history_gave_out_is_kept` | Stricter. The stream must be kept, and not just named. `test_the_rounds_of_a_missed_move_are_named` still covers naming. |
| `Stories.*` | Stricter: no node is healed early for a job's sake. What moved to `scene.testing.cc` keeps its limits, and these stories excuse no stream. |
| `FiveCells.EvenOut…`, `TwoCells.*`, `FiveRacks.*` | Stricter: 30 s less to settle, exactly 3 hand-overs for at most 6, and more seeds. |
| `LateMachine.*` | Stricter. The slow link's test is enabled, so its script went. The stall has two more seeds. |
| `LongAbsence.EndsInNoReport…` | As strict. It compares with the producer's position, and not 77. The simulator's checker fails any producer that resumes before a saved round. |
| `Misgivings.ABadBatch…` | As strict, with the same assertions. They crash at the answer, and no longer cut the journal. So rewritten, they at first passed without the fix. Their author mended the set-up, and saw them fail. |
| `Misgivings.AStreamOpensWhile…`, `FinishedRestore.*`, `Plans.PreferNodes…`, `test_a_device_resumes_from_the_last_note_*`, `test_ctrl_c_loses_no_flips_*`, `test_no_new_run_of_splitting_*` | New since c8a99e1. Their set-ups then changed, and they assert as much or more. |
| `test_a_whole_shot_may_pass_its_streams_bound_but_never_waits_for_ever` | Its bound went from 1 to 2 MiB, since its shot was 3.4 times the first. A new test has that refused at 1 MiB, and the pair is as strict. |
| `test_a_slow_addition_writes_the_present_members` | As strict. The change meanwhile is now a removal, and a stale list still fails. |
| `test_what_cant_be_soft_is_refused`, `test_edges_to_two_boundary_nodes_bound_the_gap` | As strict. Three refusals ended, and those inputs' results are checked instead. Noiseless results have no test with a device. |
| `Matcher.*` | As strict. The least weight is still checked. With free edges, the hash of ties is pinned anew. |
| `Model.RefusesEveryTruncation…`, `Lookup.*`, `NextGenerator`, `test_a_full_journal_frees_what_is_deleted`, `bad_disk.c`, and the simulators' other helpers | As strict: a version number, signatures, and added cases. |
| `AdmissionTest.AnUnfinishedWindow…`, `test_one_that_is_refused_makes_room_*`, `test_a_node_that_lacks_a_jobs_files_*`, `test_a_row_without_observables_*`, `test_no_wrong_number_passes_*`, `test_forks.py`, `connection.test.cc` | Stricter: a lower bound, or more cases and checks. |
| `test_bug_scripts.py`, `labs/simulator.py` | Stricter. Neither a set-up's assertion nor a missing test passes for a known issue, and fixed scripts must pass. |
| The removed scripts on a Floquet sweep's smallest distance, rounds that follow the distance, and rows of the same seed | Their successors are as strict. |
| The removed script `recover_keeps_two_streams_of_one_id` | `test_recover_keeps_the_streams_to_which_two_histories_gave_one_id` replaces it, and must pass. |

The other scripts that moved to `tests/bugs/fixed` are unchanged.

Seven fuzz corpora grew from 2,383 entries to 3,808, and 777 of the old ones went. `scripts/fuzz` keeps only inputs that add coverage. Their coverage wasn't compared for this page.

## From 58329b0 on

A model that wrote none of the code read the changes up to 8a1369e, and compared each new script in `tests/bugs/replaced` with its original. It ran nothing.

### Looser, narrower or reversed

| Test | Verdict |
|---|---|
| `Misgivings.AMajorityOfCopiesResumes…`, `SoDoesAStreamThatIsOpened…`, and the set-up of `AnEarlierRestore…` | **Reversed** on purpose. Two copies of three now need an operator's order, since resuming without one lost rounds. The first checks that they wait, and all want the same rounds afterwards. Copies of every disk must still resume unaided. |
| The replaced scripts `recover_keeps_or_names_a_stream_*` and `recover_keeps_what_a_running_job_*`; `test_forks.py`, `test_undone_deletions.py`, and four scripts on two histories | **Their fault changed**, for that reason. They touch the restored files, so that two old disks still resume and a second history arises. Assertions and timing are the same. The originals now fail in their set-up. Few of these stories are also run with known copies and an order. |
| `test_a_newcomer_beside_a_dead_node_may_lose_its_disk` | **Narrower**. The newcomer need not vote before it loses its disk, since [that vote did harm](../bugs/membership/bug-a_newcomer_that_starts_again_stops_no_catalog.md). The faults are the same, and all four must now vote in the end. |
| `test_a_seed_repeats_a_point_whatever_its_streams_speeds` | **Its workload changed after it failed.** With `logged = true` it still catches counts that depend on speed. But without that key, adding `start_s` now changes a seed's counts, which it used to forbid. That is [a fix's recorded cost](../bugs/jobs/bug-a_sweep_on_a_cluster_counts_what_its_job_does.md). |
| The replaced script `long_runs_of_splitting_starve_no_other_user` | **Its workload and clock changed.** 1,000 rounds are now refused, so it has 770, and checks that no such run has ended. The 30 s are the generator's CPU time, on two cores: stricter on an idle machine, and looser on a busy one. The second job is cancelled, and no longer ends by itself. Nobody has seen this copy fail without the fix. |
| The replaced script `a_workers_refused_call_is_saved_once` | **Its timing changed**, and it is as strict. Its consumer starts after 100 refusals, if those take under 5 s, so that a quick machine doesn't use up its 200 tries first. It still needs the exact shots and errors. A slow consumer could still use up the rest. So its author then made each later try wait for the consumer. |
| `test_unread_rounds_are_refused_before_*`, `a_job_starts_promptly_beside_a_nearly_full_disk` | **Reversed** for a full node without streams, which is [`serving` again](../bugs/log/bug-a_small_disk_is_not_filled_for_good.md). The first adds a stream to see `failing`, and checks that `status --wait_s` fails without one. The second keeps its 28 s. |
| `JournalTest.RefusesTheFilesOfTwoJournals…` | Every refusal stays. The mixture that must be accepted is now in the other order. That is right: c689fd7a removes a segment of which it needs no frame, so it leaves the first order to nobody. |

### Loosened, and restored

| Test | What it had lost | Now |
|---|---|---|
| `GreyJob.SoDoesTheLossOfTwoMachinesPower` | 58329b0 marked it as expected to fail, and enforced 80 ms for 50. That was openly recorded, but looser. | It is as it first was, with its limit and seed. But [its seed passes because the random draws moved](../bugs/recovery/bug-two_returning_machines_delay_no_correction.md). The evidence for the fix is that 2 seeds of 100 fail, where 14 did. |
| The replaced script `a_stream_can_be_read_after_a_brief_rollback` | Its first copy paused no node. It failed once in its set-up, and was withdrawn. | It is back, with the original's pause and assertions. It too touches the restored files. |

### As strict or stricter

| Test | Verdict |
|---|---|
| `test_each_stage_is_printed_beside_its_floor` (92643f1) | As strict. It skips a warning above the table, and a missing heading still fails. |
| `old_glibc_waits.cc` | As strict. It allows early wake-ups, as POSIX does, and still needs the timeout at its deadline and not before. |
| `voters_are_spread`, `etcd_is_whole` | As strict, for new rules. The first wants the fewest drained voters, and then the best spread. The second wants an exact count, in which a drained machine counts while it holds a stream. |
| `CopyMarks.*`, `Misgivings.AMoveToANewDisk…` | As strict. Nothing tells "surely" from "perhaps" any more, and every copy must still show. A lost mark passes for no copy only near a write, and a new test has the other case. |
| `KernelTest::result_of` | As strict. It differs only for a dead check, where `ensemble` now runs no trials. |
| `bins`, `Roster.*`, `run_and_sleep`, `test_job_upgrades.py`, and the log simulator's helpers | As strict: a new label is left out, and signatures changed. |
| `test_a_call_to_nodes_without_grants_*` | Its body is the same, but runs against c689fd7a. On this release such a call must take nothing, which is stricter. |
| `Members.AMajorityResumesThoughOneMissedAChange`, `Operations.*` | Stricter. An absent node must keep its vote, unless there is a spare. |
| `test_gone_gives_the_place_*`, `test_stated_rounds.py` | Stricter: more cases, and a wrong count is refused where it only got a warning. |

The other scripts that moved to `tests/bugs/fixed` are unchanged, and must now pass.

Among the new tests, `test_a_job_that_has_its_room_back_*` checks nothing if a slow machine keeps its job stuck for over 30 s.

## From fcde703c on

A model that wrote none of the code read the changes up to 04d77c51, and fb4238f7. It compared the replaced scripts with their originals, and ran them and `a_large_call_waits_*` once each on 6484bd5e, where they passed.

### Looser, narrower or reversed

| Test | Verdict |
|---|---|
| `grey_job.py` | **Its timing changed after it failed.** It waits up to 150 s until the grey machine has a stream. That was at first looser, since a stream that came late needn't leave. Now every stream that the machine then held must leave, which is as strict or stricter. |
| The replaced script `a_users_cores_bound_the_drawing_of_her_streams` | **Looser**. It leaves out the first 5 s, so it misses an overrun at the start. The original is back, unchanged, in `tests/bugs/timed/fixed`. It must pass there, but CI runs only the copy. |
| `one_machine_that_loses_large_packets_stops_no_job` | Unchanged, and must now pass, but **it left CI** for `timed/fixed`. CI has a unit test, and a script for etcd's leader that may repeat its `submit`. |
| `test_gaps_keep_to_their_users_memory` (fb4238f7) | **Narrower**. On two cores it keeps its 350 MiB, with 28 points for 26. It no longer runs with many threads for gaps. |
| The replaced script `recover_gives_a_waiting_producer_the_best_copy` | **Its fault changed**, and it is as strict. Two disks go back whole, since known copies now wait for `recover`. Timing and assertions are the same. Its author saw the last one fail on f6cc9c6, twice of two. |
| `test_a_bare_length_is_refused_if_*` | New since fcde703c, and then **reversed** for two endings, which must now give exact positions. It gained a shorter length, and lost the check of the circuit's own. |
| `a_failed_start_makes_no_journal_a_copy`, `a_last_machine_that_never_came_*` | Unchanged, and **expected to fail again**, since their fixes lost rounds and were undone. The first fix's new unit test and its script for 0.2.0 went too, so nothing shows that release's case. |

### As strict or stricter

| Test | Verdict |
|---|---|
| The replaced script `a_workers_refused_call_is_saved_once` | As strict. Tries after the 100th wait for the consumer, but the first 100 don't. It still needs the exact shots and errors, and met 100 refusals. It doesn't assert that it met any, and nor did the original. |
| `a_large_call_waits_for_another_shot_to_end` | Stricter. Its other shot has 450,000 rounds for 250,000, and the call must first be kept out. With 250,000 it isn't. |
| `JobWaits.ForTheMajority…`, `Operations.KeepItThough…`, `LateWitnesses.FreeWhatAnEarlierRunSetAside` | Stricter. The disabled ones are enabled, and the first must also end its job, with few signs. The last replaces the script that only ran it. |
| `labs/simulator.py`, `test_bug_scripts.py` | As strict. The first also finds a test that is now enabled, and still wants exactly one pass. The second adds `timed/fixed`. |
| `KernelTest::result_of` | As strict. It follows `ensemble`, which has its trials beside a dead check again. |
| `FileDiskTest.AKeptCopy…`, `crews.testing.h`, `bench/splitting.py`, and the simulators' helpers | As strict: signatures and added cases. The simulated etcd never reports an uncommitted entry, so no simulator covers a leader that steps down for one. |

The other scripts that moved to `tests/bugs/fixed` are unchanged, and must now pass.

No new test lacks an assertion. `one_pass_fewer_shifts_no_shot` and `a_closing_round_at_the_last_pass_time_*` pass on any refusal, and `an_earlier_releases_snapshot_*` on any failure to open the stream.
That last script needs its kill to beat a note, so a slow machine may miss the case. `a_job_ends_while_three_voters_*` gives a job of 15 s only 75 s, and runs in CI.
`the_administrator_is_renewed_*` repeats `recover` until it succeeds, so it judges only the renewal.

## From 27a2d61c on

A model that wrote none of the code read the changes up to e6e609fd, and compared the new scripts with their finders' originals. On 2b6f354d it ran, once each, the seven originals of fixed bugs that the repository has only in another form. All passed.

### Looser, narrower or reversed

| Test | Verdict |
|---|---|
| `a_flush_ends_while_another_thread_appends`, `a_workers_device_keeps_the_timeout_of_its_seal`, `a_refused_workers_device_closes_by_polling` | **Looser** than their originals: 120 s for 10, 30 and 30. The rest is the same. Each bug was a wait without end, which they still show, but a call that is merely late now passes, even a `seal(timeout=1)` that takes 100 s. |
| `a_stream_that_recover_brings_back_outlasts_any_minority` | **Looser** than its original, which also asserts that the stream came back. Without that, a stream that its next write creates would pass. It is in `timed/fixed`, so CI doesn't run it. `recover_gives_every_member_*` reads the shots back in CI, but stops no node afterwards. |
| The `run` fixture of `test_refused_workers.py` | **Looser** in its guard against a hang: 300 s for 60, for every test that uses it. The earlier tests' workers keep their 50 s, and their assertions are the same. |
| `DeviceTest.ClosingKeepsEveryRound…` | **Narrower** than its finder's script. It has the 300 trials in process, but not the 300 on a cluster, and doesn't check that the last shot ended. |
| `a_dropped_history_fences_no_live_producer_of_five_nodes` | **Narrower**, and expected to fail. It runs one simulated case, with a restored node away. Its finder's script has real nodes, and also failed with none away. |
| `recover_rebuilds_for_a_newcomer_*`, `recover_takes_in_a_late_machine_*` | New since 27a2d61c, and then **expected to fail**, since [their fix did harm and was undone](../bugs/recovery/bug-recover_takes_in_a_late_machine_whose_history_had_recoveries.md). The first gained two assertions, and the second is unchanged. The three scripts that show the harm are in `timed/fixed`, so CI wouldn't notice its return. |
| `recover_for_a_late_machine_brings_back_no_removed_one` | **A smaller case** than its finder's present script: six machines for seven, one last `recover` for two, and 15 s to serve for 10. It asserts the same. |

### As strict or stricter

| Test | Verdict |
|---|---|
| `test_a_sealed_shots_refusal_isnt_the_next_ones` | **Its timing changed after it hung**, and it is as strict about what is promised. [The test was wrong](../bugs/limits/bug-test_a_sealed_shots_refusal_isnt_the_next_ones.md): `append` may block while the cluster refuses rounds. An error of either call still fails it, and the round must be saved. A thread that is held up until the limit is raised would miss the case, and pass. |
| `test_a_colour_code_takes_any_drift`, `run_script` | As strict. The first's body moved into `check_decodes`, and the second keeps 60 s as its default. |
| `recover_revokes_no_spare_of_a_healthy_cluster` | New, and then stricter: it adds a damaged certificate. |
| `test_held_rounds_are_dropped_only_*`, `Closing.WaitsForNothing…` | As strict as their finders' scripts, by other means. The first counts corrected rounds, and adds devices and seals. The second holds `close` up by a lost majority, not a slow disk, and wants offers refused meanwhile. |
| `heralds_before_the_shift_*`, `new_noise_with_crosstalk_is_taken`, `a_stream_serves_after_recover_with_an_old_file` | Unchanged, and must now pass. The last **left CI** for `timed/fixed`. CI has two simulated tests of its cause. |

The other copies differ from their originals only in form. No test was removed.

## From c5f07634 on

Each verdict is that of a model that wrote none of the code in question. Most come from reading. Where a test was run without its fix, the row says so.

### Looser, narrower or reversed

| Test | Verdict |
|---|---|
| `Stream.open` in `test_sealed_programs.py` | **Looser**, since it gave `is_same_program` everywhere. **Mended:** only after 0.3.0's whole or sealed shots. |
| `test_a_sweep_of_many_observables_*` | **Looser**, by a needless `trust_rounds`. **Mended:** that is gone. |
| `sinters_row_gets_the_rate_of_its_two_observables` | **Looser**, since a range of any width passed. **Mended:** the two extremes bound it. |
| `test_recover_succeeds_once_it_has_freed_a_moved_directorys_stream` | **Looser**, since it now goes through a rebuild. **Mended** by `test_recover_frees_a_moved_directorys_stream_beside_a_sound_catalog`. |
| `a_cut_off_node_shuts_a_revoked_user_out` | **A narrower promise.** `user revoke` must now fail and name the node that hasn't heard. That node still serves the user, as the known issues say, and no expected failure pins it. |
| `a_paused_producer_gets_the_same_edges` | Replaced by `test_paused_producer`, which is strict about **another promise**. |
| `new_noise_heals_no_earlier_round`, `endless_soft_shots_outlast_long_leaks` | They **accept a refusal**, but not in their controls. Both still fail on c5f07634. |
| `wrong_stated_rounds_are_refused`, `a_flat_model_*` | Their cases are in `test_stated_rounds.py`. They demand that no rate per round is given, and **no longer a refusal**, which would hit true numbers too. |
| Two tests of `test_shot_lengths.py` | As strict about shifts, by `passes`. **Reversed** on purpose: a perfect round's bare number needn't be taken. |
| `test_stims_memories_and_the_built_in_one_take_a_bare_length`, `test_a_circuit_without_noise_takes_only_passes` | **Reversed** on purpose for error models and circuits without noise, whose bare numbers must now be refused. Shots by `passes` must be exact. |
| `MembershipRules.ADiskInDoubtResumesOnlyWithAll` | **One expectation is reversed**, and rightly. It wanted a suspect disk to resume at once beside intact ones, which lost a change. That disk must now wait, and still resume at once if its peer is suspect too. |
| `failed_shots_*_fourth_release` | **Retired.** Its journal entry shows that no fix exists. |

### Set-ups that no longer work

Two copied disks no longer resume the catalog beside an absent node, and a rollback shows until its machine reboots.

| Test | Verdict |
|---|---|
| The tests that need two histories, and the replaced scripts `recover_keeps_every_run_of_a_job` and `recover_keeps_the_fuller_estimate` | **Their fault changed** to a rollback and a reboot. They are as strict, with the same assertions. The last one's author saw it fail on c689fd7a. |
| The replaced script `a_long_fork_deletes_no_returning_nodes_stream` | The same change, and stricter: it no longer passes if the two fail to resume. Its author saw it fail on c689fd7a. |
| The replaced script `recover_ends_though_the_newest_node_is_starting` | Stricter than its finder's script, whose control waits for a fork that can't happen now. |
| `test_a_start_that_fails_in_the_upgrade_keeps_the_journal` | As strict. It touches two nodes' files, so that they are no copies, as in an upgrade in place. The node that fails is as before. |
| `test_a_file_with_an_id_works_with_no_other_cluster_of_its_name` | As strict about ids. Two machines reboot once their directories are back. It no longer covers a return without a reboot, which now counts as a rollback. |

### As strict or stricter

| Test | Verdict |
|---|---|
| `test_bug_scripts.py` | As strict. It demands only the releases that a script uses, and sets the same variables. It finds every release that a script names, but would miss one whose name is computed. |
| `test_no_length_of_a_producer_shifts_its_shots` | Stricter. It adds `Model`s, excuses no odd end, and no error model's number may be taken. |
| `test_a_guess_at_an_error_models_rounds_confirms_nothing`, `test_stated_rounds_must_fit_the_file` and its neighbours | Stricter: one round too many is no longer confirmed. |
| `*_measured_lengths`, `test_files_get_a_fit_only_if_*`, `test_the_table_has_no_rate_*`, `test_rows_that_two_files_share_are_refused` | Stricter. |
| Other tests that got `trust_rounds`, `drain`, `cursor_by_python` or `is_same_program` | As strict, with the same assertions. `test_unmarked_data.py` covers the lack of the last two. |
| Soft tests and scripts that now give 0 to noiseless results | As strict. Only the input that is now refused went. |
| `test_a_result_without_an_edge_takes_no_chance`, `test_held_rounds_are_dropped_*`, the control of `an_edited_program_*` | Stricter. |
| `Out.*`, `file_rows`, `of_sizes`, `test_two_decoders_of_one_file_*` | As strict. Bare rows have three new cases. |
| `test_a_copy_waits_for_the_only_node_*`, `a_rolled_back_disk_loses_no_round`, `test_a_wiped_node_with_its_first_file_*` | Stricter. The second leaves the reboot to the simulator. |
| `test_gone_gives_the_place_*`, the tests of `cluster_version`, and two that revoke with a node away | As strict. |
| The Slurm tests and their stand-ins, `leftovers.test.cc` | Stricter: exact counts for each run, and any touch throws. |
| `test_after_a_reboot_*`, the test of an older etcd | As strict. The first follows the new rule for deleting, and the second drops a step that real etcd refuses. |

Three small changes were read only by their authors: `Dialling.*` dial an address, `test_a_marked_snapshot_waits_*` may no longer use `recover`, and the racing devices' simulator has a new parameter.

### Six tests that 0.4.0 had loosened, or changed in place of a fix

The runs without a fix are by those who restored the tests.

| Test | Now |
|---|---|
| `test_a_seed_repeats_a_point_whatever_its_streams_speeds` | Its first form is back beside the logged one, and the product is fixed. It fails on 0.4.0, with 1,206 against 1,196. |
| `SplitDealer.KeepsAUserWithinALimitOnCores` | Stricter. Its runs take all that the real `CoreBudget` allows. It fails without the dealer's limit (14 times over), and without the budget's refusal (1.8 times). `test_a_generator_keeps_to_a_users_cores` passed without the throttle on a busy machine, so it gained a case that fails without it (8 times). |
| `long_runs_of_splitting_starve_no_other_user` | Unchanged. It fails if the dealer gives out a run only while a core is free, and its control then passes. It also fails on c689fd7a. |
| `recover_reaches_wiped_nodes_that_start_after_it`, and the two scripts that got longer limits | Exactly as before 7266b19e. The timed script for a wiped newcomer has lost the same escape after five tries. |
| `a_stored_soft_stream_ignores_no_probability` | It fails without its refusal, and its control then passes. Its first circuit, resumed from 0.3.0, heeds the chances, so the swap hid nothing. |
| `GreyJob.SoDoesTheLossOfTwoMachinesPower` | **Still weak.** It passes on its own seed, and 2 of 100 failed in 0.4.0. `two_returning_machines_delay_no_correction` runs all 100, as an expected failure. |

**One failure that wasn't explained.** `EtcdFaults.TwoRejoinAtOnceAndOneWhileAnotherIsGone` failed once under the thread sanitizer at 88f53956, while other checks put the 32 cores' load near 190.
Just after all running nodes had been healthy, `status` counted one voter too few. One slow look at etcd would explain it, but the log doesn't show that. The test is unchanged.

**Two more failed at cd974ee5,** both under the thread sanitizer, in a whole run.

| Test | Cause | What was done |
|---|---|---|
| `Failover.RoundsTakeADetourToASlowNodeThatTheMajorityNeeds` | By reading: a client relays nothing while most of its links are slow, which a full machine makes them. With 48 tests at once, all 24 copies of it stalled. That code is 0.4.0's, whose recorded cost for it under ASan is 66 s. | The queue now runs it alone. The test is unchanged, but that is easier on it, and nobody else has judged this. The wait is a known issue. |
| The set-up of a `ClientTest` | A node never answered. Its log was lost, and 200 repeats passed. The guess: that sanitizer makes `vfork` a `fork`, and the log's queue allocated in the child, which hangs if another thread had the allocator's lock. | A child now allocates its queue only when it logs. No test fails without that. |

In the next run a test of `control` hung, and its stack showed that very fault, in the cache of names. That now allocates late too.

## From ba37029c on

Each was judged by someone who didn't change it, unless its row says otherwise.

| Test | Verdict |
|---|---|
| The simulator's jobs | They now run the real stream runner with real noise, which is stricter. **Looser for long streams:** after 8,192 rounds, one segment in 32 is compared with the reference. Comparing all made tests several times slower. Every syndrome is still checked. |
| `VirtualMachines.SoDoThree`, now `NearlyFullMachines.*` | It failed on 19 seeds of 20 once the real runner made the simulated units 2% busier, since its load was within 3% of a limit of the policy. A first replacement, with a fifth more units, was judged looser. This one has 4% less work for each round, the same faults and limits, and three seeds. The first replacement's author read it, and found it about as strict. |
| `GreyJob.*`, and the silent deaths of `FiveMachines` | Stricter: lower limits, and a stream that stalls late is noticed. |
| `HandOver.ThatCountsRoundsTwiceIsFound` | As strict. Its planted bug also saves no cursors, since one could hide it. |
| `SimulatedLead.HasItsCountsPassedOn*`, `AckTimer.*`, and the tests of rings and queues | As strict |
| `test_accuracy.py`, with erasures | It had ceased to ask `ensemble` to gain a tenth on any such circuit. A new case has the old assertions. |
| `irregular_model` | It had fewer errors at 0.5, which was looser. It has them in every round again, though in odd rounds they stay within the round. Nobody else has judged that. |
| Tests that name a rule's version | As strict. Old cases keep their versions. |
| `Failover.RoundsTakeADetour*` | Running it alone had hidden a real fault. That is mended, and it runs with the others again. |
| `tests/faults/ledger.py` | Stricter: only a rollback across a reboot is excused. Nobody else has judged that. |
| The tests of turns and envelopes, and taps that read frames | As strict |

**A whole run at 8492954b failed 92 entries,** all under the address sanitizer, with one cause: the new vector code for backers' offers subtracted 1 from a signed word whose top slot was set. It now uses the wrapping instruction.

## With dealt stripes, one cadence and the refusal of old programs

Two testers who wrote none of these judged them, except where the table says otherwise.

| Test | Verdict |
|---|---|
| The simulator's jobs | Strict again: every segment's edges are compared. |
| The fix behind `Failover.RoundsTakeADetour*` | Sound. Of 12 copies on one core, 12 pass with it, and 3 without. |
| `tests/faults/ledger.py` | Stricter, by reading |
| `irregular_model` | It was still looser than at first. A new test compares the original models with the reference. |
| The comparison of Raft logs | Its script fails without it. 1,000 new simulator seeds pass with it and without it, so only the script and a unit test guard it. |
| `an_interrupted_recover_leaves_all_to_resume` | As strict. It kills `recover` at another line of the log, since no etcd starts for the reading. |
| `striped_jobs.test.cc` | The tests of resending and trimming went with those mechanisms. The limit after a cut link is tighter. **One bound is looser:** a machine may make 2,000 of 3,000 rounds, and not 900, since stripes no longer go in turn. |
| Mixed clusters with programs before 0.4.0 | Seven tests are retired for `tests/upgrades/test_older_programs.py`, which checks the refusals and three releases' data. About 35 others now upgrade all nodes at once. As strict for what is still promised. |
| `a_drain_in_an_upgrade*`, and `an_upgrade_with_a_file_from_before_one_replacement*` | **Narrower.** The first now starts from 0.4.0. The second no longer goes node by node. |
| `PrefixCount.*`, `LocalCount.*`, and the test of a failed split | Not judged, and none is a fault test. Ranges now come in order, and the dealer's tests cover other orders. |
| `TurnClock.JobsAloneHaveOnePeriod` | Not judged. It follows the new mechanism, and is no fault test. |
| `a_false_release_makes_no_node_unhealthy`, and `test_shutting_out.py` | Not judged. Their hand-made clients greeted as programs before 0.4.0 do, so nodes refused them for that. They now greet as today's, with the same assertions. |

## In the last fixes

| Test | Verdict |
|---|---|
| `count_copies`, in the fault runner | It took a deleted stream's batches on paused nodes for acknowledged rounds on a minority. It now passes over a stream that the catalog lacks and a replica has discarded, and a recorded stream that the catalog lacks is a violation. A second tester read it: as strict, but for a short job that ends during the count. |
| The two hand-made greetings above | A tester read them. Only the greeting changed. |
| `operator_lab.Lab` | Three scripts in `timed/fixed` failed because their children's `Lab` lacked `release`, which is now a default of the class. No limit, timing or assertion changed, as a second reader confirmed. |
| `test_many_slow_streams_want_more_cores_than_one_with_all_their_rounds` | No fault test. It reads `cores_wanted`, the same figure's new name. |
| Six scripts that upgrade 0.1.0's or 0.2.0's nodes in turn | [Retired](../decisions/older-programs.md#retired-scripts). Each has a test of the refusal and of that release's data, and passes with 0.4.0 as the older release. |
