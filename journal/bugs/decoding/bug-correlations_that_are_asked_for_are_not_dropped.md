# Editing a graph dropped its correlations

**Found by:** a model that wrote none of the code, using the Python package.

**How it showed, and why:** After any edit, a decoder from an error model was compiled from its edges alone. `enable_correlations=True` then did nothing, and said nothing: two thirds more errors on a seam of 5%.

**Fix:** The graph keeps the errors that have several pieces. Each edge gets a lone error for the rest of its chance. If it was made rarer than its joint errors, those shrink in proportion, so every edge has the weight that it was given.

**Test:** `tests/decode/test_python_graphs.py`: the test of this name, seen failing without the fix.

**Cost:** An edited decoder compiles as slowly as its error model. One that an earlier release pickled after its edges were read has no joint errors to keep.

**What lost:** Refusing would break every edit under the default rule. Dropping only the edited edges' correlations would drop them all for a user who reweights the whole graph.
