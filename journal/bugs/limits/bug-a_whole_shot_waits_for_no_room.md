# A whole shot past its user's bound blocked its producer for ever

**Found by:** a model that wrote none of the code, as a lead from reading. It was then shown on three nodes.

**How it showed:** A shot that is decoded whole may pass `stream_unread_mib`, and did. But at twice `user_unread_mib` its rounds were refused, and no
reading could free any, since none could be decoded. `append` and the consumer both waited without end or reason.

**Fix:** A refusal says when the room is taken by windows that aren't complete. The producer's calls then throw, with the bound and what to do. It
goes on if the limit is raised, and `seal` keeps what was saved.

**Test:** `test_a_whole_shot_may_pass_its_streams_bound_but_never_waits_for_ever`.

**Cost:** `Refused` has one more field. An older client still waits.
