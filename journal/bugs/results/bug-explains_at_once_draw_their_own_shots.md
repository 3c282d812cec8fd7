# Two `explain`s at once got each other's shot

**Found by** a model that wrote none of the code, testing sweeps, with twelve at once.

**Cause.** It saved through the one draft that a folder has, which is for the holder of the directory's lock. **Fix.** It uses a draft with a random name, at no cost.

**Test.** `test_several_at_once_draw_their_own_shots`. The race is rare, so it also checks that the holder's draft is left alone.
