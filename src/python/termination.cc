#include "python/termination.h"

#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "client/client.h"
#include "python/gil.h"

namespace seamgrid {
namespace {

std::atomic<pid_t> saving_process = 0;  // A forked child has the handler, but not the thread.
std::atomic<pid_t> ending_process = 0;
sem_t is_asked;

void end_as_usual() {
  std::signal(SIGTERM, SIG_DFL);
  kill(getpid(), SIGTERM);
}

void on_sigterm(int /*signal*/) {
  if (getpid() != saving_process) return end_as_usual();
  sem_post(&is_asked);
}

}  // namespace

void save_streams_on_sigterm() {
  if (saving_process != getpid()) {
    sem_init(&is_asked, 0, 0);
    std::thread([] {
      while (sem_wait(&is_asked) != 0) continue;
      ending_process = getpid();
      save_all_streams();
      saving_process = 0;  // Another thread may yet put the handler back.
      end_as_usual();
      ending_process = 0;  // Or have set one of its own, which lets the process live.
      ending_process.notify_all();
    }).detach();
    saving_process = getpid();
  }
  keep_saving_on_sigterm();
}

bool saves_streams_on_sigterm() { return saving_process == getpid(); }

void halt_if_terminated() {
  const pid_t ending = ending_process;
  if (ending == 0 || ending != getpid()) return;
  const GilReleased released;  // Another thread's reading may make room for what is being saved.
  ending_process.wait(ending);
}

void take_over_sigterm() { std::signal(SIGTERM, on_sigterm); }

void keep_saving_on_sigterm() {
  if (saving_process == 0) return;
  struct sigaction current {};
  sigaction(SIGTERM, nullptr, &current);
  if (current.sa_handler == SIG_DFL) take_over_sigterm();
}

}  // namespace seamgrid
