"""Two nights' sweeps of the same Stim files are added up and fitted, though Seamgrid was upgraded in between."""

from fixes_lab import CONTROL, TMP, analyze, memory, sweep, workload

for d in (3, 5):
    memory(d).to_file(TMP / f"d={d}.stim")
workload('circuit = "d=*.stim"\nmetadata = "auto"\nmax_shots = 5000')
sweep("monday", old=True)
sweep("tuesday", old=CONTROL)
found = analyze("monday", "tuesday")
shots = [point["shots"] for point in found["points"]]
assert found["suppression"] and shots == [10000, 10000], (
    shots,
    [each["reason"] for each in found["unsupported"]],
)
