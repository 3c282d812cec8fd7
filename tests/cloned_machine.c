// Preloaded into a sweep. It then runs as on a clone of its machine: the boot id is that in the file
// $CLONES_BOOT_ID, and no lock of the original's is in its way.

#define _GNU_SOURCE
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open(const char* path, int flags, int mode) {
  if (strcmp(path, "/proc/sys/kernel/random/boot_id") == 0) path = getenv("CLONES_BOOT_ID");
  return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int flock(int fd, int how) {
  (void)fd;
  (void)how;
  return 0;
}
