# Postselection hid uncorrected shots

**Found by** a model that wrote none of the code, testing the fixes to results. The first `collect` raised. The second returned no errors, and 51% discards for 42%.

**Cause.** The check of a `decoder_dem` skipped errors that fire a postselected detector, though several can cancel there. It also missed errors that always happen.

**Fix.** A shot can be corrected if each component without a boundary has an even number of defects. That and postselection are both linear, so Gaussian elimination decides it for all sets of errors.
Errors that fire a herald of their own group are left out, since nothing can cancel that. The first fix missed that where a herald fires in most shots, as a tester found. Failing at the first uncorrected shot would have been simpler, but a rare one would pass on a second try.

**Tests.** `test_errors_that_cancel_on_postselected_detectors_need_edges_too` and the next two, the first against brute force.

**Cost.** Other cases of one channel were taken to be able to happen together, so [a sound model could be refused](bug-cases_of_one_channel_never_happen_together.md).
