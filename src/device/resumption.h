#pragma once

#include "device/core.h"

namespace seamgrid::device {

/// How a device goes on from what earlier ones have left in its stream.
struct Resumption {
  SavedState saved;  ///< That of the cursor, in this device's format.
  bool restores_interpreter = false;
  bool doubts_past = false;      ///< See `Interpreter::doubt_past`.
  std::deque<Reading> readings;  ///< Of the unread rounds.
  /// The end and the start of each unread batch that another program wrote.
  std::map<Round, Round> others;
  Bytes converter;  ///< Its state after the last batch.
};

/// Throws `Error` if it can't go on. It changes nothing, so it also serves as the check before a device
/// fences anybody. `is_same_program` is as in `DeviceOptions`.
Resumption plan_resumption(const Past& past, const Converter& converter, const Interpreter& interpreter,
                           bool is_same_program);

}  // namespace seamgrid::device
