"""Python gives no wrong prediction from a cursor that a C++ consumer of 0.2.0 saved in mid-shot. It may refuse.

The C++ program's state is a tally of 1, whose bytes are also those of a Python cursor. CONTROL=1 saves 2.
"""

import os
import subprocess
from pathlib import Path

import stim
from admin_lab import CONTROL, TMP, Lab, seamgrid

OLD = Path(os.environ["SECOND_RELEASE"])
(TMP / "reader.cc").write_text("""
#include "client/client.h"
int main(int count, char** names) {
  seamgrid::Client client("cluster.toml");
  for (int at = 1; at < count; at++) {
    const auto consumer = client.open_consumer({.name = names[at]});
    seamgrid::Position end;
    while (end.round < 64) {
      if (const auto read = consumer->read(std::chrono::seconds(1))) end = read->extent.end();
    }
    consumer->confirm({end, {TALLY, 0, 0, 0, 0, 0, 0, 0}});
  }
}""")
libraries = ["-Wl,--start-group", *OLD.glob("build/src/*/libsg_*.a"), "-Wl,--end-group"]
libraries += [
    f"-l{name}" for name in ("cpp-httplib", "spdlog", "fmt", "xxhash", "tomlplusplus", "ssl", "crypto")
]
flags = ["-std=c++20", "-DMSGPACK_NO_BOOST", f"-DTALLY={2 if CONTROL else 1}", f"-I{OLD}/src"]
subprocess.run(["g++", *flags, "reader.cc", *libraries], cwd=TMP, check=True)

lab = Lab(1, program=OLD / ".venv/bin/seamgrid")
circuit = stim.Circuit.generated(
    "surface_code:rotated_memory_z", distance=5, rounds=200, after_clifford_depolarization=0.003
)
shots = {f"run-{n}": shot for n, shot in enumerate(circuit.compile_detector_sampler(seed=1).sample(20))}
BEGIN = f"""
import numpy, seamgrid, stim
for name, shot in { ({name: shot.tolist() for name, shot in shots.items()}) }.items():
    with seamgrid.Cluster("cluster.toml").open_producer(name, {circuit!r}, core=64) as producer:
        producer.append(numpy.array(shot[: producer.model.first_detector(100)]))
"""
subprocess.run([OLD / ".venv/bin/python"], input=BEGIN, text=True, cwd=TMP, check=True)
subprocess.run(["./a.out", *shots], cwd=TMP, check=True)
lab.stop(0)
lab.program = "seamgrid"
lab.start(0)
assert lab.serve()
cluster = seamgrid.Cluster(lab.file)
wrong = 0
for name, shot in shots.items():
    producer = cluster.open_producer(name, circuit, core=64)
    producer.append_shots([shot])
    producer.close()
    try:
        last = list(cluster.open_consumer(name))[-1]
    except seamgrid.Error:
        continue
    wrong += last.completes_shot and (last.observables != seamgrid.Decoder(producer.model).decode(shot)).any()
assert not wrong, f"{wrong} of 20 shots are complete, with the wrong prediction"
