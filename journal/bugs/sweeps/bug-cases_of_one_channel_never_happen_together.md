# A sound `decoder_dem` was refused

**Found by** the author of [the check that caused it](bug-postselection_hides_no_uncorrected_shots.md), who listed it as a cost.

**Cause.** Gaussian elimination allows any set of errors. A kept shot without a correction may take two cases of one channel, which never happen together.

**Fix.** Where elimination finds such a shot, the check goes through the channels in the order of their detectors. It keeps every sum that one case of each can give, and drops those that postselection must discard.

**Test.** `test_cases_of_one_channel_never_happen_together`, against brute force.

**Cost.** Refusing a model can take about a second more.

**What remains.** The question is as hard as an exact cover, so the search has a limit, past which the model is still refused. [Independent errors no longer count towards it](../decoding/bug-a_wide_sound_decoder_dem_is_taken.md).
We kept the refusal: it names a remedy, and the bug before it gave wrong counts in silence.
