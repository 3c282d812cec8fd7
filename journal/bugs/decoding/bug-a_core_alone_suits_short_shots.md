# A `core` alone was refused for short shots

**Found by:** a model that wrote none of the code, testing other testers' leads.

**How it showed:** `core = 5` on shots of three rounds ended a sweep, with a complaint about a buffer of 0 that nobody gave.

**Cause:** The buffer follows the model's own, and a model that is decoded whole has none.

**Fix:** A core alone promises the model's accuracy, and no window is known to keep that. So such a model's shots stay whole.

**Test:** `test_a_core_alone_leaves_short_shots_whole`.

**Cost:** None.
