"""Rounds that a node is decoding for a consumer count as undecoded, whatever that consumer says."""

import socket
import threading

from admin_lab import CONTROL, MODEL, Lab, rows, seamgrid, time

lab = Lab(3, "[limits]\nstream_undecoded_mib = 1")
assert lab.ask("user", "limit", "default", "--cores", 0.01).returncode == 0
cluster = seamgrid.Cluster(lab.file)
producer = cluster.open_producer("s", MODEL)


def frame(message):
    return len(message).to_bytes(4, "little") + message


def read_honestly():
    with cluster.open_consumer("s") as consumer:
        while True:
            consumer.read()


def read_without_reporting():
    stream = int(lab.streams()["s"]["id"]).to_bytes(8, "big")
    hello = b"\x92\x00\x92\xa3lab\x00"  # [0, ["lab", 0]]
    # [5, [stream, 1, [0, 0, 0], 2**40]]
    subscribe = b"\x92\x05\x94\xcf" + stream + b"\x01\x93\x00\x00\x00\xcf" + (1 << 40).to_bytes(8, "big")
    with socket.create_connection((lab.host, 22000)) as node:
        node.sendall(b"SEAMGR\x01\x00" + frame(hello) + frame(subscribe))
        while data := node.recv(1 << 16):
            received.append(len(data))


received = []
threading.Thread(target=read_honestly if CONTROL else read_without_reporting, daemon=True).start()
for turn in range(10):
    producer.append_shots(rows(0x5555, 10_000 * turn, 10_000 * (turn + 1)))
    producer.flush(60)
    time.sleep(0.1)
stream = lab.streams()["s"]
assert stream["refusals"], f"{stream['unread_bytes']} bytes were taken beside {sum(received)} of corrections"
