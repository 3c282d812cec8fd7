# Replacing a machine that never came left two awaited

**Found by:** a model that wrote none of the code, testing the fixes to the operator's tools.

One failure among the three running nodes then stalled a job. [The entry on awaited machines](bug-a_job_goes_on_while_two_machines_are_awaited.md) has the cause, the fix and the cost.
The test is `test_an_awaited_machine_goes_before_its_successor_is_awaited`, which wasn't seen to fail without the fix.
