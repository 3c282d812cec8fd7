# A detached sweep died if standard input was closed

**Found by:** a model that wrote none of the code, testing the clients and the command line.

**How it showed, and why:** `sweep --detach <&-` said that it goes on, and ended at once. The output directory had got descriptor 0, which detaching then replaced.

**Fix:** Every command first fills closed standard descriptors with `/dev/null`, opened the other way, so that using them still fails.

**Test:** `test_a_detached_sweep_runs_without_standard_input`, seen failing without the fix.

**Cost:** None.
