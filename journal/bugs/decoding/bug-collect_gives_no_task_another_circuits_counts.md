# `collect` returned another circuit's counts

**Found by:** a model that wrote none of the code, testing sweeps.

**How it showed:** Two calls shared an `out`, with the files `p=0.001/d3.stim` and `p=0.01/d3.stim`. The second returned two results for its one task,
with 5,410 and 69 errors, both under its own metadata. `estimate` and an extended job did the same.

**Cause:** A directory's rows were matched with tasks by their file's name alone.

**Fix:** Each task and rule is one entry of the workload, and `run.json` lists each entry's `strong_id`. Results are looked up by those ids and by
nothing else. No two entries share a point: a task that is given twice gets a second name, since two results with the same shots would be added up by
sinter.

**Tried or weighed, and dropped:** A file's name still turns into a hash when a namesake joins the same call, unless [it has one in `out`](../results/bug-a_task_keeps_its_count_as_namesakes_come_and_go.md).
Always hashing would end that, but would orphan every stored point of a file, and break the promise that a seed gives the command line's counts.

**Test:** `tests/sweep/test_collect_identity.py`: `test_a_namesake_*`, and `test_results_depend_on_no_order_name_or_earlier_call`, which checks random calls
on one directory against exact rates.

**Cost:** A task that is given twice takes twice the work.
