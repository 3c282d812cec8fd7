# Better rules can be worse where one fault defeats the code: not fixed

**Found by:** models that wrote none of the code, testing clients and figures. The first case is in 0.3.0 too.

**How it shows:** Errors in 40,000 shots at 0.1%. The surface code has a tenth of that on all but its gates.

| Circuit | `plain` | `correlated` | `accurate` | `ensemble` |
|---|---|---|---|---|
| Surface code of distance 2, 21 rounds | 1,810 | 2,283 | 2,283 | 2,292 |
| Colour code of distance 3, 10 rounds | 2,393 | 2,339 | 2,357 | 2,618 |

PyMatching makes 1,778 on the first, and 1,815 with correlations. On the second it makes 1.35 times `plain`'s, and refuses correlations. In 21 rounds, `ensemble` is no worse there.

**Cause:** These edges have rivals: pieces with the same detectors flip different observables, and the edge keeps one set. So the edges of an error's very pieces may predict wrongly, and a rule that finds them more often errs more often.
Decoding each single fault gives the same gaps: the chances of those that fail sum to 0.047 and 0.059 for `plain` and `correlated` on the first, and 0.062 and 0.070 for `accurate` and `ensemble` on the second.
A table of syndromes would have 0.024 and 0.004, so no rule is near the best on these codes. The counts are right for the rule that they name.

**What was tried:** We rewrote the error models so that an error whose edges predict wrongly backs nothing. The first row became 1,810, 2,288, 2,288 and 2,291, so that is no fix.
The second became 2,393, 2,236, 2,261 and 2,213. That gain wasn't taken. It changes those models' edges under the names of rules whose rows sinter adds up across releases, and would leave ten times a table's errors.
A fix must choose an edge's observables for each shot, by the other edges. A correction that is only edges can't say that.

The script is in `tests/bugs/limits`.
