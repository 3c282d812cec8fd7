// Preloaded into a node, to make its units sick while a file of these names lies in its directory.
//   crash: a unit faults as it starts on a job.
//   stillborn: a unit ends as it starts.
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  char name[16] = {0};
  if (clock == CLOCK_THREAD_CPUTIME_ID && access("crash", F_OK) == 0 && prctl(PR_GET_NAME, name) == 0 &&
      strcmp(name, "seamgrid-unit") == 0) {
    raise(SIGBUS);
  }
  return (int)syscall(SYS_clock_gettime, clock, time);
}

__attribute__((constructor)) static void start(int count, char** words) {
  if (count > 1 && strcmp(words[1], "unit") == 0 && access("stillborn", F_OK) == 0) _exit(1);
}
