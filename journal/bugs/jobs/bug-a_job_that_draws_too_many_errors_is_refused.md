# A model of very many errors held a generator's threads

**Found by:** a model that wrote the checks of jobs' files, as a lead.

**How it showed, and why:** An error model with 400,000 likely errors on 13 detectors was accepted, and another job of 100 shots then didn't end in 30 s. Leases and batches are sized by expected
defects, and nothing ends one early. A crafted device could also make the generator hold 256 rounds of 2²⁴ events at once.

**Fix:** `submit` and the generators refuse a round that may draw over 1,024 errors for each expected defect, plus one. The generator plans no further round once it holds 2²⁰ events, which changes no noise.

**Test:** `CheckedDevice.RefusesFarMoreErrorsThanItsDefectsSuggest`, seen failing without the fix. The model above is now refused in under 2 s. `Generator.HoldsFewRoundsOfVeryManyEventsAtOnceAndDrawsThemAlike` covers the bound on memory: without it, 64 rounds took over 1 GB.

**Cost:** Such a model runs only as a sweep. Drawing takes one more sum and comparison for each round.
