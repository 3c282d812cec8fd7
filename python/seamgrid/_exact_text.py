"""Stim prints a circuit's probabilities to six digits. This prints them whole."""

from contextlib import suppress

import stim


def exact_text(circuit: stim.Circuit) -> str:
    text = str(circuit)
    with suppress(ValueError):  # Rounding may lift a channel's sum over 1.
        if stim.Circuit(text) == circuit:
            return text
    return "\n".join(map(_line, circuit.without_tags()))


def _line(step: stim.CircuitInstruction | stim.CircuitRepeatBlock) -> str:
    if isinstance(step, stim.CircuitRepeatBlock):
        return f"REPEAT {step.repeat_count} {{\n{exact_text(step.body_copy())}\n}}"
    arguments = ", ".join(map(repr, step.gate_args_copy()))
    return f"{step.name}({arguments}){str(step).partition(')')[2]}" if arguments else str(step)
