"""What a job says of its backlog and its error rates is true, also while it is stuck."""

import re
from pathlib import Path

import stim

from cluster.test_status_page import fetch, page_url
from disks.test_catalog_disks import MakeCluster
from harness import wait_until
from jobs import Job
from sweeping import SMALL, Sweep


def test_the_report_of_a_stuck_stream_has_its_due_and_refused_rounds(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(1)
    cluster.run("user", "limit", "default", "--unread_mib", 1)
    entry = {"distance": 9, "p_bulk": 0.005, "rounds_per_shot": 100, "rate": 20_000}
    job = Job(cluster, Sweep(tmp_path, {**entry, "consumer_stall": {"at_s": 1, "for_s": 3000}}, seconds=3600))
    wait_until(lambda: job.show()["refused"] > 0 and (job.show()["now"] or {}).get("backlog", 0) > 150_000)
    cluster.run("job", "cancel", job.id)
    report = job.fetch()
    assert report["refused"] > 0
    assert report["due"] > report["delivered"] + 50_000
    assert report["backlog_slope"] > 0


def test_the_backlog_has_a_stream_that_no_generator_feeds(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(5, "--replicas", 3, "--units", 1)
    job = Job(cluster, Sweep(tmp_path, {**SMALL, "rate": 1000}, seconds=3600))
    job.wait_for_shots()
    holder = job.fetch()["by_stream"][0]["generators"][-1]
    (stream,) = cluster.status()["streams"]
    for node in (holder, max(set(stream["replicas"]) - {holder})):
        cluster.kill(node)
    wait_until(lambda: job.shots() and (job.show()["now"] or {}).get("backlog", 0) > 5000)
    shown = job.show()
    assert shown["now"]["backlog"] <= 1000 * shown["seconds"]
    wait_until(lambda: (report := job.fetch())["due"] > report["delivered"] + 2000)


def test_the_page_leaves_discarded_shots_out_of_a_rate(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(1)
    circuit = stim.Circuit.generated(
        "surface_code:rotated_memory_z", distance=3, rounds=3, after_clifford_depolarization=0.02
    )
    circuit.to_file(tmp_path / "circuit.stim")
    entry = {"circuit": "circuit.stim", "max_shots": 10_000, "postselected_detectors": [0, 1, 2, 3]}
    job = Job(cluster, Sweep(tmp_path, entry, {**SMALL, "rate": 1}, seconds=3600))
    wait_until(lambda: 10_000 in job.shots())
    shown = job.show()
    point = max(shown["points"], key=lambda each: each["shots"])
    assert point["discards"] > 0
    dots = re.findall(r"<title>(\d+) errors in (\d+) shots", fetch(page_url(cluster) + shown["page"][1:]))
    assert (str(point["errors"]), str(point["shots"] - point["discards"])) in dots
