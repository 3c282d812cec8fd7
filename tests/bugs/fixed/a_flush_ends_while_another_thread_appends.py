"""A device's `flush` returns once what came before it is saved, though another thread goes on appending. CONTROL=1 pauses that thread."""

import threading

import seamgrid
import stim
from release_lab import *

# A disk that takes 8 ms to sync, as a spinning one does.
(TMP / "slow.c").write_text(
    "#include <sys/syscall.h>\n#include <unistd.h>\n"
    "int fdatasync(int fd) { usleep(8000); return syscall(SYS_fdatasync, fd); }\n"
)
subprocess.run(["cc", "-shared", "-fPIC", "-o", TMP / "slow.so", TMP / "slow.c"], check=True)
lab = Lab(1)
os.environ["LD_PRELOAD"] = str(TMP / "slow.so")
lab.start(0)
del os.environ["LD_PRELOAD"]
assert lab.serve()
circuit = stim.Circuit.generated(
    "repetition_code:memory", distance=5, rounds=5, before_round_data_depolarization=0.03
)
shot = circuit.compile_sampler(seed=1).sample(1)
device, done = seamgrid.Cluster(lab.file).open_device("s", circuit), threading.Event()


def append():
    while not done.wait(0.001):
        device.append_measurements(shot)


threading.Thread(target=append, daemon=True).start()
try:
    for _ in range(10):  # A stall of the appending thread lets one through.
        device.read(60)
        device.confirm(b"a tally")
        if CONTROL:
            done.set()
        wanted, start = device.position, time.time()
        try:
            device.flush(120)
            say(time.time() - start)
        except TimeoutError as error:
            assert device.acknowledged < wanted, f"flush was called at {wanted}, and says: {error}"
finally:
    done.set()
