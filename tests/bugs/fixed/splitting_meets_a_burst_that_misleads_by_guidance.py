"""Splitting meets the one burst that makes the decoder discount a whole chain, though it touches none."""

from needles import ASIDE, LINKS, least_rate, split

guides = [f"D{62 + 2 * i} D{63 + 2 * i}" for i in range(20)]
filler = [f"D{i}" for i in range(102, 116)]  # So that the harmless bursts are as large.
believed = [f"error({1e-5 if edge == LINKS[0] else 0.001}) {edge}" for edge in LINKS + ASIDE + filler]
believed += [f"error(1e-6) {link} ^ {guide}" for link, guide in zip(LINKS[1:], guides, strict=True)]
least = least_rate(guides, believed, "correlated")
high = split(guides, filler, believed, "correlated", seed=1)
assert high > least, f"at most {high}, for over {least}"
