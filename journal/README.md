# The journal

The journal records why Seamgrid is built as it is: each problem, what was tried, and what failed.
An entry describes the code as it was then. [The manual](../docs/README.md) says what is true today.

- [Decisions](#decisions) has an entry for each key design.
- [Measurements](#measurements) has benchmark runs and checks.
- [Bugs](#bugs) has each bug's cause and cure, by area.

`scripts/journal-index` writes this page from the entries' titles.

## Decisions

- [Fitting thresholds and Λ](decisions/analysis.md)
- [Why `replicas` can't survive any minority of machines](decisions/any-minority.md)
- [Backpressure](decisions/backpressure.md)
- [Streams on busy hosts](decisions/busy-hosts.md)
- [The catalog on old, foreign and damaged disks](decisions/catalog-disks.md)
- [Telling 80 machines of 10,000 streams](decisions/catalog-fan-out.md)
- [Cells, heartbeats and replacement](decisions/cells.md)
- [The chain: lock step on the vector kernel](decisions/chain.md)
- [CI: cached builds, and one queue of tests](decisions/ci.md)
- [A client that is safe in real programs](decisions/client-safety.md)
- [The client's loop](decisions/client.md)
- [Cold streams](decisions/cold-streams.md)
- [The control plane](decisions/control-plane.md)
- [Dead checks: bundles of parallel edges, found in each window](decisions/dead-checks.md)
- [Dealing a job's stripes](decisions/dealt-stripes.md)
- [Delivery and failover](decisions/delivery.md)
- [A device keeps one copy of its state](decisions/device-state.md)
- [A device's measurements](decisions/device.md)
- [Taking the pool off a window's path](decisions/direct-path.md)
- [Early corrections, and fewer messages](decisions/early-corrections.md)
- [The rule `ensemble`](decisions/ensemble.md)
- [Envelopes](decisions/envelopes.md)
- [Drawing a circuit's noise exactly](decisions/exact-noise.md)
- [The second generator, codec and checker](decisions/fast-generator.md)
- [Splitting missed the few faults that defeat a rule](decisions/few-faults.md)
- [No live upgrade from 0.1.0](decisions/first-release.md)
- [Founding by order, and trying a backup](decisions/founding.md)
- [The cluster gap](decisions/gap.md)
- [The generator and the sweep's client](decisions/generator.md)
- [A unit on a GPU](decisions/gpu.md)
- [Grids under version 2 of the rule](decisions/grid-strides.md)
- [Grids in the service](decisions/grids-in-service.md)
- [Who generates a job's stream](decisions/hand-over.md)
- [Storms of handshakes](decisions/handshakes.md)
- [Floquet codes: hubs, and checks that repeat](decisions/hubs.md)
- [Jobs on lasting links](decisions/job-links.md)
- [Jobs without a majority of the machines](decisions/jobs-without-a-majority.md)
- [Sweeps as jobs](decisions/jobs.md)
- [The junction](decisions/junction.md)
- [The kernel for version 2 of the rule](decisions/kernel-2.md)
- [The kernel](decisions/kernel.md)
- [`recover` replays etcd's files](decisions/last-changes.md)
- [A late machine whose history can't be joined is refused](decisions/late-machines.md)
- [A replica that is merely late, and what a batch costs it](decisions/late-replicas.md)
- [Decoding a window while its rounds come](decisions/legs.md)
- [Who owns a local cluster](decisions/local-clusters.md)
- [A generator reaches its own node through shared memory](decisions/local-link.md)
- [A log that nobody reads](decisions/log-queue.md)
- [The round log](decisions/log.md)
- [Longer turns for jobs](decisions/longer-turns.md)
- [A device that waits for its corrections](decisions/low-latency.md)
- [Compiling models](decisions/models.md)
- [Host names, and links that heal](decisions/names-and-redials.md)
- [The node's loop, and the night as a whole](decisions/node-loop.md)
- [A live cluster mixes only with 0.4.0](decisions/older-programs.md)
- [One cadence for a job's rounds](decisions/one-cadence.md)
- [One stream runner, which the simulator runs](decisions/one-stream-runner.md)
- [A device checks and reserves first, and fences last](decisions/opening.md)
- [Checking Stim's decomposed model against the circuit](decisions/own-errors.md)
- [Placing a job's streams by their work](decisions/placement-by-work.md)
- [The process model](decisions/process-model.md)
- [Programs of blocks](decisions/programs.md)
- [Intervals for distances that weren't run](decisions/projections.md)
- [Racks](decisions/racks.md)
- [Splitting missed rare faults](decisions/rare-faults.md)
- [A late machine gives up only what its mates have room for](decisions/relief.md)
- [A return that nobody feels, and a death that only its own streams feel](decisions/returns.md)
- [Version 6 of the model](decisions/revised-models.md)
- [Routing by reported load](decisions/routing.md)
- [The decode rule](decisions/rule.md)
- [The scheduler: units pull, and shares decide who waits](decisions/scheduler.md)
- [Settling a window across units](decisions/settling.md)
- [A silent machine's streams are taken after 120 ms](decisions/short-gaps.md)
- [When a bare `rounds_per_shot` is taken](decisions/shot-lengths.md)
- [Sick, old and foreign disks in the log](decisions/sick-disks.md)
- [Sick and crowded nodes](decisions/sick-nodes.md)
- [Simulating a whole cluster](decisions/simulator.md)
- [Slow, lossy links: hubs pair, and heralds erase edges](decisions/slow-lossy-links.md)
- [Reboots under Slurm](decisions/slurm.md)
- [A node on more than one thread](decisions/socket-threads.md)
- [Soft input](decisions/soft-input.md)
- [Which faults splitting heats together](decisions/splitting-parts.md)
- [Rates too low to count](decisions/splitting.md)
- [Chains whose units lack cores](decisions/stalled-chains.md)
- [The rounds that a user states for a file](decisions/stated-rounds.md)
- [Stragglers: stopped units, giant windows and cold memory](decisions/stragglers.md)
- [Striped jobs](decisions/striped-jobs.md)
- [Decoding one stream on many machines](decisions/striped-streams.md)
- [A disk that may have gone back votes nowhere until it is confirmed](decisions/suspect-disks.md)
- [A sweep's numbers, and keeping them](decisions/sweep-results.md)
- [The sweep's threads](decisions/sweep-threads.md)
- [Thin entries: a majority gets the bytes, and the rest only marks](decisions/thin-entries.md)
- [Who gets a core when all are busy](decisions/thread-ranks.md)
- [TLS records stay with OpenSSL](decisions/tls-records.md)
- [Graphs without a unit are decoded by their true ratios](decisions/true-ratios.md)
- [Two histories](decisions/two-histories.md)
- [Points without a clock](decisions/unlogged-points.md)
- [Upgrading under load](decisions/upgrade.md)
- [What is counted of a compared rule](decisions/versus-items.md)
- [Replacing the catalog's voters](decisions/voters.md)
- [How long a parcel waits before another unit is woken](decisions/wake-ups.md)
- [A wheel for old clusters](decisions/wheel.md)
- [Whose shots a row of `stats.csv` has](decisions/whose-shots.md)
- [Windows](decisions/windows.md)
- [A worker leaves nothing to save](decisions/worker-exit.md)

## Measurements

- [Every count of the runs on other circuits](measurements/accuracy-runs.md)
- [Costs and gaps, in turn with 0.4.0](measurements/against-the-last-release.md)
- [The baseline, and the gain over it](measurements/baseline.md)
- [What a stream and a batch cost a node](measurements/batch-cost.md)
- [Tests that the fixes changed](measurements/changed-tests.md)
- [Cheaper replication and stripes, on five machines](measurements/cheaper-replication-on-five-machines.md)
- [What a generator and its client cost](measurements/client-cost.md)
- [What the fixes of 0.4.0 cost a round](measurements/cost-of-fixes.md)
- [What the fixes cost the night](measurements/cost-of-the-fixes.md)
- [Figures of earlier releases](measurements/earlier-figures.md)
- [The fault check](measurements/fault-check.md)
- [The first target, on five separate machines](measurements/five-machines.md)
- [Does decode time per round stay flat?](measurements/flat-time.md)
- [The log's bytes, packets and CPU](measurements/log-traffic.md)
- [The manual, read against the program](measurements/manual-check.md)
- [The big night on separate machines](measurements/many-machines.md)
- [Ten thousand streams in one job](measurements/many-streams.md)
- [One machine and one window, beside 0.4.0](measurements/one-machine.md)
- [10,000 seeds of the operator's stories](measurements/operations-seeds.md)
- [Checks from outside](measurements/outside-checks.md)
- [A round's way from due to sent](measurements/packets-and-waits.md)
- [Where units' time goes in service](measurements/repeated-windows.md)
- [Scaling out](measurements/scaling.md)
- [What a workload takes](measurements/sizing.md)
- [Slow commands and calls](measurements/slow-calls.md)
- [Many streams late together](measurements/stalls.md)
- [Cells and stripes on 25 machines and more](measurements/twenty-five-machines.md)
- [The other ways in](measurements/ways-in.md)
- [Where the time goes](measurements/where-the-time-goes.md)

## Bugs

### Clients

- [A client kept to cells that were cut off from the catalog](bugs/clients/bug-a_client_leaves_cells_that_are_cut_off.md)
- [A consumer in other cells couldn't get a stream's model](bugs/clients/bug-a_consumer_opens_from_any_cell.md)
- [`flush` never returned while another thread appended](bugs/clients/bug-a_flush_ends_while_another_thread_appends.md)
- [A forked worker hung for good](bugs/clients/bug-a_forked_child_connects_with_credentials.md)
- [A forkserver worker lost what it had opened on import](bugs/clients/bug-a_forkserver_worker_saves_what_it_opened_on_import.md)
- [One node's full disk kept a dead producer's shot from being sealed](bugs/clients/bug-a_full_disk_on_one_node_delays_no_seal.md)
- [A replaced producer was told of a loss that never was](bugs/clients/bug-a_kept_producer_that_is_replaced_hears_of_no_loss.md)
- [A lagging replica brought back a fenced client](bugs/clients/bug-a_lagging_replica_brings_back_no_fenced_client.md)
- [A lagging replica disowned a live producer](bugs/clients/bug-a_lagging_replica_disowns_no_live_client.md)
- [In a fork, a result that no disk held displaced a job's counts](bugs/clients/bug-a_lost_result_displaces_no_counts_in_a_fork.md)
- [Healthy nodes with an old cluster file turned every client away](bugs/clients/bug-a_machine_that_never_came_turns_no_client_away_later.md)
- [A polled seal never ended](bugs/clients/bug-a_polled_seal_ends.md)
- [A terminated worker that couldn't save never ended](bugs/clients/bug-a_pool_ends_though_its_worker_cant_save.md)
- [A C++ producer's `close` never ended while another thread offered](bugs/clients/bug-a_producers_seal_ends_while_another_thread_offers.md)
- [A reopened consumer joined its predecessor's pieces into a long correction](bugs/clients/bug-a_reopened_consumer_gets_a_long_correction_whole.md)
- [A node that kept restarting kept a shot from being sealed](bugs/clients/bug-a_restarting_node_delays_no_seal.md)
- [A client's new loops dialled machines that were gone](bugs/clients/bug-a_running_client_opens_a_low_latency_stream_on_new_machines.md)
- [A terminated worker went on appending while it saved](bugs/clients/bug-a_terminated_worker_saves_all_that_it_took.md)
- [On Python 3.13, a worker lost its last shots](bugs/clients/bug-a_worker_saves_its_shots_on_a_newer_python.md)
- [A worker that put back SIGTERM's default lost shots](bugs/clients/bug-a_worker_saves_though_it_puts_back_a_handler.md)
- [A producer that a worker's finalizer opened wasn't saved](bugs/clients/bug-a_worker_saves_what_its_finalizer_opens.md)
- [A worker's own handler of SIGTERM ended its saving](bugs/clients/bug-a_worker_that_exits_on_sigterm_saves.md)
- [A worker with a native handler of SIGTERM isn't saved](bugs/clients/bug-a_worker_with_faulthandler_saves.md)
- [A worker's large call was refused after it was taken](bugs/clients/bug-a_workers_large_call_can_be_repeated.md)
- [A worker lost the shots of its own finalizers](bugs/clients/bug-a_workers_last_finalizer_loses_no_shots.md)
- [A worker's thread lost its last shots](bugs/clients/bug-a_workers_thread_loses_no_shots_silently.md)
- [A short `seal_after_s` sealed live producers' shots](bugs/clients/bug-an_idle_producer_outlives_any_seal_after.md)
- [`append` spun on a model without detectors](bugs/clients/bug-append_without_detectors_ends.md)
- [Ctrl-C in `append_measurements` lost the flips of shots that it had taken](bugs/clients/bug-ctrl_c_loses_no_flips.md)
- [`os.execv` silently dropped what a producer had taken](bugs/clients/bug-exec_saves_what_was_taken.md)
- [Openers that had given up ended a later producer and consumer](bugs/clients/bug-failed_openers_fence_no_later_producer.md)
- [Nodes that turned clients away took that for their silence](bugs/clients/bug-nodes_that_turn_clients_away_seal_no_live_shot.md)
- [`position` was stale after a seal timed out](bugs/clients/bug-position_is_right_after_a_seal_times_out.md)
- [`predict --cluster` waited five minutes in an outage](bugs/clients/bug-predict_gives_up_after_a_minute.md)
- [A stall while its stream opened ended `predict --cluster`](bugs/clients/bug-predict_outlives_a_stall_as_it_opens.md)
- [`predict --cluster` failed if it was paused twice](bugs/clients/bug-predict_outlives_two_pauses.md)
- [Python misread a C++ consumer's cursor](bugs/clients/bug-python_trusts_no_cursor_without_observables.md)
- [Sealed and endless shots, and crowded junctions, had no outside judge](bugs/clients/bug-sealed_and_endless_shots_had_no_outside_judge.md)
- [Slow commits throttled a stream](bugs/clients/bug-slow_disks_hold_back_no_clocked_producer.md)
- [Three losses that were listed as by design](bugs/clients/bug-three_smaller_losses.md)
- [Waiting commands kept a majority from resuming](bugs/clients/bug-waiting_clients_block_no_restart.md)

### Decoding

- [A biased code lost the ratio of its two weights](bugs/decoding/bug-a_biased_code_keeps_the_ratio_of_its_two_weights.md)
- [A chosen buffer multiplied the errors without a word](bugs/decoding/bug-a_buffer_that_is_too_short_is_warned_of.md)
- [A byte-order mark counted as a shot](bugs/decoding/bug-a_byte_order_mark_is_no_shot.md)
- [Measurements were converted by a circuit that had changed](bugs/decoding/bug-a_changed_circuit_changes_no_open_producer.md)
- [Graphs lost their heavy edges, or flattened the light ones](bugs/decoding/bug-a_check_matrix_keeps_its_heavy_edges.md)
- [A check matrix's model had a detector too many](bugs/decoding/bug-a_check_matrixs_model_streams_its_syndromes.md)
- [A check that died late in the shot multiplied the errors](bugs/decoding/bug-a_check_that_dies_late_costs_no_distance.md)
- [A circuit's own count of rounds shifted its shots](bugs/decoding/bug-a_circuit_without_coordinates_keeps_its_own_length.md)
- [Other decoders' rates per round were too high with several observables](bugs/decoding/bug-a_compared_rule_gets_its_own_rate_per_round.md)
- [A rule that was compared later showed no discards](bugs/decoding/bug-a_compared_rule_keeps_its_discards.md)
- [Resuming from `consumer.model` shifted a matrix's shots](bugs/decoding/bug-a_consumers_model_streams_a_matrixs_syndromes.md)
- [`consumer.model` refuses some circuits' single rounds: not fixed](bugs/decoding/bug-a_consumers_model_takes_rounds_of_a_circuit_without_coordinates.md)
- [A `core` alone was refused for short shots](bugs/decoding/bug-a_core_alone_suits_short_shots.md)
- [A crash was charged to both of a unit's windows](bugs/decoding/bug-a_crash_is_charged_to_its_own_window.md)
- [A custom decoder was replaced by the rule of its name](bugs/decoding/bug-a_custom_decoder_named_like_a_rule_is_not_replaced.md)
- [A flipped bit in a frame's length silenced its connection](bugs/decoding/bug-a_damaged_frame_length_ends_its_connection.md)
- [Model files were never scrubbed](bugs/decoding/bug-a_damaged_model_file_is_mended.md)
- [A dead ancilla multiplied the errors of hard input](bugs/decoding/bug-a_dead_ancilla_costs_no_distance.md)
- [Beside a dead check, the correlated rules were worse than `plain`](bugs/decoding/bug-a_dead_check_in_the_other_basis_costs_no_rule.md)
- [On a disk that had shrunk, one user's unread rounds shut the others out](bugs/decoding/bug-a_dead_consumer_on_a_shrunken_disk_stops_no_other_user.md)
- [A dead end check costs more errors than in 0.3.0](bugs/decoding/bug-a_dead_end_check_costs_ensemble_no_errors.md)
- [On slow disks, a dead producer's shot was never sealed](bugs/decoding/bug-a_dead_producers_shot_is_sealed_on_slow_disks.md)
- [A fit joined different circuits](bugs/decoding/bug-a_fit_joins_no_two_circuits.md)
- [A flat error model that is listed by check takes its width for its rounds](bugs/decoding/bug-a_flat_model_that_is_listed_by_check_keeps_its_rounds.md)
- [A former holder deleted the only copy of an acknowledged tail](bugs/decoding/bug-a_former_holder_keeps_its_acknowledged_tail.md)
- [A good code beside a very noisy one was flattened](bugs/decoding/bug-a_good_code_beside_a_noisy_one_keeps_its_ratios.md)
- [A graph's wrong predictions had an infinite gap](bugs/decoding/bug-a_graphs_infinite_gap_is_never_wrong.md)
- [A thin seam of heavy edges was flattened](bugs/decoding/bug-a_heavy_seam_keeps_its_ratios.md)
- [Coordinates of 1e18 or more gave other edges than the manual's](bugs/decoding/bug-a_huge_coordinate_orders_nothing.md)
- [A lender that failed on one model got no more](bugs/decoding/bug-a_lender_outlives_a_model_that_it_fails_on.md)
- [A sound model with a likely herald was refused](bugs/decoding/bug-a_likely_postselected_herald_needs_no_edges.md)
- [A check that was dead for long still multiplied the errors](bugs/decoding/bug-a_long_dead_check_costs_no_distance.md)
- [A model without observables got too short a buffer](bugs/decoding/bug-a_matrix_of_many_columns_gets_safe_windows.md)
- [Soft input took distance 2 if its results had no noise](bugs/decoding/bug-a_noiseless_result_chooses_between_parallel_edges.md)
- [A very noisy patch flattens a good one that an edge joins to it](bugs/decoding/bug-a_noisy_neighbour_flattens_no_good_code.md)
- [A producer's long pause changes its shot's last edges](bugs/decoding/bug-a_paused_producer_gets_the_same_edges.md)
- [A shot past the kernel's limit was called unexplained](bugs/decoding/bug-a_quiet_shot_is_never_called_failed.md)
- [A program took a rare ELSE for a likely error](bugs/decoding/bug-a_rare_else_error_is_no_constant_flip.md)
- [A `rec` that reached across the loop named another result](bugs/decoding/bug-a_rec_may_reach_across_the_loop.md)
- [A circuit that Stim refuses raised a plain `ValueError`](bugs/decoding/bug-a_refused_circuit_raises_our_error.md)
- [A removed machine acknowledged rounds](bugs/decoding/bug-a_removed_machine_acknowledges_nothing.md)
- [A replaced machine that was restarted acknowledged rounds for its successor](bugs/decoding/bug-a_restarted_machine_acknowledges_nothing_for_its_successor.md)
- [A node was `serving` with a third of its rounds](bugs/decoding/bug-a_serving_node_lacks_no_acknowledged_round.md)
- [A short circuit without coordinates took a round too many](bugs/decoding/bug-a_short_circuit_without_coordinates_refuses_a_round_more.md)
- [A shorter core doubled the errors of a noisier phase](bugs/decoding/bug-a_shorter_core_keeps_the_accuracy.md)
- [A stream of a graph by its ratios gave a wrong prediction an infinite gap](bugs/decoding/bug-a_stream_of_ratios_gives_no_wrong_infinite_gap.md)
- [A stream of ratios was resumed by a graph with other weights](bugs/decoding/bug-a_stream_of_ratios_takes_no_other_weights.md)
- [`analysis/` kept the fits of older circuits](bugs/decoding/bug-a_sweep_leaves_no_fits_of_older_circuits.md)
- [A sweep passed `--check`, and was then refused for its models](bugs/decoding/bug-a_sweep_that_passes_its_check_fits_the_limit_on_models.md)
- [A tail of heavy weights flattened the light ones](bugs/decoding/bug-a_tail_of_heavy_weights_flattens_no_light_ones.md)
- [A graph with neither observables nor sides can be flattened](bugs/decoding/bug-a_torus_without_observables_keeps_its_ratios.md)
- [With `replicas`, `--model_mib` was judged by one node](bugs/decoding/bug-a_users_models_count_in_every_cell.md)
- [A wide circuit's sound `decoder_dem` was refused](bugs/decoding/bug-a_wide_sound_decoder_dem_is_taken.md)
- [A window of a million batches killed units for ever](bugs/decoding/bug-a_window_of_many_batches_is_decoded.md)
- [A replaced machine acknowledged rounds while its successor was paused](bugs/decoding/bug-a_woken_machine_acknowledges_nothing_for_its_successor.md)
- [Deleting streams lowered the rounds acknowledged](bugs/decoding/bug-acknowledged_includes_deleted_streams.md)
- [A stream stuck in its first window](bugs/decoding/bug-an_admitted_stream_can_finish_its_window.md)
- [Wrong predictions had an infinite gap](bugs/decoding/bug-an_infinite_gap_is_never_wrong.md)
- [Opening a stream started a move before the newcomer had the model](bugs/decoding/bug-an_opening_starts_no_move_that_waits_for_its_model.md)
- [`predict` overwrote shots that came through standard input](bugs/decoding/bug-an_output_overwrites_no_redirected_input.md)
- [An unfinished window passed twice its stream's bound](bugs/decoding/bug-an_unfinished_window_keeps_within_twice_its_streams_bound.md)
- [A dead check multiplied the errors where ancillas aren't reset](bugs/decoding/bug-an_unreset_dead_check_costs_no_distance.md)
- [Heralds without coordinates got rounds of their own](bugs/decoding/bug-bare_heralds_stay_fast.md)
- [Better rules can be worse where one fault defeats the code: not fixed](bugs/decoding/bug-better_rules_are_no_worse_on_the_smallest_codes.md)
- [Chains had been compared with the kernel only in the simulator since their fix](bugs/decoding/bug-chains_give_the_kernels_edges.md)
- [Comparing one long window with the reference filled a generator](bugs/decoding/bug-checking_a_long_window_fills_no_node.md)
- [`collect` returned another circuit's counts](bugs/decoding/bug-collect_gives_no_task_another_circuits_counts.md)
- [Editing a graph dropped its correlations](bugs/decoding/bug-correlations_that_are_asked_for_are_not_dropped.md)
- [`read_shots` with gaps ignored Ctrl-C](bugs/decoding/bug-ctrl_c_ends_read_shots_with_gaps.md)
- [Long-dead checks take a time that grows with its square: not fixed](bugs/decoding/bug-dead_checks_take_time_in_proportion.md)
- [Default windows ignored observables past the 16th](bugs/decoding/bug-default_windows_suit_every_observable.md)
- [`ensemble` gains under a tenth with biased noise: not fixed](bugs/decoding/bug-ensemble_gains_a_tenth_under_biased_noise.md)
- [`ensemble` and its reference disagreed on a torus](bugs/decoding/bug-ensemble_has_the_references_edges_on_a_torus.md)
- [`ensemble` took memory by the square of the rounds](bugs/decoding/bug-ensemble_needs_no_quadratic_memory.md)
- [`ensemble` missed heralds that come last](bugs/decoding/bug-ensemble_sees_heralds_that_come_last.md)
- [`ensemble` told cycles apart by a hash](bugs/decoding/bug-ensemble_tells_cycles_exactly.md)
- [Forbidden edges among the others flattened them again](bugs/decoding/bug-forbidden_edges_beside_light_ones_spoil_no_weights.md)
- [Guided weights could wrap in a dense window near the kernel's limit](bugs/decoding/bug-guided_weights_never_wrap.md)
- [Early heralds let a bare length shift shots](bugs/decoding/bug-heralds_before_the_shift_let_no_bare_length_shift_shots.md)
- [Assertions that rested on a caller's care](bugs/decoding/bug-input_reaches_an_assertion.md)
- [Under a limit on file sizes, a cluster stopped taking models](bugs/decoding/bug-many_models_pass_no_file_size_limit.md)
- [A node with 34,000 models couldn't start again](bugs/decoding/bug-many_old_models_block_no_restart.md)
- [Large weights merged wrongly](bugs/decoding/bug-merged_weights_are_right.md)
- [One dead check cost `ensemble` all of its gain](bugs/decoding/bug-one_dead_check_costs_ensemble_none_of_its_gain.md)
- [A bare length shifted the shots of a circuit whose detectors end with its loop](bugs/decoding/bug-one_pass_fewer_shifts_no_shot.md)
- [`machine replace` waits beside a dead machine](bugs/decoding/bug-replace_ends_beside_a_dead_machine.md)
- [`rounds_per_shot` was unchecked for passes of several rounds, and in C++](bugs/decoding/bug-rounds_per_shot_counts_passes_of_several_rounds.md)
- [`rounds_per_shot` silently counted other rounds than the circuit's](bugs/decoding/bug-rounds_per_shot_counts_the_circuits_rounds.md)
- [A perfect last round shifted the shots of a circuit without coordinates](bugs/decoding/bug-rounds_per_shot_suits_a_perfect_last_round.md)
- [Checks that are dead for a few rounds cost union-find up to twice the errors](bugs/decoding/bug-short_dead_stretches_cost_plain_nothing.md)
- [Streams ignored the stop rules of overlapping entries](bugs/decoding/bug-streams_meet_the_stop_rules_of_overlapping_entries.md)
- [The restores' ledger waived every loss under the log's exception](bugs/decoding/bug-the_ledger_waived_too_much.md)
- [A longer model's `rounds` gave other shots than its own](bugs/decoding/bug-the_longer_models_rounds_give_its_shots.md)
- [Circuits of different lengths had one `noise_id`](bugs/decoding/bug-two_shot_lengths_are_not_added_up.md)
- [Memory under very large windows was never measured](bugs/decoding/bug-very_large_windows_take_bounded_memory.md)
- [A decoder read its file again for weights](bugs/decoding/bug-weights_are_those_that_a_file_had.md)
- [A long whole shot was never corrected](bugs/decoding/bug-whole_shots_longer_than_their_circuit_are_all_decoded.md)

### Devices

- [New noise for a colour code was refused as "other edges"](bugs/devices/bug-a_colour_code_takes_any_drift.md)
- [A program with a dead check took the rule `ensemble` in process](bugs/devices/bug-a_dead_checks_program_has_no_rule_ensemble.md)
- [A device couldn't seal the shot that its error told it to](bugs/devices/bug-a_device_can_seal_a_shot_that_has_no_room.md)
- [Two devices that open one stream at once could both stop](bugs/devices/bug-a_device_paused_while_opening_stops_no_successor.md)
- [A device that was given a `Model` joined two shots](bugs/devices/bug-a_device_with_a_model_counts_its_circuits_rounds.md)
- [A device's `close` dropped another thread's rounds, and polling it never ended](bugs/devices/bug-a_devices_close_keeps_what_another_thread_appended.md)
- [A device's call that got no room was taken anyway](bugs/devices/bug-a_devices_huge_call_can_be_repeated.md)
- [One user's oversized shot ended another's small one](bugs/devices/bug-a_hogs_long_shots_end_no_other_users_device.md)
- [A leak in the other basis misled the correlated rules](bugs/devices/bug-a_leak_in_the_other_basis_costs_the_default_rule_nothing.md)
- [A crash within a long last block left a shot that couldn't end](bugs/devices/bug-a_long_last_block_survives_a_crash.md)
- [Soft input was inaccurate with long leaks](bugs/devices/bug-a_long_leak_is_a_free_path.md)
- [Two finds of the fuzzers](bugs/devices/bug-a_negative_probability_hangs_no_program.md)
- [A program that may start in either basis was refused](bugs/devices/bug-a_program_can_prepare_either_basis.md)
- [A program with crosstalk was refused as if it exchanged X and Z](bugs/devices/bug-a_program_compiles_with_crosstalk.md)
- [A program ignored likely errors without detectors](bugs/devices/bug-a_program_follows_likely_logical_errors.md)
- [A program ignored an observable's Pauli targets](bugs/devices/bug-a_program_follows_pauli_targets.md)
- [A program made more errors on the colour code of distance 3](bugs/devices/bug-a_program_is_as_accurate_as_a_device_on_a_colour_code.md)
- [A program's new noise lived outside its stream](bugs/devices/bug-a_program_needs_only_its_own_replicas.md)
- [A sound program of distance 2 was refused](bugs/devices/bug-a_program_of_distance_two_compiles.md)
- [A program's cursor outgrew its limit](bugs/devices/bug-a_program_of_many_short_blocks_can_be_read.md)
- [Setting a program's noise needed another cell](bugs/devices/bug-a_program_resumes_with_only_its_own_replicas.md)
- [A program was refused if each detector followed its own measurement](bugs/devices/bug-a_program_takes_a_detector_after_each_measurement.md)
- [A program refused an error that Stim splits with a remainder](bugs/devices/bug-a_program_takes_the_circuit_that_a_device_takes.md)
- [A run whose new noise found no room had replaced the open one](bugs/devices/bug-a_program_whose_noise_finds_no_room_replaces_no_run.md)
- [A program with a dead check was refused despite its windows](bugs/devices/bug-a_program_with_a_dead_check_takes_given_windows.md)
- [A dead check multiplied a program's errors](bugs/devices/bug-a_programs_dead_check_costs_no_distance.md)
- [A program's edge took the observables of one error](bugs/devices/bug-a_programs_edge_takes_its_likelier_observables.md)
- [A refused soft circuit replaced a running device](bugs/devices/bug-a_refused_circuit_with_the_same_gates_replaces_no_device.md)
- [A device stayed closed after a polled `close` fails](bugs/devices/bug-a_refused_devices_polled_close_leaves_it_open.md)
- [A program's seal that drops rounds dropped the end of an acknowledged block](bugs/devices/bug-a_refused_programs_seal_keeps_its_acknowledged_blocks.md)
- [A refused soft circuit of a few rounds still replaced a running device](bugs/devices/bug-a_refused_short_circuit_replaces_no_device.md)
- [A replaced device gave wrong observables](bugs/devices/bug-a_replaced_device_gives_no_wrong_observable.md)
- [A replaced run deletes its successor's side stream: open](bugs/devices/bug-a_replaced_runs_set_noise_stalls_no_successor.md)
- [A program couldn't be resumed after eight noises](bugs/devices/bug-a_run_with_eight_noises_resumes.md)
- [After a seal, the next shot's corrections waited](bugs/devices/bug-a_seal_delays_no_later_outcome.md)
- [`await observable(k)` never ended if its shot was sealed before it had a round](bugs/devices/bug-a_seal_ends_the_wait_for_an_outcome.md)
- [Dead checks stall a long soft shot: partly fixed](bugs/devices/bug-a_soft_shot_with_dead_checks_is_decoded.md)
- [A soft stream's gaps ignored its flip probabilities](bugs/devices/bug-a_soft_stream_gives_no_false_confidence.md)
- [A soft stream gave the hard model's gaps](bugs/devices/bug-a_soft_streams_gaps_are_not_the_hard_models.md)
- [A soft stream kept a short shot's windows for long ones](bugs/devices/bug-a_soft_streams_long_shots_outlast_leaks_after_a_short_one.md)
- [A threshold was fitted across different bulk noise](bugs/devices/bug-a_threshold_joins_no_two_noises.md)
- [In a worker, a device's `seal` ignored its timeout](bugs/devices/bug-a_workers_device_keeps_the_timeout_of_its_seal.md)
- [A worker's device hung on a full stream](bugs/devices/bug-a_workers_device_survives_backpressure.md)
- [An outcome that came out of order hid a later one](bugs/devices/bug-an_earlier_blocks_outcome_hides_no_later_one.md)
- [An edit flipped an observable that is a toss-up](bugs/devices/bug-an_edit_keeps_a_toss_up_observable.md)
- [An edit changed unrelated predictions](bugs/devices/bug-an_edit_keeps_the_observables.md)
- [A crash lost outcomes that nobody had been given](bugs/devices/bug-an_outcome_that_nobody_got_outlasts_a_crash.md)
- [`append_measurements` misread booleans whose bytes aren't 1](bugs/devices/bug-append_measurements_takes_any_true_for_one.md)
- [`set_noise` ignored Ctrl-C in an outage](bugs/devices/bug-ctrl_c_ends_set_noise.md)
- [After Ctrl-C, `outcome` gave an earlier block's bit](bugs/devices/bug-ctrl_c_gives_no_earlier_shots_outcome.md)
- [Ctrl-C escaped the `try` around `append_measurements`](bugs/devices/bug-ctrl_c_in_append_measurements_reaches_its_handler.md)
- [`end_shot` took a rest that it could never save](bugs/devices/bug-end_shot_takes_a_long_rest.md)
- [A long leak adds errors to an endless soft shot: no windows can fix it, so it is refused](bugs/devices/bug-endless_soft_shots_outlast_long_leaks.md)
- [The unit of a graph's weights mattered](bugs/devices/bug-long_paths_of_soft_erasures_stay_cheap.md)
- [New noise left an edge the observables of the first noise](bugs/devices/bug-new_noise_chooses_an_edges_observables_again.md)
- [`set_noise` heals the earlier rounds of its window too: now refused](bugs/devices/bug-new_noise_heals_no_earlier_round.md)
- [New noise with crosstalk was refused, though it compiles by itself](bugs/devices/bug-new_noise_with_crosstalk_is_taken.md)
- [A circuit's own readout noise, as soft input, changed edges](bugs/devices/bug-own_readout_noise_of_many_digits_changes_no_edge.md)
- [A sweep of readout noise from 0 lost its fit](bugs/devices/bug-readout_noise_from_zero_costs_no_fit.md)
- [A user's 41st soft device of long shots was refused](bugs/devices/bug-sixty_soft_devices_of_long_shots_open.md)
- [A fix for forbidden edges made soft erasures costly](bugs/devices/bug-soft_erasures_beside_uniform_noise_stay_cheap.md)
- [Soft erasures made a graph's ordinary edges look forbidden](bugs/devices/bug-soft_erasures_forbid_no_ordinary_edge.md)
- [Soft input couldn't choose between parallel edges](bugs/devices/bug-soft_input_chooses_between_parallel_edges.md)
- [Soft input ignored the chances of results without an edge](bugs/devices/bug-soft_input_ignores_no_erased_result.md)
- [Soft input shifted the wrong edges where a result controls a gate](bugs/devices/bug-soft_readout_follows_feedback.md)
- [Soft input added to readout noise that was written as another channel](bugs/devices/bug-soft_readout_replaces_a_flip_however_it_is_written.md)
- [Soft input shifted an edge that the result doesn't flip](bugs/devices/bug-soft_readout_shifts_no_foreign_edge.md)
- [Soft input paired a result's detectors wrongly](bugs/devices/bug-soft_readout_shifts_the_results_own_edges.md)
- [Soft input left a sure result's pieces cheap](bugs/devices/bug-soft_readout_suits_a_honeycomb_code.md)
- [Leaks of over 256 rounds outlasted soft input's windows](bugs/devices/bug-soft_windows_outlast_long_leaks.md)
- [`stream delete` left a program's noise behind](bugs/devices/bug-stream_delete_takes_a_programs_noise_too.md)
- [Two users' long soft shots waited for each other for ever](bugs/devices/bug-two_users_long_soft_shots_end_or_are_refused.md)
- [Default windows were too short for leaked results](bugs/devices/bug-windows_suit_leaked_measurements.md)

### Jobs

- [Streams that caught up passed `max_errors` by their whole backlog](bugs/jobs/bug-a_backlog_does_not_defeat_max_errors.md)
- [A stuck job read as if it had kept up](bugs/jobs/bug-a_cancelled_jobs_report_shows_its_backlog.md)
- [Clocks that went back stalled a job for as long as an earlier outage](bugs/jobs/bug-a_clock_set_back_stalls_no_job_that_had_an_outage.md)
- [One wrong wall clock ended a job early](bugs/jobs/bug-a_clock_that_is_ahead_at_boot_ends_no_job.md)
- [With credentials, clocks that were days behind stopped the cluster](bugs/jobs/bug-a_clock_that_is_days_behind_stops_no_job.md)
- [A job's damaged result was never mended](bugs/jobs/bug-a_damaged_result_of_a_job_is_mended.md)
- [A drain of 2 s failed a queued job](bugs/jobs/bug-a_drain_fails_no_queued_job.md)
- [A job that failed as its lead died had no shots](bugs/jobs/bug-a_failed_job_keeps_its_counts.md)
- [A deleted stream's shots didn't outlast a power loss](bugs/jobs/bug-a_failed_job_keeps_its_counts_through_a_power_loss.md)
- [A node that woke repeated an old `cancel` or `submit`](bugs/jobs/bug-a_finished_cancel_does_not_strike_again.md)
- [A lead that couldn't act kept leading](bugs/jobs/bug-a_full_disk_on_one_node_stops_no_job.md)
- [A generator that was short of memory aborted](bugs/jobs/bug-a_generator_outlives_a_lack_of_memory.md)
- [A generator that kept being killed kept its streams](bugs/jobs/bug-a_generator_that_is_killed_for_memory_keeps_no_stream.md)
- [A generator that misses a run's start lets its streams go](bugs/jobs/bug-a_generator_that_misses_the_start_lets_its_streams_go.md)
- [A hung node's streams ignored `max_errors`](bugs/jobs/bug-a_hung_node_does_not_defeat_max_errors.md)
- [New streams were placed on machines that are down, full or cut off](bugs/jobs/bug-a_job_avoids_machines_that_are_down.md)
- [A job on links of twice its load collapsed after a long power loss](bugs/jobs/bug-a_job_catches_up_after_a_long_power_loss.md)
- [A job on slow disks and full links might not catch up](bugs/jobs/bug-a_job_catches_up_on_slow_disks_and_links.md)
- [A generator without memory stopped unlogged points](bugs/jobs/bug-a_job_ends_beside_a_machine_short_of_memory.md)
- [A sign of majority was written for ever](bugs/jobs/bug-a_job_ends_while_three_voters_generators_are_paused.md)
- [A job that lost power in its first second waited for wall clocks that were behind](bugs/jobs/bug-a_job_goes_on_after_a_power_loss_whatever_the_wall_clocks_say.md)
- [A clock that was briefly wrong, or set back, stalled a job](bugs/jobs/bug-a_job_goes_on_once_the_clocks_agree.md)
- [Replacing a machine that never came left two awaited](bugs/jobs/bug-a_job_goes_on_while_an_awaited_machine_is_replaced.md)
- [A machine that was only awaited counted in the jobs' majority](bugs/jobs/bug-a_job_goes_on_while_replace_waits_for_its_machine.md)
- [Two machines that had yet to start counted as a failure](bugs/jobs/bug-a_job_goes_on_while_two_machines_are_awaited.md)
- [One job locked every other user out](bugs/jobs/bug-a_job_keeps_within_its_users_room.md)
- [A job needed a majority of generators](bugs/jobs/bug-a_job_needs_no_majority_of_generators.md)
- [A job of long whole shots never ended](bugs/jobs/bug-a_job_of_long_whole_shots_ends.md)
- [A minority's disks could hold all copies of a job's model](bugs/jobs/bug-a_job_outlasts_its_models_first_keepers.md)
- [A long power loss deleted a new job's files](bugs/jobs/bug-a_job_outlives_a_long_power_loss.md)
- [Jobs started late beside a nearly full disk](bugs/jobs/bug-a_job_starts_promptly_beside_a_nearly_full_disk.md)
- [`status` promised racks that held most voters, or half of the nodes](bugs/jobs/bug-a_job_survives_the_rack_that_status_promises.md)
- [A job that could never fit waited for ever](bugs/jobs/bug-a_job_that_can_never_fit_fails.md)
- [A model of very many errors held a generator's threads](bugs/jobs/bug-a_job_that_draws_too_many_errors_is_refused.md)
- [A job that fitted failed for the room that a hopeless one held](bugs/jobs/bug-a_job_that_fits_outlasts_one_that_does_not.md)
- [A job failed 10 s after it got its room back](bugs/jobs/bug-a_job_that_has_its_room_back_does_not_fail.md)
- [A job that had lost its room held up other users' jobs](bugs/jobs/bug-a_job_that_lost_its_room_holds_up_no_other_user.md)
- [A job that no longer fitted hung beside an idle stream](bugs/jobs/bug-a_job_that_no_longer_fits_fails_beside_idle_streams.md)
- [A job that no longer fitted its node hung beside another user](bugs/jobs/bug-a_job_that_no_longer_fits_its_node_fails_beside_another_user.md)
- [A job whose gaps fell behind showed no lag](bugs/jobs/bug-a_job_with_gaps_gives_a_lag_that_fits_its_backlog.md)
- [One user's gaps held up everyone's streams](bugs/jobs/bug-a_job_with_gaps_starves_no_other_user.md)
- [A job's plan could crash every generator, or never end](bugs/jobs/bug-a_jobs_plan_crashes_no_generator.md)
- [A job's `wait` raised for one refused task](bugs/jobs/bug-a_jobs_refused_task_only_warns.md)
- [Jobs' results counted against no limit](bugs/jobs/bug-a_jobs_results_count_against_its_user.md)
- [A lead that is stopped again and again stops no job](bugs/jobs/bug-a_lead_that_is_stopped_again_and_again_stops_no_job.md)
- [A lead's crash ended a short job with no shots](bugs/jobs/bug-a_leads_crash_takes_no_seconds_from_a_job.md)
- [A pause at a run's start stalled its streams for as long again](bugs/jobs/bug-a_machine_paused_at_a_jobs_start_stalls_no_stream.md)
- [A stream that no lead reached ignored `max_errors`](bugs/jobs/bug-a_partition_does_not_defeat_max_errors.md)
- [Streams without a clock ran far past `max_errors`](bugs/jobs/bug-a_point_without_a_clock_stops_near_its_max_errors.md)
- [A job called right corrections wrong](bugs/jobs/bug-a_power_loss_fails_no_job.md)
- [A prompt renewal spared a revoked user's jobs](bugs/jobs/bug-a_renewal_undoes_no_cancelling_of_jobs.md)
- [A reopened job lost its tasks' order and metadata](bugs/jobs/bug-a_reopened_job_gives_its_tasks_results.md)
- [A minority ended a job, and the result was lost with it](bugs/jobs/bug-a_result_beside_a_healthy_majority_outlasts_a_minority.md)
- [A revoked user's jobs ran on](bugs/jobs/bug-a_revoked_users_job_stops.md)
- [New disks in turn lost finished jobs](bugs/jobs/bug-a_serving_node_holds_the_jobs_results.md)
- [A user's smaller jobs passed their waiting one](bugs/jobs/bug-a_smaller_job_passes_no_queued_job.md)
- [Any `consumer_stall` let a backlog pass `max_errors`](bugs/jobs/bug-a_stall_long_past_lets_no_backlog_defeat_max_errors.md)
- [A stream passed `max_errors` while its consumer stalled](bugs/jobs/bug-a_stalled_consumer_does_not_defeat_max_errors.md)
- [A job failed if its user opened a stream as it started](bugs/jobs/bug-a_starting_job_keeps_its_count_of_streams.md)
- [Two lost disks of five lost a new job](bugs/jobs/bug-a_submitted_job_outlives_two_of_five.md)
- [Several streams drew other shots than their job](bugs/jobs/bug-a_sweep_on_a_cluster_counts_what_its_job_does.md)
- [A short sweep failed its user's job](bugs/jobs/bug-a_sweep_that_lacks_room_fails_no_job.md)
- [A timed job of slow shots counted none](bugs/jobs/bug-a_timed_job_of_slow_shots_counts_some.md)
- [A tiny job kept 16 others stuck on each other](bugs/jobs/bug-a_tiny_job_keeps_no_jobs_stuck_on_each_other.md)
- [A job trusted what its owner wrote into its streams](bugs/jobs/bug-a_users_cursor_harms_no_other_job.md)
- [One user's gaps filled the generators' memory](bugs/jobs/bug-a_users_limits_bound_her_generators_memory.md)
- [A cancel that waited unseated every lead](bugs/jobs/bug-a_waiting_cancel_unseats_no_lead.md)
- [A job that waited for idle streams blocked all later ones](bugs/jobs/bug-a_waiting_job_blocks_no_later_ones.md)
- [Smaller jobs passed a waiting job without clocks](bugs/jobs/bug-a_waiting_job_without_clocks_is_not_passed.md)
- [A wrong clock cost a job its place in the queue](bugs/jobs/bug-a_wrong_clock_reorders_no_queue.md)
- [A lead whose changes all failed kept the role](bugs/jobs/bug-cancel_ends_beside_two_cut_links.md)
- [`job cancel` dropped the counts of machines that were down](bugs/jobs/bug-cancel_keeps_the_counts_of_absent_machines.md)
- [Calls on jobs swallowed SIGINT](bugs/jobs/bug-ctrl_c_ends_a_loop_that_polls_a_job.md)
- [A job counted the shots that it went on from twice](bugs/jobs/bug-earlier_shots_count_once_after_a_restore.md)
- [One user's gaps took the cores, whatever her limit](bugs/jobs/bug-gaps_past_a_limit_on_cores_starve_no_unlogged_job.md)
- [`job wait` failed when a node returned with an empty disk](bugs/jobs/bug-job_wait_outlasts_an_empty_disk.md)
- [`job wait` failed if the cluster was down when it started](bugs/jobs/bug-job_wait_outlasts_an_outage_at_its_start.md)
- [Jobs that were submitted through several nodes at once passed their user's limit](bugs/jobs/bug-jobs_submitted_through_several_nodes_at_once_keep_to_the_limit.md)
- [Many small jobs put every generator in a crash loop](bugs/jobs/bug-many_small_jobs_stop_no_generator.md)
- [A minority could end a job beside a live majority](bugs/jobs/bug-most_voters_end_no_job_beside_a_live_majority.md)
- [One cut link kept a job from starting](bugs/jobs/bug-one_cut_link_stops_no_job.md)
- [One generator that was short of memory failed the job](bugs/jobs/bug-one_machine_short_of_memory_fails_no_job.md)
- [One machine that lost its large packets stopped the catalog, and jobs](bugs/jobs/bug-one_machine_that_loses_large_packets_stops_no_job.md)
- [One user's queued jobs filled every disk](bugs/jobs/bug-one_users_jobs_fill_no_disk.md)
- [The Slurm script deleted results that it hadn't fetched](bugs/jobs/bug-slurm_keeps_a_done_jobs_results_through_a_brief_full_disk.md)
- [A changed cluster file wiped a Slurm cluster](bugs/jobs/bug-slurm_keeps_its_job_when_a_dead_machine_is_removed.md)
- [The fault runner asked less of jobs](bugs/jobs/bug-the_fault_runner_asked_less_of_jobs.md)
- [A node that lacked jobs' files was healthy in its metrics](bugs/jobs/bug-the_healthy_metric_covers_jobs_results.md)
- [Two entries of one point drew other shots on a cluster](bugs/jobs/bug-two_entries_on_a_cluster_count_what_their_job_does.md)

### Limits

- [A worker's call that was read could still stop its shot for good](bugs/limits/bug-a_batch_that_was_read_stops_no_shot_at_its_users_limit.md)
- [A large call was told to retry while reserves kept it out](bugs/limits/bug-a_call_that_reserves_keep_out_does_not_hang.md)
- [`--check` passed a workload whose models were refused](bugs/limits/bug-a_checked_workload_is_not_refused.md)
- [A consumer's hedges filled its own link](bugs/limits/bug-a_consumer_catches_up_on_a_link_with_room.md)
- [A consumer that hid its waiting passed the bounds on undecoded rounds](bugs/limits/bug-a_consumer_that_hides_its_waiting_meets_the_bound.md)
- [A move never ended beside a refused producer](bugs/limits/bug-a_drain_ends_beside_a_refused_producer.md)
- [A drained machine lifted `--model_mib`](bugs/limits/bug-a_drained_machine_lifts_no_limit.md)
- [`recover` silently dropped a `user limit` of a fork's shorter side](bugs/limits/bug-a_fork_keeps_a_users_limit.md)
- [A greedy user raises the others' lag](bugs/limits/bug-a_greedy_user_delays_only_themselves.md)
- [A large call was refused for good beside another's shot](bugs/limits/bug-a_large_call_waits_for_another_shot_to_end.md)
- [A `user limit` was lost if its only disk returned after `recover`](bugs/limits/bug-a_late_node_brings_a_users_limit_back.md)
- [A worker's `close` dropped its last rounds though the limit had been raised](bugs/limits/bug-a_raised_limit_lets_a_worker_close_with_all_its_rounds.md)
- [After a limit was raised, `close` dropped a shot without a word](bugs/limits/bug-a_raised_limit_lets_close_save_the_shot.md)
- [A failed `machine add` left a false authority](bugs/limits/bug-a_refused_machine_command_spoils_no_users_certificate.md)
- [A refused `open_device` had already fenced the running one](bugs/limits/bug-a_refused_opening_fences_nobody.md)
- [A start that was refused replaced a running node's certificates](bugs/limits/bug-a_refused_start_harms_no_running_node.md)
- [`Job.wait` misjudged a job with several runs](bugs/limits/bug-a_refused_task_hides_no_failure_of_an_earlier_run.md)
- [A lost release left a read stream full for good](bugs/limits/bug-a_saved_cursor_makes_room_after_a_power_loss.md)
- [`seal` just after a limit was raised still dropped the shot](bugs/limits/bug-a_seal_after_a_raised_limit_saves_the_shot.md)
- [The shot after a sealed one was told that it couldn't fit](bugs/limits/bug-a_sealed_shots_refusal_isnt_the_next_ones.md)
- [A node that was cut off refused openings](bugs/limits/bug-a_stale_node_refuses_no_opening.md)
- [Openings passed their user's limits beside a starting job, or streams of 0.2.0](bugs/limits/bug-a_stream_without_sizes_takes_room.md)
- [Drawing and checking a user's streams passed her `--cores`](bugs/limits/bug-a_users_cores_bound_the_drawing_of_her_streams.md)
- [A whole shot past its user's bound blocked its producer for ever](bugs/limits/bug-a_whole_shot_waits_for_no_room.md)
- [Just after its limit was raised, a worker's call was both taken and refused](bugs/limits/bug-a_workers_call_after_a_raised_limit_is_not_refused_and_taken.md)
- [A worker's refused call was saved anyway](bugs/limits/bug-a_workers_refused_call_is_saved_once.md)
- [A worker's small call was refused after it was taken](bugs/limits/bug-a_workers_small_call_is_refused_before_it_is_taken.md)
- [A generator that lacked memory for an offer took its stream back at once](bugs/limits/bug-an_offer_without_memory_gets_a_rest.md)
- [`sweep --check` passed workloads that the cluster refuses](bugs/limits/bug-check_refuses_a_revoked_user.md)
- [Grants of room reserved none](bugs/limits/bug-grants_of_room_count_each_other.md)
- [Idle streams lost their reservation](bugs/limits/bug-idle_streams_keep_their_room.md)
- [A client that lied passed its user's bounds](bugs/limits/bug-no_claim_takes_a_user_past_its_unread_bytes.md)
- [The bound on a connection's queue of corrections had no test](bugs/limits/bug-nothing_is_decoded_for_a_full_connection.md)
- [Openings that raced passed `user_streams`](bugs/limits/bug-openings_that_race_pass_no_limit.md)
- [Streams that were opened at once passed their user's limits](bugs/limits/bug-racing_opens_keep_within_a_users_limits.md)
- [A node that refused rounds for its disk was `serving`](bugs/limits/bug-safe_to_stop_counts_on_no_node_that_refuses_for_its_disk.md)
- [A test waited for room that only it could make](bugs/limits/bug-test_a_sealed_shots_refusal_isnt_the_next_ones.md)
- [The reference is no independent judge of the matcher's ties](bugs/limits/bug-the_reference_shares_the_matcher.md)
- [Postselected shots were shown as 0% discarded](bugs/limits/bug-the_share_discarded_has_the_postselected_shots.md)
- [Small streams that raced a large one passed their user's limit](bugs/limits/bug-tiny_streams_that_race_a_large_one_keep_within_a_users_limit.md)
- [Transposed arrays were taken without a word](bugs/limits/bug-transposed_arrays_are_refused.md)
- [Eight workers' calls were each saved in part](bugs/limits/bug-workers_of_one_user_are_refused_before_their_calls_are_taken.md)
- [Wrong stated rounds passed](bugs/limits/bug-wrong_stated_rounds_are_refused.md)

### Log

- [A background grid held up streams with a clock](bugs/log/bug-a_background_grid_yields_to_clocked_streams.md)
- [A job's backlog passed all its work](bugs/log/bug-a_backlog_is_no_more_than_the_work.md)
- [An empty disk settled the doubt about a bad last write](bugs/log/bug-a_bad_last_write_beside_an_empty_disk_waits.md)
- [One bad block kept a node from starting](bugs/log/bug-a_bad_sector_blocks_no_start.md)
- [Temporary streams were deleted under live clients](bugs/log/bug-a_cut_off_node_deletes_no_busy_temporary_stream.md)
- [A node could vouch for a write whose sync had failed](bugs/log/bug-a_failed_sync_is_not_vouched_for.md)
- [A lying client leaves its stream's replicas `catching_up`: fixed in part](bugs/log/bug-a_false_commit_makes_no_node_unhealthy.md)
- [A flipped bit in the last write passed for a tear](bugs/log/bug-a_flipped_bit_in_the_last_write_loses_no_round.md)
- [Another cluster's disk, from other addresses, wasn't set aside](bugs/log/bug-a_foreign_disk_from_other_addresses_is_set_aside.md)
- [Damage to a frame's length and body silenced its connection](bugs/log/bug-a_frame_with_two_flipped_bits_ends_its_connection.md)
- [A full journal couldn't free itself](bugs/log/bug-a_full_journal_frees_what_is_deleted.md)
- [A journal on a disk of its own filled it](bugs/log/bug-a_journal_on_its_own_disk_is_not_filled.md)
- [A journal that was removed twice ended its node](bugs/log/bug-a_journal_removed_twice_is_written_again.md)
- [A lone node served from an old journal beside a new catalog](bugs/log/bug-a_lone_node_notices_that_its_journal_went_back.md)
- [A shot that only a very long string explains held up other streams](bugs/log/bug-a_long_string_stalls_no_other_stream.md)
- [A new writer sent replicas the tail that they had just shown it](bugs/log/bug-a_new_writer_repeats_no_tail.md)
- [A node with credentials exited on a full disk](bugs/log/bug-a_node_with_credentials_starts_on_a_full_disk.md)
- [A node kept its whole journal aside after mere kills](bugs/log/bug-a_power_loss_leaves_no_journal_aside.md)
- [On full links, generators kept taking each other's streams](bugs/log/bug-a_power_loss_starts_no_storm_of_takeovers.md)
- [A node that had written its removed files again took them for copies](bugs/log/bug-a_rewritten_journal_resumes_after_a_power_loss.md)
- [A `serving` node lacked acknowledged rounds whose commit was lost](bugs/log/bug-a_serving_node_lacks_no_uncommitted_round.md)
- [A machine with a slow link made others get rounds twice](bugs/log/bug-a_slow_link_gets_each_round_once.md)
- [A node with a small disk stayed `failing` after its streams were deleted](bugs/log/bug-a_small_disk_is_not_filled_for_good.md)
- [Beside a requested grid, one stopped unit or node stalled other streams](bugs/log/bug-a_stopped_unit_beside_a_grid_blocks_no_other_stream.md)
- [A stranger's first frame filled a node's memory](bugs/log/bug-a_strangers_frames_fill_no_memory.md)
- [After a brief rollback, a stream took rounds that could never be read](bugs/log/bug-a_stream_can_be_read_after_a_brief_rollback.md)
- [After a power loss, a new stream went to the machines that were still off](bugs/log/bug-a_stream_opens_on_those_that_return_from_a_power_loss.md)
- [Three of seven machines can stall the catalog](bugs/log/bug-a_stream_opens_while_three_of_seven_are_down.md)
- [At exit, a stream that was being saved got no wait](bugs/log/bug-a_stream_that_makes_progress_is_saved_at_exit.md)
- [A torn trailer and one flipped bit lost a whole frame](bugs/log/bug-a_torn_trailer_and_a_flipped_bit_lose_no_frame.md)
- [A torn write of quiet rounds passed for damage](bugs/log/bug-a_torn_write_of_quiet_rounds_needs_no_operator.md)
- [A machine that woke after its stand-in had died voted without the stand-in's rounds](bugs/log/bug-a_woken_twin_loses_no_round.md)
- [Two histories gave out one id, and nothing named the stream that lost it](bugs/log/bug-an_absent_nodes_stream_is_kept_or_named.md)
- [An intact disk was called old after its id was used again](bugs/log/bug-an_intact_disk_is_not_called_old.md)
- [An outage failed streams that had finished](bugs/log/bug-an_outage_fails_no_finished_stream.md)
- [A replaced producer is told that rounds are lost: fixed](bugs/log/bug-an_outbid_owner_is_told_of_no_loss.md)
- [Idle connections to the page used up a node's descriptors](bugs/log/bug-idle_connections_to_the_page_stop_no_stream.md)
- [With many streams, a cluster still stayed behind after an outage](bugs/log/bug-many_streams_catch_up_after_a_power_loss.md)
- [Past five nodes, one stream gets less than a colleague's many](bugs/log/bug-one_stream_gets_as_much_as_many_on_nine_nodes.md)
- [A user with one stream got less of the cluster than one with many](bugs/log/bug-one_unclocked_stream_gets_as_much_as_many.md)
- [Equal erasures near percolation made needless errors](bugs/log/bug-pure_erasure_that_holds_no_logical_path_is_always_corrected.md)
- [A journal behind a link stalled for good if its folder was removed](bugs/log/bug-puts_back_a_folder_that_was_removed_behind_its_link.md)
- [A left-out copy was dropped for another history that was as long](bugs/log/bug-rounds_of_a_missed_move_are_kept_or_named.md)
- [A backlog on a client's slow link stalled its streams, and got a live shot sealed](bugs/log/bug-small_batches_cross_a_slow_link.md)
- [A file's true rounds were refused](bugs/log/bug-stated_rounds_go_by_the_coordinates.md)
- [A short trial of a staged workload was refused](bugs/log/bug-streams_after_the_runs_end_count_for_nothing.md)
- [A rate per round was too high where observables fail partly together](bugs/log/bug-the_per_round_value_is_right_for_any_two_observables.md)
- [A consumer was told of a loss that never was](bugs/log/bug-two_kinds_of_denial_prove_no_loss.md)

### Membership

- [A cluster with links to spare collapsed, and stayed behind](bugs/membership/bug-a_burst_alone_stops_no_cluster.md)
- [A change of machines replaced a link to the cluster file](bugs/membership/bug-a_change_of_machines_reaches_a_linked_cluster_file.md)
- [On glibc before 2.30, a clock that was set back paused the wheel's nodes](bugs/membership/bug-a_clock_set_back_pauses_no_node_on_old_glibc.md)
- [`no_quorum` came with no `problem`](bugs/membership/bug-a_cluster_that_is_given_credentials_says_why_it_waits.md)
- [With all disks down to their reserve, `machine replace` and `recover` timed out](bugs/membership/bug-a_cluster_with_full_disks_can_get_larger_machines.md)
- [`$SEAMGRID_CLUSTER` overrode `--cluster`](bugs/membership/bug-a_command_acts_on_the_cluster_that_its_flag_names.md)
- [A stream stayed crowded while only a distant cell had a machine in a free rack](bugs/membership/bug-a_crowded_stream_finds_a_free_rack_in_any_cell.md)
- [A cut link was bridged through a node that knew only one end](bugs/membership/bug-a_cut_link_is_bridged_after_a_replacement.md)
- [A running node that was cut off from etcd served a revoked user](bugs/membership/bug-a_cut_off_node_shuts_a_revoked_user_out.md)
- [One absent node and one damaged store, of three](bugs/membership/bug-a_damaged_store_beside_an_absent_node_goes_no_further.md)
- [A waiting `machine` command starved `user revoke`](bugs/membership/bug-a_drain_holds_up_no_revocation.md)
- [Four of nine failed as a drain began, and its move stayed stuck](bugs/membership/bug-a_drain_lowers_the_voters_only_once_its_streams_have_moved.md)
- [A drain beside two full disks stopped a stream](bugs/membership/bug-a_drain_stops_no_stream_beside_two_full_disks.md)
- [A drained machine's successor got no streams](bugs/membership/bug-a_drained_machines_successor_gets_the_streams.md)
- [A catalog over 4 MiB couldn't be read with an old etcd](bugs/membership/bug-a_large_catalog_is_read_again.md)
- [A lost rack took a job's counted shots with it](bugs/membership/bug-a_lost_rack_loses_no_counted_shots.md)
- [Three of five don't resume if one of them has no vote](bugs/membership/bug-a_majority_resumes_though_one_lost_its_vote.md)
- [With credentials, a majority didn't resume if one had missed a replacement](bugs/membership/bug-a_majority_resumes_though_one_missed_a_replacement.md)
- [Intact copies were given up if their stream had moved again](bugs/membership/bug-a_missed_move_outlives_a_later_drain.md)
- [A mistyped port spoiled the cluster file](bugs/membership/bug-a_mistyped_port_spoils_no_cluster_file.md)
- [A move could hold up its stream for 150 ms](bugs/membership/bug-a_move_waits_for_no_late_catalog.md)
- [A new client's stream is placed on a silent cell](bugs/membership/bug-a_new_stream_avoids_a_silent_cell.md)
- [A dead node's successor was wiped, and the catalog stopped](bugs/membership/bug-a_newcomer_that_starts_again_stops_no_catalog.md)
- [A machine that had yet to start counted as a failure](bugs/membership/bug-a_node_restarts_while_replace_waits_for_its_machine.md)
- [A node that root started exited if its directory was a link](bugs/membership/bug-a_node_starts_in_a_linked_directory.md)
- [A revoked certificate worked on a node that hadn't heard of it](bugs/membership/bug-a_node_that_missed_a_revocation_admits_nobody.md)
- [A node that started before its IPv6 name resolved was never reached](bugs/membership/bug-a_node_that_starts_before_its_name_is_reached.md)
- [A full /tmp stopped a node without credentials](bugs/membership/bug-a_node_without_credentials_starts_though_tmp_is_full.md)
- [`machine remove 010` removed machine 8](bugs/membership/bug-a_padded_id_removes_no_other_machine.md)
- [A node that slept through the replacement of all others never rejoined](bugs/membership/bug-a_paused_node_learns_of_replaced_machines.md)
- [`nobody` got into root's private cluster](bugs/membership/bug-a_private_cluster_turns_nobody_away.md)
- [`machine remove` returned while the machine was still a voter](bugs/membership/bug-a_removal_waits_for_a_fresh_view_of_etcd.md)
- [A removed machine passed for a new one at its address](bugs/membership/bug-a_removed_machine_passes_for_no_new_one.md)
- [A removed machine could still rewrite the catalog](bugs/membership/bug-a_removed_machines_certificate_opens_nothing.md)
- [A removed machine's open connection went on reading the catalog](bugs/membership/bug-a_removed_machines_open_connection_is_dropped.md)
- [A replaced catalog's deletions destroyed rounds unnamed](bugs/membership/bug-a_replaced_catalog_discards_no_unnamed_stream.md)
- [`machine replace` returned before its machine could vote](bugs/membership/bug-a_replaced_cluster_survives_two_failures.md)
- [An old machine that woke removed its successor from etcd](bugs/membership/bug-a_replaced_machine_that_wakes_does_no_harm.md)
- [One request to the page or the control port filled a node's memory](bugs/membership/bug-a_request_to_the_page_fills_no_memory.md)
- [A drain just after another was undone cost the catalog its voters](bugs/membership/bug-a_second_drain_at_once_costs_no_vote.md)
- [A cell that was short of machines shed a stream too few](bugs/membership/bug-a_short_cell_sheds_enough_streams.md)
- [A stopped unit with only background work was never replaced](bugs/membership/bug-a_stopped_unit_with_only_bulk_work_is_replaced.md)
- [A user's `up` failed after root had added a node](bugs/membership/bug-a_user_restarts_her_cluster_after_root_added_a_node.md)
- [A drain that waited undid a later `machine add`](bugs/membership/bug-a_waiting_drain_undoes_no_later_add.md)
- [A node that woke undid a later command](bugs/membership/bug-a_waking_node_repeats_no_operators_command.md)
- [A node with no free block wiped its etcd's data](bugs/membership/bug-a_wholly_full_disk_keeps_its_etcds_data.md)
- [`seamgrid credentials` signed with an expired authority](bugs/membership/bug-an_expired_authority_signs_nothing.md)
- [An interrupted `machine add` left a member that couldn't be taken out](bugs/membership/bug-an_interrupted_add_can_be_undone.md)
- [`machine replace` couldn't be run again in its last step](bugs/membership/bug-an_interrupted_replace_can_be_run_again.md)
- [The replacement of a machine that never came couldn't be run again](bugs/membership/bug-an_interrupted_replacement_of_a_newcomer_can_be_run_again.md)
- [With an old cluster file, `recover` put a removed machine in a member's place](bugs/membership/bug-an_old_cluster_file_puts_no_removed_machine_in_a_members_place.md)
- [One old `control/etcd` hid a stream](bugs/membership/bug-an_old_etcd_folder_hides_no_stream.md)
- [Messages went round links that were only full](bugs/membership/bug-cells_clear_a_burst.md)
- [Cleaning `/tmp` kept nodes from etcd](bugs/membership/bug-cleaning_tmp_stops_no_cluster.md)
- [The test of clusters that span twenty units no longer checked that](bugs/membership/bug-clusters_span_twenty_units.md)
- [Drained machines that were off kept a cluster from resuming](bugs/membership/bug-drained_machines_keep_no_cluster_from_resuming.md)
- [Drained machines kept their votes](bugs/membership/bug-drained_machines_that_are_off_cost_the_catalog_no_slack.md)
- [Five wiped nodes founded a second cluster](bugs/membership/bug-five_empty_nodes_found_no_second_cluster.md)
- [On full links, the log's own repairs kept them full](bugs/membership/bug-full_links_drain_after_a_power_loss.md)
- [`machine add` made the cluster file unreadable to the nodes](bugs/membership/bug-machine_add_leaves_the_cluster_file_readable.md)
- [A web page could write to etcd](bugs/membership/bug-no_web_page_reaches_etcd.md)
- [A node stayed root](bugs/membership/bug-nodes_leave_root_though_only_root_can_read_their_libraries.md)
- [Streams from before a change of `replicas` never spread](bugs/membership/bug-racks_spread_streams_from_before_a_change_of_replicas.md)
- [Host names that pointed at the wrong nodes ended open streams](bugs/membership/bug-rejections_by_other_nodes_than_were_meant_are_an_outage.md)
- [One cut-off node's rejection failed a valid user's calls](bugs/membership/bug-rejections_of_a_minority_fail_no_request.md)
- [`machine remove` revoked another certificate than the machine's](bugs/membership/bug-remove_revokes_a_machines_earlier_certificate.md)
- [`machine replace` onto a member left two machines](bugs/membership/bug-replace_leaves_at_least_three.md)
- [`safe_to_stop` was true for a node that bridges a cut link](bugs/membership/bug-safe_to_stop_sees_a_cut_link.md)
- [`status` asked a machine at its former address](bugs/membership/bug-status_asks_a_machine_at_its_present_address.md)
- [`status` overstated the copies](bugs/membership/bug-status_counts_the_copies_that_exist.md)
- [`status` named a healthy machine as slow, and missed a slow one](bugs/membership/bug-status_names_the_slow_machine.md)
- [`status` said that a stopped cluster had no streams](bugs/membership/bug-status_of_a_stopped_cluster_claims_no_empty_one.md)
- [A window that no unit had memory for stalled while `status` said `serving`](bugs/membership/bug-status_says_when_units_lack_memory.md)
- [`status` called distant nodes unreachable](bugs/membership/bug-status_waits_for_a_distant_node.md)
- [Strangers' connections shut the control port](bugs/membership/bug-strangers_connections_block_no_command.md)
- [Openings failed beside a removed node that still ran](bugs/membership/bug-streams_open_after_a_machine_is_removed.md)
- [Switching drained machines off stopped the catalog](bugs/membership/bug-switching_drained_machines_off_stops_no_catalog.md)
- [A test harmed a machine that had no stream](bugs/membership/bug-test_streams_leave_a_machine_with.md)
- [`--renew_admin` failed after a restore, if the file's first node was no member](bugs/membership/bug-the_administrator_is_renewed_though_the_first_node_is_no_member.md)
- [A voter without its cell kept the other cells from resuming](bugs/membership/bug-the_clusters_simulator_passes_every_seed.md)
- [Of two additions at once, one could be missing from the cluster file](bugs/membership/bug-two_adds_at_once_leave_both_in_the_file.md)
- [Two drains at once left fewer than three machines at work](bugs/membership/bug-two_drains_at_once_leave_three_at_work.md)
- [Two intact nodes of three didn't resume if one had missed a replacement](bugs/membership/bug-two_of_three_resume_though_one_missed_a_replacement.md)
- [`up` on a copy took the original for it](bugs/membership/bug-up_starts_the_folder_it_is_given.md)

### Recovery

- [A backup at its own address acted on the live cluster](bugs/recovery/bug-a_backup_at_its_own_address_reaches_no_cluster_that_its_file_has_elsewhere.md)
- [A backup that was unpacked over a fresh start lost its rounds](bugs/recovery/bug-a_backup_over_a_fresh_start_keeps_its_rounds.md)
- [An earlier release's backup wasn't refused over a fresh start that had run for longer](bugs/recovery/bug-a_backup_over_a_longer_fresh_start_is_refused.md)
- [One reused id of three kept a node from starting](bugs/recovery/bug-a_backup_starts_with_one_of_three_ids_elsewhere.md)
- [A backup that was unpacked over the data lost its rounds](bugs/recovery/bug-a_backup_that_is_unpacked_over_the_data_keeps_its_rounds.md)
- [A backup that `rsync -a --delete` put back passed for the original](bugs/recovery/bug-a_backup_that_rsync_puts_back_loses_no_round.md)
- [An upgrade from 0.1.0 made intact journals look like copies](bugs/recovery/bug-a_change_of_owner_makes_no_journal_a_copy.md)
- [A `chmod` on one node excused another's old copy](bugs/recovery/bug-a_chmod_excuses_no_other_nodes_old_copy.md)
- [After a restore that undid a move, open clients waited for ever](bugs/recovery/bug-a_client_hears_of_a_restore_that_undid_a_move.md)
- [A damaged certificate stopped a `recover --gone` that would leave it alone](bugs/recovery/bug-a_damaged_certificate_stops_no_recover_that_spares_it.md)
- [A device couldn't be opened after `recover` had lost its cursor](bugs/recovery/bug-a_device_resumes_after_recover_lost_its_cursor.md)
- [A backup whose cluster file omitted the other nodes acted on the live cluster](bugs/recovery/bug-a_drill_that_omits_nodes_spares_the_live_cluster.md)
- [A drill whose new nodes had lower ids deleted a live stream](bugs/recovery/bug-a_drill_with_lower_ids_spares_a_live_cluster.md)
- [A dropped history's promise ended the kept one's clients](bugs/recovery/bug-a_dropped_history_fences_no_live_client.md)
- [A dropped history can still end the kept one's producers](bugs/recovery/bug-a_dropped_history_fences_no_live_producer_of_five_nodes.md)
- [One history's cursor was applied to the other's rounds](bugs/recovery/bug-a_dropped_historys_cursor_hides_no_kept_shot.md)
- [`recover` named too few streams just after a node's start](bugs/recovery/bug-a_dry_recover_names_the_streams_of_a_node_that_has_just_started.md)
- [A failed start of an earlier release makes a journal pass for a copy: not fixed](bugs/recovery/bug-a_failed_start_makes_no_journal_a_copy.md)
- [`job fetch` replaced the last copy of a job's shots](bugs/recovery/bug-a_fetch_after_a_restore_keeps_the_fetched_shots.md)
- [`job fetch` replaced a run that a restore had taken back](bugs/recovery/bug-a_fetch_replaces_no_run_that_a_restore_took_back.md)
- [A replica with a full disk brought a position to another history](bugs/recovery/bug-a_full_replica_brings_no_position_to_another_history.md)
- [A sweep changed a hard-linked snapshot](bugs/recovery/bug-a_hard_linked_snapshot_counts_no_shot_twice.md)
- [A job failed after `recover` had lost a cursor](bugs/recovery/bug-a_job_goes_on_after_recover_lost_a_cursor.md)
- [A producer was told of a loss that never came](bugs/recovery/bug-a_kept_historys_producer_hears_of_no_loss.md)
- [A lagging replica brought a position to another history](bugs/recovery/bug-a_lagging_replica_brings_no_position_to_another_history.md)
- [`recover` couldn't send a catalog of over 32 MiB](bugs/recovery/bug-a_large_catalog_can_be_recovered.md)
- [A deletion could strike another stream after a restore](bugs/recovery/bug-a_late_deletion_spares_another_historys_stream.md)
- [A late disk's revocation was lost when its id had been used again](bugs/recovery/bug-a_late_disks_revocation_holds_though_its_id_is_used_again.md)
- [A late disk's revocation was dropped while a newer member was down](bugs/recovery/bug-a_late_disks_revocation_holds_while_a_new_member_is_down.md)
- [A returning node forgot a machine's revocation if the cluster had grown](bugs/recovery/bug-a_late_disks_revocation_of_a_machine_holds.md)
- [A node that missed a restore brought back the dropped history's clients](bugs/recovery/bug-a_late_return_after_a_restore_fences_no_live_client.md)
- [A test of left-out copies passed for a fifth of the delays of its start](bugs/recovery/bug-a_left_out_copy_completes_its_stream_after_any_delay.md)
- [Root's start now and then made a journal look like a copy, and could hide a real one](bugs/recovery/bug-a_long_change_of_owner_makes_no_journal_a_copy.md)
- [After 32 changes of etcd's leader, `recover` dropped another history's streams](bugs/recovery/bug-a_long_fork_deletes_no_returning_nodes_stream.md)
- [A wiped node waited for a model that no node had](bugs/recovery/bug-a_lost_noise_keeps_no_wiped_node_from_serving.md)
- [After `recover`, the catalog was behind the journals](bugs/recovery/bug-a_move_that_recover_missed_loses_no_round.md)
- [A move to a new disk excused another node's old copy](bugs/recovery/bug-a_move_to_a_new_disk_excuses_no_other_nodes_old_copy.md)
- [An earlier release's backup, put over a fresh start by `cp -r`, lost its rounds](bugs/recovery/bug-a_plain_copy_over_a_fresh_start_keeps_its_rounds.md)
- [A producer from before a restore went on, and evicted its successor](bugs/recovery/bug-a_producer_from_before_a_restore_stops_for_good.md)
- [A producer was told that rounds were saved, by replicas that held another history's](bugs/recovery/bug-a_producer_gets_no_acknowledgement_from_another_history.md)
- [A producer whose rounds were lost went on at the end of the other history](bugs/recovery/bug-a_producer_goes_on_from_no_other_history.md)
- [A producer whose whole stream a restore had taken waited for ever](bugs/recovery/bug-a_producer_whose_stream_a_restore_took_is_told.md)
- [After `recover`, a replaced certificate worked again](bugs/recovery/bug-a_replaced_certificate_stays_out_after_recover.md)
- [A copy of the journal stayed if its node restarted before the absent nodes returned](bugs/recovery/bug-a_restart_leaves_no_needless_copy_of_the_journal.md)
- [A finished restore excused the copy of a node that it had never met](bugs/recovery/bug-a_restore_excuses_no_copy_of_a_node_that_it_never_met.md)
- [A machine that was cut off for 2 s was shunned for 16 s](bugs/recovery/bug-a_returning_machine_soon_gets_streams.md)
- [A backup's result replaced a job's full one](bugs/recovery/bug-a_returning_node_keeps_a_jobs_fuller_result.md)
- [A returning node sealed live producers' shots](bugs/recovery/bug-a_returning_node_seals_no_live_shot.md)
- [A returning node sealed a shot that was appended whole](bugs/recovery/bug-a_returning_node_seals_no_whole_shot.md)
- [A returning node missed a deletion](bugs/recovery/bug-a_returning_node_sees_a_deleted_job.md)
- [A returning node undid a later revocation](bugs/recovery/bug-a_returning_node_undoes_no_revocation.md)
- [`machine remove` dropped the only copy of a stream that the catalog lacked](bugs/recovery/bug-a_returning_node_with_the_only_copy_of_a_stream_is_not_removed.md)
- [After `recover`, a name gave a deleted stream's rounds](bugs/recovery/bug-a_returning_nodes_stream_keeps_its_name.md)
- [A late replica dropped lost rounds unless all its peers could witness](bugs/recovery/bug-a_returning_replica_names_its_rounds_after_a_replacement.md)
- [A returning replica dropped its rounds without setting them aside](bugs/recovery/bug-a_returning_replica_names_rounds_that_were_read_past.md)
- [A returning replica reports a loss that never was: fixed in part](bugs/recovery/bug-a_returning_replica_reports_no_false_loss.md)
- [A whole disk that was rolled back could lose acknowledged rounds: fixed until the machine reboots](bugs/recovery/bug-a_rolled_back_disk_loses_no_round.md)
- [A run that `recover` had missed was dropped without a word](bugs/recovery/bug-a_run_that_recover_missed_is_kept_or_named.md)
- [A consumer that stayed open through a restore skipped new rounds](bugs/recovery/bug-a_running_consumer_skips_nothing_after_a_restore.md)
- [A repeated `recover --gone` revoked nothing](bugs/recovery/bug-a_second_recover_revokes_the_machine_that_is_gone.md)
- [A second `recover` brought back a deleted stream and job](bugs/recovery/bug-a_second_recovery_brings_back_nothing_deleted.md)
- [A replica that returned second named none of the rounds that its peers lost](bugs/recovery/bug-a_second_returning_node_names_rounds_that_were_read_past.md)
- [A mixed journal that had been served was refused after a `chmod`](bugs/recovery/bug-a_served_mixture_starts_after_a_chmod.md)
- [Files that were copied back in place passed for the originals](bugs/recovery/bug-a_snapshot_that_is_copied_over_the_data_loses_no_round.md)
- [A node deleted the model that `recover` needed](bugs/recovery/bug-a_stream_awaiting_recovery_keeps_its_model.md)
- [A stream that was opened while two copies started waited for the third node](bugs/recovery/bug-a_stream_opens_just_after_most_nodes_were_restored.md)
- [A stream stalled for good after `recover`](bugs/recovery/bug-a_stream_serves_after_recover_with_an_old_file.md)
- [A stream that `recover` brought back stayed on the old machines](bugs/recovery/bug-a_stream_that_recover_brings_back_outlasts_any_minority.md)
- [A striped stream skipped shots after a fork](bugs/recovery/bug-a_striped_stream_skips_shots_after_a_fork.md)
- [A wiped cell served its streams as empty](bugs/recovery/bug-a_wiped_cell_is_no_empty_stream.md)
- [A node that had just started called a valid certificate unknown](bugs/recovery/bug-a_wiped_node_calls_no_valid_certificate_unknown.md)
- [Transfers that made progress were timed out](bugs/recovery/bug-a_wiped_node_fetches_many_models.md)
- [A voter that was out of touch kept every newcomer out of etcd](bugs/recovery/bug-a_wiped_node_rejoins_beside_a_cut_link.md)
- [A wiped node with its first cluster file founded a second cluster](bugs/recovery/bug-a_wiped_node_with_its_first_file_founds_no_second_cluster.md)
- [A backup still wasn't refused over a fresh start that had been restarted](bugs/recovery/bug-an_earlier_backup_over_a_restarted_fresh_start_keeps_its_rounds.md)
- [A finished restore excused a later copy, for new streams](bugs/recovery/bug-an_earlier_restore_excuses_no_copy_of_a_new_stream.md)
- [An earlier restore excused a later copy](bugs/recovery/bug-an_earlier_restore_excuses_no_later_copy.md)
- [One flipped bit in one etcd could make a stream vanish](bugs/recovery/bug-an_etcd_that_has_lost_a_record_newer_than_its_nodes_copy_is_replaced.md)
- [An interrupted `recover` never named its losses](bugs/recovery/bug-an_interrupted_recover_names_its_losses.md)
- [An old copy resumed beside a peer that had been away since](bugs/recovery/bug-an_old_copy_and_an_absent_peer_lose_no_round.md)
- [`analyze` added an older copy of `stats.csv` to its sweep](bugs/recovery/bug-an_older_copy_of_a_sweeps_rows_is_refused.md)
- [A backup at other addresses acted on the live cluster](bugs/recovery/bug-deleting_in_a_copy_elsewhere_spares_the_live_cluster.md)
- [A sweep redrew the figures of a hard-linked snapshot](bugs/recovery/bug-extending_a_sweep_changes_no_figure_of_its_snapshot.md)
- [Loops got other models than their unrolled text](bugs/recovery/bug-loops_and_unrolled_text_decode_alike.md)
- [With credentials, old disks never heard the newer machines](bugs/recovery/bug-old_disks_hear_newer_machines_under_tls.md)
- [Disks that go back unnoticed can lose acknowledged rounds: fixed for copies of files](bugs/recovery/bug-old_disks_resume_unnoticed.md)
- [Old disks with their old cluster file refused the machine that knew their age](bugs/recovery/bug-old_disks_wait_for_the_machine_at_a_members_address.md)
- [After a loss in mid-move, `recover` had to be run twice](bugs/recovery/bug-one_recover_keeps_a_move_that_only_a_journal_has.md)
- [An extension hid the result that `recover` brought back](bugs/recovery/bug-recover_adds_a_returning_runs_shots_to_an_extended_job.md)
- [`recover` made a member of a machine whose certificate it kept revoked](bugs/recovery/bug-recover_admits_no_removed_machine_that_an_old_cluster_file_names.md)
- [`recover` started a second catalog beside a partition](bugs/recovery/bug-recover_beside_a_partition_loses_no_stream.md)
- [A node that returned after `recover` deleted its finished jobs](bugs/recovery/bug-recover_brings_back_a_returning_nodes_job.md)
- [`status` called a node `serving` that had never had a stream's rounds](bugs/recovery/bug-recover_copies_every_stream.md)
- [No `recover` could bring back a stream that had moved to a machine that was gone](bugs/recovery/bug-recover_ends_after_a_restore_from_before_a_replace.md)
- [`recover` never ended if an id had moved since the backup](bugs/recovery/bug-recover_ends_after_an_id_moved_to_another_address.md)
- [`recover` waited for good for a machine that only another history had](bugs/recovery/bug-recover_ends_after_two_histories_and_a_replacement.md)
- [`recover` aborted the nodes of a job that both histories had begun](bugs/recovery/bug-recover_ends_no_node_whose_job_both_histories_began.md)
- [Streams waited for a replaced machine after old disks had resumed](bugs/recovery/bug-recover_ends_though_old_disks_resumed_with_a_replaced_machine.md)
- [`recover` timed out on nearly full disks](bugs/recovery/bug-recover_ends_though_the_disks_are_nearly_full.md)
- [`recover` never ended if the intact disk was on an id that had moved](bugs/recovery/bug-recover_follows_a_reused_id_that_has_the_newest_disk.md)
- [After `recover`, blank replicas outvoted the intact one](bugs/recovery/bug-recover_gives_a_waiting_producer_the_best_copy.md)
- [`recover --gone` succeeded and changed nothing](bugs/recovery/bug-recover_gone_gives_the_place_to_the_new_machine.md)
- [A run that ended `done` displaced a fuller, cancelled end](bugs/recovery/bug-recover_keeps_a_cancelled_runs_fuller_result.md)
- [A result that nobody held displaced an extended job's counts](bugs/recovery/bug-recover_keeps_a_held_result_of_an_extended_job.md)
- [`recover` took a fork's revisions for proof of deletion](bugs/recovery/bug-recover_keeps_an_absent_nodes_streams_after_a_fork.md)
- [`recover` dropped an extension's fuller estimate](bugs/recovery/bug-recover_keeps_an_extended_jobs_fuller_estimate.md)
- [`recover` dropped a job's run after a fork](bugs/recovery/bug-recover_keeps_every_run_of_a_job.md)
- [`recover` deleted a stream again that a restore had brought back](bugs/recovery/bug-recover_keeps_or_names_a_stream_that_a_restore_brought_back.md)
- [`recover` kept the smaller of two estimates](bugs/recovery/bug-recover_keeps_the_fuller_estimate.md)
- [An empty result, or a lost one, displaced a job's counts in `recover`](bugs/recovery/bug-recover_keeps_the_fuller_of_a_runs_two_results.md)
- [`recover` deleted the only copy of a stream that had moved](bugs/recovery/bug-recover_keeps_the_only_copy_of_a_moved_stream.md)
- [Two histories give one id to two streams, and `recover` keeps only one](bugs/recovery/bug-recover_keeps_two_streams_of_one_id.md)
- [`recover` replaced a running job's counts with a smaller result](bugs/recovery/bug-recover_keeps_what_a_running_job_has_counted.md)
- [`recover` left out the newest copy, after saying that it would keep it](bugs/recovery/bug-recover_keeps_what_it_said_though_a_node_restarts.md)
- [`recover` left striped streams and their jobs stuck](bugs/recovery/bug-recover_left_striped_streams_stuck.md)
- [`recover` didn't name a stream that had lost rounds](bugs/recovery/bug-recover_names_each_stream_from_before_a_fork.md)
- [`recover` names a stream that was rightly deleted](bugs/recovery/bug-recover_names_no_stream_that_was_rightly_deleted.md)
- [`recover` went ahead with two machines of five](bugs/recovery/bug-recover_needs_a_majority_of_the_grown_cluster.md)
- [After `--renew_admin`, `recover` missed wiped nodes that were starting](bugs/recovery/bug-recover_reaches_wiped_nodes_that_start_after_it.md)
- [`recover --gone` revoked too much, or said too little](bugs/recovery/bug-recover_revokes_no_spare_of_a_healthy_cluster.md)
- [`recover` freed a stream, and then said that it still waited](bugs/recovery/bug-recover_says_that_it_freed_a_moved_directory.md)
- [`recover` kept a machine and revoked its certificate](bugs/recovery/bug-recover_shuts_no_member_out.md)
- [`recover` never takes in a late machine whose history had more recoveries](bugs/recovery/bug-recover_takes_in_a_late_machine_whose_history_had_recoveries.md)
- [`recover` made two members of one machine](bugs/recovery/bug-recover_takes_no_node_for_another.md)
- [`recover` saw no need while the node that had more was restarting](bugs/recovery/bug-recover_waits_for_a_node_that_restarts.md)
- [After a restore from before `machine remove`, streams wait for that machine](bugs/recovery/bug-recover_waits_for_no_removed_machine.md)
- [`recover` took nodes that were starting for absent](bugs/recovery/bug-recover_waits_for_nodes_that_are_starting.md)
- [`recover` waited out its whole timeout for an absent node](bugs/recovery/bug-recover_waits_out_its_timeout_for_an_absent_node.md)
- [`recover` gave starting nodes no time if none answered yet](bugs/recovery/bug-recover_waits_though_no_node_answers_yet.md)
- [`recover` timed out if the only copy's disk was full at its node's start](bugs/recovery/bug-recover_works_beside_a_disk_that_was_full_at_the_start.md)
- [`recover` failed while the newest node's disk was full](bugs/recovery/bug-recover_works_beside_a_full_disk.md)
- [`recover` was locked out after `--renew_admin`](bugs/recovery/bug-recover_works_with_a_renewed_certificate.md)
- [Root's `up` gave a wiped node another owner](bugs/recovery/bug-root_restarts_a_users_wiped_node.md)
- [`status` didn't say that streams wait for `recover`](bugs/recovery/bug-status_says_when_streams_wait_for_recover.md)
- [Two recoveries gave out one id twice](bugs/recovery/bug-two_recoveries_give_no_id_twice.md)
- [A correction took 53 ms while two machines returned](bugs/recovery/bug-two_returning_machines_delay_no_correction.md)

### Results

- [A stripped sum counts a sweep's shots again](bugs/results/bug-a_bare_row_with_unseen_shots_counts_ours_once.md)
- [An open client whose certificate had expired waited for ever](bugs/results/bug-a_client_whose_certificate_expires_is_told.md)
- [A row was left out for the length of our own labels](bugs/results/bug-a_combined_row_of_many_runs_keeps_its_shots.md)
- [A compared rule's rows don't add to its own](bugs/results/bug-a_compared_rules_rows_add_to_its_own.md)
- [A comparison's workers ignored the cgroup](bugs/results/bug-a_comparison_keeps_within_its_cgroup.md)
- [A curve joined files of other lengths](bugs/results/bug-a_curve_joins_no_files_of_other_lengths.md)
- [Lengths called `r` shared a curve](bugs/results/bug-a_curve_joins_no_lengths_that_are_called_r.md)
- [A failed run dropped shots that `job show` had listed](bugs/results/bug-a_failed_run_is_not_hidden.md)
- [An extension hid a run's failure](bugs/results/bug-a_failed_run_is_not_hidden_by_the_next.md)
- [`job fetch` counted the rows of a later fetch twice](bugs/results/bug-a_fetch_counts_the_rows_of_a_later_fetch_once.md)
- [`job fetch` sets combined rows aside once the job has gone on](bugs/results/bug-a_fetch_keeps_combined_rows.md)
- [A full disk emptied a sweep's failed shots](bugs/results/bug-a_full_disk_destroys_no_saved_failed_shots.md)
- [A job stayed queued, and nothing said that no generator could run](bugs/results/bug-a_job_whose_generators_cant_start_is_told.md)
- [A job whose stream was closed ended `done`](bugs/results/bug-a_job_whose_stream_is_closed_is_not_done.md)
- [A job whose window had no room never ended](bugs/results/bug-a_job_whose_window_has_no_room_ends.md)
- [A killed fetch lost a report](bugs/results/bug-a_killed_fetch_keeps_the_last_report.md)
- [A measured distance ignored a floor](bugs/results/bug-a_measured_distance_covers_the_truth_above_a_floor.md)
- [A move that lost its new majority stopped a stream for good](bugs/results/bug-a_move_whose_newcomer_dies_stops_no_stream.md)
- [Data noise before a perfect last round cost a family its fit](bugs/results/bug-a_perfect_last_round_costs_no_fit.md)
- [A producer whose model was lost waited for ever](bugs/results/bug-a_producer_whose_model_is_lost_goes_on_or_is_told.md)
- [A projection misses a floor: no fix is possible](bugs/results/bug-a_projection_covers_a_floor.md)
- [A projection from distance 2 missed](bugs/results/bug-a_projection_from_distance_two_covers_the_rate.md)
- [Wrong rows stayed current after a rerun](bugs/results/bug-a_rerun_supersedes_the_rows_that_were_wrong.md)
- [A run that never started emptied the next run's failed shots](bugs/results/bug-a_retried_run_keeps_its_failed_shots.md)
- [A revived point made `stats.csv` unreadable](bugs/results/bug-a_revived_point_leaves_stats_readable.md)
- [`job fetch` counted a job's shots twice](bugs/results/bug-a_row_above_a_fetched_one_counts_once.md)
- [A rule that was its own rival had its shots twice](bugs/results/bug-a_rule_that_is_compared_with_itself_has_one_row.md)
- [A second `job fetch` deleted added rows](bugs/results/bug-a_second_fetch_keeps_added_rows.md)
- [A second shot length removed the first one's fits](bugs/results/bug-a_second_shot_length_removes_no_threshold.md)
- [`analyze` counted a row twice](bugs/results/bug-a_shared_row_counts_once.md)
- [A spreadsheet's empty rows made `stats.csv` unreadable](bugs/results/bug-a_spreadsheets_empty_rows_are_dropped.md)
- [A task's count started afresh beside a namesake](bugs/results/bug-a_task_keeps_its_count_as_namesakes_come_and_go.md)
- [Curves against a fidelity were said not to cross](bugs/results/bug-a_threshold_is_found_against_a_fidelity.md)
- [A worker was told for ever to retry a shot that can't fit](bugs/results/bug-a_worker_hears_that_its_shot_cannot_fit.md)
- [A worker's large call was told for ever to retry](bugs/results/bug-a_worker_with_large_calls_hears_that_its_shot_cannot_fit.md)
- [An added row cost the tallies that the cluster kept](bugs/results/bug-added_rows_cost_no_tallies_on_the_cluster.md)
- [Output that a failing disk refused left status 0](bugs/results/bug-an_analysis_that_a_failing_disk_refuses_fails.md)
- [`analyze` takes an independent file without errors for an older copy](bugs/results/bug-an_independent_file_without_errors_is_added.md)
- [A killed run of 0.3.0 lost the failed shots that it owed](bugs/results/bug-an_older_runs_failed_shots_wait_for_their_point.md)
- [`analyze` didn't say which row was damaged](bugs/results/bug-analyze_names_a_damaged_row.md)
- [Others' rows didn't count towards a new point's stop rules](bugs/results/bug-appended_rows_count_towards_a_new_points_stop.md)
- [Bare rows lacked what their directory knew](bugs/results/bug-bare_rows_of_other_lengths_share_no_curve.md)
- [Code-capacity circuits lost their threshold and Λ](bugs/results/bug-code_capacity_files_get_their_fits.md)
- [`collect` refused one of our own decoders for sinter](bugs/results/bug-collect_takes_all_of_its_own_sinter_decoders.md)
- [`collect` refused tasks that sinter takes](bugs/results/bug-collect_takes_the_tasks_that_sinter_takes.md)
- [`collect` gave each row twice for all of our sinter names](bugs/results/bug-collecting_all_of_our_sinter_names_counts_shots_once.md)
- [Files of d noisy rounds and a perfect one got no fit](bugs/results/bug-d_noisy_rounds_and_a_perfect_one_get_their_fit.md)
- [`explain` lacked the files of a job's tasks](bugs/results/bug-explain_draws_a_shot_of_a_job_from_python.md)
- [`explain` drew shots that nobody had counted](bugs/results/bug-explain_draws_only_shots_that_were_counted.md)
- [Two `explain`s at once got each other's shot](bugs/results/bug-explains_at_once_draw_their_own_shots.md)
- [Failed shots that didn't fit cost the counts](bugs/results/bug-failed_shots_that_dont_fit_cost_no_counts.md)
- [Some failed shots couldn't be found again](bugs/results/bug-failed_shots_wait_for_a_run_that_has_their_point.md)
- [`analyze` refused files of regular lengths, and joined irregular ones](bugs/results/bug-files_whose_rounds_follow_the_distance_get_their_fit.md)
- [Two independent comparisons were refused as copies](bugs/results/bug-independent_comparisons_can_be_analyzed_together.md)
- [A killed run's last shots passed `max_shots`](bugs/results/bug-its_last_shots_give_way_if_a_run_in_between_has_met_max_shots.md)
- [`job fetch` and `sweep` overwrote a user's own files](bugs/results/bug-keeps_the_users_own_figures.md)
- [Masks of only some errors lowered a rate per round](bugs/results/bug-masks_of_some_shots_lower_no_rate.md)
- [Large jobs passed the limits of etcd and of a request](bugs/results/bug-no_record_outgrows_what_etcd_takes.md)
- [Many seals hid a stream's failed shots](bugs/results/bug-no_seal_moves_the_shots_whose_failures_are_saved.md)
- [One unexplained toric shot took minutes, and stopped other streams](bugs/results/bug-one_unexplained_shot_stalls_no_other_stream.md)
- [Others' rows dropped out of a `stats.csv` with other columns](bugs/results/bug-others_rows_are_kept_whatever_the_columns.md)
- [`predict` ignored a group's umask](bugs/results/bug-outputs_respect_a_groups_umask.md)
- [Python's stats got fits that their directory was refused](bugs/results/bug-pythons_stats_are_fitted_as_their_directory.md)
- [Commands succeeded though their output was lost](bugs/results/bug-results_that_cant_be_printed_fail_the_command.md)
- [Rows appended during a save were dropped](bugs/results/bug-rows_added_during_a_save_are_kept.md)
- [Rows that were added to an older view of `stats.csv` were lost or miscounted](bugs/results/bug-rows_added_to_an_older_view_are_kept.md)
- [A row appended after `sinter combine` set all others' shots aside](bugs/results/bug-rows_appended_after_sinter_combine_count.md)
- [The 33rd file that was set aside stopped a directory](bugs/results/bug-rows_can_be_appended_again_any_number_of_times.md)
- [Appended rows of the same seed stopped a point early](bugs/results/bug-rows_of_the_same_seed_stop_no_new_point_early.md)
- [`analyze` counted rows twice that a sweep had taken in](bugs/results/bug-rows_that_a_sweep_took_in_count_once.md)
- [sinter added up two versions of `ensemble`](bugs/results/bug-sinter_keeps_two_ensembles_rows_apart.md)
- [A row of sinter's gets one observable's rate per round](bugs/results/bug-sinters_row_gets_the_rate_of_its_two_observables.md)
- [Sorting parted a long row from its labels](bugs/results/bug-sorting_keeps_a_long_rows_labels.md)
- [Stripped rows of 5 and 6 rounds share a curve](bugs/results/bug-stripped_rows_of_other_lengths_share_no_curve.md)
- [A job's page divided errors by discarded shots too](bugs/results/bug-the_page_draws_the_rate_of_kept_shots.md)
- [A threshold's 95% interval covered as little as 80%](bugs/results/bug-the_thresholds_interval_covers_a_law_that_no_polynomial_fits.md)
- [One file had two distances](bugs/results/bug-two_decoders_of_one_file_get_one_distance.md)
- [Two distances with a count of qubits got no Λ](bugs/results/bug-two_distances_with_a_qubit_count_get_their_lambda.md)
- [Two layouts with counts of qubits got no fits](bugs/results/bug-two_layouts_with_qubit_counts_get_their_fits.md)
- [Two points of one file had one label](bugs/results/bug-two_windows_of_one_file_have_two_labels.md)

### Splitting

- [A job's runs of splitting were lost with its lead](bugs/splitting/bug-a_lost_lead_loses_no_runs_of_splitting.md)
- [Giving up a split's plan corrupted the heap](bugs/splitting/bug-giving_up_a_plan_corrupts_no_heap.md)
- [Splitting took more than its user's share](bugs/splitting/bug-long_runs_of_splitting_starve_no_other_user.md)
- [One refused task cost all others their estimates](bugs/splitting/bug-one_refused_task_costs_no_other_its_estimate.md)
- [Many rare bursts make splitting slow](bugs/splitting/bug-rare_bursts_cost_splitting_little_work.md)
- [One point of splitting filled the generators' memory](bugs/splitting/bug-splitting_a_long_shot_fills_no_node.md)
- [Splitting missed erasures](bugs/splitting/bug-splitting_covers_a_small_patch_with_erasures.md)
- [Splitting missed most failures of a small patch beside a large one](bugs/splitting/bug-splitting_covers_all_of_a_small_patch.md)
- [Splitting was too low under biased noise, and refused dead qubits](bugs/splitting/bug-splitting_covers_biased_noise.md)
- [False correlations in a decoder's model misled splitting](bugs/splitting/bug-splitting_finds_faults_that_mislead_by_guidance.md)
- [On a busy machine, splitting ignored its user's weight](bugs/splitting/bug-splitting_gets_only_its_users_share.md)
- [Splitting missed a burst that only false weights make harmful](bugs/splitting/bug-splitting_meets_a_burst_on_links_that_are_trusted_too_much.md)
- [Splitting missed a burst that only guides the decoder astray](bugs/splitting/bug-splitting_meets_a_burst_that_misleads_by_guidance.md)
- [Splitting missed a harmful burst beside a shorter code](bugs/splitting/bug-splitting_meets_a_harmful_burst_beside_a_shorter_code.md)
- [Splitting missed one harmful burst among very many harmless ones](bugs/splitting/bug-splitting_meets_one_harmful_burst_on_a_ring.md)
- [A patch that couldn't matter got a point of splitting refused](bugs/splitting/bug-splitting_starts_whichever_patch_comes_last.md)
- [A very quiet patch got a point "too low even to split"](bugs/splitting/bug-splitting_takes_a_quiet_patch_beside_a_weak_one.md)
- [A tenth of splitting's intervals lay below the rate](bugs/splitting/bug-splittings_intervals_cover_a_surface_code.md)

### Sweeps

- [A clone of a disk deleted a running sweep's streams](bugs/sweeps/bug-a_clone_spares_a_run_that_no_node_hears.md)
- [`collect` raised after its sweep, and dropped the counts](bugs/sweeps/bug-a_comparison_that_started_returns_its_counts.md)
- [A detached sweep died if standard input was closed](bugs/sweeps/bug-a_detached_sweep_runs_without_standard_input.md)
- [A Floquet family got two curves](bugs/sweeps/bug-a_floquet_sweep_keeps_its_smallest_distance.md)
- [Locks ignored the rules of shared file systems](bugs/sweeps/bug-a_left_lock_stops_no_sweep_on_nfs.md)
- [`--cores` didn't limit a job's unlogged points](bugs/sweeps/bug-a_limit_on_cores_holds_for_unlogged_points.md)
- [A logged point without a clock lost an outage's seconds](bugs/sweeps/bug-a_logged_point_gets_its_seconds_through_an_outage.md)
- [A refused sweep converted old results](bugs/sweeps/bug-a_refused_sweep_leaves_old_results_alone.md)
- [A run that lost power kept its streams](bugs/sweeps/bug-a_run_collects_the_streams_of_one_that_died_cut_off.md)
- [`report.json` gave a saturated point a rate per round](bugs/sweeps/bug-a_saturated_point_has_no_rate_per_round.md)
- [A decoder's error model must be able to correct the circuit](bugs/sweeps/bug-a_second_call_hides_no_wrong_corrections.md)
- [`lag_spikes` left out the last spike](bugs/sweeps/bug-a_spike_that_ends_after_the_stop_is_listed.md)
- [A sweep failed under a name that isn't UTF-8](bugs/sweeps/bug-a_sweep_runs_in_a_latin1_folder.md)
- [A full disk under the cache ended a sweep](bugs/sweeps/bug-a_sweep_runs_with_a_full_disk_under_its_cache.md)
- [A sweep that slept didn't repeat its seed's counts](bugs/sweeps/bug-a_sweep_that_slept_repeats_the_counts_of_its_seed.md)
- [`timeout` counted as two requests to stop](bugs/sweeps/bug-a_sweep_under_timeout_ends_cleanly.md)
- [An endless shot whose clock called for over 2^40 rounds hung its sweep](bugs/sweeps/bug-an_endless_shot_past_the_longest_starts.md)
- [An older `run.json` repeated a run's noise](bugs/sweeps/bug-an_old_run_json_repeats_no_noise.md)
- [A sound `decoder_dem` was refused](bugs/sweeps/bug-cases_of_one_channel_never_happen_together.md)
- [`collect` reordered its results, and left some out](bugs/sweeps/bug-collect_keeps_the_tasks_order.md)
- [A power cut could block `collect`'s directory](bugs/sweeps/bug-collect_resumes_after_a_power_cut.md)
- [`collect` shut out decoders that need coordinates](bugs/sweeps/bug-collect_takes_a_decoder_that_needs_coordinates.md)
- [Deleting the model cache ended a sweep](bugs/sweeps/bug-deleting_the_cache_fails_no_sweep.md)
- [Many keys of metadata delayed `collect`](bugs/sweeps/bug-many_metadata_keys_delay_no_collect.md)
- [Points without errors hid a poor fit](bugs/sweeps/bug-points_that_say_nothing_hide_no_misfit.md)
- [Postselection hid uncorrected shots](bugs/sweeps/bug-postselection_hides_no_uncorrected_shots.md)
- [Under Slurm, the first machine, or any that failed at the start, ended the run](bugs/sweeps/bug-slurm_outlives_a_machine_that_fails_at_the_start.md)
- [Under Slurm, two failed machines of seven stalled the job](bugs/sweeps/bug-slurm_outlives_two_of_seven.md)
- [The recipe for Slurm, and its test, signalled process ids that had been given up](bugs/sweeps/bug-slurm_signals_no_node_that_has_ended.md)
- [A requeued allocation moved the user's files away](bugs/sweeps/bug-slurm_starts_afresh_with_the_workload_beside_its_results.md)
- [A full disk on the first node kept a cluster from starting](bugs/sweeps/bug-slurm_starts_though_its_first_machines_disk_is_full.md)
- [Five small faults around `collect` and `analyze`](bugs/sweeps/bug-small_ways_to_lose_a_calls_counts.md)
- [`tar` can miss a running sweep's `stats.csv`](bugs/sweeps/bug-tar_copies_a_running_sweep.md)
- [Killed sweeps and fetches left drafts for good](bugs/sweeps/bug-the_next_run_removes_the_drafts_of_one_that_was_killed.md)
- [The reference's sample held a finished sweep for a minute](bugs/sweeps/bug-the_reference_sample_holds_up_no_stop.md)
- [Tiny points took all of a machine's leases](bugs/sweeps/bug-tiny_points_starve_no_other_user.md)

### Tests

- [Some checks aren't in CI](bugs/tests/bug-some_checks_are_not_in_ci.md)
- [Tests went with the mechanisms that they covered](bugs/tests/bug-tests_went_with_their_mechanisms.md)

### Units

- [One long shot aborted every node](bugs/units/bug-a_long_whole_shot_crashes_no_node.md)
- [A pool kept an entry for every user that it had seen](bugs/units/bug-a_pool_forgets_users_who_have_gone.md)
- [`read` timed out with no cause while units lacked memory](bugs/units/bug-a_read_that_times_out_names_the_units_trouble.md)
- [A unit that stopped as it started froze its node](bugs/units/bug-a_unit_that_stops_as_it_starts_blocks_nobody.md)
- [One wide borrowed grid aborted a majority](bugs/units/bug-a_wide_borrowed_grid_crashes_no_node.md)
- [Borrowed grids could wait for each other](bugs/units/bug-borrowed_grids_deadlock.md)
- [Leaving a pool lost its workers' last shots](bugs/units/bug-leaving_a_pool_loses_no_shots_silently.md)
- [Two tests could take the whole machine's memory](bugs/units/bug-the_widest_grids_tests_fit_in_memory.md)

### Upgrades

- [A shot under new noise still went wrong across an upgrade](bugs/upgrades/bug-a_calibrated_programs_shot_outlasts_an_upgrade.md)
- [A backup of an earlier release passed for the original](bugs/upgrades/bug-a_copy_from_before_the_upgrade_loses_no_round.md)
- [Python misread a cursor that a C++ consumer of 0.2.0 left in mid-shot](bugs/upgrades/bug-a_cpp_cursor_of_the_second_release_misleads_no_python_consumer.md)
- [`analyze` joined two releases' rows for a dead check](bugs/upgrades/bug-a_curve_joins_no_two_releases_dead_checks.md)
- [In mid-upgrade, a move whose newcomer died stopped its stream](bugs/upgrades/bug-a_drain_in_an_upgrade_stops_no_stream.md)
- [A start that was cut short in an upgrade set the journal aside](bugs/upgrades/bug-a_failed_start_in_an_upgrade_keeps_the_journal.md)
- [A client that lies about its own stream makes every replica `catching_up`: fixed for releases](bugs/upgrades/bug-a_false_release_makes_no_node_unhealthy.md)
- [In mid-upgrade, one dead node stopped a job of splitting](bugs/upgrades/bug-a_job_ends_once_most_nodes_are_upgraded_though_one_is_dead.md)
- [In mid-upgrade from 843e18f, one dead node stops jobs](bugs/upgrades/bug-a_job_goes_on_while_neither_release_has_a_majority.md)
- [A job of 0.3.0 gave its results out of order](bugs/upgrades/bug-a_job_of_the_fourth_release_keeps_its_tasks_order.md)
- [A new version number would have failed every running job](bugs/upgrades/bug-a_job_outlives_a_new_version_number.md)
- [A new client's job or stream in mid-upgrade shut out each node that was upgraded afterwards](bugs/upgrades/bug-a_job_submitted_in_an_upgrade_shuts_out_no_node.md)
- [A mixed journal that 0.3.0 had gone on from was refused](bugs/upgrades/bug-a_journal_that_the_fourth_release_served_starts.md)
- [Limits set in mid-upgrade were erased](bugs/upgrades/bug-a_limit_set_in_an_upgrade_is_kept_or_refused.md)
- [A machine that 0.2.0 had removed still took a member's place](bugs/upgrades/bug-a_machine_removed_before_the_upgrade_swaps_no_member.md)
- [An earlier release's backup passed for the original, if `rsync` put it back](bugs/upgrades/bug-a_mirrored_backup_from_before_the_upgrade_loses_no_round.md)
- [A stored stream whose circuit labels phases couldn't be resumed](bugs/upgrades/bug-a_new_client_resumes_every_stored_stream.md)
- [An earlier release's backup passed for the original, if it came back without its times](bugs/upgrades/bug-a_plain_copy_from_before_the_upgrade_loses_no_round.md)
- [A point that both releases had extended dropped out of its fit](bugs/upgrades/bug-a_point_that_both_releases_extended_stays_in_its_fit.md)
- [A program's shot went wrong across an upgrade](bugs/upgrades/bug-a_programs_shot_under_way_outlasts_an_upgrade.md)
- [A program's stored shots got other outcomes](bugs/upgrades/bug-a_programs_stored_shots_keep_their_outcomes.md)
- [An upgrade failed a queued job](bugs/upgrades/bug-a_queued_job_of_long_whole_shots_outlasts_an_upgrade.md)
- [A removed node of 0.2.0 passed for a new one](bugs/upgrades/bug-a_removed_node_of_the_second_release_passes_for_no_new_one.md)
- [A renewal that 0.2.0 made didn't hold after `recover`](bugs/upgrades/bug-a_renewal_of_the_second_release_holds_after_recover.md)
- [`recover` left out the machines that were added after a backup](bugs/upgrades/bug-a_restored_stream_outlasts_any_minority_of_a_grown_cluster.md)
- [A returning earlier node dropped the new runs of splitting](bugs/upgrades/bug-a_returning_earlier_node_drops_no_runs_of_splitting.md)
- [An upgrade of a cluster that was once recovered reported lost rounds](bugs/upgrades/bug-a_rolling_upgrade_raises_no_alarm_of_lost_rounds.md)
- [A shared seed joined two releases' rows in one curve](bugs/upgrades/bug-a_shared_seed_joins_no_older_rules_curve.md)
- [An earlier client's job of splitting never ended](bugs/upgrades/bug-a_splitting_job_that_was_queued_in_an_upgrade_ends.md)
- [A stored device with a `rec` across its loop no longer opened](bugs/upgrades/bug-a_stored_device_with_a_rec_across_its_loop_opens.md)
- [A stored device's right `rounds_per_shot` was refused](bugs/upgrades/bug-a_stored_device_without_resets_resumes.md)
- [A stored endless stream of a check matrix was refused](bugs/upgrades/bug-a_stored_matrix_stream_of_another_length_resumes.md)
- [A program that resumed under a dead check's noise got other edges than in 0.3.0](bugs/upgrades/bug-a_stored_programs_dead_noise_keeps_its_edges.md)
- [A stored shot's last windows were never cut](bugs/upgrades/bug-a_stored_shot_of_long_windows_is_decoded_to_its_end.md)
- [A stored soft device without observables didn't open](bugs/upgrades/bug-a_stored_soft_device_without_observables_resumes.md)
- [A stored soft stream silently ignored probabilities](bugs/upgrades/bug-a_stored_soft_stream_ignores_no_probability.md)
- [`recover` put a wiped, removed machine in a member's place](bugs/upgrades/bug-a_wiped_machine_of_the_second_release_swaps_no_member.md)
- [On nodes of 0.3.0, any bare length resumed a stream](bugs/upgrades/bug-a_wrong_bare_length_is_refused_by_older_nodes_too.md)
- [A lead of 0.3.0 dropped the new runs of splitting](bugs/upgrades/bug-an_earlier_lead_drops_no_new_runs_of_splitting.md)
- [Counts from before and after a change of windows were added up](bugs/upgrades/bug-an_earlier_releases_counts_are_set_apart.md)
- [A snapshot that was put back in place passed for the original](bugs/upgrades/bug-an_earlier_releases_snapshot_loses_no_last_burst.md)
- [An edited program misread the shots that 0.3.0 stored](bugs/upgrades/bug-an_edited_program_misreads_no_shot_of_the_fourth_release.md)
- [An edited program misread stored shots](bugs/upgrades/bug-an_edited_program_misreads_no_stored_shot.md)
- [An edited program misread 0.3.0's batches of whole shots](bugs/upgrades/bug-an_edited_program_misreads_no_whole_batch_of_the_fourth_release.md)
- [An interrupted removal of an older node couldn't be run again](bugs/upgrades/bug-an_interrupted_remove_of_an_older_node_carries_on.md)
- [An old client could bring a deleted stream back: no released one can](bugs/upgrades/bug-an_old_client_brings_no_stream_back.md)
- [A cluster that shrank under 0.2.0 turned away its old file](bugs/upgrades/bug-an_old_file_works_on_a_cluster_that_shrank_before_the_upgrade.md)
- [A node that went back to 0.2.0 made openings fail](bugs/upgrades/bug-an_old_node_refuses_no_stream_that_the_others_have.md)
- [An older `recover` stripped the catalog of upgraded nodes](bugs/upgrades/bug-an_older_recover_keeps_a_jobs_failed_shots.md)
- [Going back from an unfinished upgrade left intact nodes catching up](bugs/upgrades/bug-an_unfinished_upgrade_can_be_undone.md)
- [An extended Floquet comparison lacked its old shots](bugs/upgrades/bug-an_upgrade_keeps_a_compared_floquet_rules_shots.md)
- [A larger reserve stopped an upgraded node on a nearly full disk](bugs/upgrades/bug-an_upgrade_needs_no_more_room_on_a_nearly_full_disk.md)
- [An upgraded job added new runs of splitting to an old estimate](bugs/upgrades/bug-an_upgraded_job_adds_to_no_earlier_estimate.md)
- [An earlier block's outcome passed for a sealed one's](bugs/upgrades/bug-an_upgraded_run_gives_no_earlier_blocks_outcome.md)
- [Bare Floquet rows of two releases share a curve](bugs/upgrades/bug-bare_floquet_rows_of_two_releases_stay_apart.md)
- [Streams of 0.2.0 raised a false alarm](bugs/upgrades/bug-disks_lost_one_at_a_time_raise_no_alarm_after_an_upgrade.md)
- [Two decoders had one name](bugs/upgrades/bug-floquet_rows_of_two_releases_stay_apart.md)
- [A job that ran through the upgrade ended `done` with too few shots](bugs/upgrades/bug-generators_of_both_releases_divide_a_points_shots_alike.md)
- [After going back a release, intact disks were called old](bugs/upgrades/bug-going_back_a_release_stops_no_cluster.md)
- [A job that 0.2.0 had submitted failed where it should have waited](bugs/upgrades/bug-jobs_of_the_second_release_wait_for_their_room.md)
- [Stripped rows got no fit beside labelled ones](bugs/upgrades/bug-one_releases_stripped_rows_get_their_fit.md)
- [`recover` dropped the fuller estimate if 0.3.0 had ended it](bugs/upgrades/bug-recover_keeps_an_earlier_releases_fuller_estimate.md)
- [`recover` raised the cluster's version past a member that wasn't upgraded](bugs/upgrades/bug-recover_raises_no_version_past_a_dead_member.md)
- [sinter added two releases' rows for a dead check](bugs/upgrades/bug-sinter_keeps_two_releases_dead_checks_apart.md)
- [One file's sweeps from before and after the upgrade weren't added](bugs/upgrades/bug-sweeps_from_before_and_after_an_upgrade_add_up.md)
