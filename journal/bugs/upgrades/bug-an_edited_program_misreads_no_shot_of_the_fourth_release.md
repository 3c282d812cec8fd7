# An edited program misread the shots that 0.3.0 stored

**Found by:** the author of [the fix for newer streams](bug-an_edited_program_misreads_no_stored_shot.md).

**How it showed, and why:** One readout error at distance 3 gave a wrong observable. Those notes have no fingerprint, and were taken on trust.

**Fix:** A batch that ends in mid-shot has the converter's state, which does have one. It now speaks for the batches around it, and another program is refused.
If two programs both have unread rounds, refusing each would leave the stream unreadable. It then opens, and the other's shots are `failed`. That case has no test.

**Test:** The script.

**Cost:** None known.

**Left open at first:** If every unread batch ends with a shot, as short shots' do, nothing tells the program. Such a note holds blocks, slots and parities, and no measurements.
So two programs that read the logical bit from different qubits write the same bytes for shots with opposite answers. Refusing all such streams would lock out the right program too.
[Such streams now need the caller's word](bug-an_edited_program_misreads_no_whole_batch_of_the_fourth_release.md).
