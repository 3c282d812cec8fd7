"""Runs half the night on local nodes: alone, beside a job of `ensemble` streams, and so through a kill."""

import argparse
import json
import os
import signal
import time

from holds import DEATH_S, judge
from local_jobs import ROOT, add_flags, local_jobs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, scale=0.5)
    cases = ["alone", "beside", "kill"]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    with local_jobs(parser.parse_args()) as cluster:
        for case in cluster.options.cases:
            jobs = {"night": cluster.submit("--seconds", 40)}
            if case != "alone":
                jobs["ensemble"] = cluster.run("submit", ROOT / "bench/workloads/ensemble.toml").split()[-1]
            deaths = []
            if case == "kill":
                cluster.await_start(jobs["ensemble"])
                time.sleep(10)
                os.kill(cluster.status()["nodes"][1]["pid"], signal.SIGKILL)
                deaths.append(time.time())
            for job in jobs.values():
                cluster.run("job", "wait", job, check=False)
            for name, job in jobs.items():
                report = cluster.report(job)
                started = report["started_unix_s"]
                verdict = judge(report, [(at - started, at - started + DEATH_S) for at in deaths])
                figures = {
                    key: report[key] for key in ("started_unix_s", "lag_ms", "worst_stream_lag_p99_ms")
                }
                if name == "ensemble":
                    figures["counts"] = [(point["shots"], point["errors"]) for point in report["points"]]
                print(case, name, "; ".join(verdict.shortfalls) or "holds", json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
