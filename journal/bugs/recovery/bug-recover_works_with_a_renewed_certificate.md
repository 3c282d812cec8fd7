# `recover` was locked out after `--renew_admin`

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** An empty disk knows only the administrator's first certificate.

**Fix:** `recover` speaks as the file's first node if that certificate is at hand, as it is beside the authority, and more nodes
admit it.

**Test:** `test_recover_works_after_the_administrators_certificate_was_renewed`.

**Cost:** None known.
