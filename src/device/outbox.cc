#include "device/outbox.h"

#include "base/pack.h"
#include "rounds/codec.h"
#include "rounds/notes.h"

namespace seamgrid::device {
namespace {

constexpr size_t kBatchRounds = 4096;
constexpr size_t kBatchItems = 64 << 10;
static_assert(4 * kBatchRounds < kMaxBatchRounds && 16 * kBatchItems < kMaxBatchBytes);
/// So that a slow device's rounds are saved though their window is far from whole.
constexpr Duration kLongestGathering = std::chrono::milliseconds(10);

}  // namespace

void Converter::add_unnoted(Note& note) const {
  if (Unnoted found = unnoted(note); !found.observables.empty())
    note.readings.push_back({.round = note.end - 1, .unnoted = std::move(found)});
}

Outbox::Outbox(Line& line, Converter& converter, const Windowing& windowing, uint64_t fingerprint,
               std::deque<Reading> readings)
    : line_(line),
      converter_(converter),
      windowing_(windowing),
      note_{.format = kFormat, .fingerprint = fingerprint},
      sent_readings_(std::move(readings)) {
  const Position end = line.last().value_or(Extent{}).end();
  if (end.round_in_shot == 0) converter_.forget_from(end.round);
  rewind();
}

Outbox::Outbox(const Outbox& other)
    : line_(other.line_),
      converter_(other.converter_),
      windowing_(other.windowing_),
      next_(other.next_),
      open_(other.open_),
      rounds_(other.rounds_),
      note_(other.note_),
      noted_words_(other.noted_words_),
      unsent_(other.unsent_),
      ends_{{other.ends_.back().round, other.ends_.back().position}} {}

void Outbox::rewind() {
  const std::optional<Extent> last = line_.last();
  next_ = last ? last->end() : Position{};
  open_ = {.first = next_, .shot_length = last ? last->shot_length : kEndless};
  rounds_.clear();
  note_.readings.clear();
  noted_words_ = 0;
  unsent_.clear();
  completes_window_ = false;
  ends_ = {
      {next_, {next_.shot, converter_.converted()}, next_.round_in_shot != 0 ? converter_.state() : Bytes()}};
  const std::lock_guard lock(mutex_);
  std::erase_if(sent_readings_, [&](const Reading& reading) { return reading.round >= next_.round; });
}

void Outbox::note(Reading reading) {
  reading.round = next_.round;
  for (const EdgeChange& change : reading.changes) noted_words_ += change.bits.size();
  noted_words_ += reading.parities.size();
  note_.readings.push_back(std::move(reading));
}

void Outbox::add_round(std::span<const uint32_t> items, Round shot_length) {
  SG_CHECK(shot_length == open_.shot_length || open_.first.shot == next_.shot);
  rounds_.add_round(items);
  open_.rounds++;
  open_.shot_length = shot_length;
  next_.round++;
  if (++next_.round_in_shot == shot_length) next_ = {next_.round, next_.shot + 1, 0};
  const Round in_shot = next_.round_in_shot;
  completes_window_ |= in_shot == 0 || (windowing_.core != 0 && in_shot > windowing_.buffer &&
                                        (in_shot - windowing_.buffer) % windowing_.core == 0);
}

void Outbox::cut_if_large() {
  if (open_.rounds >= kBatchRounds || rounds_.items.size() >= kBatchItems || noted_words_ >= kBatchItems)
    cut();
}

void Outbox::send_if_due() {
  if (!completes_window_ && unsent_.empty() &&
      !(line_.saves() && Clock::now() - last_sent_ >= kLongestGathering))
    return;
  try {
    send();
  } catch (const Error&) {  // The measurements are taken, so it is the next call that must throw.
  }
}

const std::deque<RoundBatch>& Outbox::gather() {
  if (open_.rounds != 0 || open_.sealed) cut();
  return unsent_;
}

void Outbox::send() {
  if (!gather().empty()) line_.take(unsent_);
  unsent_.clear();
}

void Outbox::cut() {
  const bool is_mid_shot = next_.round_in_shot != 0;
  open_.resumable = is_mid_shot;
  Bytes code;
  encode_rounds(rounds_, code);
  if (line_.saves()) {
    note_.first = open_.first.round;
    note_.end = next_.round;
    note_.converter = is_mid_shot ? converter_.state() : Bytes();
    if (open_.rounds != 0) {
      append_note(pack(note_), code);
      converter_.add_unnoted(note_);
    }
    acknowledged();
    ends_.push_back({next_, {next_.shot, is_mid_shot ? converter_.converted() : 0}, note_.converter});
    last_sent_ = Clock::now();
  }
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(note_.readings, std::back_inserter(sent_readings_));
  }
  note_.readings.clear();
  noted_words_ = 0;
  rounds_.clear();
  completes_window_ = false;
  unsent_.push_back(
      {std::exchange(open_, {.first = next_, .shot_length = open_.shot_length}), Blob(std::move(code))});
}

void Outbox::seal() {
  const bool was_mid_shot = next_.round_in_shot != 0;
  converter_.give_held_rounds(*this);
  // Those rounds may finish the shot. They keep the mark, for which nodes that have no room still take them.
  open_.sealed = was_mid_shot || next_.round_in_shot != 0;
  next_ = open_.end();
  converter_.forget_from(next_.round);
  send();
}

void Outbox::seal_saved() {
  const Extent last = line_.last().value_or(Extent{});
  converter_.forget_from(last.end().round);
  if (last.end().round_in_shot != 0) {
    const auto saved = std::ranges::find(ends_, last.end(), &BatchEnd::round);
    SG_CHECK(saved != ends_.end());
    converter_.restore(saved->converter, last);
  }
  rewind();
  seal();
}

DevicePosition Outbox::acknowledged() {
  const Position saved = line_.acknowledged_until();
  while (ends_.size() > 1 && ends_[1].round <= saved) ends_.pop_front();
  return ends_.front().position;
}

void Outbox::take_readings(Round end, std::vector<Reading>& out) {
  const std::lock_guard lock(mutex_);
  for (out.clear(); !sent_readings_.empty() && sent_readings_.front().round < end; sent_readings_.pop_front())
    out.push_back(std::move(sent_readings_.front()));
}

}  // namespace seamgrid::device
