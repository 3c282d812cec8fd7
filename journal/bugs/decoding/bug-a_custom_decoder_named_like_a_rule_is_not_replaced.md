# A custom decoder was replaced by the rule of its name

**Found by:** a model that wrote none of the code, testing earlier testers' leads.

**How it showed:** `custom_decoders={"Correlated": mine}` was never called, and its place had the 49 errors of our rule, for about 2,000.

**Cause:** A name was taken for a rule before `custom_decoders` was looked at.

**Fix:** Such a name is refused, also as a task's own decoder, unless its decoder is that very rule, as those of `seamgrid.sinter.decoders()` are.

**Tried or weighed, and dropped:** Running it under that name. As `seamgrid-plain-2`, its rows would pass for the rule's in every plot and fit.

**Test:** `tests/sweep/test_collect_identity.py`: `test_a_custom_decoder_is_never_replaced_by_the_rule_of_its_name`.

**Cost:** The user must rename it.
