# Python's stats got fits that their directory was refused

**Found by** a model that wrote none of the code, by giving `seamgrid.analyze` first what `collect` returned, and then the same sweep's directory.

| Tasks | From the stats | From the directory |
|---|---|---|
| Shots of 9, 5 and 5 rounds at d = 3, 5 and 7, with no `rounds` | Λ = 4.18 | No fit |
| A key `modules` of `"1x2"` | Λ = 1.85 | Λ = 3.42 |
| 300 observables | The rate per round of one observable | Only a range, near saturation |

**Cause.** Those rows carry their task's own metadata, without `file`, `user` and `observables`. So they passed for sinter's, which go by their metadata alone.

**Fix.** Their `custom_counts` already had the shot's length, which now also marks them as a file's. Past 256 observables they gain the count `observables:N`. Adding the keys to their metadata would break the promise that it is the task's own.

**Beside it.** A job's task that had a `circuit_path` started again from no shots if a file of the same name joined or left the call. `extend` now reads the names that the job's runs gave it.

**What held.** On synthetic shots of 3d+2, 2d+1, d−1 and d rounds, 153 of 160 intervals covered the threshold, and 157 of 160 covered Λ. Jobs that were extended with the same seed, while queued, and through two kills had a sweep's exact counts.

**Tests.** In `test_analysis_in_python.py`, and `test_files_of_one_name_go_on_in_a_job_however_they_are_grouped`.
