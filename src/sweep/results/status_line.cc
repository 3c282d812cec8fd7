#include "sweep/results/status_line.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "base/printable.h"

namespace seamgrid {
namespace {

constexpr Duration kLogEvery = std::chrono::seconds(10);
constexpr size_t kMostWaiting = 10000;
constexpr const char* kClearLine = "\r\033[K";

class LogSink : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit LogSink(StatusLine& status) : status_(status) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    status_.say({line.data(), line.size() - 1});
  }
  void flush_() override {}

  StatusLine& status_;
};

}  // namespace

StatusLine::StatusLine()
    : on_terminal_(isatty(STDERR_FILENO) != 0),
      earlier_sinks_(std::exchange(spdlog::default_logger()->sinks(), {std::make_shared<LogSink>(*this)})) {}

StatusLine::~StatusLine() {
  spdlog::default_logger()->sinks() = std::move(earlier_sinks_);
  flush();
}

void StatusLine::show(const std::string& text) {
  if (waiting_ > 0) return;
  winsize size{};
  if (on_terminal_ && ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0) {
    write(kClearLine + printable(text).substr(0, size_t{size.ws_col} - 1));
  } else if (Clock::now() >= last_shown_.load() + kLogEvery) {
    say(text);
  }
}

void StatusLine::say(const std::string& text) {
  last_shown_ = Clock::now();
  if (waiting_ < kMostWaiting) write((on_terminal_ ? kClearLine : "") + printable(text) + '\n');
}

void StatusLine::flush() {
  for (size_t left = waiting_; left > 0; left = waiting_) waiting_.wait(left);
}

void StatusLine::write(std::string text) {
  ++waiting_;
  writer_.post([this, text = std::move(text)] {
    std::fputs(text.c_str(), stderr);
    --waiting_;
    waiting_.notify_all();
  });
}

}  // namespace seamgrid
