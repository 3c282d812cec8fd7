"""A circuit that the scripts of sweeps share."""

import stim


def floquet(size: int, periods: int, p: float, repeats: int) -> stim.Circuit:
    """The colour code on a torus of hexagons. Each step measures its ZZ or XX checks `repeats` times."""
    faces = [(x, y) for x in range(size) for y in range(size)]
    corners = [
        {((x + i) % size, (y + j) % size) for i, j in ((k, k), (1, 0), (0, 1))}
        for x, y in faces
        for k in (0, 1)
    ]
    checks = [{}, {}, {}]  # By colour: the two faces beside a check, and its two qubits.
    for qubit, three in enumerate(corners):
        for face in three:
            checks[(face[0] - face[1]) % 3].setdefault(frozenset(three - {face}), []).append(qubit)
    qubits = range(len(corners))
    loop = {q for q in qubits if q // 2 % size == 0}
    lines, total, known = [], 0, {("Z", face): [] for face in faces}

    def declare(name: str, records: list[int]) -> None:
        lines.append(" ".join([name, *(f"rec[{record - total}]" for record in records)]))

    for step in range(6 * periods + 1):
        basis, other, layer, before = "ZX"[step % 2], "XZ"[step % 2], checks[step % 3], None
        for _ in range(repeats):
            pairs = " ".join(str(q) for pair in layer.values() for q in pair)
            lines += [f"DEPOLARIZE2({p}) {pairs}", f"M{basis}{basis}({p}) {pairs}"]
            now = {sides: total + k for k, sides in enumerate(layer)}
            total += len(now)
            for face in faces:
                ring = [record for sides, record in now.items() if face in sides]
                if not ring:
                    known.pop((other, face), None)
                    continue
                if step and not before and (basis, face) in known:
                    declare("DETECTOR", known[basis, face] + ring)
                known[basis, face] = ring
            for sides in now if before or not step else ():
                declare("DETECTOR", [now[sides], before[sides]] if before else [now[sides]])
            before = now
        if basis == "Z" and step:
            declare(
                "OBSERVABLE_INCLUDE(0)", [now[sides] for sides, pair in layer.items() if set(pair) <= loop]
            )
    lines.append(f"M({p}) " + " ".join(map(str, qubits)))
    first, total = total, total + len(qubits)
    for sides, pair in checks[0].items():
        declare("DETECTOR", [now[sides], *(first + q for q in pair)])
    for face in faces:
        if (face[0] - face[1]) % 3 == 0:
            declare("DETECTOR", known["Z", face] + [first + q for q in qubits if face in corners[q]])
    declare(
        "OBSERVABLE_INCLUDE(0)", [first + q for pair in checks[1].values() if set(pair) <= loop for q in pair]
    )
    return stim.Circuit("\n".join(lines))
