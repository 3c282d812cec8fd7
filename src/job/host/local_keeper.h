#pragma once

#include <atomic>
#include <mutex>

#include "base/file.h"
#include "job/host/messages.h"
#include "runtime/threads.h"

namespace seamgrid {

/// Keeps a generator's process running while one is wanted, and ends it with itself. For any threads.
class GeneratorKeeper {
 public:
  /// Its setup and its log go to `directory`. It gets `door` as its descriptor 3.
  GeneratorKeeper(Threads& threads, Path directory, const Fd& door, std::function<GeneratorSetup()> setup);
  ~GeneratorKeeper();

  void want(bool is_wanted);
  void on_pulse() { silent_steps_ = 0; }
  /// Why it can't run, or "".
  std::string problem() const;

 private:
  Duration step();
  void note_failure(std::string failure);
  void stand_in();
  void start();
  void stop();

  const Path directory_;
  const Fd& door_;
  const std::function<GeneratorSetup()> setup_;
  std::atomic<bool> is_wanted_ = false;
  std::atomic<uint32_t> silent_steps_ = 0;

  mutable std::mutex mutex_;    ///< Guards the two below.
  uint32_t failed_starts_ = 0;  ///< In a row. A generator that ends soon counts too.
  std::string last_failure_;

  // The thread's.
  pid_t generator_ = 0;
  std::shared_ptr<void> witness_;  ///< Between the tries of a generator that keeps failing.
  Time next_start_;
  Time ends_again_until_;
  Time no_lead_until_;
  Duration rest_{};  ///< After the generator last ended.
  std::unique_ptr<Repeater> thread_;
};

}  // namespace seamgrid
