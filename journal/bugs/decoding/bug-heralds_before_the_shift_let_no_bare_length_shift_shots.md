# Early heralds let a bare length shift shots

**Found by:** a model that wrote none of the code, testing the refusal of doubtful lengths. 0.3.0 has it too.

**How it showed.** The loop declares a herald before its `SHIFT_COORDS`, and the readout has the last pass's time. `rounds_per_shot=40` was taken, and every shot was shifted.

**Cause.** The last pass's heralds belong to the layer before. So the model's last round had fewer detectors than [the check for a joined round](bug-one_pass_fewer_shifts_no_shot.md) expected.
Generated circuits showed the mirror image. If nothing precedes the loop and the readout has a time of its own, the first heralds are a round by themselves, and the model has one too many.

**Fix.** A bare number is refused if the last layer holds all of the last pass's checks, unless a first round of heralds makes up for that. It is also refused if the first round and the layer before the readout are the two pieces of one pass.

| Of 6,000 generated repetition codes, those whose bare length was taken | Now refused | Still taken |
|---|---|---|
| The model has the circuit's rounds | 0 | 3,897 |
| It has one fewer | 349 | 35 |
| It has one more | 221 | 384 |

They vary the order of heralds, checks and shift, the head and the readout. Stim's circuits, the built-in ones and 150 other surface codes are taken as before.

**What failed.** Two first versions refused 35 and 59 right lengths, by taking a perfect first round for heralds or the reverse. A rule for heralds at the very end proved idle, since an edge then skips their time, which so is no time.

A second tester showed that the rule for pieces refused right lengths if the last round is written after the loop and shares the readout's time. So it now holds only if no more than a readout follows the loop.
Of 6,000 of that tester's circuits, 430 that were shifted are refused. So are 2 of the 2,986 right ones, whose heralds have a chance of 0.

**Tests.** The script, `a_last_round_after_the_loop_keeps_its_bare_length`, and `test_early_heralds_and_a_perfect_last_round_shift_no_shot`.

**Cost.** A bare number that counted such a model's own rounds is refused too, unless the stream has that length.

## What remains

Nothing now: [a list of what has one meaning](../../decisions/shot-lengths.md) replaced these rules, and both scripts below pass. This is what remained in 0.4.0.

Of the 419 that are still taken, 250 have one check or a perfect readout, where a lone check looks like a herald. The others have a layer outside the loop's passes: first heralds with a time of their own, or a piece of a pass after a whole first round. Like a perfect closing round, that is a round for one user and none for another,
and the manual says that the number counts the model's rounds. So a refusal would stop right programs.
`tests/bugs/fixed/a_layer_before_the_loop_lets_no_bare_length_shift_shots.py` shows it.

A last round that is written after the loop and shares the readout's time is lost too, as `a_last_round_after_the_loop_lets_no_bare_length_shift_shots` there shows. By its detectors it is a large readout, which right programs have.
In all, 836 of that tester's 6,000 circuits, which vary such things on purpose, still shift. Only refusing every bare number would end that, and would stop every program that gives one rightly.
