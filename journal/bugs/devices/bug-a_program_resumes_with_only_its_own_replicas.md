# Setting a program's noise needed another cell

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** With two of seven machines down, none of them its replicas, `open_program` of a program with new noise timed out. It opened a producer on the side stream that names the noise, which is placed like any other.

**Fix:** The client only creates that stream's record, and waits until most of the program's own replicas have the model.

**Test:** `test_noise_is_set_without_its_side_streams_replicas`.

**Cost:** None known.
