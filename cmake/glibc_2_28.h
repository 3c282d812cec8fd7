#pragma once

// What the code uses of later versions of glibc. scripts/wheel puts this before every file.

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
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

inline bool deadline_has_passed(clockid_t clock, const timespec* deadline) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec != deadline->tv_sec ? now.tv_sec > deadline->tv_sec : now.tv_nsec >= deadline->tv_nsec;
}

// These two are the system's own from glibc 2.30 on. Its earlier waits go by the wall clock, so these poll.

inline int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  static const auto own = reinterpret_cast<decltype(&sem_clockwait)>(dlsym(RTLD_NEXT, "sem_clockwait"));
  if (own != nullptr) return own(semaphore, clock, deadline);
  constexpr timespec kNap{0, 20'000};  // Its one caller waits for a few milliseconds at most.
  for (; sem_trywait(semaphore) != 0; nanosleep(&kNap, nullptr)) {
    if (!deadline_has_passed(clock, deadline)) continue;
    errno = ETIMEDOUT;
    return -1;
  }
  return 0;
}

#define _GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT 1
inline int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                                  const timespec* deadline) {
  static const auto own =
      reinterpret_cast<decltype(&pthread_cond_clockwait)>(dlsym(RTLD_NEXT, "pthread_cond_clockwait"));
  if (own != nullptr) return own(condition, mutex, clock, deadline);
  constexpr timespec kNap{0, 1'000'000};
  pthread_mutex_unlock(mutex);
  nanosleep(&kNap, nullptr);
  pthread_mutex_lock(mutex);
  return deadline_has_passed(clock, deadline) ? ETIMEDOUT : 0;  // Any wait may wake for no reason.
}
