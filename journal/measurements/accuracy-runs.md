# Every count of the runs on other circuits

[The manual](../../docs/accuracy.md) shows one circuit of each kind, and every one on which the default rule is behind. These are the whole runs. The first table's rows with erasure are from before [version 8](#version-8-and-matching).

## Other circuits

`bench/accuracy.py`. The percentage is the gates' noise.

| Circuit | Shots | `plain` | `correlated` | `accurate` | Correlated PyMatching |
|---|---|---|---|---|---|
| built-in, d=11, 0.3% | 50,000 | 9,219 | 5,519 | 5,186 | 5,651 |
| built-in, d=9, 0.05%, 3% seam | 1,500,000 | 1,156 | 297 | 284 | 333 |
| built-in, d=3, 0.01%, 0.1% seam | 20,000,000 | 2,264 | 1,661 | 1,640 | 6,756 |
| built-in, d=5, 0.02%, 0.2% seam | 30,000,000 | 603 | 264 | 250 | 394 |
| built-in, X basis, d=7, 0.5% | 300,000 | 1,140 | 341 | 289 | 330 |
| built-in, 2x2, d=7, 0.3% | 30,000 | 4,352 | 2,703 | 2,485 | 2,606 |
| Stim, d=11, 0.5% | 200,000 | 1,020 | 311 | 284 | 296 |
| Stim, X basis, d=9, 0.3% | 1,000,000 | 787 | 216 | 207 | 221 |
| Stim, d=7, 0.15% | 8,000,000 | 834 | 304 | 291 | 340 |
| Stim, d=5, 0.05% | 30,000,000 | 562 | 337 | 325 | 516 |
| Stim, d=3, 0.01% | 60,000,000 | 491 | 440 | 431 | 2,977 |
| unrotated, X basis, d=7, 0.4% | 600,000 | 1,625 | 501 | 482 | 504 |
| repetition, d=9, 3% | 500,000 | 6,807 | 6,807 | 6,807 | 6,765 |
| per-qubit noise, d=9, 0.3% | 800,000 | 578 | 183 | 168 | 196 |
| 5% readout, d=9, 0.05% | 200,000 | 3,182 | 3,098 | 3,095 | 2,553 |
| XZZX, bias 100, d=7, 0.6% | 500,000 | 818 | 613 | 613 | 853 |
| 1.5% erasure, d=7, 0.1% | 200,000 | 38,182 | 177 | 177 | 239 |
| 0.8% erasure, d=7, 0.05% | 2,000,000 | 62,246 | 54 | 51 | 86 |
| 2.5% erasure alone, d=5 | 300,000 | 79,077 | 572 | 572 | 661 |
| one basis first, d=7, 0.4% | 400,000 | 1,904 | 946 | 916 | 1,001 |
| shortcuts of 1e-300, d=7, 0.4% | 400,000 | 1,888 | 901 | 852 | 937 |
| an X-Z edge of 1e-7, d=7, 0.4% | 400,000 | 1,867 | 933 | 879 | 951 |

Other people's circuits, by `bench/accuracy.py --files`. Those of Shalby, Wang, Sedov and Pryadko are from arXiv:2503.04968, and tqec 0.2 made the lattice surgery.
† PyMatching refuses correlations here, so that is its default.

| Circuit | Shots | `plain` | `correlated` | `accurate` | Correlated PyMatching |
|---|---|---|---|---|---|
| Shalby et al., direct 5x10 | 300,000 | 6,291 | 3,743 | 3,636 | 4,257 |
| Shalby et al., direct 7x14 | 300,000 | 3,458 | 1,434 | 1,399 | 1,599 |
| Shalby et al., direct 9x18 | 300,000 | 1,730 | 549 | 518 | 582 |
| Shalby et al., GT 7x14 | 300,000 | 6,269 | 3,138 | 3,026 | 3,070 |
| PyMatching's toric code | 300,000 | 2,054 | 2,054 | 2,054 | 1,787 |
| PyMatching's negative weights † | 300,000 | 30,356 | 30,356 | 30,356 | 30,356 |
| PyMatching's d=13 with chances above ½ † | 10,000 | 461 | 139 | 122 | 400 |
| Lattice surgery CNOT, d=5, 0.1% | 300,000 | 2,798 | 1,319 | 1,286 | 1,392 |
| The same in the X basis | 300,000 | 2,888 | 1,323 | 1,295 | 1,361 |
| Lattice surgery CNOT, d=5, 0.02% | 8,000,000 | 639 | 281 | 277 | 392 |
| Three CNOTs, d=3, 0.05% | 300,000 | 3,018 | 2,264 | 2,259 | 3,268 |

## The rule `ensemble`

| Circuit, by `bench/accuracy.py` | Shots | `accurate` | `ensemble` | Correlated PyMatching | Share of its errors |
|---|---|---|---|---|---|
| Stim, d=11, 0.5% | 200,000 | 269 | 173 | 285 | 0.61 |
| Stim, X basis, d=9, 0.3% | 1,000,000 | 218 | 133 | 219 | 0.61 |
| Stim, d=7, 0.15% | 8,000,000 | 257 | 200 | 313 | 0.64 |
| Shalby et al., direct 5x10 | 170,000 | 2,046 | 1,680 | 2,421 | 0.69 |
| Shalby et al., direct 7x14 | 170,000 | 793 | 568 | 925 | 0.61 |
| Shalby et al., direct 9x18 | 170,000 | 271 | 194 | 320 | 0.61 |
| Shalby et al., GT 7x14 | 170,000 | 1,691 | 1,240 | 1,690 | 0.73 |
| Lattice surgery CNOT, X basis, d=5, 0.1% | 170,000 | 770 | 669 | 837 | 0.80 |
| Lattice surgery CNOT, Z basis, d=5, 0.1% | 170,000 | 700 | 641 | 809 | 0.79 |

Release 0.3.0's `ensemble` ran fewer shots of 16 more of that script's circuits. It beat `accurate` on all but "one basis first", where it made 236 errors against 225.

## Version 8 and `matching`

Single runs on fresh shots. Speeds are by CPU time, on a busy EPYC.

**Did any circuit get worse?** `seamgrid predict` of c5f07634 and of 3b6e8e3f decoded the same shots under `plain`, `correlated`, `accurate` and `ensemble`.
Every prediction was the same on the seven circuits below, and on the 23 of `bench/accuracy.py` that have no erasure. Those 23 had a twentieth of their usual shots, and `ensemble` had a fifth of each circuit's.
`plain` is the same with erasure too. The other rules' errors, before and after:

| Circuit | Shots | `correlated` | `accurate` | `ensemble` |
|---|---|---|---|---|
| 2.5% erasure alone, d=5 | 300,000 | 513, 516 | 513, 516 | 506, 516 |
| 1.5% erasure, d=7, 0.1% | 200,000 | 175, 113 | 178, 112 | 122, 98 |
| 0.8% erasure, d=7, 0.05% | 2,000,000 | 46, 24 | 46, 27 | 31, 24 |

**`matching`** on other people's circuits, and across a 10% seam with shots of 2d rounds:

| Circuit | Shots | `matching` | Correlated PyMatching | Times its speed |
|---|---|---|---|---|
| Shalby et al., direct 9x18 | 300,000 | 438 | 566 | 4.9 |
| Shalby et al., GT 7x14 | 100,000 | 937 | 1,017 | 4.9 |
| PyMatching's toric code | 300,000 | 1,790 | 1,795 | 4.4 |
| PyMatching's negative weights † | 300,000 | 29,785 | 29,785 | 0.6 |
| PyMatching's d=13 with chances above ½ † | 20,000 | 182 | 881 | 1.5 |
| Lattice surgery CNOT, d=5, 0.1% | 300,000 | 1,263 | 1,394 | 3.7 |
| Three CNOTs, d=3, 0.05% | 300,000 | 2,218 | 3,317 | 2.6 |
| Seam, d=15, 0.1% | 8,000 | 201 | 236 | 17 |
| Seam, d=15, 0.3% | 3,000 | 230 | 238 | 37 |
| Seam, d=15, 0.5% | 1,500 | 251 | 275 | 19 |
| Seam, d=25, 0.3% | 8,000 | 204 | 250 | 19 |
| Seam, d=25, 0.5% | 2,000 | 257 | 250 | 45 |

On the first seven it makes 0.71 of the errors at 2.6 times the speed, as geometric means, so it misses the aim of five times there. Without the two marked †, that is 0.85 at 4.0 times.
