# Two users' long soft shots waited for each other for ever

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** Their unfinished shots together took twice the node's bound, and each was told to retry. A node called that hopeless only if one user's did. [Smaller reserves](bug-sixty_soft_devices_of_long_shots_open.md) had let so many open.

**Fix:** For a stream outside jobs that has outgrown its reserve, all users' unfinished windows count, and its calls say that the shot can't be finished. If it is a full disk that lowers the bound, they still wait until it is freed.

**Test:** The script, and `AdmissionTest.UsersWhoseUnfinishedWindows*`.
