# Output that a failing disk refused left status 0

**Found by:** a model that wrote none of the code, testing the clients and the command line.

**How it showed, and why:** `analyze --json > FILE` left an empty file after `EIO`. That error was excused for the sake of a closed terminal, on any file.

**Fix:** It is excused only on a character device.

**Test:** `test_output_that_a_failing_disk_refuses_fails_the_command`, seen failing without the fix.

**Cost:** None.
