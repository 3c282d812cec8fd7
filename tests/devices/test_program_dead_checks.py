"""Programs in which one check tells almost nothing."""

import subprocess
from collections.abc import Callable

import numpy as np
import pymatching
import pytest
import stim

import seamgrid as sg
from harness import Cluster, MakeReleasesCluster

AFTER = {"start": ["idle"], "idle": ["idle", "end"]}


def blocks_of(chance: float) -> dict[str, stim.Circuit]:
    noise = {"after_clifford_depolarization": 0.002, "before_round_data_depolarization": 0.002}
    code = stim.Circuit.generated("repetition_code:memory", distance=5, rounds=200, **noise)
    circuit = stim.Circuit(str(code).replace("MR ", f"X_ERROR({chance}) 3 \n MR(0.002) "))
    at = next(k for k, step in enumerate(circuit) if step.name == "REPEAT")
    return {"start": circuit[:at], "idle": circuit[at].body_copy(), "end": circuit[at + 1 :]}


def circuit_of(blocks: dict[str, stim.Circuit]) -> stim.Circuit:
    return blocks["start"] + blocks["idle"] * 199 + blocks["end"]


def updates_of(run: sg.ProgramRun, bits: np.ndarray) -> list[sg.Update]:
    for shot in bits:
        for k, piece in enumerate(shot[:-5].reshape(-1, 4)):
            run.append("idle" if k else "start", piece)
        run.append("end", shot[-5:])
    run.close(120)
    return list(run)


def edges_of(run: sg.ProgramRun, bits: np.ndarray) -> list[list[int]]:
    return sorted(edge for update in updates_of(run, bits) for edge in update.edges.tolist())


def test_it_makes_no_more_errors_than_pymatching() -> None:
    circuit = circuit_of(blocks := blocks_of(0.45))
    bits = circuit.compile_sampler(seed=1).sample(3000)
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    updates = updates_of(sg.Program(blocks, after=AFTER).open(), bits)
    own = np.array([update.prediction for update in updates if update.completes_shot])
    theirs = pymatching.Matching.from_stim_circuit(circuit).decode_batch(events)
    assert (own != flips).sum() <= 1.3 * (theirs != flips).sum() + 10


@pytest.mark.parametrize("windows", [{}, {"core": 300}, {"buffer": 300}])
def test_a_check_that_tells_nothing_needs_both_a_core_and_a_buffer(windows: dict[str, int]) -> None:
    with pytest.raises(sg.Error, match="too noisy.*both a core and a buffer"):
        sg.Program(blocks_of(0.5), after=AFTER, **windows)


@pytest.mark.parametrize("dead_rounds", [199, 190, 100])
def test_with_both_it_is_as_accurate_as_pymatching(
    make_cluster: Callable[..., Cluster], dead_rounds: int
) -> None:
    """The check heals, by a block of its own."""
    blocks = blocks_of(0.001) | {"dead": blocks_of(0.5)["idle"]}
    after = {name: ["dead", "idle", "end"] for name in ("start", "dead", "idle")} | {"idle": ["idle", "end"]}
    order = ["start", *["dead"] * dead_rounds, *["idle"] * (199 - dead_rounds), "end"]
    circuit = sum((blocks[name] for name in order), stim.Circuit())
    bits = circuit.compile_sampler(seed=1).sample(1000)
    events, flips = circuit.compile_m2d_converter().convert(measurements=bits, separate_observables=True)
    with pytest.warns(UserWarning, match="if a check stays dead for longer"):
        program = sg.Program(blocks, after=after, core=50, buffer=200)

    def predictions(run: sg.ProgramRun, shots: np.ndarray) -> np.ndarray:
        for shot in shots:
            for name, piece in zip(order, np.split(shot, range(4, 801, 4)), strict=True):
                run.append(name, piece)
        run.close(120)
        return np.array([update.prediction for update in run if update.completes_shot])

    own = predictions(program.open(), bits)
    theirs = pymatching.Matching.from_stim_circuit(circuit).decode_batch(events)
    assert (own != flips).sum() <= 1.3 * (theirs != flips).sum() + 10
    client = sg.Cluster(make_cluster(1, "--units", 1).file)
    assert np.array_equal(predictions(client.open_program("run", program), bits[:50]), own[:50])


@pytest.mark.parametrize(("was", "now"), [(0.42, 0.45), (0.01, 0.45), (0.45, 0.01)])
def test_new_noise_on_a_cluster_decodes_alike_and_is_deleted(
    make_cluster: Callable[..., Cluster], was: float, now: float
) -> None:
    nodes, first, later = make_cluster(1, "--units", 1), blocks_of(was), blocks_of(now)
    bits, client = circuit_of(later).compile_sampler(seed=1).sample(20), sg.Cluster(nodes.file)
    program = sg.Program(first, after=AFTER, core=2000).with_noise(later)
    wanted = edges_of(sg.Program(later, after=AFTER, core=2000).open(), bits)
    for name in "a", "b":
        assert edges_of(client.open_program(name, program), bits) == wanted
    client.delete_stream("a")
    nodes.run("stream", "delete", "b")
    assert "noise" not in nodes.run("stream", "list").stdout


@pytest.mark.parametrize("core", [None, 3000])
def test_a_run_of_c689fd7a_keeps_its_edges(releases_cluster: MakeReleasesCluster, core: int | None) -> None:
    nodes, blocks = releases_cluster("c689fd7a"), blocks_of(0.45)
    bits = circuit_of(blocks).compile_sampler(seed=1).sample(20)
    script = f"""
import seamgrid, stim
program = seamgrid.Program({blocks!r}, after={AFTER}, core={core})
for run in seamgrid.Cluster({str(nodes.file)!r}).open_program("old", program), program.open():
    for shot in {bits.astype(int).tolist()}:
        for k in range(200):
            run.append("idle" if k else "start", shot[4 * k : 4 * k + 4])
        run.append("end", shot[-5:])
    run.flush()
run.close()
print(sorted(edge for update in run for edge in update.edges.tolist()))
"""
    said = subprocess.check_output([nodes.python], input=script, text=True)
    nodes.upgrade()
    program = sg.Program(blocks, after=AFTER, core=core)
    stored = edges_of(sg.Cluster(nodes.file).open_program("old", program, is_same_program=True), bits[:0])
    assert said == f"{stored}\n" != f"{edges_of(program.open(), bits)}\n"


def test_it_has_no_rule_ensemble_either() -> None:
    with pytest.raises(sg.Error, match="doesn't have the rule ensemble"):
        sg.Program(blocks_of(0.45), after=AFTER).open(rule="ensemble")
