# Assertions that rested on a caller's care

**Found by:** a model that wrote none of the code, reading it. None of these was shown to fire.

**What was done:** Each was read against today's callers.

| Assertion | Why input can't reach it |
|---|---|
| A junction's defect has a depth | Validation ends with `check_windowing`, which requires a path to the boundary in every round that can be a junction. |
| The kernel's tables: an edge's next round, a backer's round and edge, and the order of edges' bits | `check_ends` and `check_backers_exist` require those of every uploaded model. Of 1.5 million randomly damaged models, 153,000 passed validation and were decoded, and none aborted. |
| `EventCutter`'s length | It throws an `Error` now. Its one caller of `cut_shots` refuses endless shots first. |
| A shot's bits in the splitter, the local engine and the sample writer | Their sizes come from the model. `BitRows` and `SampleReader` refuse other widths. |
| Whole shots in `predict_together` and `GapDecoder` | Their callers build the lists from whole shots of the model's length. |
| No append during a seal | `ProducerHandle` refuses every batch, a bare seal too, until the seal is acknowledged. |
| `Writer::offer` and `CursorWriter::save` are open | Their callers test that on the same thread, just before. |
| The log's cluster doesn't change | A node that finds another identity marks its directory and halts. |
| OpenSSL has memory for a session | That is no input. |
| A recovery's base is above every copy | **It can be reached,** by a node that arrives in mid-recovery with a later recovery's catalog. It is an `Error` now, which says to run `recover` again. |

**Test:** `KernelTest.MatchesTheReferenceOnDamagedModelsThatStillPassValidation` covers the models. The rest is by reading alone.
