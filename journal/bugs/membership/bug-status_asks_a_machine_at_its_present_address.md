# `status` asked a machine at its former address

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** An id was used again elsewhere. With the earlier cluster file, that node was `unreachable`, since an id was asked only once.

**Fix:** It asks again at a settled catalog's address, unless the file's machine has answered with no catalog or with another history. After a restore it is the catalog that is old, and `recover` needs that machine.

**Test:** `test_status_with_an_old_file_finds_an_id_at_its_new_address`.

**Cost:** None.
