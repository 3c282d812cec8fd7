# A stream of a graph by its ratios gave a wrong prediction an infinite gap

**Found by:** the author of [the fix for other graphs](bug-a_graphs_infinite_gap_is_never_wrong.md).

**How it showed, and why:** A model of ratios had no place for rivals. Only the `Decoder` that held the graph knew that, and refused its gaps. A stream, or a decoder of the bare model, gave them without the rivals.

**Fix:** Such a model keeps its rivals, under version 7, and the search for gaps walks them. They change no edge. The refusal is gone, which had also caught default weights under `merge_strategy="independent"`.

**What was weighed:** A mark that made everyone refuse would have needed a new model too. Rivals under version 3 would look like damage to a node that isn't upgraded.

**Test:** `test_a_model_of_ratios_has_an_infinite_gap_just_if_no_errors_defeat_it`, against all sets of errors, and the script.

**Cost:** A cluster takes new streams of such graphs only once all its nodes are upgraded. Each thread that finds gaps keeps a copy of the arcs.
A stream that 0.3.0 stored keeps its model. Its bytes are those of the graph without the parallel edges, so nothing can mend its gaps.
