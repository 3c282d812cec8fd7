# A spreadsheet's empty rows made `stats.csv` unreadable

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** A spreadsheet saves an empty row as commas. Every run kept that as a foreign row, and sinter and `analyze`
refused the file.

**Fix:** A sweep drops such rows when it rewrites the file, and `analyze` skips them.

**Test:** `Out.DropsASpreadsheetsEmptyRows`, `test_a_spreadsheets_empty_rows_are_skipped`.

**Cost:** None. Where a sweep can only append, as on NFS, they stay, and sinter still refuses them.
