"""In mid-upgrade, a stream with two of its three replicas alive takes rounds, though the third and the newcomer died in a drain that still runs."""

from operator_lab import *

lab = Lab(5, "replicas = 3", release=NEW if CONTROL else LAST)
lab.write("s", 1, 10)
assert lab.serve()
drained, dead, kept = replicas = lab.streams()["s"]["replicas"]
newcomer, other = (n for n in range(5) if n not in replicas)
lab.stop(kept)
lab.release = NEW
lab.start(kept)
assert lab.serve()
producer = seamgrid.Cluster(lab.file).open_producer("s", model(1))
producer.append_shots(rows(1, 10, 200_000))
producer.flush(60)
assert lab.run("machine", "drain", other)[0] == 0
drain = lab.spawn("machine", "drain", drained)
assert any("to move" in line for line in drain.stdout)
for n in (newcomer, dead):
    lab.running[n].send_signal(signal.SIGSTOP)
lab.kill(newcomer, dead)
time.sleep(15)
for shot in range(200_000, 200_010):
    producer.append_shots(rows(1, shot, shot + 1))
    try:
        producer.flush(20)
    except TimeoutError:
        raise AssertionError(
            f"the stream takes nothing, and moves to {lab.streams()['s']['moving_to']}"
        ) from None
