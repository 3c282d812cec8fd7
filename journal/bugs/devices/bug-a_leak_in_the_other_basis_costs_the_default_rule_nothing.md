# A leak in the other basis misled the correlated rules

**Found by:** a model that wrote none of the code, testing the fixes to soft input.

**How it showed, and why:** With one check leaked for 29 rounds at d=3, the default rule made 728 errors, and `plain` 329. Half of a leak's edges are in the result, and each backed its partners as if it were a rare error.

**Fix:** In a window with a long leak, offers follow their backers' shifts, as they did in honeycomb codes. That gives 280, where uncorrelated PyMatching makes 327. A model with that leak in it still makes fewer, 208.

**Test:** `test_a_leak_in_the_other_basis_is_no_evidence_of_errors`.

**Cost:** Up to about twice the time for such a window. Leaks of under 8 rounds still make their offers, and that wasn't measured.
