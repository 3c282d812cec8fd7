# `collect` refused one of our own decoders for sinter

**Found by:** a model that wrote none of the code, testing clients and figures.

**How it showed, and why:** `seamgrid-ensemble-2` with `custom_decoders=seamgrid.sinter.decoders()` was refused on any circuit. A fix of ours had made it a subclass, and `collect` took it for a user's decoder under a rule's name.

**Fix:** It knows both of our classes. A user's subclass may decode otherwise, so that is still refused.

**Test:** The script.
