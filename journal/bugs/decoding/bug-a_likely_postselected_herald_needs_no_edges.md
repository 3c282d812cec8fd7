# A sound model with a likely herald was refused

**Found by:** a model that wrote none of the code, testing the fixes to results.

A postselected `HERALDED_ERASE(0.7)` was refused, and 0.3 taken. [The new check of a `decoder_dem`](../sweeps/bug-postselection_hides_no_uncorrected_shots.md) took a herald of the usual errors for one that others could cancel, and no longer does.
`test_errors_with_a_postselected_herald_need_none` shows it. No cost is known.
