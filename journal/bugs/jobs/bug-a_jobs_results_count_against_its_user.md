# Jobs' results counted against no limit

**Found by:** a model that wrote none of the code, testing limits.

**How it showed:** With `--model_mib 4`, a job of 500 points and 30 extensions held 26 MiB on every node, and could go on.

**Cause:** Results were taken to be small. But each has the points of all earlier runs.

**Fix:** They count. A run that has yet to end counts its job's last result and four times the plans since, so that runs can't be queued past the limit. A result that turns out larger is still saved.

**Test:** `JobPlans.ResultsCountAgainstTheLimitOnModels`.

**Cost:** A user may have to delete ended jobs to submit more.
