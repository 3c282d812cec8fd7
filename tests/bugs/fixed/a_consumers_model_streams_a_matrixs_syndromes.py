"""A check matrix's stream that is resumed from its consumer's `model` takes each row as a shot, or refuses it."""

import os

import numpy as np
import seamgrid
from nodes import Nodes

nodes = Nodes(1)
nodes.start(0)
assert nodes.serve([0])
cluster = nodes.client()
checks = np.eye(5, 6, dtype=int) + np.eye(5, 6, 1, dtype=int)
errors = np.eye(6, dtype=int)[np.random.default_rng(1).integers(6, size=600)]
syndromes, model = errors @ checks.T % 2, seamgrid.Decoder(checks).model
producer = cluster.open_producer("q", model)
producer.append(syndromes)
producer.flush()
consumer = cluster.open_consumer("q")
producer = cluster.open_producer("q", model if os.environ.get("CONTROL") == "1" else consumer.model)
try:
    producer.append(syndromes)
except seamgrid.Error:
    raise SystemExit(0) from None
producer.close()
predictions = [each.observables for each in consumer if each.completes_shot][600:]
wrong = sum((own != true).any() for own, true in zip(predictions, errors, strict=False))
assert (len(predictions), wrong) == (600, 0), (
    f"600 rows gave {len(predictions)} shots, of which {wrong} are wrong"
)
