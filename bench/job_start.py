"""Times `seamgrid submit` and the wait from then until a job's clocks start, on a new local cluster.

With --seconds it also runs the job, times its end, and says whether it held. Run it once before timing, so
that the models are built.
"""

import argparse
import time

import holds
from local_jobs import LocalJobs, add_flags, local_jobs


def see_through(cluster: LocalJobs, job: str, stop: float) -> None:
    def timed(*words: str) -> str:
        began = time.time()
        cluster.run(*words, check=False)
        return f"{' '.join(words[:2])} {time.time() - began:.2f} s"

    time.sleep(max(0, stop - time.time()) / 2)
    print(
        "longest turns:",
        *(f"{node.get('longest_turn_ms', 0):.0f}" for node in cluster.status()["nodes"]),
        "ms",
    )
    print(timed("status"), timed("job", "list"), timed("job", "show", job), sep=", ")
    time.sleep(max(0, stop - time.time()))
    while cluster.summary(job)["state"] == "running" and time.time() < stop + 60:
        time.sleep(0.2)
    cluster.run("job", "cancel", job)
    ended = time.time()
    while cluster.status()["streams"] and time.time() < ended + 60:
        time.sleep(0.2)
    print(
        f"it ended {ended - stop:.1f} s after its clocks, and its streams {time.time() - ended:.1f} s later"
    )
    report = cluster.report(job)
    print(
        f"lag {report['lag_ms']} ms, CPU {sum(report['cpu_seconds'].values()) / report['seconds']:.1f} cores"
    )
    holds.show("the job", holds.judge(report, []))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, scale=0.01)
    parser.add_argument("--seconds", type=float)
    options = parser.parse_args()

    with local_jobs(options) as cluster:
        began = time.time()
        job = cluster.submit(*(["--seconds", options.seconds] if options.seconds else []))
        submitted = time.time()
        started = cluster.await_start(job)
        if options.seconds:
            see_through(cluster, job, started + options.seconds)
    print(f"submit {submitted - began:.1f} s, start {started - submitted:.1f} s later")
    print(f"{started - began:.1f} s in all")


if __name__ == "__main__":
    main()
