"""The extension module that src/python builds."""

import enum
import os

import numpy as np
from numpy.typing import NDArray

__version__: str
RULE_VERSION: int
RULES: list[str]
DEFAULT_RULE: str

class Error(ValueError): ...
class ShotSealed(Error): ...

class Packing(enum.Enum):
    ONE_BIT_A_BYTE = 0
    EIGHT_BITS_A_BYTE = 1

class Model:
    source_length: int
    observable_count: int
    tail: int
    core: int
    buffer: int
    def __init__(self, stored: bytes, /) -> None: ...
    def to_bytes(self) -> bytes: ...
    def allows_length(self, shot_length: int, /) -> bool: ...
    def first_detector(self, round: int, shot_length: int, /) -> int: ...
    def edge_observables(self, edges: NDArray[np.int64], shot_length: int, /) -> NDArray[np.uint8]: ...
    def with_windowing(self, core: int | None, buffer: int | None, /) -> Model: ...

def compile_model(dem: str, source_name: str, /) -> Model: ...
def compile_model_file(path: str | os.PathLike[str], /) -> Model: ...

class Engine:
    def __init__(
        self, model: Model, rule: str, cluster_file: str | os.PathLike[str] | None, finds_gaps: bool, /
    ) -> None: ...
    def predict(
        self, rows: NDArray[np.uint8], given: Packing, wanted: Packing, /
    ) -> tuple[NDArray[np.uint8], NDArray[np.float64]]: ...
    def predict_one(self, events: NDArray[np.uint8], /) -> NDArray[np.uint8]: ...
    def edges(self, rows: NDArray[np.uint8], given: Packing, /) -> list[NDArray[np.int64]]: ...

class StreamName:
    def __init__(self, user: str, name: str, /) -> None: ...

class Refusal:
    first_round: int
    bound: str
    retry_after: float

_Position = tuple[int, int, int]
_CorrectionFields = tuple[
    int, int, int, NDArray[np.int64], NDArray[np.int64], NDArray[np.uint8], bool, bool, int
]
_PredictionFields = tuple[NDArray[np.int64], NDArray[np.uint8], NDArray[np.bool_], NDArray[np.bool_]]

def save_all_streams() -> None: ...

class Client:
    def __init__(self, cluster_file: str | os.PathLike[str], /) -> None: ...
    def delete_stream(self, name: StreamName, /) -> None: ...
    def save(self, *, already_raising: bool) -> None: ...

class Producer:
    position: _Position
    next_detector: int
    rounds_per_shot: int
    lookahead: int
    acknowledged: int
    def __init__(
        self,
        client: Client,
        name: StreamName,
        model: Model,
        rule: str | None,
        background: bool,
        rounds_per_shot: int | None,
        blocks: bool,
        /,
    ) -> None: ...
    def append(self, events: NDArray[np.uint8], /) -> Refusal | None: ...
    def append_shots(self, rows: NDArray[np.uint8], packing: Packing, /) -> Refusal | None: ...
    def end_shot(self, events: NDArray[np.uint8], /) -> Refusal | None: ...
    def flush(self, timeout: float | None, /) -> bool: ...
    def seal(self, timeout: float | None, /, *, and_close: bool) -> bool: ...
    def save(self, *, already_raising: bool) -> None: ...

class Consumer:
    take: bool
    def __init__(self, client: Client, name: StreamName, finds_gaps: bool, /) -> None: ...
    def model(self) -> Model: ...
    def finished(self) -> bool: ...
    def saved(self) -> tuple[_Position, bytes]: ...
    def peek(
        self, timeout: float | None, /
    ) -> tuple[_CorrectionFields, _Position, bytes, NDArray[np.float64] | None] | None: ...
    def peek_shots(
        self, timeout: float | None, /
    ) -> tuple[_PredictionFields, _Position, bytes, NDArray[np.float64] | None] | None: ...
    def confirm(self, receipt: bytes, state: bytes, /) -> None: ...
    def flush(self, timeout: float | None, /) -> bool: ...
    def save(self, *, already_raising: bool) -> None: ...

class Estimate:
    value: float
    low: float
    high: float

class ErrorRate:
    flag: str
    per_shot: Estimate
    per_round: Estimate | None

def error_rate(
    shots: int, errors: int, observable_errors: list[int], rounds: int | None, observables: int, /
) -> ErrorRate: ...
