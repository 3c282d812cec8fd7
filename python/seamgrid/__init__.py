"""Seamgrid: a distributed union-find decoder for modular surface codes.

`Decoder` decodes in this process, with PyMatching's methods, and `Matching` is another name for it. `Cluster`
streams rounds through a running cluster. `seamgrid.sinter` has decoders for sinter, and `seamgrid.circuits`
builds modular circuits. `collect`, `estimate` and `Cluster.submit` run sweeps, and `analyze` fits
them. `Device` takes raw measurements as they come.
"""

from importlib import import_module
from typing import TYPE_CHECKING

_NAMES_BY_MODULE = {
    "_core": ("RULE_VERSION", "Error", "ShotSealed", "__version__"),
    "_device_stream": ("Outcome", "Update"),
    "analysis": ("Analysis", "analyze"),
    "cluster": ("Cluster",),
    "consumer": ("Consumer", "Correction", "Cursor", "Predictions"),
    "decoder": ("Decoder", "Matching"),
    "device": ("Device", "DevicePosition"),
    "model": ("ENDLESS", "Model", "ModelRounds", "Position"),
    "producer": ("BacklogFull", "Producer"),
    "program": ("Program", "ProgramPosition", "ProgramRun"),
    "sweeps": ("Estimate", "Job", "collect", "estimate"),
}

if TYPE_CHECKING:
    from seamgrid._core import RULE_VERSION as RULE_VERSION
    from seamgrid._core import Error as Error
    from seamgrid._core import ShotSealed as ShotSealed
    from seamgrid._core import __version__ as __version__
    from seamgrid._device_stream import Outcome as Outcome
    from seamgrid._device_stream import Update as Update
    from seamgrid.analysis import Analysis as Analysis
    from seamgrid.analysis import analyze as analyze
    from seamgrid.cluster import Cluster as Cluster
    from seamgrid.consumer import Consumer as Consumer
    from seamgrid.consumer import Correction as Correction
    from seamgrid.consumer import Cursor as Cursor
    from seamgrid.consumer import Predictions as Predictions
    from seamgrid.decoder import Decoder as Decoder
    from seamgrid.decoder import Matching as Matching
    from seamgrid.device import Device as Device
    from seamgrid.device import DevicePosition as DevicePosition
    from seamgrid.model import ENDLESS as ENDLESS
    from seamgrid.model import Model as Model
    from seamgrid.model import ModelRounds as ModelRounds
    from seamgrid.model import Position as Position
    from seamgrid.producer import BacklogFull as BacklogFull
    from seamgrid.producer import Producer as Producer
    from seamgrid.program import Program as Program
    from seamgrid.program import ProgramPosition as ProgramPosition
    from seamgrid.program import ProgramRun as ProgramRun
    from seamgrid.sweeps import Estimate as Estimate
    from seamgrid.sweeps import Job as Job
    from seamgrid.sweeps import collect as collect
    from seamgrid.sweeps import estimate as estimate
else:
    __all__ = [name for names in _NAMES_BY_MODULE.values() for name in names]

    # Names load on first use, so that starting the `seamgrid` program doesn't wait for NumPy and Stim.
    def __getattr__(name):
        for module, names in _NAMES_BY_MODULE.items():
            if name in names:
                return getattr(import_module(f"seamgrid.{module}"), name)
        raise AttributeError(f"module 'seamgrid' has no attribute {name!r}")

    def __dir__():
        return [*globals(), *__all__]
