# Two layouts with counts of qubits got no fits

**Found by:** a model that wrote none of the code, testing with outside tools.

**How it showed:** Each layout alone had a threshold. Together they had none, for want of "two distances".

**Cause:** A key followed the distance only if it did so across all points. With two layouts a distance has two counts, so each count got a panel.

**Fix:** It also follows if it does so among the points of each choice of the other settings. Those are the texts, and the numbers whose values mostly
come with several distances.

**Tried or weighed, and dropped:** The same for keys that follow the noise. It would join distances that were run at different ratios of two noises.

**Test:** `tests/results/test_analysis_claims.py`: `test_layouts_with_their_own_counts_of_qubits_get_the_fits_of_each_alone`.

**Cost:** None.
