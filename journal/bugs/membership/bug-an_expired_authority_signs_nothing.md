# `seamgrid credentials` signed with an expired authority

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** It made certificates that no node could use, and ended with status 0. It checked the nodes' dates but not the authorities'. Those
that are made together expire together, so this is what an operator would have met after ten years.

**Fix:** It refuses if either authority has expired, and says how to make new credentials. It doesn't replace an authority itself, since that shuts out every user.

**Test:** `test_an_expired_authority_signs_nothing`.

**Cost:** None.
