# A program's new noise lived outside its stream

**Found by:** two models that wrote none of the code, one checking a record of clients under faults, and one testing restores.

**How it showed:** With `replicas`, a program's acknowledged rounds got no correction while three other machines were down. After a
restore from copies made one node at a time, they never got one: the newest catalog had deleted a side stream that older rounds named.

**Cause:** Only a side stream kept the model that a batch names. It is placed like any stream, and deleted to reuse its name. The
program's replicas acknowledged the batch without the model.

**Fix:** A replica that acknowledges a round keeps all that decodes it.

- The log notes which models its batches name, in the stream's state. It takes a writer's batch only with its model, and vouches for no
  entry while it lacks one. So moves and `serving` wait for them too.
- A node keeps those models, and those of the program's side streams, and fetches them from any node by their hash. They count against
  their user's `model_mib`.
- `set_noise` returns once a majority of the program's replicas have the model.

Rounds that an earlier release saved have no such note. Their side streams still exist, so upgraded replicas fetch and keep those models too.

**What that broke:** A tester had lost a model under the earlier release, and then wiped a node, which waited for it for ever. A model that no side stream has, and
that every replica says it lacks, is now not waited for. Its readers get the error as before.

**Not chosen:** Giving a side stream its program's replicas needs a way to move both together, and fails the restore. The model as an entry of
the log would be trimmed before the batches that need it, and can be far larger than a batch.

**Tests:** `NamedModels.*`, and `tests/devices/test_program_noise_faults.py`.

**Cost:** A replica walks the block headers of each batch twice, for notes. Each replica of a program saves and prepares each new model.
`set_noise` takes two more reads of the catalog, and may upload the model to each replica. A client of an earlier release doesn't
wait for that, so its next batch may meet brief backpressure.
