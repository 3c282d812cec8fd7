# A model without observables got too short a buffer

**Found by:** a model that wrote none of the code, testing the Python decoder.

**How it showed:** A check matrix in space and time without a `faults_matrix` gave 558 logical errors, where whole shots gave 276.

**Cause:** Such a model's windows followed only the graph's width, as if no logical error could matter. But its user takes the edges, and knows the observables.

**Fix:** It keeps those windows only if their buffer suits its noise, by the bound that programs use. Otherwise it gets that bound's windows: here a buffer of 27, not 5, where the model with its observable has 22. The same shots give 294. The old model is its `former`, so stored streams resume.

**Test:** `test_a_model_without_observables_gets_windows_for_its_noise`.

**Cost:** Such a stream's corrections come later. Without repeating rounds, its shots are decoded whole.
