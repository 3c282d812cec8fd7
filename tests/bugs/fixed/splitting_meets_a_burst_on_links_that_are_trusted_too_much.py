"""Splitting meets the one burst on six links that the decoder takes for rare, among others of six links."""

from needles import ASIDE, LINKS, least_rate, split

trusted = LINKS[2:8]
harmful = trusted + ASIDE[:4]
believed = [f"error({1e-7 if edge in trusted else 1e-3}) {edge}" for edge in LINKS + ASIDE]
high, least = split(harmful, LINKS[13:19], believed, "plain", seed=3), least_rate(harmful, believed, "plain")
assert high > least > 0, f"at most {high}, for over {least}"
