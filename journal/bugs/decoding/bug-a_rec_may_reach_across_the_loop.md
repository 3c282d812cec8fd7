# A `rec` that reached across the loop named another result

**Found by:** a model that wrote none of the code, testing devices.

**How it showed:** The last observable named a result from before the loop. With 12 passes or more, a device refused the circuit. With another `rounds_per_shot`, half of its observables were wrong.

**Cause:** A device learns its steps from a sample with another number of passes, and left each `rec[-N]` after the loop as it was. In a shorter sample that pointed before the start, and in a longer one into the loop.

**Fix:** The `rec`s after the loop, feedback included, are resolved at the circuit's own length. Passes may be added or taken only before the earliest result that they name, and among rounds that the model repeats.
If there is no such place, the circuit is unrolled, and other lengths are refused with a remedy. No sample is too short to hold the named results.

Our first guess was that only a `rec` past the loop's start matters. One into its first pass is as bad: the model would add rounds after that result, and the steps before it.
Pinning such a result for other lengths would be a guess at what the user means, since Stim gives the longer text another meaning.

**Test:** `test_a_rec_may_reach_across_the_loop`, `test_such_a_circuit_has_no_other_length` and `test_a_rec_may_reach_far_into_a_loop_of_any_length_that_holds_it`, against `stim m2d`.

**Cost:** Such a circuit counts in full towards the limit on targets. A stored device that ran one at another length, and so gave wrong observables, [takes no more measurements](../upgrades/bug-a_stored_device_with_a_rec_across_its_loop_opens.md).
