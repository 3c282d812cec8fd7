# A graph with neither observables nor sides can be flattened

**Found by:** the model that made [the threshold weight](bug-a_good_code_beside_a_noisy_one_keeps_its_ratios.md), in its random graphs.

**How it shows:** A toric code's check matrix has no `faults_matrix`, and a seam of heavy edges crosses a far lighter bulk. The logical operator across the seam gets about 3 times PyMatching's errors.
Most such graphs did as badly in 0.2.0, but a few did up to 5 times better there.

**Cause:** No logical operator is known, so the scale comes from the level at which most nodes are joined. The operator along the seam is lost at that level, and nothing says which of the two the user will read.

**What lost:** Waiting until 80% or 90% of the nodes are joined suits these graphs, but cost others, with a quiet half, up to 12 times the errors of 0.2.0.

**Fix:** The fits are gone, and such a graph is [decoded by its true ratios](../../decisions/true-ratios.md).

**Test:** `tests/decode/test_python_graphs.py`: `test_a_heavy_seam_on_a_torus_keeps_its_ratios`, seen failing without the fix.
