# A check matrix's model had a detector too many

**Found by:** a model that wrote none of the code, testing the streaming clients.

**How it showed, and why:** The boundary node that `from_check_matrix` adds stayed in the model. Only `Decoder` padded the rows, so a stream of the same syndromes shifted each shot by one more bit, with no error.

**Fix:** The model leaves out a graph's last boundary nodes. The wider one is its former model, so stored streams resume with it. Both kinds of stream take rows of either width, and refuse a flat piece of the other's.

**Test:** The first two tests of `tests/test_python_arrays.py`, seen failing without the fix.

**Cost:** Such a graph is compiled twice.

**What was weighed:** Padding in `Producer` keeps the model, but can't help a flattened array or a C++ producer.
