// Preloaded into a node, this gives its journal three faults, each while a file exists in the working
// directory. With `bad_block`, the block at the offset in that file can't be read in the segment named after
// it. With `disk_size`, the journal's files can't grow past that many bytes in all.
// With `no_room`, none of its writes finds room.

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_in_path(int fd, const char* part) {
  char link[32];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

static int read_setting(const char* file, long* number, char* name) {
  FILE* const setting = fopen(file, "re");
  if (!setting) return 0;
  const int count = fscanf(setting, "%ld %63s", number, name);
  fclose(setting);
  return count > 0;
}

static int lacks_room(int fd, off_t end) {
  long left = 0;
  char unused[64];
  struct stat status;
  if (!read_setting("disk_size", &left, unused) || !has_in_path(fd, "/journal/")) return 0;
  if (fstat(fd, &status) != 0 || end <= status.st_size) return 0;
  left -= end - status.st_size;
  DIR* const journal = opendir("journal");
  for (const struct dirent* entry; (entry = readdir(journal));) {
    if (fstatat(dirfd(journal), entry->d_name, &status, 0) == 0 && S_ISREG(status.st_mode))
      left -= status.st_size;
  }
  closedir(journal);
  errno = ENOSPC;
  return left < 0;
}

ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  long block = 0;
  char segment[64];
  if (read_setting("bad_block", &block, segment) && has_in_path(fd, segment) && offset < block + 4096 &&
      offset + (off_t)size > block) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, bytes, size, offset);
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  if (access("no_room", F_OK) == 0 && has_in_path(fd, "/journal/")) {
    errno = ENOSPC;
    return -1;
  }
  return lacks_room(fd, offset + (off_t)size) ? -1 : syscall(SYS_pwrite64, fd, bytes, size, offset);
}

int fallocate(int fd, int mode, off_t offset, off_t size) {
  return lacks_room(fd, offset + size) ? -1 : (int)syscall(SYS_fallocate, fd, mode, offset, size);
}
