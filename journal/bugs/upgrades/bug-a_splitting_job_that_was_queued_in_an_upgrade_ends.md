# An earlier client's job of splitting never ended

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

`job show` and `job fetch` printed only `map::at`, and `job cancel` hung. [Giving old points successors](bug-an_upgraded_job_adds_to_no_earlier_estimate.md) caused it: the result looked up a point that its successor had replaced.
That is fixed, at no known cost. `test_an_earlier_client_gets_todays_splitting_and_its_limit` shows it.
