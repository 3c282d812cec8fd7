# Soft input added to readout noise that was written as another channel

**Found by:** a model that wrote none of the code, testing published circuits.

**How it showed:** One error model and the same shots gave 565 errors with `X_ERROR`, and 867 with `PAULI_CHANNEL_1`, with `E`, or with `X_ERROR(0)` after it.

**Cause:** Readout noise was told by the channel's name, and by what the text did to the qubit next.

**Fix:** A channel is a flip if each of its errors has just the traced effect of a wrong result. All four now give 565.
Of several flips, the sum would take a round's data noise for readout noise, the largest would too, and the last would take a small idle error for it. So the last counts if none is likelier, and otherwise the circuit is refused.
A depolarizing channel never counts, since Stim's own circuits have a gate's there.

**Test:** `test_a_flip_is_replaced_however_it_is_written`, `test_a_flip_is_replaced_whatever_idle_gates_follow_its_measurement` and `test_what_cant_be_soft_is_refused`.

**Cost:** Some circuits must now write `M(p)`.
