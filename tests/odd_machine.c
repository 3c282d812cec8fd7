// Preloaded into a node, and so into its children. Their wall clock is off by CLOCK_OFFSET_S, and they can't
// connect to the ports in CUT_PORTS, which has a comma before and after each. A generator that can't reach a
// node's control port has no link to that node's generator either, though its streams still reach the node.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  const char* offset = getenv("CLOCK_OFFSET_S");
  if (clock == CLOCK_REALTIME && offset != NULL) time->tv_sec += atol(offset);
  return result;
}

// A generator makes its links on its first thread, and its client's connections on others.
static int makes_generators_links(void) {
  static const char words[] = "/proc/self/exe\0generator";
  char start[sizeof words] = {0};
  const int file = open("/proc/self/cmdline", O_RDONLY | O_CLOEXEC);
  const ssize_t size = read(file, start, sizeof start);
  close(file);
  return gettid() == getpid() && size == sizeof start && memcmp(start, words, sizeof words) == 0;
}

static int is_cut(int port) {
  const char* cut = getenv("CUT_PORTS");
  char listed[16];
  snprintf(listed, sizeof listed, ",%d,", port);
  return cut != NULL && strstr(cut, listed) != NULL;
}

int connect(int socket, const struct sockaddr* address, socklen_t size) {
  if (address->sa_family == AF_INET) {
    const int port = ntohs(((const struct sockaddr_in*)address)->sin_port);
    if (is_cut(port) || (is_cut(port + 1) && makes_generators_links())) {
      errno = ENETUNREACH;
      return -1;
    }
  }
  return (int)syscall(SYS_connect, socket, address, size);
}
