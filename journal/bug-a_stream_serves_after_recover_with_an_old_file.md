# A stream stalls after `recover` with an old cluster file

**Open.** A model that wrote none of the code found it, testing the last fixes to `recover`.

**How it shows.** A cluster with credentials gets a fourth machine after a backup, and a stream is written to. Three nodes are restored, and all four run with the present file.
The operator runs `recover --yes` with the old file, and some seconds later with the present one. That adds the fourth machine again, but the stream's move never ends. The stream takes no shot, while every node says `serving`.

It is a race: the script failed in one of two runs, and variants of it failed in ten runs. It passed with the present file throughout, and in four runs without credentials.
A restart of all nodes didn't end it, nor did stopping the fourth, and `machine remove` failed. All 30 acknowledged shots could still be read, in both runs that tried.

**Cause:** not found. The script passed once at fcde703c, whose `recover` [added no such machine](bug-a_restored_stream_outlasts_any_minority_of_a_grown_cluster.md), so that fix probably exposed it.
The fix stays, since its bug needed no mistake by the operator, and silently left streams on too few nodes.

**Why it is open.** It was found after the last change to the code, and nothing was tried.

**Test:** the script of this name, in `tests/bugs/open`.
