# One cadence for a job's rounds

A job's round waits long only once, for its client's links. Every loop after that turns each millisecond. [Longer turns](longer-turns.md) had it wait four times.
