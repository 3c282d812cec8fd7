"""Decoding whole shots, with PyMatching's methods."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Self

import numpy as np
import stim
from numpy.typing import ArrayLike, NDArray

from seamgrid import _core
from seamgrid._arrays import as_bytes, packing, unpack
from seamgrid.model import Model


def _choose_rule(rule: str | None, enable_correlations: bool | None) -> str:
    if enable_correlations is None:
        return _core.DEFAULT_RULE if rule is None else rule.lower()
    if rule is None:
        return "correlated" if enable_correlations else "plain"
    if enable_correlations == (rule.lower() == "plain"):
        raise _core.Error(
            f"rule={rule!r} contradicts enable_correlations={enable_correlations}; give only one"
        )
    return rule.lower()


class Decoder:
    """Decodes whole shots in this process, or on a cluster.

    `rule` is "plain", "correlated" (the default) or "accurate". `enable_correlations=False` picks "plain".

    Any number of threads may share one. They run in parallel, since decoding releases the GIL. Each method
    raises `seamgrid.Error`, a `ValueError`, for a shot that no errors of the model explain, and takes
    `enable_correlations` to override the rule that the decoder was made with.
    """

    def __init__(
        self,
        model: Model,
        *,
        rule: str | None = None,
        enable_correlations: bool | None = None,
        cluster_file: str | os.PathLike[str] | None = None,
    ) -> None:
        if not isinstance(model, Model):
            raise TypeError(
                f"expected a seamgrid.Model, but got {type(model).__name__}; use from_detector_error_model"
            )
        self.model = model
        self.rule = _choose_rule(rule, enable_correlations)
        self._cluster_file = cluster_file
        self._idle_engines: dict[str, list[_core.Engine]] = {}
        with self._engine(None):
            pass  # The first call to decode shouldn't pay for the tables.

    @classmethod
    def from_detector_error_model(
        cls,
        model: stim.DetectorErrorModel | str,
        *,
        rule: str | None = None,
        enable_correlations: bool | None = None,
    ) -> Self:
        return cls(Model.from_detector_error_model(model), rule=rule, enable_correlations=enable_correlations)

    @classmethod
    def from_detector_error_model_file(
        cls,
        dem_path: str | os.PathLike[str],
        *,
        rule: str | None = None,
        enable_correlations: bool | None = None,
    ) -> Self:
        return cls(
            Model.from_detector_error_model_file(dem_path), rule=rule, enable_correlations=enable_correlations
        )

    @classmethod
    def from_stim_circuit(
        cls, circuit: stim.Circuit, *, rule: str | None = None, enable_correlations: bool | None = None
    ) -> Self:
        return cls(Model.from_stim_circuit(circuit), rule=rule, enable_correlations=enable_correlations)

    @classmethod
    def from_stim_circuit_file(
        cls,
        stim_circuit_path: str | os.PathLike[str],
        *,
        rule: str | None = None,
        enable_correlations: bool | None = None,
    ) -> Self:
        circuit = stim.Circuit(Path(stim_circuit_path).read_text(encoding="utf-8-sig"))
        return cls.from_stim_circuit(circuit, rule=rule, enable_correlations=enable_correlations)

    @property
    def num_detectors(self) -> int:
        return self.model.num_detectors

    @property
    def num_fault_ids(self) -> int:
        """PyMatching's name for the number of observables."""
        return self.model.num_observables

    def decode(self, syndrome: ArrayLike, *, enable_correlations: bool | None = None) -> NDArray[np.uint8]:
        """The predicted observables of one shot, given a bit for each detector."""
        shots = as_bytes(syndrome, dimensions=1)[np.newaxis]
        return self.decode_batch(shots, enable_correlations=enable_correlations).reshape(-1)

    def decode_batch(
        self,
        shots: ArrayLike,
        *,
        bit_packed_shots: bool = False,
        bit_packed_predictions: bool = False,
        enable_correlations: bool | None = None,
    ) -> NDArray[np.uint8]:
        """A row of predicted observables for each row of detection events. Packed bits are little-endian."""
        rows = as_bytes(shots, dimensions=2)
        count = self.model.num_observables
        predictions = np.empty((len(rows), (count + 7) // 8), np.uint8)
        with self._engine(enable_correlations) as engine:
            engine.predict(rows, packing(bit_packed=bit_packed_shots), predictions)
        return predictions if bit_packed_predictions else unpack(predictions, count)

    def decode_to_edges_array(
        self, syndrome: ArrayLike, *, enable_correlations: bool | None = None
    ) -> NDArray[np.int64]:
        """One shot's correction, as sorted rows of two detectors. The second is -1 for the boundary."""
        with self._engine(enable_correlations) as engine:
            return engine.edges(as_bytes(syndrome, dimensions=1)[np.newaxis])

    @contextmanager
    def _engine(self, enable_correlations: bool | None) -> Iterator[_core.Engine]:
        """An engine that no other thread is using."""
        rule = self.rule
        if enable_correlations is not None and enable_correlations == (rule == "plain"):
            rule = _choose_rule(None, enable_correlations)
        idle = self._idle_engines.setdefault(rule, [])
        try:
            engine = idle.pop()
        except IndexError:
            engine = _core.Engine(self.model._compiled, rule, self._cluster_file)
        yield engine
        # After an exception it isn't kept, since a stream may have been left in mid-batch.
        idle.append(engine)

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_idle_engines": {}}


#: PyMatching's name for it, so that `import seamgrid as pymatching` works.
Matching = Decoder
