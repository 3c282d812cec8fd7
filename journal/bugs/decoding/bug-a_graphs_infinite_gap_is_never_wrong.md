# A graph's wrong predictions had an infinite gap

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** [Rivals](bug-an_infinite_gap_is_never_wrong.md) were kept only for error models. A check matrix, an edited decoder and merged boundary nodes kept one set of fault ids for each edge. 981 of 10,000 shots of the [[4, 2, 2]] code were wrong and sure.

**Fix:** An edge keeps the fault ids and weights of those that it was merged with. Each of its errors is written in parts, one for each set, whose rates add up to the edge's. So the compiler finds the same edges, and their rivals.
A model of ratios has no place for rivals, so `Decoder` refuses the gaps of such a graph.

**Test:** The last three tests of `tests/decode/test_python_graphs.py`, seen failing without the fix.

**Cost:** Such a graph is compiled twice, so that stored streams resume. A rival as light as its edge counts as half as likely, as in an error model.

Models of ratios [got rivals later](bug-a_stream_of_ratios_gives_no_wrong_infinite_gap.md), which ended that refusal.
