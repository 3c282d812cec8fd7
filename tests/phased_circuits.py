"""Circuits that earlier releases compiled otherwise than today's, each with its choice of windows."""

import stim


def memory_parts(distance: int, **noise: float) -> tuple[stim.Circuit, stim.Circuit, stim.Circuit]:
    """What precedes a memory experiment's loop, one round, and what follows."""
    circuit = stim.Circuit.generated("surface_code:rotated_memory_z", distance=distance, rounds=10, **noise)
    at = next(i for i, item in enumerate(circuit) if isinstance(item, stim.CircuitRepeatBlock))
    return circuit[:at], circuit[at].body_copy(), circuit[at + 1 :]


def patches(count: int, noisy: int, rounds: int = 200) -> stim.DetectorErrorModel:
    """Repetition codes side by side, each with its observable. One has bad measurements."""
    width = 4 * count
    space, time = [], []
    for detector in range(width):
        patch, x = divmod(detector, 4)
        space += [f"detector({detector}, 0) D{detector}"] + [f"error(0.002) D{detector} L{patch}"] * (x == 0)
        space.append(f"error(0.002) D{detector}" + f" D{detector + 1}" * (x < 3))
        time.append(f"error({0.2 if patch == noisy else 0.002}) D{detector} D{detector + width}")
    lines = [f"repeat {rounds} {{", *space, *time, f"shift_detectors(0, 1) {width}", "}", *space]
    return stim.DetectorErrorModel("\n".join(lines))


def noisy_start() -> stim.DetectorErrorModel:
    start, quiet, end = memory_parts(
        5, after_clifford_depolarization=0.001, before_measure_flip_probability=0.001
    )
    noisy = memory_parts(5, after_clifford_depolarization=0.001, before_measure_flip_probability=0.2)[1]
    return (start + noisy * 60 + quiet * 100 + end).detector_error_model(decompose_errors=True)


def two_loops(first: int = 40, second: int = 60) -> stim.DetectorErrorModel:
    """The first loop has more errors in each round."""
    start, gates, end = memory_parts(
        3, after_clifford_depolarization=0.005, before_measure_flip_probability=0.005
    )
    idle = memory_parts(3, before_round_data_depolarization=0.005, before_measure_flip_probability=0.05)[1]
    return (start + gates * first + idle * second + end).detector_error_model(decompose_errors=True)


def memory(distance: int) -> stim.DetectorErrorModel:
    start, body, end = memory_parts(distance, after_clifford_depolarization=0.004)
    return (start + body * 10 + end).detector_error_model(decompose_errors=True)


def labelled_phases() -> stim.DetectorErrorModel:
    """A fourth coordinate says in which half of the shot a detector lies."""
    model = stim.DetectorErrorModel()
    for line in memory(5).flattened():
        place = line.args_copy()
        arguments = [*place, place[2] >= 6] if line.type == "detector" else place
        model.append(line.type, arguments, line.targets_copy())
    return model


#: By name: the model, and the core that is chosen.
CHANGED = {
    "patches": (lambda: patches(17, 16), None),
    "patches with a core": (lambda: patches(17, 16), 20),
    "noisy start": (noisy_start, 20),
    "two loops": (two_loops, None),
    "distance 2": (lambda: memory(2), None),
}
UNCHANGED = {
    "distance 3": (lambda: memory(3), None),
    "short core": (lambda: memory(5), 2),
    "sixteen patches": (lambda: patches(16, 15), None),
    "noisy start by default": (noisy_start, None),
    "longer first loop": (lambda: two_loops(60, 40), None),
    "phases": (labelled_phases, None),
}


def _layers(*steps: str) -> str:
    return "".join(f"detector(0, 0) D0\nerror(0.1) D0\nshift_detectors({step}) 1\n" for step in steps)


_ROW = "detector(2, 0) D0\ndetector(1, 0) D1\ndetector(0, 0) D2\nerror(0.1) D0 D1\nerror(0.1) D1 D2\n"
_COIN = "error(0.1) L0\nerror(0.9) L0\n" + _layers("0, 1")
#: Texts that f6cc9c6 compiled otherwise than another spelling of them.
ODD = {
    "two times": f"repeat 30 {{\n{_layers('1, 1', '1, 0')}}}\n{_layers(*['0, 1'] * 10)}",
    "in place": "repeat 80 {\nerror(0.01) D0 D1 ^ D0\nerror(0.01) D1 ^ D1 D0 L1\n}",
    "drifting": f"repeat 30 {{\n{_ROW}shift_detectors(1e7, 1) 3\n}}",
    "chained": "shift_detectors 1\nerror(0.01) D9 D0\nshift_detectors 4\n"
    "repeat 30 {\nrepeat 2 {\nerror(0.01) D1 D4\n"
    "shift_detectors 4\nerror(0.1) D5 ^ D8 ^ D1\nerror(0.1) D9 D0\nshift_detectors 4\n}\nerror(0.01) D4 D8\n"
    "error(0.1) D7 D8 ^ D1 ^ D9 D2\nshift_detectors 4\n}",
    "coin": f"repeat 123 {{\n{_COIN}}}",
    "unrolled coin": _COIN * 123,
}
