# On a disk that had shrunk, one user's unread rounds shut the others out

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it showed:** One user had 175 MB unread, and another program's file left 800 MiB free. A second user's rounds and openings were refused, while `status` said `serving`. Nothing that was acknowledged was lost.

**Cause:** The node's bound follows the free disk. A hog is stopped at three quarters of it, so that others keep the last quarter. But the bound can fall below what is held, and then stopped everyone.

**Fix:** Whatever others hold, a user keeps an equal part of a sixteenth of the free bytes beyond the reserve. That is the same last quarter, of the room that is really left. It shrinks to nothing at the reserve, of which `status` warns. Openings, batches and calls all ask `Admission::node_bound_for`.

**Not chosen:** Letting such users go on to twice the bound, which only moves the point at which all stop.

**Tests:** The script, and `AdmissionTest.ADiskThatShrinks*`.

**Cost:** A journal keeps read rounds until it is twice what is unread. If the disk has no room for that, the others' read rounds fill it to the reserve. They then wait as before.

**Left open:** A tester found that a client which flushes before it reads can stall a few MiB above the reserve, where its part is smaller than its batch, and `status` doesn't warn yet. Before this fix it was refused at once. A least part of one batch would end that, but would let many users into the reserve, and wasn't tried.
`tests/bugs/open/status_warns_before_a_shrunken_disk_stops_a_light_user.py` shows it.
