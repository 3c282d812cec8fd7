# False correlations in a decoder's model misled splitting

**Fixed, for guides that discount much of a chain.** The model that wrote splitting built the case, as [a limit of its searches](../../decisions/few-faults.md#what-no-method-can-promise). That proof stands: no sampling finds every small set that defeats a rule.

One fault makes ten links of thirteen look likely, so that it and the other three fail. Splitting gave 1.8e-18 for 1e-16, beside a surface code whose hot failures hid them.

**Cause.** No weak spot had that chain, or its guide.

**Fix.** A fault on a chain does the work of two links. If a guide discounts k > 2 links of a chain, each of those counts for 2 / k of its [gain from heat](../../decisions/splitting-parts.md). The chain then gets a region of its own, with its guides, however many they are.
Joined to the surface code, the case gets 1.09e-16 ± 8%.

**Not chosen.** A lower bound or a refusal for every guided `decoder_dem` would take the rates from all studies of a miscalibrated decoder.

**Limit.** A guide's k goes by how far its links reach towards the boundary. Links that run along the boundary aren't counted.

**Test.** `test_faults_that_mislead_by_guidance_count` has one guide apart, and one or two joined. c689fd7a fails the first, and had no estimate for the second after six minutes.
