# A decoder's error model must be able to correct the circuit

**Found by** a model that wrote none of the code, testing `collect`. A `decoder_dem` with edges for one basis passed `--check`. Nineteen shots in twenty then had no correction and were discarded, and the rest gave a third of the true rate.

Edges can cancel an error just if it flips an even number of detectors in each component of the graph that has no boundary. That is now checked for every error that the device draws, unless it flips a postselected detector.
It works on the compiled model and noise. Comparing the two texts, as is done for Stim's own decomposition, would refuse a flattened model of a circuit with loops.

A long loop is cut to 16 periods beyond its errors' reach, so the check takes a time that doesn't grow with the shot. `test_decoder_dem.py` has the cases.
