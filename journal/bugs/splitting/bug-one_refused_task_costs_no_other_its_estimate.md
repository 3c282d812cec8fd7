# One refused task cost all others their estimates

**Found by** a model that wrote none of the code, testing clients and results. `estimate` finished three tasks, raised for a fourth without noise, and deleted its folder.

**Cause.** Any failed point ends the sweep with status 1, which Python took for the whole call's failure.

**Fix.** If only some points failed, and no correction was wrong or missing, each gets a warning that names its task. Its estimate is `None`. `collect` does the same.

**Test.** `test_a_task_that_splitting_refuses_costs_no_other_its_estimate`.

**Cost.** A program that caught the error must look for `None`.
