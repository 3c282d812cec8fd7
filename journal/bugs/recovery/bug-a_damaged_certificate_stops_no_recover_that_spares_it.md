# A damaged certificate stopped a `recover --gone` that would leave it alone

A model that wrote none of the code found it, testing [the fix that names spared certificates](bug-recover_revokes_no_spare_of_a_healthy_cluster.md), which caused it. `recover` named the file, and changed nothing.

**The fix that was undone** counted a certificate that can't be read as valid. Another such model showed that `recover --yes --gone 4 --gone 5` then rebuilt, failed at the first one's file, and never revoked the second.

**Fix.** `recover` first decides whether it would spare the machine. A damaged file stops it, before any change, only if that certificate is to be revoked.

**Tests:** the script of this name. `recover_revokes_the_sound_certificates_or_changes_nothing` failed with the fix that was undone.
