// Preloaded into a node, this delays each sync by the microseconds that the file $SLOW_SYNC holds.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static const volatile uint32_t* delay_us = MAP_FAILED;

__attribute__((constructor)) static void map_delay(void) {
  const char* path = getenv("SLOW_SYNC");
  if (path == NULL) return;
  const int fd = open(path, O_RDONLY | O_CLOEXEC);
  delay_us = mmap(NULL, sizeof *delay_us, PROT_READ, MAP_SHARED, fd, 0);
  close(fd);
}

static int call_slowly(long call, int fd) {
  if (delay_us != MAP_FAILED && *delay_us != 0) usleep(*delay_us);
  return (int)syscall(call, fd);
}

int fsync(int fd) { return call_slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return call_slowly(SYS_fdatasync, fd); }
