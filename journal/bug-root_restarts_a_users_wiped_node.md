# Root's `up` gives a wiped node another owner

**Open, and no fix has been tried.** A model that wrote none of the code found it, testing operators' tools.

That node becomes user 65533, which the others turn away.

**Cause, as read.** `account_for` has no directory to tell it the owner.

**Test.** `tests/bugs/open/root_restarts_a_users_wiped_node.py`.
