# A mixed journal that had been served was refused after a `chmod`

A model that wrote none of the code found this in the first fix for [mixed journals that were served](../upgrades/bug-a_journal_that_the_fourth_release_served_starts.md). That entry has the cause, the fix and the test.
