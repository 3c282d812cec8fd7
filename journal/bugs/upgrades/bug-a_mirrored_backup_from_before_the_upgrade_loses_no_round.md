# An earlier release's backup passed for the original, if `rsync` put it back

**Found by:** a model that wrote none of the code, testing [the fix for plain copies](bug-a_plain_copy_from_before_the_upgrade_loses_no_round.md).

**How it showed, and why:** `rsync -a --delete` left the backup's segment alone, and removed the later one with the mark. No file showed a change, and the stream went on from shot 10 of 20.

**Fix:** Without a mark, a journal whose directory changed over 2 s after its last write counts as a copy.

**What failed:** At first every upgraded journal did, since each start set the directory's mode. That now comes after the mark.

**Tests:** The script, and `CopyMarks.ShowThatALaterRunsFilesWereRemoved`. `two_intact_nodes_of_three_are_upgraded` guards against the false alarm.

**Cost:** If something in an earlier release's `journal/` is deleted while its node is down, the upgraded node waits for absent replicas, or for `recover`.
