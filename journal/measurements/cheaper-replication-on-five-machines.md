# Cheaper replication, on five machines

## Questions that one machine can't answer

1. What do the local link, envelopes and thin entries each save, with the network's own CPU? Loopback hides that.
2. Why does a machine's return delay the others' streams, and how long is a job's gap after a real power loss?
3. Does the night hold under the first target's faults, and with thin entries or full copies?
4. What rate does one striped stream hold?
