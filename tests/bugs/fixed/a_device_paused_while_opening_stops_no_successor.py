"""A device that is paused while it opens, and is replaced meanwhile, doesn't stop its successor: one of the two goes on."""

from operator_lab import *

lab = Lab(3)
circuit = stim.Circuit.generated(
    "repetition_code:memory", distance=3, rounds=3, before_round_data_depolarization=0.01
)
bits = np.zeros(circuit.num_measurements, bool)


def trouble(device):
    """Why the device can't take a shot and give its update, if it can't."""
    try:
        shot = device.position.shot
        device.append_measurements(bits)
        device.flush(60)
        while (update := device.read(60)).shot < shot or not update.completes_shot:
            pass
        device.confirm(b"")
        device.flush(60)
    except seamgrid.Error as error:
        return str(error)


FIRST = f"""
import sys, time, numpy as np, seamgrid, stim
circuit, cluster = stim.Circuit({str(circuit)!r}), seamgrid.Cluster({str(lab.file)!r})
for name in sys.stdin:
    print("opening", flush=True)
    try:
        device = cluster.open_device(name.strip(), circuit)
    except seamgrid.Error as error:
        device = None
        print("refused:", error, flush=True)
    else:
        print("open", flush=True)
    input()
    try:
        if device:
            shot = device.position.shot
            device.append_measurements(np.zeros(circuit.num_measurements, bool))
            device.flush(60)
            while device.read(60).shot < shot:
                pass
        print("works" if device else "", flush=True)
    except seamgrid.Error as error:
        print(error, flush=True)
"""
first = subprocess.Popen(
    [sys.executable, "-c", FIRST], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
)
lab.commands.append(first)
cluster, took, end = seamgrid.Cluster(lab.file), 0.02, time.time() + 200
for attempt in range(300):
    name = f"q{attempt}"
    print(name, file=first.stdin)
    first.stdout.readline()
    began, opened = time.time(), None
    if CONTROL or attempt % 10 == 0:  # The pause comes after the opening, which is timed.
        opened, took = first.stdout.readline(), time.time() - began
    else:
        time.sleep(random.random() * took)
    first.send_signal(signal.SIGSTOP)
    os.waitpid(first.pid, os.WUNTRACED)
    try:
        second = cluster.open_device(name, circuit)
        worked = not trouble(second)
    except seamgrid.Error:  # What the first had sent came later, so the first is the successor.
        worked = False
    first.send_signal(signal.SIGCONT)
    opened = opened or first.stdout.readline()
    print(file=first.stdin)
    of_first = first.stdout.readline().strip()
    if worked and of_first != "works":
        of_second = trouble(second)
        assert not of_second, (
            f"try {attempt}: both have stopped. The paused one: {opened.strip()} {of_first}. Its successor: {of_second}"
        )
    cluster.delete_stream(name)
    if time.time() > end:
        break
print(f"held in {attempt + 1} tries")
