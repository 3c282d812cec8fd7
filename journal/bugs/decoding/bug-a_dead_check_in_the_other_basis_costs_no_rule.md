# Beside a dead check, the correlated rules were worse than `plain`

**Found by:** a model that wrote none of the code, testing clients. [Matching by costs](bug-a_long_dead_check_costs_no_distance.md) had made it worse than in 0.3.0.

**How it showed:** At distance 3 with one dead check in the other basis, the default rule made 1,055 errors for `plain`'s 476. Single faults defeated it.

**Cause:** One edge in the guide's result made offers to two edges, which together beat the true one, though only one of them can have come with it. Correlated PyMatching errs so too.
Union-find is spared, we think because each further edge costs it a stride. Exact matching had dropped that, and the weight of 2 as well.

**Fix:** In a guided half-pass that matches by costs, each edge pays a toll of half its cost, and at most 4. Dead edges stay free, and `plain` is unchanged. The script now gives 422. Leaks and gaps use the same weights.

| Errors under `correlated`, on shots that didn't choose the toll | Before | Now | Correlated PyMatching |
|---|---|---|---|
| X memory, d=3, 0.5% readout: each of 8 checks dead in turn, summed | 2,097 | 1,489 | 1,867 |
| The same at 0.2%, one check | 2,035 | 1,502 | 1,713 |
| Z memory, d=3, 0.1% | 607 | 484 | 880 |
| d=5, two dead | 452 | 421 | 527 |
| d=9 | 62 | 65 | 91 |
| Soft input, d=3, one leak | 540 | 402 | |

None of 25 circuits and 7 soft ones got worse by over 6%.

**What failed:** Our first guess was the weight of 2 alone. Giving it back to edges that aren't dead cured some circuits, but not the script's. Nor did a toll of a third of the cost, or one of up to 6.
A flat toll of 4 did as well, but cost a tenth where other checks were wrong 30% of the time. So the toll is tuned, and not derived.

**Test:** The script. `KernelTest.MatchesTheReferenceWithADeadCheck` compares both decoders.

**Cost:** Version 6 is new in this release, so no stored stream changes.

**What remains:** In a Z memory of distance 3 at 0.02%, with an X check of weight two dead, the default rule makes 74 errors where plain PyMatching makes 15, and correlated PyMatching 126. No toll that we tried changed that.
The dead check leads to the boundary in time for nothing. So its part explains an edge to that check by a likelier one to the boundary, and that wrong edge backs two others.
Only guides that weigh both explanations could help, and no rule has those. `tests/bugs/limits/a_dead_check_at_the_boundary_misleads_no_guide.py` shows it.
