# A generator that was short of memory aborted

**Found by:** a model that wrote none of the code, running many jobs under a cap on memory.

**How it showed:** A generator ended with `std::bad_alloc`, and dropped every user's work. One large window was enough, when its turn came to be compared with the reference.

**Cause:** Tasks on its workers must not throw. Comparing a window, and drawing a batch, could.

**Fix:** The comparison is left out, with a warning. A stream whose batch can't be drawn is left to another generator, and its job fails with that cause if all keep failing.
Such troubles are now forgotten five minutes after their rest, or those of two machines, hours apart, could add up.

**Test:** `test_a_generator_outlives_a_window_that_it_lacks_the_memory_to_compare`. The other two changes have none.

**Left:** A small allocation that fails elsewhere still ends the generator, which its node starts again. No limit bounds one user's share of its memory.
