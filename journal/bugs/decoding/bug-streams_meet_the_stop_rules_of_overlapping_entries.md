# Streams ignored the stop rules of overlapping entries

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** A point that two entries named got half its shots, or 200 times too many.

**Cause:** The highest `max_shots` was dealt to all streams, while each kept its own `max_errors`.

**Fix:** Each stream with a rule gets all its point's rules, with a share of each `max_shots`, and goes on while any wants more,
as an unlogged point does.

**Test:** `Plan.APointGoesOnWhileAnyOfItsEntriesWantsMore`.

**Cost:** A loop over the rules for each batch, which is empty for a point with one rule. It broke
[jobs that ran through the upgrade](../upgrades/bug-generators_of_both_releases_divide_a_points_shots_alike.md).
