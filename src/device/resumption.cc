#include "device/resumption.h"

#include "base/pack.h"

namespace seamgrid::device {
namespace {

template <class Record>
Record unpack_record(ByteView bytes) {
  std::tuple<uint32_t> format;
  try {
    format = unpack<decltype(format)>(bytes);
  } catch (const Error&) {  // It is told of below.
  }
  if (std::get<0>(format) == kFormat || std::get<0>(format) == kProgramCursorFormat)
    return unpack<Record>(bytes);
  if (std::get<0>(format) >> 8 == kFormat >> 8)
    throw Error("a later release's device has used it; upgrade this one");
  throw Error("its cursor or its rounds aren't a device's");
}

constexpr const char* kOthers =
    "its unread rounds are of a program with other blocks or observables. Read them with that one first";

/// c689fd7a saved no fingerprint.
bool is_others(uint64_t saved, uint64_t own) { return saved != 0 && saved != own; }

void read_cursor(const Cursor& cursor, const Interpreter& interpreter, Resumption& plan) {
  const bool is_mid_shot = cursor.position.round_in_shot != 0;
  // `recover` may have left a cursor without its state. A shot under way can then give no answers.
  const bool has_state = !cursor.state.empty();
  SavedState saved = has_state ? unpack_record<SavedState>(cursor.state) : SavedState{.failed = true};
  const bool is_partial = saved.format != interpreter.format();
  saved.failed = is_mid_shot && (saved.failed || (is_partial && interpreter.outdates_earlier_states()));
  const uint64_t fingerprint = interpreter.fingerprint();
  if (is_others(saved.fingerprint, fingerprint)) {
    if (is_mid_shot) throw Error(kOthers);
    saved.interpreter.clear();
  }
  saved.fingerprint = fingerprint;
  saved.format = interpreter.format();
  plan.restores_interpreter = (has_state && is_mid_shot) || !saved.interpreter.empty();
  plan.doubts_past = is_partial && cursor.position.round != 0;
  plan.saved = std::move(saved);
}

}  // namespace

Resumption plan_resumption(const Past& past, const Converter& converter, const Interpreter& interpreter,
                           bool is_same_program) {
  Resumption plan;
  read_cursor(past.cursor, interpreter, plan);
  const uint64_t fingerprint = plan.saved.fingerprint;
  const Round read_until = past.cursor.position.round;
  const Position end = past.last.value_or(Extent{}).end();
  Note last{.end = std::max(read_until, past.first_noted)};
  // Of what c689fd7a stored, only a batch that ends in mid-shot tells its program, and that of the next
  // batch. Any other needs the caller's word, and then goes with the one before.
  std::optional<bool> is_own;
  bool has_own = false;
  bool needs_word = false;
  for (const Blob& bytes : past.notes) {
    Note note = unpack_record<Note>(bytes.view());
    if (note.first > last.end || note.end > end.round) break;
    if (note.fingerprint != 0) {
      is_own = note.fingerprint == fingerprint;
    } else if (const std::optional<bool> told = converter.wrote(note)) {
      if (!is_own && !*told && note.first > read_until) plan.others[note.first] = read_until;
      is_own = told;
    } else if (fingerprint != 0 && note.end > read_until && last.converter.empty()) {
      needs_word = true;
    }
    if (note.end > read_until) {
      if (is_others(note.fingerprint, fingerprint)) throw Error(kOthers);
      has_own |= is_own == true;
      if (is_own == false) {
        plan.others[note.end] = note.first;
      } else {
        converter.add_unnoted(note);
      }
    }
    for (Reading& reading : note.readings) {
      interpreter.check(reading);
      if (reading.round >= read_until) plan.readings.push_back(std::move(reading));
    }
    last = std::move(note);
  }
  // If both programs have unread rounds, refusing each would leave them unreadable.
  if (!plan.others.empty() && !has_own) throw Error(kOthers);
  if (last.end < end.round) throw Error("its unread rounds from {} on aren't a device's", last.end);
  if (end.round_in_shot != 0 && !last.converter.empty()) converter.check_is_own(last.converter, *past.last);
  if (needs_word && !is_same_program) {
    throw Error(
        "release 0.3.0 stored its unread shots, and nothing tells which program wrote them. One with other "
        "blocks or observables would misread them. If this is the very same, open it with `is_same_program`");
  }
  plan.converter = std::move(last.converter);
  return plan;
}

}  // namespace seamgrid::device
