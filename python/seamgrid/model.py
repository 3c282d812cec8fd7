"""Compiled models, and places in a stream."""

import os
from dataclasses import dataclass
from typing import Self

import numpy as np
import stim
from numpy.typing import ArrayLike, NDArray

from seamgrid import _core
from seamgrid.circuits import error_model

#: The length of a shot that ends whenever its producer says so.
ENDLESS = 0


class ModelRounds(int):
    """A `rounds_per_shot` that is known to count a model's rounds, and not a circuit's."""

    detectors: int | None = None  #: In that model's shots.


class Model:
    """A decoding graph, folded so that its size doesn't depend on the number of rounds. It can be pickled."""

    #: The one that it was compiled from, which tells what a round is. A pickle leaves it out.
    _circuit: stim.Circuit | None = None

    def __init__(self, compiled: _core.Model) -> None:
        self._compiled = compiled

    @classmethod
    def from_detector_error_model(cls, model: stim.DetectorErrorModel | str) -> Self:
        """Compiles a model, or its text. Its errors must be decomposed into graph-like pieces."""
        if not isinstance(model, stim.DetectorErrorModel | str):
            raise TypeError(f"expected a stim.DetectorErrorModel or its text, but got {type(model).__name__}")
        return cls(_core.compile_model(str(model), "the detector error model"))

    @classmethod
    def from_detector_error_model_file(cls, path: str | os.PathLike[str]) -> Self:
        return cls(_core.compile_model_file(path))

    @classmethod
    def from_stim_circuit(cls, circuit: stim.Circuit) -> Self:
        model = cls.from_detector_error_model(error_model(circuit))
        model._circuit = circuit.copy()
        return model

    @property
    def rounds(self) -> int:
        """The length of the shots that it was compiled for."""
        rounds = ModelRounds(self._compiled.source_length)
        rounds.detectors = self._compiled.first_detector(rounds, rounds)
        return rounds

    @property
    def num_detectors(self) -> int:
        return self.first_detector(self.rounds)

    @property
    def num_observables(self) -> int:
        return self._compiled.observable_count

    @property
    def core(self) -> int:
        """The rounds that each window corrects, or 0 if shots are decoded whole."""
        return self._compiled.core

    @property
    def buffer(self) -> int:
        """The rounds that each window reads on either side of its core."""
        return self._compiled.buffer

    def with_window(self, *, core: int | None = None, buffer: int | None = None) -> Self:
        """The same graph with other windows. A core of 0 decodes shots whole.

        If only a shorter core is given, the buffer grows with it, so that the windows stay as accurate.
        A buffer that may be too short for that gives a `UserWarning`.
        """
        if not all(size is None or 0 <= size < 2**32 for size in (core, buffer)):
            raise _core.Error(f"a core of {core} rounds with a buffer of {buffer} is no window")
        model = type(self)(self._compiled.with_windowing(core, buffer))
        model._circuit = self._circuit
        return model

    def allows_length(self, rounds: int) -> bool:
        """Whether a stream's shots may have this many rounds, or be `ENDLESS`."""
        return 0 <= rounds < 2**64 and self._compiled.allows_length(rounds)

    def first_detector(self, round: int, *, rounds_per_shot: int | None = None) -> int:
        """The number of a round's first detector in its shot. The round after the last gives the total."""
        return self._compiled.first_detector(
            round, self.rounds if rounds_per_shot is None else rounds_per_shot
        )

    def edge_observables(self, edges: ArrayLike, *, rounds_per_shot: int | None = None) -> NDArray[np.uint8]:
        """A row of the observables that each edge flips. An edge is two detectors, or one and -1."""
        pairs = np.ascontiguousarray(edges, np.int64).reshape(-1, 2)
        return self._compiled.edge_observables(
            pairs, self.rounds if rounds_per_shot is None else rounds_per_shot
        )

    def __getstate__(self) -> bytes:
        return self._compiled.to_bytes()

    def __setstate__(self, stored: bytes) -> None:
        self._compiled = _core.Model(stored)

    def __repr__(self) -> str:
        return (
            f"<seamgrid.Model of {self.rounds} rounds, {self.num_detectors} detectors and "
            f"{self.num_observables} observables, core {self.core}, buffer {self.buffer}>"
        )


@dataclass(frozen=True, order=True)
class Position:
    """A round of a stream. All three numbers start at 0."""

    shot: int
    round: int  #: Within the shot.
    stream_round: int  #: Counted over all shots.
