# sinter added two releases' rows for a dead check

**Found by:** a model that wrote none of the code, testing clients and figures.

**How it showed, and why:** On the same shots `seamgrid-correlated-2` made 24 errors, and 179 under 0.3.0, so a resumed `sinter collect` summed two decoders.
[Our fix for dead checks](../decoding/bug-a_dead_ancilla_costs_no_distance.md) changed every rule, but only `ensemble` had a new name.

**Fix:** Every rule has a name that ends in `-6`. The old name refuses a model whose rows version 6 decides.

**Test:** The script.

**Cost:** A command for such a circuit must change the name, as its error says.
