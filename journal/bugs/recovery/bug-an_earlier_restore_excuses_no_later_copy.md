# An earlier restore excused a later copy

**Found by:** a model that wrote none of the code, testing the fixes to the log.

A whole cluster had been restored, and was level again. Then one node's directory was put back while another was down, and 30 shots silently became 15.
[The entry on old copies](bug-an_old_copy_and_an_absent_peer_lose_no_round.md) has the cause, the fix and the cost. `Misgivings.AnEarlierRestoreExcusesNoLaterCopy` shows it. It [came back for new streams](bug-an_earlier_restore_excuses_no_copy_of_a_new_stream.md).
