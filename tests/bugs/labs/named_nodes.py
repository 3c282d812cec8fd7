"""Nodes with host names, and two mock name servers. Import it first: it starts the script again in namespaces
that no packet can leave."""

import os
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv],
        os.environ | {"IN_NAMESPACE": "1"},
    )

import socket
import struct
import subprocess
import threading

from common import TMP
from release_lab import Lab

SERVERS = ("127.0.0.53", "127.0.0.54")
#: The servers that take questions and never answer. The system waits 5 s for each.
dead_servers: set[str] = set()
#: While it is set, each name also has an IPv6 address whose packets are lost. The system tries that first.
silent_ipv6 = threading.Event()


def _serve(server: str, port: socket.socket) -> None:
    while True:
        question, asker = port.recvfrom(512)
        name_end = question.index(0, 12) + 1
        (kind,) = struct.unpack_from(">H", question, name_end)
        address = socket.inet_aton("10.9.0.1") if kind == 1 else b""
        if kind == 28 and silent_ipv6.is_set():
            address = socket.inet_pton(socket.AF_INET6, "fd08::1")
        header = question[:2] + struct.pack(">5H", 0x8180, 1, bool(address), 0, 0)
        record = struct.pack(">3HIH", 0xC00C, kind, 1, 1, len(address)) + address if address else b""
        if server not in dead_servers:
            port.sendto(header + question[12 : name_end + 4] + record, asker)


class NamedLab(Lab):
    def __init__(self) -> None:
        links = """
            link set lo up
            address add 10.9.0.1/32 dev lo
            link add name void type veth peer name far
            link set void up arp off
            link set far up
            address add fd08::2/64 dev void nodad
        """
        subprocess.run(["ip", "-batch", "-"], input=links, text=True, check=True)
        for file, text in {
            "resolv.conf": "".join(f"nameserver {server}\n" for server in SERVERS),
            "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files dns\n",
        }.items():
            (TMP / file).write_text(text)
            (TMP / file).chmod(0o644)
            subprocess.run(["mount", "--bind", TMP / file, f"/etc/{file}"], check=True)
        for server in SERVERS:
            port = socket.socket(type=socket.SOCK_DGRAM)
            port.bind((server, 53))
            threading.Thread(target=_serve, args=(server, port), daemon=True).start()
        super().__init__(3, tls=True)
        self.start(*self.ids)
        assert self.serve(), self.states()

    def address(self, n: int) -> str:
        return f"node{n}.lab.test:{23000 + 5 * n}"

    def decodes(self) -> bool:
        """Whether a new client gets a shot decoded."""
        (TMP / "model.dem").write_text("error(0.1) D0 L0\n")
        (TMP / "shot.01").write_text("1\n")
        done = self.ask("predict", "--dem", "model.dem", "--in", "shot.01", "--in_format", "01", check=False)
        print(done.stderr, file=sys.stderr)
        return done.stdout == "1\n"
