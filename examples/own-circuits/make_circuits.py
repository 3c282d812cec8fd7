"""Writes Stim's own surface codes to circuits/, beside this file. Put your circuits there instead."""

from pathlib import Path

import stim

folder = Path(__file__).parent / "circuits"
folder.mkdir(exist_ok=True)
for d in (5, 7, 9):
    for p in (0.003, 0.005, 0.007, 0.008, 0.009, 0.011):
        circuit = stim.Circuit.generated(
            "surface_code:rotated_memory_z",
            distance=d,
            rounds=3 * d,
            after_clifford_depolarization=p,
            before_round_data_depolarization=p,
            before_measure_flip_probability=p,
            after_reset_flip_probability=p,
        )
        circuit.to_file(folder / f"d={d},p={p}.stim")
