# A generator that misses a run's start lets its streams go

**Problem.** A node lost etcd after its generator had opened some streams, and before the run started. It never learnt of the start, so it fed nothing. Its beats still claimed the streams, so nobody took them, and the job waited for as long as that node was cut off.

One of about 7,000 stories of striped jobs showed it. I first took it for a fault of striping, but a test with ordinary streams hangs too. The simulator's former stand-in for a share ignored the start, and so hid it.

| Option | Verdict |
|---|---|
| Learn the start from other generators | It would then run streams by a catalog that it knows to be old, and miss a cancel too. |
| **Let go of a run whose start it doesn't know, once its node hasn't heard etcd for 5 s** | Chosen. If etcd is away for everyone, all let go, and bid again when it returns. No clock runs meanwhile. |

`JobThatIsOpening` in `src/sim/job_waits.test.cc` failed without it.
