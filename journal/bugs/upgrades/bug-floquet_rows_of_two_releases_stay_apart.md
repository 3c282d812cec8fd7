# Two decoders had one name

**Found by** a model that wrote none of the code, testing upgrades. 0.3.0 halved the errors of Floquet codes, but its rows said `seamgrid-correlated-2`, as the release before did. `analyze` added them up, and fitted a Λ of 1.67 for 1.29.

**Cause.** The name had a constant, though the model's version chooses the rules.

**Fix.** The name has the version that last changed that rule on that model: 4 where half-passes match, and 6 for `ensemble` with far backers. `strong_id` stays, so 0.3.0's Floquet points go on, and are renamed when they are next run.

Version 6 changes no other rule. Their points keep the name and the id of the unrevised model, or an upgrade would have superseded right counts.

**What remains.** Nothing in a stored row of 0.3.0 shows that its model was matched, so it keeps its 2 until its workload is run again. That draws no shot if its stop rules are met.
Until then `analyze` refuses to fit it with files that only earlier releases ran, by `run.json` or by their lack of labels, and doesn't add two users' bare rows of those kinds. That also holds up files that both releases decode alike, and stripped rows, which are the very text of old ones.
It can't see this in a bare copy of a file whose old rows a later release has labelled, and nor can sinter.
0.3.0 gave old rows the label of the first run, so that file differs only in hashes and counts from one with two runs of 0.3.0 (`tests/bugs/fixed/bare_floquet_rows_of_two_releases_stay_apart.py`). Refusing it would refuse the bare rows of every sweep of files that 0.3.0 extended by a distance.

[A later entry](bug-bare_floquet_rows_of_two_releases_stay_apart.md) closes those, and sinter's name.

**Tests.** `test_rows_of_releases.py`, with the earlier releases' own programs.

**Cost.** A family's smallest circuits [may have another name](../sweeps/bug-a_floquet_sweep_keeps_its_smallest_distance.md) than its larger ones. A program that picks Floquet rows by the old name needs the new one.
