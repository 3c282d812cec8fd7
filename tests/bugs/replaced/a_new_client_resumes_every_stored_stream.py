"""A circuit resumes the stream that $FIRST_RELEASE stored for it, even if a coordinate of its detectors labels phases."""

import sys

from first_release import OLD, cluster, python, stop_old

PROGRAM = """
    import seamgrid, stim
    circuit = stim.Circuit()
    for step in stim.Circuit.generated("surface_code:rotated_memory_z", distance=5, rounds=12, after_clifford_depolarization=0.004).flattened():
        if step.name == "DETECTOR":
            x, y, t = step.gate_args_copy()
            step = stim.CircuitInstruction("DETECTOR", step.targets_copy(), [x, y, t, t >= 6])
        circuit.append(step)
    producer = seamgrid.Cluster("cluster.toml").open_producer("run", circuit)
    producer.append_shots(circuit.compile_detector_sampler().sample(10))
    producer.flush()
"""
python(OLD / "python", PROGRAM)
stop_old()
cluster.up()
python(sys.executable, PROGRAM + "    assert producer.position.shot == 20\n")
