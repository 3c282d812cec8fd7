// Preloaded into a node. Each fault is named by a variable of the environment, and makes the file $FIRED when
// it strikes.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void fired(void) { close(open(getenv("FIRED"), O_CREAT | O_WRONLY, 0666)); }

static int file_exists(const char* variable) {
  return getenv(variable) && access(getenv(variable), F_OK) == 0;
}

static int is_segment(int fd) {
  char link[32], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".segment");
}

// The journal's disk is full while the file $FULL_WHILE exists.
ssize_t pwrite(int fd, const void* bytes, size_t size, off_t at) {
  if (file_exists("FULL_WHILE") && is_segment(fd)) return fired(), errno = ENOSPC, -1;
  return syscall(SYS_pwrite64, fd, bytes, size, at);
}

// The block at the offset $UNREADABLE_AT of each segment can't be read.
ssize_t pread(int fd, void* bytes, size_t size, off_t at) {
  if (getenv("UNREADABLE_AT") && is_segment(fd)) {
    off_t block = atol(getenv("UNREADABLE_AT"));
    if (block <= at && at < block + 4096) return fired(), errno = EIO, -1;
    if (at < block && block < at + (off_t)size) size = block - at, fired();
  }
  return syscall(SYS_pread64, fd, bytes, size, at);
}

// A unit gets SIGBUS as it starts to time a job, while the file $CRASH_WHILE exists.
int clock_gettime(clockid_t clock, struct timespec* time) {
  char name[16] = {0};
  if (clock == CLOCK_THREAD_CPUTIME_ID && !prctl(PR_GET_NAME, name) && !strcmp(name, "seamgrid-unit") &&
      file_exists("CRASH_WHILE")) {
    fired(), raise(SIGBUS);
  }
  return syscall(SYS_clock_gettime, clock, time);
}
