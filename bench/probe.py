"""Logs when this machine can't get a write synced on a majority of its cell within 25 ms, for bench/holds.py.

Run one on each machine, beside its node and on its disk. It only sleeps, syncs and pings, so what it misses
is the machines' doing, and no protocol could hide it. Each line of output covers a second: `from`, `until`,
and the `misses` as pairs of Unix times.
"""

import argparse
import contextlib
import json
import os
import socket
import struct
import tempfile
import threading
import time
from collections.abc import Iterator

LIMIT_S = 0.025
EVERY_S = 0.01
PING = struct.Struct("Q")

Address = tuple[str, int]


def answer(listener: socket.socket, directory: str) -> None:
    """Answers all the pings that wait, after one sync."""
    with tempfile.TemporaryFile(dir=directory) as file:
        while True:
            pings = [listener.recvfrom(PING.size)]
            with contextlib.suppress(BlockingIOError):
                while True:
                    pings.append(listener.recvfrom(PING.size, socket.MSG_DONTWAIT))
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())
            for ping in pings:
                listener.sendto(*ping)


def majorities(cell: list[Address], until: float) -> Iterator[tuple[float, float]]:
    """Yields the times at which each ping was due and had its majority, or was given up."""
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        number, due = 0, time.time()
        while due < until:
            number += 1
            time.sleep(max(0, due - time.time()))
            for address in cell:
                link.sendto(PING.pack(number), address)
            answers = 0
            link.settimeout(LIMIT_S)
            with contextlib.suppress(TimeoutError):
                while 2 * answers <= len(cell):
                    answers += link.recv(PING.size) == PING.pack(number)
            ended = time.time()
            yield due, ended
            due = max(due + EVERY_S, ended)


def address_of(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return socket.gethostbyname(host), int(port)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--listen", type=address_of, required=True, metavar="HOST:PORT")
    parser.add_argument("--cell", type=address_of, nargs="+", required=True, help="all probes, this one too")
    parser.add_argument("--dir", required=True, help="a directory on the journal's disk")
    parser.add_argument("--seconds", type=float, required=True)
    arguments = parser.parse_args()

    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(arguments.listen)
    threading.Thread(target=answer, args=(listener, arguments.dir), daemon=True).start()
    since = time.time()
    misses = []
    for due, ended in majorities(arguments.cell, since + arguments.seconds):
        if ended - due >= LIMIT_S:
            misses.append((due, ended))
        if ended >= since + 1:
            print(json.dumps({"from": since, "until": ended, "misses": misses}), flush=True)
            since, misses = ended, []


if __name__ == "__main__":
    main()
