# After `--renew_admin`, `recover` missed wiped nodes that were starting

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why.** A wiped node doesn't know the renewed administrator, so `recover` speaks as a node if more nodes admit that. It chose once, at its start. A wiped node that came up while it waited refused it, and was reported as silent.

**Fix.** It chooses again whenever another node refuses it. Preferring a node's certificate from the start would fail where old disks know the administrator and not that node.

**What failed.** The first version looked only at members' refusals, and not at those of machines that came after the backup: `recover_reaches_a_wiped_newcomer_that_starts_after_it`.

**A second mistake there.** `--renew_admin` began as the file's first node, and failed if that certificate was missing or damaged. It now takes the first that is whole, and the choice skips the damaged ones too.

**Tests:** the script of this name, and `the_administrator_is_renewed_without_the_first_nodes_certificate`. Both failed without the fix.

**Cost:** one more round of questions for each node that refuses.
