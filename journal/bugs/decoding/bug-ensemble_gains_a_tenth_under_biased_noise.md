# `ensemble` gains under a tenth with biased noise: not fixed

**Found by:** a model that wrote none of the code, listing loosened tests.

**How it shows:** `test_errors_beside_pymatchings` first asked for 10% fewer errors than `accurate`, and was loosened half an hour later. Put back, it passes on three circuits, and fails on the XZZX code of distance 5 at 1.5%.

| Decoder | The test's 10,000 shots | 400,000 others |
|---|---|---|
| Correlated PyMatching | 569 | 23,187 |
| `accurate` | 484 | 18,176 |
| What the test asks | under 436 | under 16,359 |
| `ensemble` | 450 | 17,071 |
| The same with the effort of distance 51: wider regions, and 76 trials for 20 | 454 | 16,851 |
| Tesseract with a beam of 15, on errors that aren't split | 457 | |

**What was tried:** Our guess was that a later cut in the rule's effort had cost it. But nearly four times the trials don't reach the limit, nor does a search for the likeliest errors.

We then summed whole classes of errors, which no decoder can beat, keeping the likeliest 1,600 partial syndromes. That takes about a tenth of a second for a shot, and makes 426 errors on the test's.
So the limit can be met on those shots, but only within 2% of that sum. By its own odds the sum expects 415, and more as it keeps more, where `accurate` averages 454. So on average even it may gain under a tenth. The rule is unchanged.

**Test:** That case is expected to fail at the first limit, and must still meet the looser one. `tests/bugs/limits` has its script.
