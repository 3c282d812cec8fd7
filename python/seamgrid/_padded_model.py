"""The model of a graph whose last nodes stand for the boundary."""

from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from seamgrid import _core
from seamgrid._arrays import unpack
from seamgrid.model import Model


class PaddedModel(Model):
    """Those nodes are detectors without edges. Shots may leave them out, as they may for the decoder."""

    def __init__(self, compiled: _core.Model, padding: int = 0) -> None:
        super().__init__(compiled)
        self._padding = padding

    def with_window(self, *, core: int | None = None, buffer: int | None = None) -> Self:
        return type(self)(super().with_window(core=core, buffer=buffer)._compiled, self._padding)

    def check_is_shots(self, events: NDArray[np.uint8], next_detector: int) -> None:
        """In any other piece, nothing says whether those nodes are there."""
        width = self.num_detectors
        if events.size and (next_detector or not width - self._padding <= events.shape[-1] <= width):
            raise _core.Error(
                f"this graph has {width - self._padding} detectors before its last boundary nodes, so append "
                "a row of that many for each whole shot. For other pieces, make it with "
                "`use_virtual_boundary_node=True` or `add_boundary_edge`, or give its error model"
            )

    def padded(self, shots: NDArray[np.uint8], *, bit_packed: bool) -> NDArray[np.uint8]:
        """With a 0 for each of those nodes. Rows that aren't shots are left as they are."""
        least, most, bits = self.num_detectors - self._padding, self.num_detectors, 8 if bit_packed else 1
        if not least <= bits * shots.shape[-1] < most + bits:
            return shots
        events = np.zeros((*shots.shape[:-1], most), np.uint8)
        events[..., :least] = unpack(shots, least) if bit_packed else shots[..., :least]
        return np.packbits(events, axis=-1, bitorder="little") if bit_packed else events

    def __getstate__(self) -> Any:
        return super().__getstate__(), self._padding

    def __setstate__(self, stored: Any) -> None:
        super().__setstate__(stored[0])
        self._padding = stored[1]


def model_of_stream(compiled: _core.Model) -> Model:
    """A stream doesn't keep the graph that its model came from, so its edges must tell."""
    padding = compiled.last_bare_detectors()
    return PaddedModel(compiled, padding) if padding else Model(compiled)
