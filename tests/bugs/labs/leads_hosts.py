"""Nodes on hosts of their own, joined by a switch whose links can be cut. Import it first: it starts the program again in new namespaces. Needs root."""

import os
import sys

if "LEADS_HOSTS_ISOLATED" not in os.environ:
    os.environ["LEADS_HOSTS_ISOLATED"] = "1"
    flags = "--net --mount --pid --fork --kill-child --mount-proc".split()
    os.execvp("unshare", ["unshare", *flags, "bash", "-c", '"$@"; exit', "check", *sys.orig_argv])

import atexit
import json
import signal
import subprocess
import time

from common import TMP, command

TMP.chmod(0o755)
FILE = TMP / "cluster.toml"
CLIENT = 200  # This program's number as a host.
hosts, running, cuts = {}, {}, set()


def run(*words, stdin=""):
    subprocess.run(list(map(str, words)), input=stdin, text=True, check=True)


def ip(host):
    return f"10.99.0.{host + 1}"


def on(host):
    return [] if host == CLIENT else ["nsenter", f"--net=/proc/{hosts[host].pid}/ns/net"]


def add_host(n):
    hosts[n] = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
    while os.readlink(f"/proc/{hosts[n].pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    run("ip", "link", "add", "name", f"port{n}", "type", "veth", "peer", "eth0", "netns", hosts[n].pid)
    run("ip", "link", "set", f"port{n}", "master", "switch", "up")
    run(
        *on(n),
        "ip",
        "-batch",
        "-",
        stdin=f"address add {ip(n)}/24 dev eth0\nlink set eth0 up\nlink set lo up\n",
    )


def start(*nodes):
    for n in nodes:
        words = f"seamgrid node --cluster {FILE} --id {n} --dir {TMP}/node{n} --units 1".split()
        with open(TMP / f"node{n}.log", "a") as log:
            running[n] = subprocess.Popen(on(n) + words, stdout=log, stderr=log, start_new_session=True)


def family(n):
    pid = running[n].pid
    return [pid, *map(int, subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split())]


def send(number, *nodes):
    for pid in [pid for n in nodes if running[n].poll() is None for pid in family(n)]:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


def kill(*nodes):
    send(signal.SIGKILL, *nodes)
    for n in nodes:
        running.pop(n).wait()


atexit.register(lambda: kill(*running))


def status():
    return json.loads(
        command("status", "--cluster", FILE, "--json", "--timeout_s", 2, check=False).stdout
        or '{"nodes": []}'
    )["nodes"]


def all_serve(seconds=60):
    deadline = time.time() + seconds
    while {node["state"] for node in status()} - {"draining"} != {"serving"}:
        if time.time() > deadline:
            return False
        time.sleep(0.3)
    return True


def found(count=3, settings="", before_start=lambda: None, address=ip):
    run(
        "ip",
        "-batch",
        "-",
        stdin=f"link add name switch type bridge\naddress add {ip(CLIENT)}/24 dev switch\nlink set switch up\nlink set lo up\n",
    )
    members = ", ".join(f'{{ id = {n}, address = "{address(n)}:7400" }}' for n in range(count))
    FILE.write_text(
        f'version = 1\nname = "lab"\ncredentials = "credentials"\nnodes = [{members}]\n{settings}\n'
    )
    command("credentials", "--cluster", FILE)
    for n in range(count):
        add_host(n)
    before_start()
    start(*range(count))
    assert all_serve(), "the new cluster didn't start"


def drop(host, *rules):
    """The host silently loses the incoming packets that match these nftables rules, and no others."""
    chain = (
        "chain input { type filter hook input priority 0; "
        + "".join(f"{rule} drop; " for rule in rules)
        + "}"
    )
    run(*on(host), "nft", "-f", "-", stdin=f"flush ruleset\ntable ip cuts {{ {chain}; }}\n")


def apply_cuts():
    for host in [*hosts, CLIENT]:
        drop(host, *(f"ip saddr {ip(other)}" for link in cuts if host in link for other in link - {host}))


def cut(host, others=None):
    """Silently loses all that passes between the host and the others, by default all of them."""
    cuts.update(frozenset((host, other)) for other in others or [*hosts, CLIENT] if other != host)
    apply_cuts()


def heal(host):
    cuts.difference_update([link for link in cuts if host in link])
    apply_cuts()


def unplug(host):
    """Its port on the switch stops forwarding."""
    run("ip", "link", "set", f"port{host}", "nomaster")


def plug(host):
    run("ip", "link", "set", f"port{host}", "master", "switch")


def cap(host, mbit):
    """The host's link carries so much each way, and queues 50 ms."""
    rule = f"root tbf rate {int(mbit * 1000)}kbit burst 32k latency 50ms".split()
    run("tc", "qdisc", "replace", "dev", f"port{host}", *rule)
    run(*on(host), "tc", "qdisc", "replace", "dev", "eth0", *rule)


def received_bytes(host):
    shown = subprocess.run(["ip", "-s", "-j", "link", "show", f"port{host}"], capture_output=True).stdout
    return json.loads(shown)[0]["stats64"]["tx"]["bytes"]
