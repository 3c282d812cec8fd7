# A compared rule's rows don't add to its own

**Open.** **Found by** a model that wrote none of the code, testing clients and figures. c689fd7a has it too.

**How it shows.** `collect` runs `plain` beside `correlated` in one call, and alone in the next. The rows have two `strong_id`s, so `analyze` fits neither, and blamed different circuits. No figure is wrong.

**Cause.** A compared decoder's id is a hash of the first rule's id and its own name. `collect` returns only the user's metadata, so nothing else shows that the circuits are one.

**Weighed, and not built.** Giving the row the id that its rule has alone. Every compared row that 0.3.0 returned would then stop adding up with new ones, which is this bug for more users. Labels also name only a run, so a rule that one run had both ways would seem to have its shots twice.

**What changed.** The refusal and the manual name this cause. That fixes nothing.

**Test.** Its script, in `tests/bugs/open`.
