"""Decoders for sinter.

    sinter collect --circuits *.stim --decoders seamgrid-correlated-8 \\
        --custom_decoders_module_function seamgrid.sinter:decoders ...
"""

import os
from dataclasses import dataclass
from itertools import product
from pathlib import Path

import numpy as np
import sinter
import stim
from numpy.typing import NDArray

from seamgrid._core import RULE_VERSION, RULES, Error, deciding_version
from seamgrid.decoder import Decoder
from seamgrid.model import Model

__all__ = ["SinterDecoder", "decoders"]

# The names that releases have offered, apart from the newest, which takes any model.
_FORMER_VERSIONS = (RULE_VERSION, 6)
_NEWEST_VERSION = 8


@dataclass
class _Compiled(sinter.CompiledDecoder):  # type: ignore[misc]
    decoder: Decoder

    def decode_shots_bit_packed(
        self, *, bit_packed_detection_event_data: NDArray[np.uint8]
    ) -> NDArray[np.uint8]:
        return self.decoder.decode_batch(
            bit_packed_detection_event_data, bit_packed_shots=True, bit_packed_predictions=True
        )


@dataclass(frozen=True, kw_only=True)
class SinterDecoder(sinter.Decoder):  # type: ignore[misc]
    """Decodes in sinter's workers or, given a cluster file, on that cluster."""

    rule: str | None = None
    enable_correlations: bool | None = None
    cluster_file: Path | None = None

    def compile_decoder_for_dem(self, *, dem: stim.DetectorErrorModel) -> sinter.CompiledDecoder:
        model = Model.from_detector_error_model(dem)
        return _Compiled(
            Decoder(
                model,
                rule=self.rule,
                enable_correlations=self.enable_correlations,
                cluster_file=self.cluster_file,
            )
        )


@dataclass(frozen=True, kw_only=True)
class _UnderFormerName(SinterDecoder):
    """Adds to rows of an earlier name, but only where every release that had it gives the same counts."""

    version: int

    def compile_decoder_for_dem(self, *, dem: stim.DetectorErrorModel) -> sinter.CompiledDecoder:
        compiled = super().compile_decoder_for_dem(dem=dem)
        if deciding_version(compiled.decoder.rule, compiled.decoder.model._compiled) > self.version:
            raise Error(
                "this rule now decodes this model better than earlier rows may show, and sinter would add "
                f"them up; end its name in -{_NEWEST_VERSION}, not -{self.version}"
            )
        return compiled


def decoders(cluster_file: str | os.PathLike[str] | None = None) -> dict[str, sinter.Decoder]:
    """`seamgrid-correlated-8` and its like for the other rules, for sinter's `custom_decoders`.

    With a cluster file, given here or in $SEAMGRID_CLUSTER, there are also `seamgrid-cluster-correlated-8`
    and its like. The names hold the rule and its version, because sinter adds up results of the same name.
    """
    places: dict[str, Path | None] = {"seamgrid": None}
    if cluster_file := cluster_file or os.environ.get("SEAMGRID_CLUSTER"):
        places["seamgrid-cluster"] = Path(cluster_file).resolve(strict=True)
    named: dict[str, sinter.Decoder] = {}
    for (prefix, place), rule in product(places.items(), RULES):
        for version in _FORMER_VERSIONS:
            named[f"{prefix}-{rule}-{version}"] = _UnderFormerName(
                rule=rule, cluster_file=place, version=version
            )
        named[f"{prefix}-{rule}-{_NEWEST_VERSION}"] = SinterDecoder(rule=rule, cluster_file=place)
    return named
