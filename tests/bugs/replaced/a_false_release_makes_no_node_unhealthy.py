"""A client that releases rounds of its own stream without saving a cursor makes no node `catching_up`."""

import os
import socket
import struct
import time

from nodes import CIRCUIT, Nodes, shots
from wire import opening, token_in

CONTROL = bool(os.environ.get("CONTROL"))
nodes = Nodes(3)
for n in range(3):
    nodes.start(n)
assert nodes.serve(range(3))
with nodes.client().open_producer("mine", CIRCUIT) as producer:
    producer.append_shots(shots(3))


def packed(value):
    if value is None:
        return b"\xc0"
    if value is False:
        return b"\xc2"
    if isinstance(value, list):
        return bytes([0x90 + len(value)]) + b"".join(map(packed, value))
    if isinstance(value, str):
        return bytes([0xA0 + len(value)]) + value.encode()
    return bytes([value]) if value < 128 else b"\xcf" + struct.pack(">Q", value)


def send(node, message):
    hello = [0, ["check", node, None, False, "", "", False, 3]]  # The last is how many nodes it knows.
    with socket.create_connection((nodes.host, 21000 + 5 * node)) as link:
        link.sendall(opening(packed(hello), packed(message)))
        time.sleep(1.5)
        return link.recv(1 << 16)


# The stream's id is the first field of its record, which `Find` gives: 0xcd and 16 bits, before its user and name.
answer = send(0, [2, [1, [1, ["", "mine"]]]])
before_name = answer[: answer.index(packed("mine"))]
at = before_name.rindex(b"\xcd")
stream = int.from_bytes(before_name[at + 1 : at + 3], "big")
rounds = 0 if CONTROL else 10
for n in range(3):
    send(n, [4, [stream, stream, [5, [[[rounds, rounds // 5, 0], rounds]]], token_in(answer)]])
time.sleep(8)
assert nodes.serve(range(3), 30), [
    (node["state"], node["safe_to_stop"], node["problem"]) for node in nodes.status()
]
