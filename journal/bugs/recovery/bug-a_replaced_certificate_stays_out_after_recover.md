# After `recover`, a replaced certificate worked again

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A returning disk's word counted only if it had the same key as revoked. A user's record had no age, so
a renewal couldn't be told from an older key. A user who was added after the backup stayed unknown too.

**Fix:** A user's record lists the keys that it has replaced. `recover`, and a node that returns later, take the record that has
replaced the catalog's key, and users that the catalog lacks. A count of renewals would have let an old disk override a renewal
that was made after the recovery.

**Test:** `Rebuild.KeepsTheLatestCertificateThatAnyCopyKnows`,
`test_an_absent_node_shuts_out_a_certificate_that_a_recovery_revived`.
`Rebuild.KeepsTheLatestCertificateThatAnyCopyKnows` fails with the fix undone.

**Cost:** A user's record grows by a key for each renewal. Renewals that 0.2.0 made aren't listed.
