"""Sends a steady load over one TCP connection with a long round trip, and lists the moments when it was late.

Run it as root under `unshare --net`. A tunnel there reflects each packet after half the round trip.
"""

import argparse
import fcntl
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import time
from collections import deque

TUNSETIFF, BARE_TUNNEL = 0x400454CA, 0x1001
TICK_S = 0.001
LATE_S = 0.025


def reflect(tunnel: int, delay_s: float, until: float) -> None:
    held: deque[tuple[float, bytes]] = deque()
    while (now := time.monotonic()) < until:
        if held and held[0][0] <= now:
            os.write(tunnel, held.popleft()[1])
        elif select.select([tunnel], [], [], held[0][0] - now if held else 0.1)[0]:
            packet = os.read(tunnel, 1 << 16)
            held.append(
                (time.monotonic() + delay_s, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])
            )


def send(link: socket.socket, size: int, start: float, ticks: int) -> None:
    for tick in range(ticks):
        time.sleep(max(0, start + tick * TICK_S - time.monotonic()))
        link.sendall(bytes(size))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("congestion", help="such as bbr or reno")
    parser.add_argument("--mb_per_s", type=float, default=35)
    parser.add_argument("--round_trip_ms", type=float, default=6)
    parser.add_argument("--mtu", type=int, default=60000)
    parser.add_argument("--seconds", type=float, default=35)
    parser.add_argument("--first_window", type=int, default=1, help="bytes that the receiver makes room for")
    options = parser.parse_args()
    assert len(socket.if_nameindex()) == 1, "it needs a network namespace of its own"

    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"mirror", BARE_TUNNEL))
    setup = f"address add 10.99.0.1/24 dev mirror\nlink set mirror up mtu {options.mtu}\n"
    subprocess.run(["ip", "-batch", "-"], input=setup, text=True, check=True)
    start, ticks = time.monotonic() + 0.5, round(options.seconds / TICK_S)
    size = round(options.mb_per_s * 1e6 * TICK_S)
    fork = multiprocessing.get_context("fork").Process
    fork(
        target=reflect, args=(tunnel, options.round_trip_ms / 2e3, start + options.seconds + 30), daemon=True
    ).start()
    with socket.create_server(("10.99.0.1", 7400)) as listener, socket.socket() as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, options.congestion.encode())
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.connect(("10.99.0.2", 7400))
        fork(target=send, args=(link, size, start, ticks), daemon=True).start()
        with listener.accept()[0] as accepted, accepted.makefile("rb") as received:
            accepted.settimeout(20)
            for mark in (options.first_window, 1):
                accepted.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, mark)
            delays = []
            for tick in range(ticks):
                received.read(size)
                delays.append(time.monotonic() - start - tick * TICK_S)

    worst = {
        second: max(delays[round(second / TICK_S) :][: round(1 / TICK_S)])
        for second in range(int(options.seconds))
    }
    late = ", ".join(
        f"{1e3 * delay:.0f} ms at {second} s" for second, delay in worst.items() if delay > LATE_S
    )
    delays.sort()
    print(f"median {1e3 * delays[ticks // 2]:.1f} ms; late: {late or 'never'}")


if __name__ == "__main__":
    main()
