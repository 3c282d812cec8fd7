# Splitting took more than its user's share

**Found by:** two models that wrote none of the code, testing jobs and limits.

**How it showed:** Beside one user's long runs, another's timed job ended with none. A user who split got half of the cores from one of nine times her weight.

**Cause:** Splitting and counting each dealt all of a machine's cores, and a run was never taken back.

**Fix:** At each visit the lead shares a machine's cores among all users, for both kinds of work. A user's runs have their own threads, which rest so as to keep to her share.

**Option:** Dropping runs past the share would lose up to an hour of work each time that someone submits.

**Tests:** `WrongEstimates.*` and `test_long_runs_of_splitting_leave_another_user_a_share`. `SplitDealer.KeepsAUserWithinALimitOnCores` at first slowed its own runs, and so showed no limit being enforced.
Its runs now take all that the real `CoreBudget` lets them, within the same bounds. Each part of the limit was then taken out in turn:

| Taken out | The test that fails |
|---|---|
| The dealer's use of the limit | That one, at 14 times the limit |
| The budget's refusal | That one, at 1.8 times |
| `SplitWorkers` setting the budget | `test_a_generator_keeps_to_a_users_cores`, at 8 times a limit of 0.02 cores. Its case of 0.1 cores passed, since a busy host gave splitting under 0.2 anyway. That is why the smaller case was added. |

The script in `tests/bugs/replaced` has 770 rounds where its first form had 1,000, which are now refused. It was later seen to fail without the fix. We made the dealer give out a run only while the machine had a free core, as it once did.
Bob's job then had no estimate after 40 s. The control passed on that build, and the script passes on the real one. It also fails so on 0.3.0, which predates the fix. Each is one run, on four busy cores.

**Cost:** Slowed runs keep their memory, so a machine may hold more runs than it has cores. A share that a user's counting can't use isn't given to splitting.
