"""The nodes seal the shot of a producer that pauses for long. It is marked, and counts as no whole shot."""

import subprocess
import sys
from collections.abc import Callable

import numpy as np
import stim

import seamgrid
from harness import Cluster, paused

TIMEOUT = 120
# The edges between rounds are far likelier than those to the boundary.
MODEL = """
    repeat 9 {
        error(0.1) D0 D1
        error(1e-9) D0 L0
        detector(0, 0) D0
        shift_detectors(0, 1) 1
    }
    detector(0, 0) D0
"""
SHOT = np.isin(np.arange(10), [3, 7])
PRODUCER = f"""
import sys, numpy as np, pytest, seamgrid, stim
shot = np.array({SHOT.tolist()})
producer = seamgrid.Cluster(sys.argv[1]).open_producer("s", stim.DetectorErrorModel({MODEL!r}))
producer.append(shot[:5])
producer.flush()
print(flush=True)
input()
with pytest.raises(seamgrid.ShotSealed):
    producer.append(shot[5:])
    producer.flush()
producer.seal()
producer.append_shots([shot])
producer.close()
"""


def test_its_shot_is_marked_and_isnt_counted(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(1, "--units", 1)
    cluster.seal_after(2)
    client = seamgrid.Cluster(cluster.file)
    words = [sys.executable, "-c", PRODUCER, cluster.file]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as producer:
        assert producer.stdout.readline()
        with paused(producer.pid):
            cut_short = client.open_consumer("s").read(TIMEOUT)
        producer.communicate(b"\n", TIMEOUT)
    assert producer.returncode == 0
    assert (cut_short.rounds, cut_short.sealed, cut_short.completes_shot) == (5, True, False)
    assert cut_short.edges[0].tolist() == [3, 4]  # Its one saved defect is joined to the open end.

    consumer = client.open_consumer("s")
    read = list(iter(consumer.read_shots, None))
    assert np.concatenate([each.complete for each in read]).tolist() == [False, True]
    whole = seamgrid.Decoder(stim.DetectorErrorModel(MODEL)).decode(SHOT)
    assert np.array_equal(np.concatenate([each.observables for each in read])[1], whole)
