"""Programs: a device chooses each next block as it runs."""

import copy
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import stim
from numpy.typing import ArrayLike

from seamgrid import _core
from seamgrid._arrays import as_bytes
from seamgrid._core import Error
from seamgrid._device_stream import DeviceStream, blocks_when_full
from seamgrid._exact_text import exact_text
from seamgrid.circuits import error_model
from seamgrid.device import _IN_PROCESS, _Destination
from seamgrid.model import Model


class ProgramPosition(NamedTuple):
    """A use of a block. Both numbers start at 0."""

    shot: int
    block: int  #: Within the shot.


def _core_blocks(blocks: Mapping[str, stim.Circuit], after: Mapping[str, Iterable[str]]) -> list[_core.Block]:
    if not all(isinstance(circuit, stim.Circuit) for circuit in blocks.values()):
        raise TypeError("each block must be a stim.Circuit")
    followers = {name: [names] if isinstance(names, str) else list(names) for name, names in after.items()}
    return [
        _core.Block(name, exact_text(circuit), followers.get(name, [])) for name, circuit in blocks.items()
    ]


def _error_model_of(circuit: str) -> str:
    return str(error_model(stim.Circuit(circuit)))


class Program:
    """Blocks, compiled once for every order that they may come in. Any number of runs may share it."""

    def __init__(
        self,
        blocks: Mapping[str, stim.Circuit],
        *,
        after: Mapping[str, Iterable[str]],
        core: int | None = None,
        buffer: int | None = None,
    ) -> None:
        """
        Args:
            blocks: By name. The first starts each shot. Their `rec`s may reach into the blocks before.
            after: For each block, those that may follow it. One that has none ends a shot.
            core, buffer: As in `Cluster.open_producer`. A shorter core gives outcomes sooner.
        """
        if unknown := after.keys() - blocks.keys():
            raise Error(f"`after` names {min(unknown)!r}, which is no block")
        compiled = _core.Program(_core_blocks(blocks, after), _error_model_of)
        model = Model(compiled.model_to_run() if core is None or buffer is None else compiled.model())
        if core is not None or buffer is not None:
            model = model.with_window(core=core, buffer=buffer)
            compiled = compiled.with_windows_of(model._compiled)
        self._compiled = compiled
        self.num_observables = compiled.observable_count
        self.core = model.core
        self.buffer = model.buffer
        #: The most rounds that must be appended after a round before it can be corrected.
        self.lookahead = model.core + model.buffer + compiled.held_back - 1

    def with_noise(self, blocks: Mapping[str, stim.Circuit]) -> "Program":
        """The same program with other noise in some blocks. It can resume this one's streams."""
        return self._with(self._compiled.with_noise(_core_blocks(blocks, {}), _error_model_of))

    def open(self, *, rule: str | None = None) -> "ProgramRun":
        """Starts a run in this process. `Cluster.open_program` starts one on a cluster."""
        return ProgramRun(self, rule, _IN_PROCESS)

    def _with(self, compiled: _core.Program) -> "Program":
        changed = copy.copy(self)
        changed._compiled = compiled
        return changed


class ProgramRun(DeviceStream):
    """A device that runs a `Program`. Read its updates, or let `outcome` and `observable` read them."""

    _handle: _core.ProgramRun

    def __init__(self, program: Program, rule: str | None, to: _Destination) -> None:
        blocks = blocks_when_full(to.when_full)
        self._adopt(_core.ProgramRun(program._compiled, to.options(rule)), program.num_observables, blocks)
        self._first_program = program

    @property
    def program(self) -> Program:
        """With the noise that is in use."""
        return self._first_program._with(self._handle.program())

    @property
    def position(self) -> ProgramPosition:
        """Of the next block. On opening, that is where the stream ends."""
        return ProgramPosition(*self._handle.position())

    @property
    def acknowledged(self) -> ProgramPosition:
        """A run that opens the stream again will go on from here or later."""
        return ProgramPosition(*self._handle.acknowledged())

    def append(
        self,
        block: str,
        measurements: ArrayLike = (),
        *,
        sweep_bits: ArrayLike | None = None,
        at: tuple[int, int] | None = None,
    ) -> None:
        """Takes all the measurements of the next block. Otherwise it is as `Device.append_measurements`."""
        sweeps = None if sweep_bits is None else as_bytes(sweep_bits)
        self._appended(self._handle.append(block, as_bytes(measurements), sweeps, at, self._blocks))

    def set_noise(self, block: str | Program, circuit: stim.Circuit | None = None) -> None:
        """Decodes a block by the noise of `circuit`: in its next use, and in the windows under way.

        That takes about as long as compiling. To do that beforehand, give a `program.with_noise` instead.
        """
        program = block if isinstance(block, Program) else self.program.with_noise({block: circuit})
        self._handle.set_noise(program._compiled)

    def outcome(self, observable: int) -> bool | None:
        """That of the latest block which includes the observable, or None if it isn't final yet.

        It reads the updates that are ready, up to that one. If the shot failed or was sealed first, it
        raises `seamgrid.Error`.
        """
        while (value := self._outcome(observable)) is None and self.poll():
            pass
        return value

    async def observable(self, observable: int) -> bool:
        """Waits for `outcome`. That may take `program.lookahead` more rounds, so keep appending meanwhile."""

        def attempt() -> bool | None:
            self.outcome(observable)
            return self._outcome(observable)  # That may have taken the sign of a seal, which gives no update.

        if (value := self._outcome(observable)) is None and (
            value := await self._when_ready(attempt)
        ) is None:
            raise Error(f"the run was closed before observable {observable} was final")
        return value

    def _outcome(self, observable: int) -> bool | None:
        if not 0 <= observable < self.num_observables:
            raise Error(f"no block that this run has appended includes observable {observable}")
        # The update that Ctrl-C kept from a read is still to be read, if it is the one.
        if any(each[1] == observable for update in self._undelivered for each in update.outcomes()):
            return None
        return self._handle.outcome(observable)
