# A lone node served from an old journal beside a new catalog

**Found by:** the authors, from a lead.

**How it showed, and why:** Only `journal/` of a cluster of one was put back from a copy. The node showed as `serving`, and a stream had 10 of its 20
acknowledged shots. Only peers remembered how far a journal had got.

**Fix:** A node notes its journal's stamp in `control/journal_stamp`. A journal that lacks that stamp counts as lost, so its streams are copied from peers,
or wait for `recover`, which names them. Stamps follow the clock, where frame numbers would start again after a wipe.

**Test:** `LoneNode.WaitsForAnOperatorIfItsJournalAloneGoesBack`, `test_a_lone_node_notices_that_its_journal_went_back`.

**Cost:** While streams are written, a node replaces one small file twice a second, on a thread of its own. A copy that is under a second old
can still pass, and so can [a lone node's whole directory](../recovery/bug-old_disks_resume_unnoticed.md).
