// Runs the wheel's waits as on a glibc that lacks its own, with a wall clock that is set back by an hour
// whenever it has been read.

#include <dlfcn.h>
#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

#include <cerrno>
#include <ctime>
#include <thread>

static int read_clock(clockid_t clock, timespec* time) {
  clock_gettime(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
  return 0;
}

#define clock_gettime read_clock
#define dlsym(library, name) (static_cast<void*>(nullptr))
#define gettid wheel_gettid
#define closefrom wheel_closefrom
#define sem_clockwait wheel_sem_clockwait
#define pthread_cond_clockwait wheel_pthread_cond_clockwait
#include "../cmake/glibc_2_28.h"

template <class Wait>
static bool lasts_until_its_deadline(Wait times_out) {
  timespec now{};
  read_clock(CLOCK_MONOTONIC, &now);
  const timespec deadline{now.tv_sec + 1, 0};
  return times_out(&deadline) && read_clock(CLOCK_MONOTONIC, &now) == 0 && now.tv_sec >= deadline.tv_sec;
}

/// With an argument it tries a condition, and otherwise a semaphore.
int main(int count, char** /*arguments*/) {
  sem_t semaphore;
  sem_init(&semaphore, 0, 1);
  const auto on_semaphore = [&](const timespec* deadline) {
    const bool took_it = sem_clockwait(&semaphore, CLOCK_MONOTONIC, deadline) == 0;
    return took_it && sem_clockwait(&semaphore, CLOCK_MONOTONIC, deadline) != 0;
  };
  pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  pthread_mutex_lock(&mutex);
  const auto on_condition = [&](const timespec* deadline) {
    bool is_signalled = false;
    const std::jthread signaller([&] {
      pthread_mutex_lock(&mutex);
      is_signalled = true;
      pthread_cond_signal(&condition);
      pthread_mutex_unlock(&mutex);
    });
    const timespec much_later{deadline->tv_sec + 600, 0};
    int result = 0;  // POSIX lets any wait wake for no reason.
    while (result == 0)
      result =
          pthread_cond_clockwait(&condition, &mutex, CLOCK_MONOTONIC, is_signalled ? deadline : &much_later);
    pthread_mutex_unlock(&mutex);
    return is_signalled && result == ETIMEDOUT;
  };
  return (count > 1 ? lasts_until_its_deadline(on_condition) : lasts_until_its_deadline(on_semaphore)) ? 0
                                                                                                       : 1;
}
