"""What the checks share."""

import os
import subprocess
import tempfile
from pathlib import Path

import seamgrid
import sinter
import stim

_scratch = tempfile.TemporaryDirectory()
TMP = Path(_scratch.name)
os.environ["XDG_CACHE_HOME"] = str(TMP / "cache")


def command(*words, check=True):
    done = subprocess.run(
        ["seamgrid", *map(str, words)], capture_output=True, text=True, cwd=TMP, timeout=300
    )
    assert not (check and done.returncode), " ".join(done.stderr.split())
    return done


def sweep(entry, *flags, out="out", check=True):
    """Runs a workload of one entry in TMP. Gives the process, and the rows of stats.csv."""
    (TMP / "workload.toml").write_text(f'name = "check"\n[[streams]]\n{entry}\n')
    done = command("sweep", "workload.toml", "--out", out, *flags, check=check)
    stats = TMP / out / "stats.csv"
    return done, sinter.read_stats_from_csv_files(stats) if stats.exists() else []


def sample(source, shots, seed=1):
    if isinstance(source, stim.Circuit):
        return source.compile_detector_sampler(seed=seed).sample(
            shots, separate_observables=True, bit_packed=True
        )
    return source.compile_sampler(seed=seed).sample(shots, bit_packed=True)[:2]


def errors(decoder, shots):
    events, flips = shots
    return int(
        (decoder.decode_batch(events, bit_packed_shots=True, bit_packed_predictions=True) != flips)
        .any(axis=1)
        .sum()
    )


def check_windows(circuit, count):
    """The default windows make at most 3% more errors than whole shots, beyond a little chance."""
    model, shots = seamgrid.Model.from_stim_circuit(circuit), sample(circuit, count)
    windowed, whole = (errors(seamgrid.Decoder(each), shots) for each in (model, model.with_window(core=0)))
    assert windowed <= 1.03 * whole + whole**0.5, f"{windowed} errors in windows, and {whole} in whole shots"


def check_sweep_rate(circuit, count):
    """A sweep counts as many errors as the same rule does on Stim's samples of the circuit."""
    circuit.to_file(TMP / "circuit.stim")
    _, (row,) = sweep(f'circuit = "circuit.stim"\nrule = "correlated"\nmax_shots = {count}')
    wanted = errors(
        seamgrid.Decoder.from_stim_circuit(circuit, enable_correlations=True), sample(circuit, count)
    )
    assert abs(row.errors - wanted) <= 6 * wanted**0.5, (
        f"the sweep has {row.errors} errors, and the circuit {wanted}"
    )
