# Loops got other models than their unrolled text

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** Two loops got other windows: with loops, the period was the loop with the most targets, and without, the run with
the most rounds. After that was fixed, its fuzzer still found a text in 1,000 that decoded otherwise. Comparing the compiled arrays instead showed 1,325 in
about 150,000, with five more causes.

| Cause | Fix |
|---|---|
| The period came from the largest loop. | The sampled rounds are folded as the unrolled text's would be. If that gives another folding that is no longer, the text is unrolled. |
| A loop that shifts no detectors gave each error once. But chances are summed in places, and errors over ½ are treated apart. | It is unrolled, within the limits. |
| A coordinate's values, and its phases, were counted with the loop cut short. | The omitted passes count. |
| A loop that moves detectors far in space makes 32-bit floats tie, which changes their order. | It is unrolled, unless floats hold its coordinates exactly. |
| Components that start in different passes and share errors get their parts in a pattern that two passes don't show. | The text is unrolled. |
| Rounding put a chance of ½ to flip an observable on either side. | A constant needs ½ + 10⁻⁹. |

**Test:** `tests/decode/test_phases.py`: `test_two_loops_compile_as_their_unrolled_text`, `test_an_odd_loop_decodes_as_its_unrolled_text` and
`test_a_stored_stream_of_an_odd_loop_resumes`. `tests/model_rules.py` now simply takes Stim's flattened text. None of those 150,000 texts differs now.
That is evidence and no proof, since the compiler still infers a loop's period from a sample.

**Cost:** Such a text is compiled up to three times, and `rounds_per_shot` now stretches its longest run. Such a model has another id,
so a sweep's points of it start afresh. Stored streams resume with their own model.

**Wrong at first:** Phases were weighed by the layers that meet the first steady pass. One of those may reach far back before the loop.
