# `consumer.model` refuses some circuits' single rounds: not fixed

**Found by:** a model that wrote none of the code, testing the fixes to clients.

It takes perfect readout and no coordinates. It is the cost of [the fix for matrices](bug-a_consumers_model_streams_a_matrixs_syndromes.md).

**Why no look at the model can tell:** At 1% noise, the script's circuit compiles to the very bytes of a graph whose last two nodes are its boundary. We built both. After 30 rounds, two zeros end the circuit's shot, but start the graph's next.

**What was weighed:**
- Taking single rounds up to there would pass the script, but only put the refusal off to the shot's last round.
- Refusing events at those detectors would catch a shifted stream only after some wrong answers.
- Marking new graphs' models would change their ids, and leave stored streams as they were.
- Marking such circuits' models instead is sound, since a model without the mark would be refused as now. But it changes their ids, and so their sweeps' points, and nodes of earlier releases would need to know the mark. That is too much for a call that works when it is given the circuit.
- Undoing the fix brings back wrong answers, which is worse than an error that names its remedy.

The script is in `tests/bugs/open`.
