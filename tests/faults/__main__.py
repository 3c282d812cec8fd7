"""The command line. `scripts/faults --help` explains it."""

import argparse
import fnmatch
import sys
from pathlib import Path

from faults.checker import check
from faults.hosts import Namespaces, isolate
from faults.record import read_record
from faults.restores import OLD_DISKS, play_schedules
from faults.runner import LOAD, run_faults, watch
from faults.scenarios import FAULTS
from faults.summary import print_summary

_MOST_SHOWN = 30


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="scripts/faults", description="Checks a cluster's promises.")
    verbs = parser.add_subparsers(dest="verb", required=True)
    run = verbs.add_parser("run", help="inflict faults on five nodes in namespaces; needs root")
    run.add_argument("--only", nargs="+", default=["*"], metavar="PATTERN", help=" ".join(FAULTS))
    run.add_argument(
        "--part", type=int, nargs=2, default=(1, 1), metavar=("K", "N"), help="each Nth from the Kth"
    )
    run.add_argument("--times", type=int, default=1, help="go through the faults so often")
    run.add_argument("--hold_s", type=float, default=3, help="how long each fault lasts at least")
    run.add_argument("--replicas", type=int)
    run.add_argument("--racks", action="store_true", help="harm whole racks, of two nodes each")
    run.add_argument("--all_threads", action="store_true", help="give nodes threads for sockets and the pool")
    run.add_argument("--resume_all", action="store_true", help='set resume = "all"; roll-back then reboots')
    run.add_argument("--count_copies", action="store_true", help="check the disks after each fault")
    run.add_argument("--job_copies", choices=("all", "majority"), help="the cluster file's key")
    run.add_argument("--jobs_alone", action="store_true", help="no other load, so that turns are long")
    watching = verbs.add_parser("watch", help="record traffic on a cluster that you harm yourself")
    watching.add_argument("--cluster", type=Path, required=True)
    watching.add_argument("--seconds", type=float, default=300)
    for verb in (run, watching):
        verb.add_argument("--seed", type=int, default=1)
        verb.add_argument("--workload", type=Path, default=LOAD, help="of the sweep that loads the cluster")
        verb.add_argument("--scale", type=float, default=1)
    soaking = verbs.add_parser("soak", help="see that memory, disk and descriptors stay level")
    soaking.add_argument("--minutes", type=float, default=30)
    soaking.add_argument("--job", action="store_true", help="run one job throughout, with faults")
    restoring = verbs.add_parser("restores", help="copy, restore and wipe directories, at random")
    restoring.add_argument("--seeds", type=int, nargs=2, default=(1, 200), metavar=("FIRST", "LAST"))
    restoring.add_argument("--jobs", type=int, default=8, help="how many clusters run at once")
    restoring.add_argument(
        "--change_machines", action="store_true", help="add or replace some in mid-schedule"
    )
    restoring.add_argument("--old_disks", choices=OLD_DISKS, default="copied", help="how they come back")
    for verb in (run, watching, soaking, restoring):
        verb.add_argument("--out", type=Path, required=True, help="a new directory for the record and logs")
    verbs.add_parser("check", help="judge a record again").add_argument("record", type=Path)
    return parser


def _record(args: argparse.Namespace) -> Path:
    if args.verb == "check":
        return Path(args.record)
    load = {"seed": args.seed, "workload": args.workload, "scale": args.scale}
    if args.verb == "watch":
        return watch(args.cluster, args.out, seconds=args.seconds, **load)
    faults = [FAULTS[name] for pattern in args.only for name in fnmatch.filter(FAULTS, pattern)] * args.times
    faults = [fault for fault in faults if not (args.racks and fault.changes_machines)]
    faults = [fault for fault in faults if not (args.jobs_alone and fault.needs_clients)]
    if not (faults := faults[args.part[0] - 1 :: args.part[1]]):
        sys.exit(f"no fault matches {args.only}; --help lists them")
    isolate()
    args.out.mkdir(parents=True)
    hosts = Namespaces(args.out.resolve())
    return run_faults(
        hosts,
        faults,
        hold_s=args.hold_s,
        replicas=args.replicas,
        all_threads=args.all_threads,
        racks=args.racks,
        rich_jobs=True,
        job_copies=args.job_copies,
        jobs_alone=args.jobs_alone,
        resumes_with_all=args.resume_all,
        counts_copies=args.count_copies,
        **load,
    )


def main() -> None:
    args = _parser().parse_args()
    if "out" in args and args.out.exists():
        sys.exit(f"{args.out} exists; give a new directory")
    if args.verb == "soak":
        from faults.night import night
        from faults.soak import soak  # It alone needs sinter, which a machine that watches may lack.

        args.out.mkdir(parents=True)
        broken = (night if args.job else soak)(args.out.resolve(), args.minutes)
    elif args.verb == "restores":
        seeds = range(args.seeds[0], args.seeds[1] + 1)
        broken = play_schedules(
            args.out.resolve(),
            seeds,
            jobs=args.jobs,
            changes_machines=args.change_machines,
            old_disks=args.old_disks,
        )
    else:
        folder = _record(args)
        record = read_record(folder)
        print_summary(record)
        broken = [str(violation) for violation in check(folder, record)]
    print(*broken[:_MOST_SHOWN], f"{len(broken)} violations", sep="\n")
    sys.exit(bool(broken))


main()
