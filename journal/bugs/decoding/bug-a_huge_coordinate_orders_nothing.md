# Coordinates of 1e18 or more gave other edges than the manual's

**Found by:** a model that wrote none of the code, testing the clients, in 2 of 1,213 drawn models.

**How it showed, and why:** The program orders a round's detectors by no coordinate that is 1e18 or more in size for any detector. The manual didn't say so,
and the second decoder in `tests/` used every coordinate, so the two broke ties differently.

**Fix:** The manual and the second decoder have the limit. The program is unchanged, since stored models and their ids depend on its order, and a 32-bit float
can't hold every coordinate anyway.

**Test:** `test_a_huge_coordinate_orders_nothing`, on both sides of the limit.

**Cost:** None.
