# A shot under new noise still went wrong across an upgrade

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** [The fix for shots under way](bug-a_programs_shot_under_way_outlasts_an_upgrade.md) left out a program that is resumed `with_noise`, whose later rounds got the better effects.

**Fix:** A shot that 0.3.0 began keeps its effects under any noise, as it did there.

**Test:** The script.
