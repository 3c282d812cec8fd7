#include "sweep/results/status_line.h"

#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "base/log_queue.h"
#include "base/printable.h"

namespace seamgrid {
namespace {

constexpr Duration kLogEvery = std::chrono::seconds(10);
constexpr const char* kClearLine = "\r\033[K";

}  // namespace

StatusLine::StatusLine()
    : on_terminal_(isatty(STDERR_FILENO) != 0),
      earlier_sinks_(std::exchange(spdlog::default_logger()->sinks(),
                                   {make_line_sink(std::bind_front(&StatusLine::say, this))})) {}

StatusLine::~StatusLine() {
  spdlog::default_logger()->sinks() = std::move(earlier_sinks_);
  flush();
}

void StatusLine::show(const std::string& text) {
  if (!is_log_written()) return;
  winsize size{};
  if (on_terminal_ && ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0) {
    queue_for_log(kClearLine + printable(text).substr(0, size_t{size.ws_col} - 1));
  } else if (Clock::now() >= last_shown_.load() + kLogEvery) {
    say(text);
  }
}

void StatusLine::say(const std::string& text) {
  last_shown_ = Clock::now();
  queue_for_log((on_terminal_ ? kClearLine : "") + printable(text) + '\n');
}

void StatusLine::flush() { flush_log(Duration::max()); }

}  // namespace seamgrid
