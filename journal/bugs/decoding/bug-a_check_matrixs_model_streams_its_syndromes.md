# A check matrix's model had a detector too many

**Found by:** a model that wrote none of the code, testing the streaming clients.

**How it showed, and why:** The boundary node that `from_check_matrix` adds is a detector of the model. Only `Decoder` padded the rows, so a stream of the same syndromes shifted each shot by one more bit, with no error.

**Fix:** Such a model knows its last boundary nodes, and a producer takes shots with or without them. It refuses flattened shots and other pieces, which could mean either.

**Test:** The first two tests of `tests/decode/test_python_arrays.py`, seen failing without the fix.

**Cost:** To stream such a graph in pieces, or at another length, make it with `use_virtual_boundary_node=True`.

**What failed:** Leaving those nodes out of the model. I guessed that a detector without edges changes no correction. But it makes a second part, which guides the first under `correlated`, and so shortens the strides.
Without it, six planar codes had 0.6% to 8% more logical errors on the same shots, such as 1,050 for 1,004. Stored streams also needed a second compilation.
