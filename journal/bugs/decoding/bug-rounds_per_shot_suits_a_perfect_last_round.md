# A perfect last round shifted the shots of a circuit without coordinates

**Found by:** a model that wrote none of the code, testing clients and figures.

**How it showed, and why:** A toric code of 10 rounds and a perfect one has a model of 10 rounds with coordinates, and of 11 without. `rounds_per_shot=10` then made 108 shots of 100.
[The check](bug-a_circuit_without_coordinates_keeps_its_own_length.md) counted the rounds that the detectors fill, and a closing layer that is whole fills one.

**Fix:** If whole layers follow the loop, the last counts for none. So the bare number is refused.

**Test:** The script.

**Cost:** A bare number that counted such a model's rounds rightly is refused too, unless the stream has that length.
