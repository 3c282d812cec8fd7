# Grants of room reserved none

**Found by:** a model that wrote none of the code, testing [those grants](../clients/bug-a_workers_large_call_can_be_repeated.md).

**How it showed, and why:** Eight workers of one user were all granted the same room, and each call was saved in part.

**Fix:** What was granted and hasn't come counts against the next grant, for up to a minute. A client that gets no majority gives its grants back.

**Test:** `AdmissionTest.ACallIsAdmittedWholeButOnlySoFarPastTheBounds`.

**Cost:** A worker that dies in a large call can keep its user's other workers refused for that minute.
