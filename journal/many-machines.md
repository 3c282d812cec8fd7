# The big night on separate machines

A 25th of the big night needs about four cores, so its part for 25 machines needs over a hundred. One 32-core machine has run its 10,000 streams only at a hundredth of their rates.
That leaves what only separate machines can show: whether the load spreads evenly over cells, and what a lost rack and slow machines do to it at full rate.

The machines are virtual, with 8 cores each, on shared hosts. They use TLS and `replicas = 5`, with ids that run along the racks. Their network goes through a tunnel that takes their own cores.
[Five machines](five-machines.md) has the first target's runs.

## The first try

Question: do 25 machines in five racks keep up with their part at 60c96eb, calm and then with two slow machines and a lost rack? If not, which thread or machine is full?
