# Tests that the fixes changed

A model that wrote none of the code read each against the test that it replaces, at cecd3e5.

| Test | Its verdict |
|---|---|
| `FileDiskTest.ReportsAWriteThatFails` | As strict. A file takes the folder's place, since a removed folder is now made again. |
| The planted bug `kSkipFence` | As strict. It also strips tokens, since the rule for new owners had made it harmless. |
| The log simulator's readers | As strict. Only those whose copy has gone are dropped. |
| `takeover.test.cc` | Sound, with one expectation reversed on purpose: a stream that stays behind goes home once. |
| `channel.test.cc` | Sound, with one reversed on purpose: twelve repeats of a promise are left out. A changed incarnation isn't tested. |
| `rollbacks.test.cc`, `faults.testing.cc`, `faults/restores.py` | Stricter. |
| `test_gaps.py`, `model_rules.py` | Stricter. Their oracle changed with the product, so it checked 3,000 models' infinite gaps against Stim's search. |
| `simulated_units.testing.cc` | Kinder to the scheduler, but as `LocalUnits::cancel` is. |
| `test_version_1_cluster.py` | All its assertions are in `test_stored_clusters.py`. |
