"""The streaming client."""

import copy
import json
import os
import warnings
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, get_args

import stim

from seamgrid import _core
from seamgrid._core import Error
from seamgrid._padded_model import PaddedModel
from seamgrid._program import run_program
from seamgrid._saving import SavedOnLeaving, is_worker, save_at_exit
from seamgrid._shot_length import check_length_is_clear, wanted_rounds
from seamgrid.consumer import Consumer
from seamgrid.device import Device, _Destination
from seamgrid.model import ENDLESS, Model
from seamgrid.producer import Producer, WhenFull
from seamgrid.program import Program, ProgramRun

if TYPE_CHECKING:
    from seamgrid._tasks import Work
    from seamgrid.sweeps import Job


class Cluster(SavedOnLeaving):
    """Connections to a running cluster, shared by any number of streams and threads.

    Streams belong to the user that the cluster file names. An administrator may give another `user`.
    In a forked child it connects again, while its producers and consumers stay with the parent.
    """

    _handle: _core.Client

    def __init__(self, cluster_file: str | os.PathLike[str]) -> None:
        self._handle = _core.Client(cluster_file)
        self._file = Path(cluster_file).absolute()

    def open_producer(
        self,
        name: str,
        source: Model | stim.DetectorErrorModel | stim.Circuit,
        *,
        rule: str | None = None,
        rounds_per_shot: int | None = None,
        passes: int | None = None,
        core: int | None = None,
        buffer: int | None = None,
        when_full: WhenFull = "block",
        background: bool = False,
        low_latency: bool = False,
        substreams: int | None = None,
        user: str = "",
    ) -> Producer:
        """Creates a stream, or resumes it if it exists with the same model, window and rule.

        Any earlier producer of the stream is fenced off.

        Args:
            source: What is decoded. Raw measurements need a circuit.
            rule: By default the stream's own, or the default rule for a new stream.
            rounds_per_shot: By default the source's, or that of the shot under way. If the source's rounds
                repeat, it may be another, or `ENDLESS`. It is refused if they can be counted in two ways.
            passes: Instead of that, for a circuit: how often its REPEAT block runs.
            core: The rounds that each window corrects. Fewer cut the delay, and cost more work: unless
                it is given too, the buffer grows to keep the accuracy.
            buffer: The rounds read on either side of a core. Fewer cut the delay, and cost accuracy.
            when_full: Whether appending waits or raises `BacklogFull` while the cluster refuses rounds.
            background: The stream has no clock to keep up with, and yields to those that have.
            low_latency: For a new stream: its clients and nodes spend CPU time to answer soon.
            substreams: Stripes the stream over so many machines, with the same corrections. By default the
                stream's own, or 1. Each producer of a striped stream starts a new shot.
        """
        if when_full not in get_args(WhenFull):
            raise Error(f"when_full is {when_full!r}; expected 'block' or 'raise'")
        if substreams is not None and not 1 <= substreams <= 64:
            raise Error(f"substreams is {substreams}; expected 1 to 64")
        circuit = source.copy() if isinstance(source, stim.Circuit) else None
        if isinstance(source, Model):
            model = source
        else:
            model = (
                Model.from_detector_error_model(source)
                if circuit is None
                else Model.from_stim_circuit(circuit)
            )
        if core is not None or buffer is not None:
            model = model.with_window(core=core, buffer=buffer)
        rounds_per_shot = wanted_rounds(rounds_per_shot, passes, source, model)
        length = model.rounds if rounds_per_shot is None else rounds_per_shot
        if not model.allows_length(length):
            shots = "endless shots" if length == ENDLESS else f"shots of {length} rounds"
            raise Error(
                f"a model made for {model.rounds} rounds doesn't allow {shots}; see `seamgrid inspect`"
            )
        if rounds_per_shot is not None:
            check_length_is_clear(self._handle, _core.StreamName(user, name), length, model)
        if isinstance(model, PaddedModel) and length != model.rounds:
            # An earlier release may have stored such a stream, whose producer sends those nodes itself.
            if not self._handle.has_stream(_core.StreamName(user, name)):
                raise Error(
                    "a graph that ends in boundary nodes has shots of one length. For others, make it with "
                    "`use_virtual_boundary_node=True` or `add_boundary_edge`"
                )
            model = Model(model._compiled)
        save_at_exit()
        opened = _core.Producer(
            self._handle,
            _core.StreamName(user, name),
            model._compiled,
            rule,
            background,
            rounds_per_shot,
            blocks=when_full == "block",
            saves_each_call=is_worker(),
            measurements=circuit.num_measurements if circuit is not None and length == model.rounds else 0,
            low_latency=low_latency,
            substreams=substreams,
        )
        stored = copy.copy(model)
        stored._compiled = opened.model()
        return Producer(opened, stored, circuit)

    def open_consumer(
        self, name: str, *, user: str = "", gaps: bool = False, cursor_by_python: bool = False
    ) -> Consumer:
        """Starts to read a stream from its saved cursor. Any earlier consumer of it is fenced off.

        With `gaps`, this process also finds the confidence in each shot's prediction (docs/gap.md).
        `cursor_by_python` is your word that Python, and no C++ program, saved an earlier release's cursor.
        """
        save_at_exit()
        opened = _core.Consumer(self._handle, _core.StreamName(user, name), gaps, cursor_by_python)
        if opened.doubts_cursor:
            warnings.warn(
                f'stream "{name}": the shot under way is marked as failed, since nothing shows which '
                "program of an earlier release saved its cursor. If it was Python, open it with "
                "`cursor_by_python=True` before you confirm anything",
                stacklevel=2,
            )
        return Consumer(opened)

    def open_device(
        self,
        name: str,
        circuit: stim.Circuit,
        *,
        dem: stim.DetectorErrorModel | Model | None = None,
        rule: str | None = None,
        rounds_per_shot: int | None = None,
        passes: int | None = None,
        core: int | None = None,
        buffer: int | None = None,
        soft_readout: bool = False,
        when_full: WhenFull = "block",
        low_latency: bool = False,
        user: str = "",
        drain: bool = False,
    ) -> Device:
        """Creates or resumes a stream, as both its producer and its consumer. Earlier ones are fenced off.

        The arguments are those of `Device` and of `open_producer`. With `drain`, a circuit that soft readout
        now refuses opens the stream that an earlier release stored, only to read, seal and close it.
        """
        to = _Destination(self._handle, user, name, low_latency, when_full, drain=drain)
        return Device(
            circuit,
            dem=dem,
            rule=rule,
            rounds_per_shot=rounds_per_shot,
            passes=passes,
            core=core,
            buffer=buffer,
            soft_readout=soft_readout,
            _to=to,
        )

    def open_program(
        self,
        name: str,
        program: Program,
        *,
        rule: str | None = None,
        when_full: WhenFull = "block",
        low_latency: bool = False,
        user: str = "",
        is_same_program: bool = False,
    ) -> ProgramRun:
        """As `open_device`, for a device that names each block as it runs.

        `is_same_program` is your word that this very program wrote the unread shots that 0.3.0 stored.
        """
        to = _Destination(self._handle, user, name, low_latency, when_full, is_same_program)
        return ProgramRun(program, rule, to)

    def delete_stream(self, name: str, *, user: str = "") -> None:
        """Discards a stream, unread rounds included. Does nothing if there is none."""
        self._handle.delete_stream(_core.StreamName(user, name))

    def submit(
        self,
        tasks: "Work",
        *,
        name: str | None = None,
        max_shots: int | None = None,
        max_errors: int | None = None,
        max_relative_error: float | None = None,
        trust_rounds: bool = False,
        estimator: str | None = None,
        decoders: Iterable[str] | None = None,
        seconds: float | None = None,
        seed: int | None = None,
        save_failures: int | None = None,
    ) -> "Job":
        """Hands the sweep of `seamgrid.collect` to the cluster, or with "splitting" that of `estimate`."""
        from seamgrid.sweeps import Job  # Streams needn't wait for sinter to load.

        keys = {"max_shots": max_shots, "max_errors": max_errors, "max_relative_error": max_relative_error}
        flags = {"seconds": seconds, "seed": seed, "save_failures": save_failures}
        return Job._submit(
            self._file,
            tasks,
            flags,
            workload_name=name,
            trust_rounds=trust_rounds,
            estimator=estimator,
            decoders=decoders,
            **keys,
        )

    def jobs(self) -> list["Job"]:
        """Those that `seamgrid job list` shows, in its order."""
        listed = json.loads(run_program("job", "list", cluster=self._file, json=True))
        return [self.job(each["id"]) for each in listed]

    def job(self, id: str) -> "Job":
        """One that was submitted earlier."""
        from seamgrid.sweeps import Job

        return Job(self._file, id)
