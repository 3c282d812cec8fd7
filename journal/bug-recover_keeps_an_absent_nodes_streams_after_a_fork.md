# `recover` takes a fork's revisions for proof of deletion

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** `Catalog::deleted` judges an id by its number, also one that another history gave out. A node that
returns intact after a recovery from a fork deletes its streams and jobs. `a_stream_opened_after_a_second_restore_is_kept` shows
the same for two recoveries from one backup.

**Fix:** None yet, and none was tried.

**Test:** Its two scripts, which are expected to fail.

**Cost:** None known.

**Left open:** A catalog should prove a deletion only for ids of its own history. A recovery could keep the terms that it now
clears, and a returning node compare its own with them, and save the ids past the fork for `recover`. A field in each stream's
record won't do: nodes of the release before drop it from their copies, and `check_records_agree` would call that damage.
