#include "base/log_queue.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <thread>

namespace seamgrid {
namespace {

constexpr size_t kMostQueuedBytes = size_t{1} << 20;

/// What can't be written is lost, since there is nowhere to say so.
void write_whole(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = write(STDERR_FILENO, text.data(), text.size());
    if (count < 0 && errno != EINTR && errno != EAGAIN) return;
    pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
    if (count < 0) poll(&output, 1, -1);  // Another program has made it non-blocking.
    if (count > 0) text.remove_prefix(count);
  }
}

class LogQueue {
 public:
  /// It is never destroyed, since its thread is never joined. A forked child starts an empty one, but
  /// only when it first logs: another thread may have held the allocator's lock at the fork.
  static LogQueue& get() {
    static std::atomic<LogQueue*> queue = [] {
      pthread_atfork([] { flush_log(kLogPatience); }, nullptr, [] { queue = nullptr; });
      return new LogQueue;
    }();
    LogQueue* found = queue;
    if (found != nullptr) return *found;
    auto fresh = std::make_unique<LogQueue>();
    return queue.compare_exchange_strong(found, fresh.get()) ? *fresh.release() : *found;
  }

  void add(std::string text) {
    const std::lock_guard lock(mutex_);
    bytes_ += text.size();
    texts_.push_back(std::move(text));
    for (; bytes_ > kMostQueuedBytes && texts_.size() > 1; ++dropped_) take_oldest();
    is_written_ = false;
    added_.notify_one();
    if (!has_writer_) start_writer();
  }

  bool is_written() const { return is_written_; }

  /// It takes no lock.
  void flush(Duration patience) const {
    const Time began = Clock::now();
    while (!is_written_ && Clock::now() - std::min(began, writing_since_.load()) < patience)
      poll(nullptr, 0, 1);
  }

 private:
  std::string take_oldest() {
    std::string text = std::move(texts_.front());
    texts_.pop_front();
    bytes_ -= text.size();
    return text;
  }

  void start_writer() {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);  // So a reader that has gone raises no SIGPIPE.
    try {
      std::thread([this] { write_for_ever(); }).detach();
      has_writer_ = true;
    } catch (const std::system_error&) {  // Out of threads, which the user must still be told.
      pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
      const std::string text = take_oldest();
      if (poll(&output, 1, 0) == 1) write_whole(text);
      is_written_ = true;
    }
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  [[noreturn]] void write_for_ever() {
    pthread_setname_np(pthread_self(), "seamgrid-log");
    for (std::unique_lock lock(mutex_);; lock.lock()) {
      is_written_ = texts_.empty();
      added_.wait(lock, [&] { return !texts_.empty(); });
      const size_t dropped = std::exchange(dropped_, 0);
      const std::string text = take_oldest();
      lock.unlock();
      writing_since_ = Clock::now();
      if (dropped != 0)
        write_whole(fmt::format("seamgrid: {} lines are left out, since the log wasn't read\n", dropped));
      write_whole(text);  // One at a time, so that the lines of processes that share a pipe don't mix.
      writing_since_ = Time::max();
    }
  }

  std::atomic<bool> is_written_ = true;
  std::atomic<Time> writing_since_ = Time::max();
  std::mutex mutex_;  ///< Guards all below.
  std::condition_variable added_;
  std::deque<std::string> texts_;
  size_t bytes_ = 0;  ///< Of `texts_`.
  size_t dropped_ = 0;
  bool has_writer_ = false;
};

/// Before any thread can fork or crash in the midst of it.
[[maybe_unused]] const LogQueue& first_queue = LogQueue::get();

class LineSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit LineSink(std::function<void(const std::string&)> write) : write_(std::move(write)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    write_({line.data(), line.size() - 1});
  }
  void flush_() override {}

  const std::function<void(const std::string&)> write_;
};

std::array<struct sigaction, NSIG> earlier_actions;

/// A fault comes again when this returns, but a signal that was sent doesn't.
void on_crash(int number, siginfo_t* info, void* /*context*/) {
  flush_log(kLogPatience);
  sigaction(number, &earlier_actions[number], nullptr);
  if (info->si_code <= 0) std::ignore = std::raise(number);
}

/// The usual handler writes to standard error itself. If that hung, the other threads would run on without
/// this one.
[[noreturn]] void on_terminate() {
  try {
    if (const std::exception_ptr thrown = std::current_exception()) std::rethrow_exception(thrown);
    queue_for_log("seamgrid: bug: terminate called\n");
  } catch (const std::exception& error) {
    queue_for_log(fmt::format("seamgrid: terminate called after an exception: {}\n", error.what()));
  } catch (...) {
    queue_for_log("seamgrid: terminate called after an unknown exception\n");
  }
  std::abort();
}

}  // namespace

void queue_for_log(std::string text) { LogQueue::get().add(std::move(text)); }

bool is_log_written() { return LogQueue::get().is_written(); }

void flush_log(Duration patience) { LogQueue::get().flush(patience); }

spdlog::sink_ptr make_line_sink(std::function<void(const std::string&)> write) {
  return std::make_shared<LineSink>(std::move(write));
}

void log_through_queue() {
  const auto sink = make_line_sink([](const std::string& line) { queue_for_log(line + '\n'); });
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("seamgrid", sink));
}

void flush_log_on_crash() {
  std::set_terminate(on_terminate);
  struct sigaction action {};
  action.sa_sigaction = on_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int number : {SIGABRT, SIGSEGV, SIGBUS, SIGILL, SIGFPE})
    sigaction(number, &action, &earlier_actions[number]);
}

}  // namespace seamgrid
