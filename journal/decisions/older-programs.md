# A live cluster mixes only with 0.4.0

## The problem

Releases 0.2.0 to 0.4.0 share one wire version, so any of their nodes and clients could join a cluster. Each later feature had a gate for them, and splitting kept two sets of points in case a 0.3.0 lead took over.
The manual promised a rolling upgrade only from the previous release. One mix stopped jobs, [with no fix](../bugs/upgrades/bug-a_job_goes_on_while_neither_release_has_a_majority.md).

## The rule

A program from before 0.4.0 is refused, with the upgrade step. Its stored data still opens, and its catalog is read as being of cluster version 5.

| Who meets whom | How it shows | Where |
|---|---|---|
| An older client or node calls | Its greeting has no `known_nodes`. On the control port that is 0. | `Session`, `ControlService` |
| An older node answers | Its `program` is below 5. | `NodeLink`, `ControlClient` |

An older node counts as silent, so no new rule is needed for the mixes. One upgraded node of three waits, starts no etcd, and leaves the older two at work. Two of three resume, and their first write shuts the third out of the catalog.

| Option | Verdict |
|---|---|
| Raise the wire version | 0.4.0 would be refused too. |
| Refuse callers whose `known_nodes` is 0 | Not on the port for rounds, where 0.4.0's nodes send 0. The field must be missing. |
| End a node that finds an older peer | One forgotten machine could then keep every node from starting. |
| Refuse only nodes, and serve older clients | It would have kept most tests as they were, but each older client would stay a promise that nothing checks. |

## What it saved

About 120 lines, net. The gain is in what a change must consider: one earlier program, and not four.

**A wrong guess.** That the tests could stop building some earlier release. Each still writes data that a test then opens, or is compared with for accuracy.

## Tests

`tests/upgrades/test_older_programs.py` has both refusals and both mixes, for each of the three releases. Tests in which an older client wrote to new nodes now let it write to its own release's, and then upgrade those.
Tests of a mix now mix with 0.4.0, or are retired if what they guarded is gone: the hidden estimates, and nodes that don't say who they are.

### Retired scripts

Six scripts of earlier bugs watch older nodes with today's `status`, and then upgrade them in turn. Each now fails at its first wait, where `status` says "the node runs a release before 0.4.0". The tests are in `tests/upgrades`, but for the one on `explain`.

| Script | Its release | The refusal | That release's stored data | The same case today |
|---|---|---|---|---|
| `a_failed_start_in_an_upgrade_keeps_the_journal` | e471366 | `test_the_first_releases_nodes_and_commands_are_refused` | `test_it_opens_whole[e471366]` | `test_a_start_that_fails_in_the_upgrade_keeps_the_journal` |
| `a_job_submitted_in_an_upgrade_shuts_out_no_node`, `a_low_latency_stream_stops_no_upgrade` | 843e18f | `test_a_node_that_is_upgraded_too_soon_waits_and_harms_nobody`, `test_a_node_that_missed_the_upgrade_takes_no_part` | `test_it_opens_whole[843e18f]`, `test_its_jobs_end_with_their_exact_counts[843e18f]` | `test_a_new_clients_streams_and_job_stop_no_upgrade` |
| `recover_raises_no_version_past_a_dead_member` | 843e18f | `test_a_node_that_missed_the_upgrade_takes_no_part` | The same | `test_recover_shuts_out_no_member_that_has_yet_to_be_upgraded` |
| `an_older_recover_keeps_a_jobs_failed_shots` | 843e18f | `test_older_clients_are_refused`, which gives `recover` too | The same | `test_an_older_recover_rebuilds_no_catalog` |
| `explain_draws_a_shot_that_an_older_fetch_counted` | 843e18f | `test_older_nodes_are_refused` | The same, and `sweep-v3-fetched` in `test_the_analysis_counts_what_sinter_does` | `test_it_refuses_a_fetch_that_gave_all_shots_to_the_first_run` |

0.1.0's frames differ from today's. So a Python client can't tell its nodes from a damaged link, and names both causes after a minute.
