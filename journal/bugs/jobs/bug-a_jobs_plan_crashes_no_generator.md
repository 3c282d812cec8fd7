# A job's plan could crash every generator, or never end

**Found by:** `job_plan.fuzz.cc`, in its first minutes. It changes fields of a valid plan and bytes of its device, and then does what generators
and the lead would. `submit` writes no such plan, but any user can upload one.

**How it showed, and why:**

| In the plan | Effect |
|---|---|
| Metadata nested 100,000 deep | Copying it overflowed the stack. Every generator reads the plan, at each start. |
| A record or metadata without the keys that results need | Writing the result threw, so the run couldn't end, even when cancelled. |
| An infinite `shot_work` | A lease was cut into parts of no shots, and held its thread for ever. |
| `seconds` of minus infinity | An undefined conversion to a time. |

**Fix:** Reading a plan checks its JSON, its names and its time. Loading its devices checks `shot_work` against the model. Such a job fails.

**Test:** `JobPlan.IsRefusedIfItWouldCrashAGeneratorOrNeverEnd`.

**Cost:** Each point's metadata is parsed once more.

**Not checked:** A device's tables may draw far more errors than its model suggests, up to 2^24 a round, which would make its leases and batches slow.
