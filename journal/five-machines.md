# The first target, on five separate machines

The target: `night.toml` holds as a job for 300 s on five 8-core machines, while one is slowed by 40% and recovers, one dies,
a second dies, and both return. `bench/holds.py` judges each run, with the logs of `bench/probe.py`.

## Questions that one machine can't answer

1. With no fault, 26 of 400 streams missed 50 ms on separate machines, and none does on one quiet host. Is that the hosts'
   stalls, or ours? If it is the hosts', does a stall of one machine hurt only the streams that it generates?
2. Do three such machines have the cores for the night at all, with their virtual network's cost?
