// Preloaded into a node, this fails each read of its journal while `unreadable` exists in the working
// directory. While `stuck` exists there, such reads wait.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  char link[32];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  while (access("stuck", F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".segment"))
    sleep(1);
  if (access("unreadable", F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 &&
      strstr(path, ".segment")) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, bytes, size, offset);
}
