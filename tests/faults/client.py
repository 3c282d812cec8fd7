"""One process that is the producer, or the consumer, of every recorded stream.

    python -m faults.client producer|consumer CLUSTER_FILE RECORD NAME SEED

It ends its streams once RECORD holds a file named `finish`.
"""

import contextlib
import itertools
import json
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import seamgrid
from faults.record import Recorder, pack_edges
from faults.streams import STREAMS, Samples, Stream, add_to_tally, model_file

Note = Callable[..., None]

_STEP_S = 0.02
#: In the error that a producer gets after a long silence. It then opens the stream again.
SEALED_BY_NODES = "the nodes sealed the shot"


def produce(cluster: seamgrid.Cluster, folder: Path, stream: Stream, note: Note, rng: random.Random) -> None:
    """Each session draws its own samples, so a round that an earlier one left on a minority differs."""
    samples = Samples(folder, stream)
    model = seamgrid.Model.from_detector_error_model_file(model_file(folder, stream))
    core, buffer = stream.window
    producer = cluster.open_producer(
        stream.name,
        model,
        core=core,
        buffer=buffer,
        rule=stream.rule,
        when_full="raise",
        user=stream.user,
        low_latency=stream.low_latency,
    )
    acknowledged = producer.position.stream_round
    note("opened", round=acknowledged)
    if rng.random() < 0.5:
        producer.seal()

    def wait(seconds: float) -> None:
        nonlocal acknowledged
        time.sleep(seconds)
        if (latest := producer.acknowledged) != acknowledged:
            note("acknowledged", round=(acknowledged := latest))

    sample = rng.randrange(len(samples.shots))
    while not (folder / "finish").exists():
        at = producer.position
        if at.round == 0:
            sample = rng.randrange(len(samples.shots))
        rounds = min(rng.randint(1, int(2 * stream.rate * _STEP_S)), stream.rounds_per_shot - at.round)
        note(
            "offered",
            round=at.stream_round,
            rounds=rounds,
            shot=at.shot,
            round_in_shot=at.round,
            sample=sample,
        )
        while producer.position == at:
            try:
                producer.append(samples.shots[sample, samples.detectors(at.round, rounds)])
            except seamgrid.BacklogFull as full:
                note("refused", round=full.first_round, bound=full.bound, retry_after=full.retry_after)
                wait(max(full.retry_after, 0.1))
        wait(rounds / stream.rate)
        if rng.random() < 0.001 and not stream.is_kept:
            producer.seal()
    producer.close()
    note("closed", round=producer.acknowledged)


def consume(cluster: seamgrid.Cluster, folder: Path, stream: Stream, note: Note, rng: random.Random) -> None:
    consumer = cluster.open_consumer(stream.name, user=stream.user)
    saved = consumer.saved
    tally = json.loads(saved.state or "[0, 0]")
    note("opened", round=saved.position.stream_round, tally=tally)
    unconfirmed = None
    while not consumer.finished:
        with contextlib.suppress(TimeoutError):
            if correction := consumer.read(timeout=0.1):
                flip = int(correction.observables[0]) if correction.completes_shot else 0
                note(
                    "corrected",
                    round=correction.end.stream_round - correction.rounds,
                    rounds=correction.rounds,
                    shot=correction.shot,
                    round_in_shot=correction.round,
                    edges=pack_edges(correction.edges),
                    flip=flip,
                    sealed=correction.sealed,
                    failed=correction.failed,
                )
                tally = add_to_tally(tally, rounds=correction.rounds, shot=correction.shot, flip=flip)
                unconfirmed = correction
        if unconfirmed and ((folder / "finish").exists() or (not stream.is_kept and rng.random() < 0.3)):
            note("confirmed", round=unconfirmed.end.stream_round, tally=tally)
            consumer.confirm(unconfirmed, json.dumps(tally).encode())
            unconfirmed = None
        if (latest := consumer.saved) != saved:
            saved = latest
            note("saved", round=saved.position.stream_round, tally=json.loads(saved.state))
    consumer.flush()
    note("finished")


def main() -> None:
    role, cluster_file, folder, name, seed = sys.argv[1:]
    cluster, record = seamgrid.Cluster(cluster_file), Recorder(Path(folder), name)

    def serve(stream: Stream) -> None:
        rng = random.Random(f"{seed} {name} {stream.name}")
        for opening in itertools.count():
            note = partial(record, stream=stream.name, role=role, session=f"{name}.{opening}")
            try:
                return {"producer": produce, "consumer": consume}[role](
                    cluster, Path(folder), stream, note, rng
                )
            except Exception as error:
                note("error", message=str(error) or repr(error))
                if SEALED_BY_NODES not in str(error):
                    return

    with ThreadPoolExecutor(len(STREAMS)) as threads:
        list(threads.map(serve, STREAMS))


if __name__ == "__main__":
    main()
