"""Raw measurements in, and corrected observables out."""

import warnings
from typing import NamedTuple

import numpy as np
import stim
from numpy.typing import ArrayLike

from seamgrid import _core
from seamgrid._arrays import as_bytes, as_chances
from seamgrid._device_stream import DeviceStream, blocks_when_full
from seamgrid._exact_text import exact_text
from seamgrid._saving import is_worker
from seamgrid._shot_length import check_length_is_clear, needs_a_check_of_its_own, shot_length, wanted_rounds
from seamgrid.circuits import error_model
from seamgrid.model import Model
from seamgrid.producer import WhenFull


class DevicePosition(NamedTuple):
    """A measurement of a device. Both numbers start at 0."""

    shot: int
    measurement: int  #: Within the shot.


class _Destination(NamedTuple):
    """Where a device's rounds are decoded. By default, that is in this process."""

    client: _core.Client | None = None
    user: str = ""
    name: str = ""
    low_latency: bool = False
    when_full: WhenFull = "raise"
    is_same_program: bool = False
    drain: bool = False

    def options(self, rule: str | None) -> _core.DeviceOptions:
        refuses_ahead = self.when_full == "raise" and is_worker()
        return _core.DeviceOptions(
            self.client,
            _core.StreamName(self.user, self.name),
            rule,
            self.low_latency,
            refuses_ahead,
            self.is_same_program,
            self.drain,
        )


_IN_PROCESS = _Destination()


class Device(DeviceStream):
    """Decodes the shots of one circuit as their measurements come: here, or from `Cluster.open_device`."""

    _handle: _core.Device

    def __init__(
        self,
        circuit: stim.Circuit,
        *,
        dem: stim.DetectorErrorModel | Model | None = None,
        rule: str | None = None,
        rounds_per_shot: int | None = None,
        passes: int | None = None,
        core: int | None = None,
        buffer: int | None = None,
        soft_readout: bool = False,
        _to: _Destination = _IN_PROCESS,
    ) -> None:
        """
        Args:
            circuit: Says how measurements give detectors and observables.
            dem: The errors to decode by, if not the circuit's own. It has the same detectors and observables.
            rounds_per_shot: For shots of more or fewer rounds than the circuit's, or `ENDLESS`. It is refused
                if the circuit's rounds can be counted in two ways.
            passes: Instead of that: how often the circuit's REPEAT block runs.
            rule, core, buffer: As in `Cluster.open_producer`.
            soft_readout: Whether each piece comes with its `flip_probabilities` (docs/soft-input.md).
        """
        if not isinstance(circuit, stim.Circuit):
            raise TypeError(f"expected a stim.Circuit, but got {type(circuit).__name__}")
        blocks = blocks_when_full(_to.when_full)
        has_other_errors = dem is not None
        dem = error_model(circuit) if dem is None else dem
        if soft_readout and isinstance(dem, Model):
            raise _core.Error("soft readout needs probabilities, which a Model lacks: give the error model")
        model = dem if isinstance(dem, Model) else Model.from_detector_error_model(dem)
        if core is not None or buffer is not None:
            model = model.with_window(core=core, buffer=buffer)
        rounds = wanted_rounds(rounds_per_shot, passes, circuit, model)
        length = None if rounds is None else shot_length(rounds)
        if has_other_errors and rounds is not None and needs_a_check_of_its_own(dem, circuit, rounds):
            check_length_is_clear(_to.client, _core.StreamName(_to.user, _to.name), rounds, model)
        if length is not None:
            length.trusts_model = True  # It is the circuit's own, or has passed that check.
        if soft_readout and buffer:
            warnings.warn(
                f"results that stay leaked for about {buffer} rounds, the given buffer, may multiply the "
                "logical errors. Give only the core to get windows that outlast leaks",
                stacklevel=2,
            )
        handle = _core.Device(
            exact_text(circuit),
            model._compiled,
            _to.options(rule),
            length,
            str(dem) if soft_readout else None,
            keeps_windows=buffer is not None,
        )
        self._adopt(handle, model.num_observables, blocks)
        self.model = model

    @property
    def position(self) -> DevicePosition:
        """Of the next measurement. On opening, that is where the stream ends."""
        return DevicePosition(*self._handle.position())

    @property
    def acknowledged(self) -> DevicePosition:
        """A device that opens the stream again will go on from here or later."""
        return DevicePosition(*self._handle.acknowledged())

    def append_measurements(
        self,
        bits: ArrayLike,
        *,
        sweep_bits: ArrayLike | None = None,
        at: tuple[int, int] | None = None,
        flip_probabilities: ArrayLike | None = None,
    ) -> None:
        """Takes the next measurements, however many. They may run on into later shots.

        A call that raises `BacklogFull`, or `seamgrid.Error` for its input, has taken nothing.

        Args:
            bits: One for each measurement, in the circuit's order. Any rows must be shots or rounds.
            sweep_bits: A row for each shot whose first measurement is among `bits`. By default they are 0.
            at: The `position` that the piece belongs at. One that was lost or repeated is then noticed.
            flip_probabilities: Under soft readout, the chance that each of `bits` is wrong.
        """
        self._append(bits, sweep_bits, at, flip_probabilities, False)

    def end_shot(
        self,
        bits: ArrayLike = (),
        *,
        sweep_bits: ArrayLike | None = None,
        at: tuple[int, int] | None = None,
        flip_probabilities: ArrayLike | None = None,
    ) -> None:
        """The same, for just the rest of the shot, if there is any. That fixes an endless shot's length."""
        self._append(bits, sweep_bits, at, flip_probabilities, True)

    def _append(
        self,
        bits: ArrayLike,
        sweep_bits: ArrayLike | None,
        at: tuple[int, int] | None,
        flip_probabilities: ArrayLike | None,
        ends_shot: bool,
    ) -> None:
        piece, sweeps, chances = as_bytes(bits), None if sweep_bits is None else as_bytes(sweep_bits), None
        if flip_probabilities is not None:
            if (shape := np.shape(flip_probabilities)) != np.shape(bits):
                raise _core.Error(f"the flip probabilities have shape {shape}, and the bits {np.shape(bits)}")
            chances = as_chances(flip_probabilities, dimensions=len(shape)).astype(np.float32, copy=False)
        self._appended(self._handle.append(piece, sweeps, at, ends_shot, self._blocks, chances))
