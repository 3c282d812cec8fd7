# After 32 changes of etcd's leader, `recover` dropped another history's streams

**Found by:** a model that wrote none of the code, testing leads from the journal.

**How it showed, and why:** Two restored nodes restarted 40 times, and the third then returned with a stream that they lacked. `recover` kept 0 streams, and named none. The catalog kept 32 marks, and took a copy from before them for its
ancestor. The mirror case needs no long fork, only a backup that is 32 leaders old: the restored nodes' new streams are then the ones that go.

**Fix:** A forgotten mark proves nothing. `recover` merges every copy that it can't show to be an ancestor. A node whose copy is older than a full list of marks doesn't follow that catalog, unless its disk is known to be old.
So that this stays rare, the catalog keeps 1,024 marks. Earlier releases still cut the list to 32, and drop the flag that says it is whole. A running node excuses what they forgot, or a month's absence could need an operator.

**Not chosen:** A larger memory alone, which only moves the loss. Doubt alone, which would make ordinary absences need an operator. A key for each old mark, which earlier releases take for damage.

**Test:** `Rebuild.KeepsBothSidesOfAForkHoweverLongEitherHasLasted` tries 121 pairs of lengths, with either release's memory.

**Cost:** About 20 bytes for each mark, in the metadata that each node reads a few times a second. An intact node that was away for 1,024 marks waits for `recover`, or for an empty directory.
`recover` brings back the deleted streams of a copy that old.
