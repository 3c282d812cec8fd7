# A lagging replica disowned a live producer

**Found by:** a model that wrote none of the code, testing the fixes to restores.

Four of five nodes were restored, and one of them missed the later clients' openings. After `recover`, the live producer was falsely told of lost rounds.
The first fix for [a dropped history's promise](../recovery/bug-a_dropped_history_fences_no_live_client.md) caused it. That entry has the cause, the fix and the cost.
`MissedOpenings.*` shows it, and fails if a replica that is behind may leap.
