"""Random small codes side by side, with heralds, biased noise and dead qubits, and their exact rates."""

import math
from dataclasses import dataclass, field

import numpy as np
import stim

from seamgrid import Decoder


@dataclass
class Patch:
    """A CSS code in one round of noise. Checks and the observable are lists of qubits."""

    z_checks: list[list[int]]
    observable: list[int]
    noise: np.ndarray  # By qubit: the chances of X, Y, Z and of a heralded erasure.
    x_checks: list[list[int]] = field(default_factory=list)

    @property
    def heralded(self) -> list[int]:
        return np.flatnonzero(self.noise[:, 3]).tolist()

    @property
    def detectors(self) -> int:
        return len(self.heralded) + len(self.x_checks) + len(self.z_checks)

    def outcomes(self) -> np.ndarray:
        """The chance of each set of detectors, with the observable as the highest bit."""
        states, first = np.arange(2 << self.detectors), len(self.heralded)
        chances = (states == 0).astype(float)
        for qubit, (p_x, p_y, p_z, erasure) in enumerate(self.noise):
            z = sum(1 << i for i, check in enumerate(self.x_checks, first) if qubit in check)
            seen = enumerate([*self.z_checks, self.observable], first + len(self.x_checks))
            x = sum(1 << i for i, check in seen if qubit in check)
            cases = ((0, 1 - p_x - p_y - p_z), (x, p_x), (x ^ z, p_y), (z, p_z))
            chances = sum(p * chances[states ^ flips] for flips, p in cases)
            if erasure:
                herald = 1 << self.heralded.index(qubit)
                erased = sum(chances[states ^ flips ^ herald] for flips, _ in cases) / 4
                chances = (1 - erasure) * chances + erasure * erased
        return chances


def circuit_of(patches: list[Patch]) -> str:
    lines, first = [], 0
    for number, patch in enumerate(patches):
        size = len(patch.noise)
        products = ["*".join(f"X{first + qubit}" for qubit in check) for check in patch.x_checks]
        lines += [f"MPP {product}" for product in products]
        for qubit, (p_x, p_y, p_z, erasure) in enumerate(patch.noise, first):
            lines.append(f"PAULI_CHANNEL_1({p_x}, {p_y}, {p_z}) {qubit}")
            lines += [f"HERALDED_ERASE({erasure}) {qubit}", "DETECTOR rec[-1]"] * bool(erasure)
        for product in products:
            lines += [f"MPP {product}", f"DETECTOR rec[-1] rec[{-1 - len(products) - len(patch.heralded)}]"]
        lines.append("M " + " ".join(map(str, range(first, first + size))))
        names = ["DETECTOR"] * len(patch.z_checks) + [f"OBSERVABLE_INCLUDE({number})"]
        for name, qubits in zip(names, [*patch.z_checks, patch.observable], strict=True):
            lines.append(" ".join([name, *(f"rec[{qubit - size}]" for qubit in qubits)]))
        first += size
    return "\n".join(lines)


def exact_rate(patches: list[Patch], rule: str = "correlated") -> float:
    """By decoding every syndrome of each patch."""
    circuit = stim.Circuit(circuit_of(patches))
    model = circuit.detector_error_model(decompose_errors=True, approximate_disjoint_errors=True)
    decoder, first, spared = Decoder(model, rule=rule), 0, 0.0
    for number, patch in enumerate(patches):
        chances = patch.outcomes().reshape(2, -1)
        syndromes = np.flatnonzero(chances.sum(axis=0))
        events = np.zeros((len(syndromes), model.num_detectors), bool)
        events[:, first : first + patch.detectors] = syndromes[:, None] >> np.arange(patch.detectors) & 1
        predicted = decoder.decode_batch(events)[:, number].astype(int)
        spared += math.log1p(-chances[1 - predicted, syndromes].sum())
        first += patch.detectors
    return -math.expm1(spared)


def chain(flips: list[float], erasure: float = 0) -> Patch:
    """A repetition code."""
    noise = np.array([(flip, 0, 0, erasure) for flip in flips], float)
    return Patch([[i, i + 1] for i in range(len(flips) - 1)], [0], noise)


def fork(short: list[float], long: list[float]) -> Patch:
    """Two repetition codes that share the first qubit of the short one, and so are one graph."""
    patch = chain(short + long)
    del patch.z_checks[len(short) - 1]
    patch.z_checks[0].append(len(short))
    return patch


def surface(rows: int, columns: int, noise: tuple[float, float, float]) -> Patch:
    """A rotated surface code, whose distance against X errors is its rows."""
    checks: tuple[list[list[int]], ...] = ([], [])
    for row in range(-1, rows):
        for column in range(-1, columns):
            is_x = (row + column) % 2
            corners = [(row + down, column + right) for down in (0, 1) for right in (0, 1)]
            qubits = [r * columns + c for r, c in corners if 0 <= r < rows and 0 <= c < columns]
            if len(qubits) == 4 or (len(qubits) == 2 and is_x == (row in (-1, rows - 1))):
                checks[is_x].append(qubits)
    return Patch(checks[0], list(range(columns)), np.array([(*noise, 0)] * (rows * columns)), checks[1])


def random_patch(random: np.random.Generator, rate: float) -> Patch:
    """Each of its ways to fail has very roughly this rate."""

    def flip(distance: int) -> float:
        return min((rate * 10 ** random.uniform(-1, 1)) ** (1 / ((distance + 1) // 2)) / 3, 0.1)

    kind = random.choice(["chain", "dead", "erased", "fork", "biased"])
    if kind == "erased":
        distance = int(random.integers(4, 9))
        unheralded = flip(distance) * random.choice([0, 0.03, 0.3, 1])
        patch = chain([unheralded] * distance, rate ** (1 / distance))
    elif kind == "fork":
        short, long = int(random.integers(3, 7)), int(random.integers(8, 13))
        patch = fork([flip(short)] * short, [flip(long + 1)] * long)
    elif kind == "biased":
        rows = int(random.integers(3, 6))
        p_x = flip(rows) / 3
        patch = surface(rows, 3, (p_x, p_x * random.integers(2), min(p_x * 10 ** random.uniform(0, 4), 0.15)))
    else:
        distance = int(random.integers(5, 16))
        patch = chain([flip(distance - 2 * (kind == "dead"))] * distance)
    patch.noise[:, :2] *= np.exp(random.choice([0, 0.7]) * random.normal(size=(len(patch.noise), 1)))
    patch.noise[:, :2] = np.minimum(patch.noise[:, :2], 0.3)
    if kind == "dead":
        patch.noise[random.choice(len(patch.noise), 2, replace=False), 0] = random.choice([0.05, 0.3, 0.5])
    patch.noise = np.vectorize(lambda p: float(f"{p:.3g}"))(patch.noise)
    return patch


def random_patches(seed: int) -> tuple[list[Patch], str]:
    """One to three, and a rule."""
    random = np.random.default_rng(seed)
    rate = 10 ** random.uniform(-12, -6)
    patches = [random_patch(random, rate) for _ in range(random.integers(1, 4))]
    return patches, str(
        random.choice(["correlated", "plain", "accurate", "ensemble"], p=[0.55, 0.2, 0.2, 0.05])
    )
