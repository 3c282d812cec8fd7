# An old copy resumed beside a peer that had been away since

**Found by:** a model that wrote none of the code, following the log's stated limits.

**How it showed:** Node 2 was down, node 0 was copied with `cp -a`, and ten more shots were acknowledged. Node 0 was put back, and started
with node 2 while node 1 was down. The stream went on from shot 10 of 20.

**Cause:** Only a peer's stamp exposed an old disk, and node 2 had none that was later. The [proof](bug-old_disks_resume_unnoticed.md) that
nothing else can holds for snapshots, but copied files aren't the same as the originals.

**Fix:** A node [notices that its files were copied](bug-a_snapshot_that_is_copied_over_the_data_loses_no_round.md). Each replica
saves that misgiving, and keeps it through restarts until it votes. It votes once enough other replicas do, or all have answered, or
`recover` runs. It is never marked lost, so moving every directory to a new disk needs no operator.

At first a majority of copies resumed, as a restore. Testers got past that rule five times, and [it was deleted](bug-a_move_to_a_new_disk_excuses_no_other_nodes_old_copy.md).

**Not chosen:** Inode numbers, since ext4 gives a removed file's to the next. The segments' own birth times, since `rsync` leaves unchanged files alone.

**Tests:** `Misgivings.*` and `CopyMarks.*`.

**Cost:** A node whose directory is copied while a peer is down waits for that peer or for `recover`, if the others are too few to vouch for its
streams. That is so even if the copy is current.

**Left open:** Snapshots of whole disks. Only the log heeds the mark, and etcd doesn't.
