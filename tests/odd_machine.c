// Preloaded into a node, and so into its children. Their wall clock is off by CLOCK_OFFSET_S, and they can't
// connect to the ports in CUT_PORTS, which has a comma before and after each.

#define _GNU_SOURCE
#include <errno.h>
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

int connect(int socket, const struct sockaddr* address, socklen_t size) {
  const char* cut = getenv("CUT_PORTS");
  if (cut != NULL && address->sa_family == AF_INET) {
    char port[16];
    snprintf(port, sizeof port, ",%d,", ntohs(((const struct sockaddr_in*)address)->sin_port));
    if (strstr(cut, port) != NULL) {
      errno = ENETUNREACH;
      return -1;
    }
  }
  return (int)syscall(SYS_connect, socket, address, size);
}
