# Postselection hides uncorrected shots

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing the fixes to results.

The first `collect` raises. The second returns no errors, and 51% discards for 42%.

**Cause, as read.** The check of a `decoder_dem` skips errors that fire a postselected detector, though two can cancel there.

**Test.** `tests/bugs/open/postselection_hides_no_uncorrected_shots.py`.
