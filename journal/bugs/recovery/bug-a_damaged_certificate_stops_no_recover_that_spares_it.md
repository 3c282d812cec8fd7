# A damaged certificate stops a `recover --gone` that would leave it alone

**Open.** A model that wrote none of the code found it, testing [the fix that names spared certificates](bug-recover_revokes_no_spare_of_a_healthy_cluster.md), which caused it. `recover` names the file, and changes nothing.

**The fix that was undone** counted a certificate that can't be read as valid. Another such model showed that `recover --yes --gone 4 --gone 5` then rebuilt, failed at the first one's file, and never revoked the second.
Stopping before any change is the lesser fault. Reading the files of just those that will be revoked, before the rebuild, wasn't tried.

**Tests:** the script of this name, in `tests/bugs/open`. `recover_revokes_the_sound_certificates_or_changes_nothing`, in `tests/bugs/fixed`, failed with that fix.
