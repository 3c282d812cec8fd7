"""Checks, from the disks of stopped nodes, that each acknowledged batch's bytes are on a majority.

On each node:   build/src/log/log_holdings DATA_DIRECTORY/journal > NODE_ID.jsonl
Then anywhere:  python tests/faults/majority.py 0.jsonl 1.jsonl ...

It covers each batch that some disk knows to be committed and none knows to be released. The disks can't tell
whether a stream's last few batches were acknowledged. Those have their bytes wherever they are.
"""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


@dataclass
class Census:
    copies: Counter[int] = field(default_factory=Counter)  # How many batches have each number of copies.
    # The same for each set of holders, of the batches that some other disk has without their bytes.
    holders: Counter[frozenset[int]] = field(default_factory=Counter)
    short: list[str] = field(default_factory=list)  # The batches that are on no majority.


def count_copies(
    holdings: dict[int, str], acknowledged: dict[int, int] | None = None, live: Collection[int] | None = None
) -> Census:
    """`holdings` is what `log_holdings` printed for each node. One that is left out holds nothing.

    The streams in `acknowledged` must also have so many rounds, whatever the disks know to be committed.
    A stream that isn't among the `live` was deleted. It is still judged, until a replica has discarded it.
    """
    streams: dict[tuple[int, int], dict[int, dict[str, Any]]] = defaultdict(dict)
    for node, text in holdings.items():
        for copy in map(json.loads, text.splitlines()):
            streams[copy["stream"], copy["token"]][node] = copy
    census, reached = Census(), Counter[int]()
    for (stream, _), copies in streams.items():
        replicas = max(copies.values(), key=lambda copy: copy["placement"])["replicas"]
        if live is not None and stream not in live and not copies.keys() >= set(replicas):
            continue
        needed_from = max(copy["needed_from"] for copy in copies.values())
        entries = [(node, entry) for node, copy in copies.items() for entry in copy["entries"]]
        held: dict[int, set[int]] = defaultdict(set)
        for node, entry in entries:
            if entry["held"] and node in replicas:
                held[entry["hash"]].add(node)
        needed = {e["hash"]: e["end"] for _, e in entries if e["committed"] and e["end"] > needed_from}
        thin = {entry["hash"] for _, entry in entries if not entry["held"]}
        for mark, end in needed.items():
            census.copies[len(held[mark])] += 1
            if mark in thin:
                census.holders[frozenset(held[mark])] += 1
            if 2 * len(held[mark]) <= len(replicas):
                census.short.append(f"stream {stream}, before round {end}: only on {sorted(held[mark])}")
        safe = [e["end"] for _, e in entries if 2 * len(held[e["hash"]]) > len(replicas)]
        reached[stream] = max([needed_from, *safe])
    for stream, rounds in (acknowledged or {}).items():
        if reached[stream] < rounds:
            census.short.append(f"stream {stream}: a majority has {reached[stream]} of its {rounds} rounds")
    return census


def main(paths: list[Path]) -> int:
    census = count_copies({int(path.stem): path.read_text() for path in paths})
    for copies, batches in sorted(census.copies.items()):
        print(f"{batches} batches have {copies} copies")
    print(*census.short[:20], f"{len(census.short)} batches are on no majority", sep="\n")
    return 1 if census.short or not census.copies else 0


if __name__ == "__main__":
    sys.exit(main([Path(argument) for argument in sys.argv[1:]]))
