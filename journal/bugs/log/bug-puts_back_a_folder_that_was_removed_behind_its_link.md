# A journal behind a link stalled for good if its folder was removed

**Found by:** a model that wrote none of the code, reading the fix for removed journals.

**How it showed, and why:** Making the folder again found the link, and took it for the folder. So the journal's thread tried for ever, and said nothing.

**Fix:** It makes the folder that the link leads to.

**Test:** `FileDiskTest.PutsBackAFolderThatWasRemovedBehindItsLink`.

**Cost:** None known.
