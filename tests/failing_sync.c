// Preloaded into a node, this fails a sync of its journal as Linux does without direct I/O: the write never
// reaches the disk, but stays readable in the cache, which takes it for written. That happens to the first
// write of over a block while `fail_sync` exists in the working directory. The file `only_cached` then has
// its offset, size and path, until a node drops the segment from the cache.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kBlock = 4096 };

static int failing = -1;  // The descriptor. The journal has one writing thread.

static int is_segment(int fd, char* path) {
  char link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, PATH_MAX - 1) > 0 && strstr(path, ".segment");
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  char path[PATH_MAX] = {0};
  if (size > kBlock && is_segment(fd, path) && unlink("fail_sync") == 0) {
    FILE* const note = fopen("only_cached", "we");
    fprintf(note, "%ld %zu %s", offset, size, path);
    fclose(note);
    failing = fd;
  }
  return syscall(SYS_pwrite64, fd, bytes, size, offset);
}

int fdatasync(int fd) {
  if (fd != failing) return (int)syscall(SYS_fdatasync, fd);
  errno = EIO;
  return -1;
}

int posix_fadvise(int fd, off_t from, off_t length, int advice) {
  char path[PATH_MAX] = {0};
  FILE* const note =
      advice == POSIX_FADV_DONTNEED && is_segment(fd, path) ? fopen("only_cached", "re") : NULL;
  if (!note) return 0;
  long offset = 0;
  long size = 0;
  if (fscanf(note, "%ld %ld", &offset, &size) != 2) abort();
  fclose(note);
  if (from > offset || (length != 0 && from + length < offset + size)) return 0;
  snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
  const int file = open(path, O_WRONLY | O_CLOEXEC);
  void* const zeros = calloc(1, size);
  if (syscall(SYS_pwrite64, file, zeros, size, offset) != size) abort();
  free(zeros);
  close(file);
  unlink("only_cached");
  return 0;
}
