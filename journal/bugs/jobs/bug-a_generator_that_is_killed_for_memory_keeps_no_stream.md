# A generator that kept being killed kept its streams

**Found by:** a model that wrote none of the code, testing the core under memory limits.

**How it showed, and why:** Its node started it again at once, so it was ready before its stream was vacant, and won it back as
the first replica. The next window killed it again. A job of 15 s was stuck after 100 s and 53 kills, beside two idle machines.

**Fix:** A generator that ends a second time within ten minutes rests for 2 to 8 s. The others then take its streams, and keep
them for at least 30 s if they keep up.

**Test:** `test_a_generator_that_ends_again_waits_for_the_others_turn`, seen failing without the fix.

**Cost:** Where all generators keep ending, or on a lone node, jobs pause for that rest.
