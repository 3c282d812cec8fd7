# In mid-upgrade, a move whose newcomer dies stops its stream

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to moves.

The stream had two of its three replicas, and took nothing while the drain ran.

**Cause, as read.** [Undoing a move](bug-a_move_whose_newcomer_dies_stops_no_stream.md) doesn't take effect beside nodes of 0.3.0.

**Test.** `tests/bugs/open/a_drain_in_an_upgrade_stops_no_stream.py`.
