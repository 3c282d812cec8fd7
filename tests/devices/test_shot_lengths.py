"""A length that could give wrong answers is refused, but a stream that has it opens."""

import re
import subprocess
import uuid
from pathlib import Path

import numpy as np
import pytest
import stim

import seamgrid as sg
from decode.test_circuit_meaning import tossed_memory
from devices.test_soft_readout import unreset_repetition_code
from harness import MakeReleasesCluster
from seamgrid.circuits import modular_memory

ROUND = "X_ERROR(0.01) 0 1 \n MZZ(0.01) 0 1 \n DETECTOR(0, 0) rec[-1] rec[-2] \n SHIFT_COORDS(0, 1) \n"
DOUBLED = stim.Circuit(f"MPAD 0 \n REPEAT 20 {{ \n {ROUND * 2} }} \n M 0 \n OBSERVABLE_INCLUDE(0) rec[-1]")


@pytest.mark.parametrize(
    "circuit", [DOUBLED, unreset_repetition_code(30)], ids=["two rounds", "half a round"]
)
@pytest.mark.parametrize("kind", ["device", "producer"])
def test_a_bare_length_resumes_only_a_stream_that_has_it(
    cluster_file: Path, circuit: stim.Circuit, kind: str
) -> None:
    opening, name = getattr(sg.Cluster(cluster_file), f"open_{kind}"), uuid.uuid4().hex
    rounds = sg.Model.from_stim_circuit(circuit).rounds
    with pytest.raises(sg.Error, match="could count either"):
        opening(name, circuit, rounds_per_shot=int(rounds))
    with opening(name, circuit, rounds_per_shot=rounds) as end:
        end.append_measurements(circuit.compile_sampler(seed=1).sample(2))
    with pytest.raises(sg.Error, match="could count either"):
        opening(name, circuit, rounds_per_shot=rounds + 10)
    assert opening(name, circuit, rounds_per_shot=int(rounds)).position.shot == 2


@pytest.mark.parametrize(("length", "reopened"), [(40, 40), (11, 11), (40, None)])
def test_a_device_of_c689fd7a_with_a_rec_across_its_loop_opens(
    releases_cluster: MakeReleasesCluster, length: int, reopened: int | None
) -> None:
    nodes = releases_cluster("c689fd7a")
    circuit, longer = (tossed_memory(rounds, "OBSERVABLE_INCLUDE(0) {}") for rounds in (10, length))
    name, bits = uuid.uuid4().hex, longer.compile_sampler(seed=1).sample(20)
    script = f"""
import seamgrid, stim
client = seamgrid.Cluster({str(nodes.file)!r})
with client.open_device({name!r}, {circuit!r}, rounds_per_shot={length}) as old:
    old.append_measurements({bits.tolist()})
    old.append_measurements({bits[0, : 41 * bool(reopened)].tolist()})
    old.read(120)
    old.confirm(b"tally")
"""
    subprocess.run([nodes.python, "-c", script], check=True)
    nodes.upgrade()
    device = sg.Cluster(nodes.file).open_device(name, circuit, rounds_per_shot=reopened)
    assert (device.position, device.state) == ((20, 41 * bool(reopened)), b"tally")
    if reopened:
        with pytest.raises(sg.Error, match="reach across"):
            device.append_measurements(bits[0, 41:])
    device.close(120)
    updates = list(device)[:19]
    events = longer.compile_m2d_converter().convert(measurements=bits[1:], append_observables=False)
    assert np.array_equal([each.prediction for each in updates], sg.Decoder(longer).decode_batch(events))
    assert all(each.failed and not each.final.any() for each in updates)


def test_a_longer_models_rounds_give_its_shots_or_are_refused(cluster_file: Path) -> None:
    short, client = unreset_repetition_code(25), sg.Cluster(cluster_file)
    right, wrong = (sg.Model.from_stim_circuit(unreset_repetition_code(n)).rounds for n in (101, 100))
    device = sg.Device(short, rounds_per_shot=right)
    device.end_shot(unreset_repetition_code(101).compile_sampler().sample(1)[0])
    with pytest.raises(sg.Error, match="the model that it came from"):
        sg.Device(short, rounds_per_shot=wrong)
    for source in short, sg.Model.from_stim_circuit(short):
        client.open_producer(uuid.uuid4().hex, source, rounds_per_shot=right)
        with pytest.raises(sg.Error, match="the model that it came from"):
            client.open_producer(uuid.uuid4().hex, source, rounds_per_shot=wrong)


@pytest.mark.parametrize("rounds", [6, 25])
def test_a_circuit_without_coordinates_keeps_its_own_length_or_is_refused(rounds: int) -> None:
    small, large = (
        stim.Circuit(
            re.sub(
                r"DETECTOR\(.*\)", "DETECTOR", str(modular_memory(distance=d, rounds=rounds, p_bulk=0.001))
            )
        )
        for d in (3, 5)
    )
    sg.Device(large, rounds_per_shot=rounds).end_shot(large.compile_sampler().sample(1)[0])
    with pytest.raises(sg.Error, match=rf"has {rounds + 1} rounds.*checks {rounds} times"):
        sg.Device(small, rounds_per_shot=max(rounds, 7))  # The short one's model has no other length.


def checked_chain(passes: int, ending: str, place: str) -> stim.Circuit:
    """A repetition code whose data is never read, but for its observable."""
    checks = " ".join(f"Z{i}*Z{i + 1}" for i in range(4))
    detectors = "".join(f"DETECTOR{place.format(i)} rec[{i - 4}] rec[{i - 8}]\n" for i in range(4))
    noise = "X_ERROR(0.01) 0 1 2 3 4\n"
    noisy, perfect = (f"MPP{chance} {checks}\n{detectors}SHIFT_COORDS(0, 1)\n" for chance in ("(0.01)", ""))
    last = {"nothing": "", "noise and checks": noise + perfect, "noisy checks": noisy, "checks": perfect}
    loop = f"MPP {checks}\nREPEAT {passes} {{\n{noise}{noisy}}}\n"
    return stim.Circuit(f"{loop}{last[ending]}M 0\nOBSERVABLE_INCLUDE(0) rec[-1]")


@pytest.mark.parametrize("place", ["({}, 0)", ""], ids=["coordinates", "none"])
@pytest.mark.parametrize("ending", ["nothing", "noise and checks", "noisy checks", "checks"])
@pytest.mark.parametrize("kind", ["device", "producer"])
def test_a_circuit_that_ends_without_a_readout_takes_passes_and_no_bare_length(
    cluster_file: Path, kind: str, ending: str, place: str
) -> None:
    short, long = (checked_chain(passes, ending, place) for passes in (20, 40))

    def shots_at(circuit: stim.Circuit, **length: int) -> tuple[int, ...]:
        client, name = sg.Cluster(cluster_file), uuid.uuid4().hex
        if kind == "device":
            with client.open_device(name, short, **length) as device:
                for shot in circuit.compile_sampler(seed=1).sample(3):
                    device.append_measurements(shot)
                return tuple(device.position)
        with client.open_producer(name, short, **length) as producer:
            producer.append(circuit.compile_detector_sampler(seed=1).sample(3).ravel())
            return producer.position.shot, producer.position.round

    for passes, circuit in (40, long), (19, checked_chain(19, ending, place)):
        with pytest.raises(sg.Error, match="could count either.*`passes`"):
            shots_at(circuit, rounds_per_shot=passes)
        assert shots_at(circuit, passes=passes) == (3, 0)
    assert shots_at(long, rounds_per_shot=sg.Model.from_stim_circuit(long).rounds) == (3, 0)


def heralded_chain(passes: int, first_round: bool, readout_time: int, erasure: float) -> stim.Circuit:
    """Each pass declares its herald before its `SHIFT_COORDS`."""
    checks = " ".join(f"Z{i}*Z{i + 1}" for i in range(4))
    noise, head = "X_ERROR(0.01) 0 1 2 3 4\n", f"MPP {checks}\n"
    if first_round:
        head = f"{noise}MPP(0.01) {checks}\n" + "".join(f"DETECTOR({i}, 0) rec[{i - 4}]\n" for i in range(4))
    body = f"{noise}HERALDED_ERASE({erasure}) 2\nDETECTOR(9, 0) rec[-1]\nSHIFT_COORDS(0, 1)\n"
    body += f"MPP(0.01) {checks}\n"
    body += "".join(f"DETECTOR({i}, 0) rec[{i - 4}] rec[{i - 9}]\n" for i in range(4))
    end = "".join(f"DETECTOR({i}, {readout_time}) rec[{i - 4}] rec[{i - 8}]\n" for i in range(4))
    return stim.Circuit(
        f"{head}REPEAT {passes} {{\n{body}}}\nMPP {checks}\n{end}M 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    )


@pytest.mark.parametrize("erasure", [0.01, 0])
@pytest.mark.parametrize(
    ("first_round", "readout_time", "is_shifted"),
    [(True, 1, False), (True, 0, True), (False, 1, True), (False, 0, False)],
)
def test_early_heralds_and_a_perfect_last_round_shift_no_shot(
    cluster_file: Path, first_round: bool, readout_time: int, is_shifted: bool, erasure: float
) -> None:
    short, long = (heralded_chain(n - first_round, first_round, readout_time, erasure) for n in (20, 40))
    client, rounds = sg.Cluster(cluster_file), sg.Model.from_stim_circuit(long).rounds
    assert (rounds != 40) == is_shifted
    for opening in client.open_device, client.open_producer:
        with pytest.raises(sg.Error, match="could count either"):
            opening(uuid.uuid4().hex, short, rounds_per_shot=40)
    for device in sg.Device(short, rounds_per_shot=rounds), sg.Device(short, passes=40 - first_round):
        device.append_measurements(long.compile_sampler(seed=1).sample(3).ravel())
        assert tuple(device.position) == (3, 0)


@pytest.mark.parametrize(
    ("circuit", "length", "cause"),
    [
        (DOUBLED, {"passes": 30, "rounds_per_shot": 60}, "not both"),
        (DOUBLED, {"passes": 0}, "can't have 0 passes"),
        (DOUBLED, {"passes": 2**63}, "the limit"),
        (DOUBLED.flattened(), {"passes": 30}, "the circuit has 0"),
        (DOUBLED + stim.Circuit(f"MPAD 0 \n REPEAT 3 {{ \n {ROUND} }}"), {"passes": 30}, "the circuit has 2"),
        (checked_chain(2, "checks", ""), {"passes": 30}, "give a circuit with enough"),
        (unreset_repetition_code(25), {"passes": 98}, "in steps of 2, but not 98"),
        (tossed_memory(10, "OBSERVABLE_INCLUDE(0) {}"), {"passes": 30}, "reach across"),
    ],
)
def test_passes_that_make_no_shot_are_refused(
    cluster_file: Path, circuit: stim.Circuit, length: dict[str, int], cause: str
) -> None:
    client = sg.Cluster(cluster_file)
    for opening in client.open_device, client.open_producer:
        with pytest.raises(sg.Error, match=cause):
            opening(uuid.uuid4().hex, circuit, **length)


def test_an_error_model_has_no_passes(cluster_file: Path) -> None:
    with pytest.raises(sg.Error, match="needs the circuit"):
        sg.Cluster(cluster_file).open_producer(uuid.uuid4().hex, DOUBLED.detector_error_model(), passes=30)
