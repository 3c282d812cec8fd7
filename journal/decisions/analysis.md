# Fitting thresholds and Λ

**Problem.** A sweep ended in a table and one plot per round, and the rest was done by hand. With shots of 3d rounds that plot
misleads: on `examples/threshold.toml` the rates per shot cross at a seam noise of about 13% under the first `plain` rule, while rates
per round still fall with the distance at 18% (Λ = 1.17).

## The threshold

The usual fit is a quadratic in (p − p_th) d^(1/ν). It ties all distances to one law, and needs a nonlinear search with good starting
values. We didn't build it. Ours gives each distance a polynomial of its own and asks only that they meet. For a given crossing that
is linear least squares, so the profile of χ² is a one-dimensional scan, and its interval needs no derivatives or resampling.
It gives no ν, and its intervals should be somewhat wider than a correct scaling law's.

It fits the logarithm of the flips in a shot, −½ ln(1 − 2P), which has no plateau at ½ where all curves would seem to cross.

Coverage of the 95% interval, from 300 draws of each, with d = 5, 9 and 13. Each cell has 4 noises, then 7. The tests use the first two
laws with other noises and seeds. In brackets is the share marked as poor fits, where it is over 5%.

| Law of the rate per shot | 2,000 shots a point | 10⁵ | 10⁷ |
|---|---|---|---|
| Flips are a power of p, and cancel in pairs | 96%, 96% | 97%, 97% | 97%, 95% |
| tanh of the scaling variable | 95%, 96% | 97%, 96% | 100% (99%), 90% |
| Quadratic in the scaling variable | 97%, 95% | 97%, 95% | 100% (100%), 96% (94%) |
| A power of p, cut off at ½ | 95%, 96% | 100% (39%), 87% (49%) | 100% (100%), 100% (100%) |

At 2,000 shots up to a tenth of the draws gave no fit, and said so. Where the polynomial can't follow the law, the interval is usually
too wide, and twice it was too narrow: 87% and 90%. [A second, nearer fit](../bugs/results/bug-the_thresholds_interval_covers_a_law_that_no_polynomial_fits.md) mended that.

## Λ

Least squares on logarithms would have to drop the points with no errors, which are those at the largest distance, and so would
underrate Λ. A Poisson regression keeps them. Its coverage was 98%, 97% and 96% at 10⁴, 10⁵ and 10⁸ shots (1,000 draws). It is above 95%
because a misfit widens the interval and a lucky fit never narrows it.

**A wrong guess:** that Λ above 1 is enough for a projection. Shots that grow with d give Λ = (d₂/d₁)^(2/(d₂−d₁)) at the threshold
itself, 1.27 for d = 5 and 13. A projection now needs more than that, and [has laws of its own](projections.md).
