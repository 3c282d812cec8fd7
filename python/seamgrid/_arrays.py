"""Conversions between users' arrays and the extension module's."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from seamgrid._core import Error, Packing


def _as_array(values: ArrayLike) -> NDArray[Any]:
    try:
        return np.asarray(values)
    except ValueError as error:
        raise Error(f"the values are no array: {error}") from None


def as_bytes(values: ArrayLike, *, dimensions: int | None = None) -> NDArray[np.uint8]:
    """The values as contiguous bytes. Booleans and bytes that already are contiguous aren't copied."""
    array = _as_array(values)
    if dimensions is not None and array.ndim != dimensions:
        expected = "one shot" if dimensions == 1 else "a row for each shot"
        raise Error(f"the array has shape {array.shape}, but should have {dimensions} dimensions: {expected}")
    if array.dtype.char in "?B":
        return np.ascontiguousarray(array).view(np.uint8)
    if array.dtype.kind not in "iuf" or not np.all((array >= 0) & (array <= 255) & (array % 1 == 0)):
        raise Error(f"the array holds {array.dtype} values that are neither bits nor bytes")
    return np.ascontiguousarray(array, dtype=np.uint8)


def for_stim(values: ArrayLike) -> NDArray[np.bool_ | np.uint8]:
    """Booleans, or bit-packed bytes. Stim misreads a true whose byte isn't 1."""
    array = _as_array(values)
    return array.view(np.uint8) != 0 if array.dtype == np.bool_ else array


def as_chances(values: ArrayLike, *, dimensions: int) -> NDArray[np.floating]:
    """The values as contiguous floats of 32 or 64 bits. Those that already are aren't copied."""
    array = _as_array(values)
    if array.dtype.kind not in "iuf":
        raise Error(f"the flip probabilities are {array.dtype} values, but should be numbers from 0 to 0.5")
    if array.ndim != dimensions:
        raise Error(
            f"the flip probabilities have shape {array.shape}, but should have {dimensions} dimensions"
        )
    return np.ascontiguousarray(array, dtype=np.float64 if array.dtype == np.float64 else np.float32)


def packing(*, bit_packed: bool) -> Packing:
    return Packing.EIGHT_BITS_A_BYTE if bit_packed else Packing.ONE_BIT_A_BYTE


def unpack(packed: NDArray[np.uint8], count: int) -> NDArray[np.uint8]:
    """The first `count` bits along the last axis."""
    return np.unpackbits(packed, axis=-1, count=count, bitorder="little")
