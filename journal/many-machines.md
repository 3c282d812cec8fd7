# The big night on separate machines

A 25th of the big night needs about four cores, so its part for 25 machines needs over a hundred. One 32-core machine has run its 10,000 streams only at a hundredth of their rates.
That leaves what only separate machines can show: whether the load spreads evenly over cells, and what a lost rack and slow machines do to it at full rate.

The machines are virtual, with 8 cores each, on shared hosts. They use TLS and `replicas = 5`, with ids that run along the racks. Their network goes through a tunnel that takes their own cores.
[Five machines](five-machines.md) has the first target's runs.

## The first try

Question: do 25 machines in five racks keep up with their part at 60c96eb, calm and then with two slow machines and a lost rack? If not, which thread or machine is full?

One run of 150 s, with seed 7001: 3,120 streams, 30.8M rounds/s and 969M defects/s. Two machines were slowed from 51 s on, and a rack lost power at 86 s. **They keep up, and don't hold.**
Nothing was wrong, missing or refused. Servers took 59 ns a defect and generators 22. Submitting took 12 s, with the models' building, and the clocks ran 5 s later.

| Lag p50 / p99, ms | Acknowledgement | Streams over 50 ms | Late rounds: calm, two slow, a rack lost too | Moves | Longest gap |
|---|---|---|---|---|---|
| 16 / 96 | 13 / 60 | 2,357 | 2.5, 0.4, 2.8% | 858 | 2.1 s |

- No thread is full. A machine's units take 1.8 cores, its generator 1.0, its node 0.8, and the tunnel and the disk's kernel threads 1.3.
- Streams went back to a machine that was still slowed, since another was late.
- **Every thread waits for a core about as long as it runs, while three cores idle.**

## Threads that wait beside idle cores

Question: why do they wait, and what can an unprivileged program do about it? It doesn't happen on the 32-core machine. One cell, on five machines, is enough to see.
