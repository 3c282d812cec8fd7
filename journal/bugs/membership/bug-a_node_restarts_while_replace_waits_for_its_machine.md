# A machine that had yet to start counted as a failure

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** One machine of three was dead, and `machine replace` waited for its successor. Another restarted, and both then stayed `no_quorum`, as two of four. No command could undo the registration without the catalog.

**Fix:** One silent member that has only been registered is left out of the majority that compares disks.

**Not chosen:** Leaving out every such member. Only the disks under suspicion say that it never came, so a minority of copies from before the cluster grew could resume.

**Test:** `Members.OneThatHasYetToStartKeepsNoneFromResuming`.

**Cost:** Copies made during that wait can resume as exactly half of the cluster, where they needed one more.
