// Preloaded into a sweep. Once $FULL_FOLDER has failed shots, the files in it take $FULL_AFTER more writes
// and syncs, and all later ones fail.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_full(int fd) {
  static long calls;
  const char* const folder = getenv("FULL_FOLDER");
  char link[32];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, folder)) return 0;
  snprintf(path, sizeof path, "%s/failed_shots", folder);
  if (access(path, F_OK) != 0 || ++calls <= strtol(getenv("FULL_AFTER"), NULL, 10)) return 0;
  errno = ENOSPC;
  return 1;
}

ssize_t write(int fd, const void* bytes, size_t size) {
  return is_full(fd) ? -1 : syscall(SYS_write, fd, bytes, size);
}

int fsync(int fd) { return is_full(fd) ? -1 : 0; }
