"""$NODES machines and one of clients, each a network namespace on a bridge. Importing this starts the script again in namespaces of its own."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

if "IN_LAB" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv],
        os.environ | {"IN_LAB": "1"},
    )
from common import TMP, command

FILE, NODES, DISKS = TMP / "cluster.toml", list(range(int(os.environ.get("NODES", 5)))), TMP / "disks"
holders, running = {}, {}


def address(n):
    return "10.9.0.100" if n is None else f"10.9.0.{n + 1}"


def shell(text, node=None, check=True):
    """On a node, on "hub", or on the clients' machine."""
    inside = [] if node is None else ["nsenter", "--net", "--target", str(holders[node].pid)]
    return subprocess.run([*inside, "sh", "-ec", text], check=check, stdout=subprocess.PIPE, text=True).stdout


def found(settings=""):
    TMP.chmod(0o755)
    DISKS.mkdir()
    shell(f"mount -t tmpfs -o size=24g,mode=755 disks {DISKS}")
    atexit.register(end)
    for n in ["hub", *NODES]:
        holders[n] = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        holders[n].stdout.readline()
    shell("ip link add name hub type bridge; ip link set hub up", "hub")
    for n in [None, *NODES]:
        shell(
            f"ip link add name eth type veth peer name to{n} netns {holders['hub'].pid}; ip link set lo up; ip addr add {address(n)}/24 dev eth; ip link set eth up",
            n,
        )
        shell(f"ip link set to{n} master hub up", "hub")
    members = ", ".join(f'{{ id = {n}, address = "{address(n)}:7400" }}' for n in NODES)
    FILE.write_text(
        f'version = 1\nname = "lab"\ncredentials = "credentials"\nnodes = [{members}]\n{settings}\n'
    )
    command("credentials", "--cluster", FILE)
    shell(f"chmod -R a+rX {TMP}/credentials")
    start(*NODES)
    assert all_serve(90), "the new cluster didn't start"


def cap(megabytes_per_s, nodes, queue_ms=20):
    """None in `nodes` is the clients' machine. A rate of None lifts the cap."""
    for n in nodes:
        for dev, where in ((f"to{n}", "hub"), ("eth", n)):
            if megabytes_per_s is None:
                shell(f"tc qdisc del dev {dev} root", where, check=False)
            else:
                shell(
                    f"tc qdisc replace dev {dev} root tbf rate {int(megabytes_per_s * 8000)}kbit burst 70k latency {queue_ms}ms",
                    where,
                )


def start(*nodes, prefix=""):
    for n in nodes:
        words = f"nsenter --net --target {holders[n].pid} {prefix} seamgrid node --cluster {FILE} --id {n} --dir {DISKS}/node{n} --units {os.environ.get('UNITS', 1)}"
        with open(TMP / f"node{n}.log", "a") as log:
            running[n] = subprocess.Popen(words.split(), stdout=log, stderr=log, start_new_session=True)


def family(pid):
    try:
        children = [
            int(child)
            for file in Path(f"/proc/{pid}/task").glob("*/children")
            for child in file.read_text().split()
        ]
    except OSError:
        children = []
    return [pid, *(each for child in children for each in family(child))]


def send(number, *nodes):
    for pid in [pid for n in nodes if running[n].poll() is None for pid in family(running[n].pid)]:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


def kill(*nodes):
    send(signal.SIGKILL, *nodes)
    for n in nodes:
        running.pop(n).wait()


def wipe(*nodes):
    for n in nodes:
        shutil.rmtree(DISKS / f"node{n}", ignore_errors=True)


def drop(node, others=(), percent=100, ways=("input", "output"), how="drop"):
    """`node` loses packets from and to `others`, or everyone."""
    among = lambda way: (
        f"ip {'saddr' if way == 'input' else 'daddr'} {{ {', '.join(map(address, others))} }}"
        if others
        else ""
    )
    chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    # Dropping on output tells the sender at once, so losses are made where packets arrive.
    if percent < 100 and "output" in ways:
        for other in others:
            drop(other, [node], percent, ("input",), how)
        ways = [way for way in ways if way == "input"]
    chains = "".join(
        f"chain {way} {{ type filter hook {way} priority 0; {way[0]}ifname eth {among(way)} {chance} {how}; }}; "
        for way in ways
    )
    shell(f"nft 'table inet cut {{ {chains} }}'", node)


def heal():
    for n in [None, *NODES]:
        shell("nft flush ruleset", n)


def end():
    kill(*list(running))
    for holder in holders.values():
        holder.kill()
    shell(f"umount --lazy {DISKS} 2>/dev/null", check=False)


def status():
    done = command("status", "--cluster", FILE, "--json", "--timeout_s", 3, check=False)
    return json.loads(done.stdout or '{"nodes": [], "streams": [], "acknowledged": 0}')


def all_serve(seconds=60):
    deadline = time.time() + seconds
    while {node["state"] for node in status()["nodes"]} != {"serving"}:
        if time.time() > deadline:
            return False
        time.sleep(0.3)
    return True
