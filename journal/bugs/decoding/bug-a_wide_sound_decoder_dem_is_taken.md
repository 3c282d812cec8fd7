# A wide circuit's sound `decoder_dem` was refused

**Found by** the author of [the search through a channel's cases](../sweeps/bug-cases_of_one_channel_never_happen_together.md), who listed it as left over.

**How it showed, and why.** The search kept every sum of all errors, so about 20 postselected detectors that were undecided at once took it past its limit.
We had blamed the exact cover, but that holds only for errors that exclude each other. Most of a circuit's don't.

**Fix.** A channel is linear if any two of its cases sum to a third, as for a lone error or depolarizing noise. If the search fails, those channels are eliminated as equations, which is exact, and it runs again on the others.
The plain search still goes first. Elimination can push every error of a long chain to its end, and no model that was taken may now be refused.

**Test.** The script, and `test_any_number_of_independent_errors_may_lie_beside_them`, against brute force.

**Cost.** Refusing a model can take about two seconds more.

**What remains.** So many detectors that only other channels can clear still pass the limit (`tests/bugs/open/a_sound_decoder_dem_of_many_exclusive_errors_is_taken.py`).
No method is quick for all of those. Let a channel's cases be the ways to satisfy a clause, and let postselection ask that each clause takes one and that they agree. Whether a shot is kept is then 3-SAT.
