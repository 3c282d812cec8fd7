# Wrong rows stayed current after a rerun

**Found by** a model that wrote none of the code, testing upgrades. After the rerun that the changelog asks for, a file had two current rows, with 604 and 1,212 errors, and no fit.

**Cause.** A point could replace one earlier id, and each of the two ways to build that id knew the labels of only one release. The cache also kept just one of a model's former editions.

**Fix.** A point replaces every pairing of its models and its noises, with and without the length in its label. A pairing that no release had matches nothing, so nobody need keep a table of which did.
A job's plan has room for one id, so the client gives it the newest that the job has.

**Test.** `test_a_rerun_supersedes_what_was_counted_otherwise` runs each kind of changed circuit under each earlier release that could.

**Cost.** The cache holds all former models of the few circuits that have several. No format changed.
