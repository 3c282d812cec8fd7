// Passes IPv4 packets among tunnels, each after a delay: slow_switch DELAY_US STALLS HOST:DESCRIPTOR...
//
// A host's address ends in its number plus one. The file STALLS has a byte for each host, and no packet
// reaches one whose byte is set.

#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { kHosts = 256, kLastByteOfDestination = 19, kStallPollNs = 200000 };

struct Packet {
  struct Packet* next;
  int64_t due;
  size_t size;
  uint8_t bytes[];
};

static struct Port {
  int tunnel;
  struct Packet *first, *last;
} ports[kHosts];

static int64_t now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

static void take(int tunnel, int64_t delay) {
  static uint8_t bytes[1 << 16];
  for (ssize_t size; (size = read(tunnel, bytes, sizeof bytes)) > kLastByteOfDestination;) {
    struct Port* port = &ports[(uint8_t)(bytes[kLastByteOfDestination] - 1)];
    if (bytes[0] >> 4 != 4 || port->tunnel == 0) continue;
    struct Packet* packet = malloc(sizeof *packet + size);
    *packet = (struct Packet){NULL, now_ns() + delay, size};
    memcpy(packet->bytes, bytes, size);
    *(port->first ? &port->last->next : &port->first) = packet;
    port->last = packet;
  }
}

/// Returns how long the next packet has yet to wait.
static int64_t deliver(struct Port* port) {
  for (struct Packet* packet; (packet = port->first); free(packet)) {
    const int64_t wait = packet->due - now_ns();
    if (wait > 0) return wait;
    if (write(port->tunnel, packet->bytes, packet->size) < 0) perror("slow_switch");
    port->first = packet->next;
  }
  return INT64_MAX;
}

int main(int argc, char** argv) {
  const int64_t delay = atoll(argv[1]) * 1000;
  const volatile uint8_t* stalls = mmap(NULL, kHosts, PROT_READ, MAP_SHARED, open(argv[2], O_RDONLY), 0);
  struct pollfd polled[kHosts];
  int hosts[kHosts];
  const int count = argc - 3;
  for (int i = 0; i < count; i++) {
    sscanf(argv[3 + i], "%d:%d", &hosts[i], &polled[i].fd);
    ports[hosts[i]].tunnel = polled[i].fd;
    polled[i].events = POLLIN;
  }
  prctl(PR_SET_TIMERSLACK, 1UL);
  for (;;) {
    int64_t wait = 100000000;
    for (int i = 0; i < count; i++) {
      const int64_t own = stalls[hosts[i]] ? kStallPollNs : deliver(&ports[hosts[i]]);
      if (own < wait) wait = own;
    }
    ppoll(polled, count, &(struct timespec){0, wait}, NULL);
    for (int i = 0; i < count; i++) {
      if (polled[i].revents & POLLIN) take(polled[i].fd, delay);
    }
  }
}
