#pragma once

#include <spdlog/common.h>

#include <functional>
#include <string>

#include "base/clock.h"

// Standard error may take nothing for hours: its pipe is full, its terminal is paused, or its disk hangs. So
// one thread writes to it, and all others only queue their lines. Any thread may call these functions.

namespace seamgrid {

/// How long a process that must end waits for its last lines.
constexpr Duration kLogPatience = std::chrono::seconds(2);

/// Never waits for standard error. Past a megabyte the oldest texts are dropped, and a line says how many.
void queue_for_log(std::string text);
bool is_log_written();
/// Waits until all is written, but no longer than `patience`, which counts from the start of a write that
/// hangs. A signal handler may call it.
void flush_log(Duration patience);

/// A sink that gives spdlog's lines to `write`, without their newlines.
spdlog::sink_ptr make_line_sink(std::function<void(const std::string&)> write);
/// From now on spdlog's messages are queued. Call it while no other thread logs.
void log_through_queue();
/// From now on a crash flushes the log first. It is for a program's `main`, since it takes over signals.
void flush_log_on_crash();

}  // namespace seamgrid
