# Version 6 of the model

## The problem

Three fixes change what a node makes of the same rounds: [far backers](../bugs/decoding/bug-ensemble_sees_heralds_that_come_last.md), [shifted offers](../bugs/devices/bug-soft_readout_suits_a_honeycomb_code.md) and [windows for leaks](../bugs/devices/bug-windows_suit_leaked_measurements.md).
A stored stream must keep its edges, and replicas of two releases must agree on them.

## Options

| Option | Verdict |
|---|---|
| Change the rules under versions 2, 4 and 5 | Unsafe. Two releases would give one stream different edges. |
| Give every new model version 6 | Not built. Every sweep's points would get new ids, and a cluster in an upgrade would take no new stream. |
| A new number for `ensemble` | Not built. It would do the same to all of that rule's results, and does nothing for soft input. |
| **Version 6 only for a model that needs a fix** | Chosen. Its header says which hold, and its arrays are as before. |

The model that c689fd7a compiled is the new one's `former`, so the same circuit resumes a stored stream. A device then follows the stream's model, and sends no items that it lacks.
Such a stream keeps its old windows and offers, and so their errors. Which edges a result shifts is the device's choice and is saved with each round, so those fixes need no version, and reach stored streams' new rounds.

`tests/upgrades/test_revised_models.py` has c689fd7a's models, and lets that release leave devices in mid-shot.
