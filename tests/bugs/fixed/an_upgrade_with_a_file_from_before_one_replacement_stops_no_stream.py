"""A cluster that replaced one machine and added one under f6cc9c6 still serves once it is upgraded, though each machine has the file that it came with.

CONTROL=1 hands out the present file first."""

import seamgrid
import stim
from release_lab import *

lab = Lab(3, release=SECOND)
present = lab.file


def start(n, release):
    lab.file = TMP / f"cluster{n}.toml"
    if CONTROL or not lab.file.exists():
        shutil.copy(present, lab.file)
    lab.start(n, release=release)
    lab.file = present


for n in range(3):
    start(n, SECOND)
assert lab.serve()
for n, verb in (3, ["replace", "0"]), (4, ["add"]):
    words = ["machine", *verb, "--id", str(n), "--address", lab.address(n), "--cluster", present]
    command = subprocess.Popen([SECOND / "seamgrid", *words], stderr=subprocess.DEVNULL)
    assert until(lambda n=n: lab.address(n) in present.read_text(), 60)
    start(n, SECOND)
    assert command.wait(120) == 0
lab.stop(0)
circuit = stim.Circuit.generated(
    "repetition_code:memory", distance=3, rounds=3, after_clifford_depolarization=0.01
)


def write():
    with seamgrid.Cluster(present) as cluster, cluster.open_producer("s", circuit) as producer:
        producer.append_shots(circuit.compile_detector_sampler().sample(5))
        producer.flush(30)


first = f"import seamgrid, stim; seamgrid.Cluster({str(present)!r}).open_producer('s', {circuit!r}).flush(30)"
subprocess.run([SECOND / "python", "-c", first], check=True)
lab.stop(1, 2, 3, 4)
for n in 1, 2, 3, 4:
    start(n, NEW)
assert lab.serve(), lab.states()
try:
    write()
except (seamgrid.Error, TimeoutError) as error:
    raise AssertionError(f"{error!r}\n{lab.ask('status').stdout}") from None
