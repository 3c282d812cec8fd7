# Five small faults around `collect` and `analyze`

**Found by** models that wrote none of the code, who saw each once and listed it as a lead.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Metadata over 128 KiB made a row that sinter can't read. | Nothing bounded it. | A workload's is refused past 127 KiB. A task's files leave the excess out. | `test_no_metadata_costs_a_sweep_its_counts` |
| A key `seconds_left` with text ended a sweep at its table. | A job's table has that key. | Only a number is shown as a time. | The same |
| Fifteen chances of 1/15 raised Stim's `ValueError`. | The circuit's rounded text was parsed to see if it is exact. | A text that doesn't parse isn't. | `test_a_channel_may_sum_to_one` |
| A killed Python process left its sweep on all cores. | Nothing told it. | Without `out`, the kernel stops it. | `test_a_sweep_whose_counts_nobody_can_get_ends` |
| Rows with a space after each comma joined no others. | sinter keeps it in names. | `analyze` strips it. | `test_spaces_after_commas_change_no_name` |

The first bound on metadata took quadratic time, 2 s for 2,000 keys, as a tester found. So did `analyze`'s search for keys that follow the distance (`test_each_key_is_looked_at_only_a_few_times`).
