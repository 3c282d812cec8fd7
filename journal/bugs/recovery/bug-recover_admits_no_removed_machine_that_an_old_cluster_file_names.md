# `recover` made a member of a machine whose certificate it kept revoked

**Found by:** a model, trying to break [its own fix](bug-recover_ends_after_two_histories_and_a_replacement.md). No release had it.

**How it showed, and why:** A cluster file named a machine that had been removed, and that machine ran. `recover` takes the file's word
for machines that no copy lists, so it became a member. No node accepted its certificate, and `recover` timed out without saying why.

**Fix:** A node's status has its certificate's serial number. `recover` refuses, before it changes anything, if the rebuilt catalog revokes that of a member, and
says how to leave the machine out or give it a new certificate.

**Test:** `Recovery.AdmitsNoMachineWhoseCertificateIsRevoked`, and `test_recover_admits_no_removed_machine_that_an_old_cluster_file_names`.

**Cost:** None on a round's path.
