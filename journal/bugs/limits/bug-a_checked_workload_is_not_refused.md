# `--check` passed a workload whose models were refused

**Found by:** a model that wrote none of the code, testing sweeps and their analysis.

**How it showed:** With `--model_mib 1`, the check passed and the run was refused.

**Cause:** Only the number of streams was compared.

**Fix:** The models that are open at once are compared too, and with `replicas` their least share on a node.

**Test:** `test_check_compares_the_models_with_the_users_limit`.

**Cost:** None known. No round's path is touched.
