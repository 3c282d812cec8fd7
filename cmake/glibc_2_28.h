#pragma once

// What the code uses of later versions of glibc. scripts/wheel puts this before every file.

#include <dirent.h>
#include <fcntl.h>
#include <semaphore.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

#define MADV_POPULATE_WRITE 23  // Linux before 5.14 refuses it, and pages then come when they are touched.

inline pid_t gettid() { return static_cast<pid_t>(syscall(SYS_gettid)); }

/// It runs between fork and exec, so it can't allocate. Linux before 5.9 has no call for it.
inline void closefrom(int first) {
  close(first);  // So that there is room to open one.
  const int list = open("/proc/self/fd", O_RDONLY | O_DIRECTORY);
  if (list < 0) abort();
  alignas(dirent64) char entries[4096];
  for (long size; (size = syscall(SYS_getdents64, list, entries, sizeof entries)) > 0;) {
    for (long at = 0; at < size;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(entries + at);
      at += entry->d_reclen;
      if (const int file = atoi(entry->d_name); file >= first && file != list) close(file);
    }
  }
  close(list);
}

inline int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  constexpr long kSecond = 1'000'000'000;
  const auto now = [](clockid_t which) {
    timespec time{};
    clock_gettime(which, &time);
    return time.tv_sec * kSecond + time.tv_nsec;
  };
  const long end = deadline->tv_sec * kSecond + deadline->tv_nsec - now(clock) + now(CLOCK_REALTIME);
  const timespec by_wall_clock{end / kSecond, end % kSecond};
  return sem_timedwait(semaphore, &by_wall_clock);
}
