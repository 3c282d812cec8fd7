"""Where this release decodes a file otherwise than the last, the last one's counts are marked superseded, and never added to this one's."""

import sinter
import stim
from fixes_lab import CONTROL, TMP, analyze, sweep, workload


def parts(flip):
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z",
        distance=5,
        rounds=10,
        after_clifford_depolarization=0.001,
        before_measure_flip_probability=flip,
    )
    at = next(i for i, item in enumerate(circuit) if isinstance(item, stim.CircuitRepeatBlock))
    return circuit[:at], circuit[at].body_copy(), circuit[at + 1 :]


start, quiet, end = parts(0.001)
(start + parts(0.2)[1] * 60 + quiet * 100 + end).to_file(TMP / "phases.stim")  # W14's circuit.
entry = 'circuit = "phases.stim"\n' + ("" if CONTROL else "core = 20\n")
for out, old in (("ada", True), ("bob", False)):
    workload(entry + f'user = "{out}"\nrounds_per_shot = 161\nmax_shots = 20000')
    sweep(out, old=old)
apart = [
    (row.shots, row.errors)
    for out in ("ada", "bob")
    for row in sinter.read_stats_from_csv_files(TMP / out / "stats.csv")
]
joined = [(point["shots"], point["errors"]) for point in analyze("ada", "bob")["points"]]
print(f"two users, on the two releases: {apart}; analyze gives {joined}")

for shots, old in ((20000, True), (30000, False)):
    workload(entry + f"max_shots = {shots}")
    sweep("out", old=old)
rows = [
    (row.decoder, row.shots, row.errors) for row in sinter.read_stats_from_csv_files(TMP / "out/stats.csv")
]
print("one directory, extended after the upgrade:", rows)
assert len({decoder for decoder, _, _ in rows}) == len(rows), (
    "the earlier release's row stands as a current one"
)
assert CONTROL or len(joined) == 2, "the two releases' counts were added up"
