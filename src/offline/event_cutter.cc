#include "offline/event_cutter.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "rounds/samples/bits.h"

namespace seamgrid {
namespace {

constexpr const char* kNotBits = "detection events must be 0 or 1; for bit-packed shots use append_shots";

Position end_of(const EventCutter::Last& last) { return last ? last->end() : Position{}; }

/// A shot can be told that it ends only in the batch with this many of its last rounds, or before.
Round last_rounds(const Model& model) { return std::max(model.folding().tail, 1U); }

uint64_t tail_events(const Model& model) {
  const Round length = model.folding().slots();
  const uint64_t before = model.first_detector(length - model.folding().tail, length);
  return std::max<uint64_t>(model.first_detector(length, length) - before, 1);
}

EventCutter::Cut finish(BatchCutter& cutter, ByteView held = {}) {
  if (std::ranges::any_of(held, [](uint8_t event) { return event > 1; })) throw Error(kNotBits);
  cutter.cut();
  return {std::move(cutter.batches()), Bytes(held.begin(), held.end())};
}

}  // namespace

EventCutter::EventCutter(Model model, Round shot_length)
    : model_(std::move(model)), shot_length_(shot_length), tail_events_(tail_events(model_)) {
  if (!model_.allows_length(shot_length)) throw Error("this model has no shots of {} rounds", shot_length);
}

Round EventCutter::lookahead() const {
  const Round window = Round{model_.windowing().core} + model_.windowing().buffer;
  if (shot_length_ != kEndless) return std::min(window == 0 ? shot_length_ : window, shot_length_) - 1;
  const Folding& folding = model_.folding();
  const uint64_t in_period = std::max<uint64_t>(detectors(folding.head, folding.period, kEndless), 1);
  return window - 1 + (tail_events_ + in_period - 1) / in_period * folding.period;
}

std::pair<Position, uint64_t> EventCutter::next(const Last& last, size_t held) const {
  const Position sent = end_of(last);
  const Round length = sent.round_in_shot == 0 ? shot_length_ : last->shot_length;
  const Round rounds = whole_rounds(sent.round_in_shot, length, held);
  return {{sent.round + rounds, sent.shot, sent.round_in_shot + rounds},
          model_.first_detector(sent.round_in_shot, length) + held};
}

EventCutter::Cut EventCutter::cut_events(const Last& last, ByteView events) {
  BatchCutter cutter(end_of(last));
  for (Round length = length_after(last); !events.empty(); length = shot_length_) {
    if (length != kEndless && detectors(0, length, length) == 0)
      throw Error("the model has no detectors, so it has no place for {} detection events", events.size());
    const uint64_t kept = length == kEndless ? std::min<uint64_t>(tail_events_, events.size()) : 0;
    const Round count = whole_rounds(cutter.next().round_in_shot, length, events.size() - kept);
    if (count != 0) add(cutter, count, length, events);
    if (count == 0 || cutter.next().round_in_shot != 0) break;
  }
  return finish(cutter, events);
}

EventCutter::Cut EventCutter::cut_before_seal(const Last& last, ByteView held) {
  BatchCutter cutter(end_of(last));
  const Round length = length_after(last);
  add(cutter, whole_rounds(cutter.next().round_in_shot, length, held.size()), length, held);
  return finish(cutter);
}

EventCutter::Cut EventCutter::cut_end_of_shot(const Last& last, ByteView events) {
  BatchCutter cutter(end_of(last));
  const Round done = cutter.next().round_in_shot;
  if (done == 0 && events.empty()) return {};
  Round length = length_after(last);
  if (length == kEndless) {
    // The shortest that has room for the events. No longer one can, if the rounds that repeat are empty.
    const Round longest = done + model_.folding().slots() * (events.size() + 1);
    length = done + last_rounds(model_);
    while (!model_.allows_length(length) ||
           (detectors(done, length - done, length) < events.size() && length < longest)) {
      length++;
    }
  }
  if (const uint64_t wanted = detectors(done, length - done, length); wanted != events.size()) {
    throw Error(
        "the shot has {} detection events from round {} on, but needs {} to end after {} rounds; to end it "
        "unfinished, seal it",
        events.size(), done, wanted, length);
  }
  add(cutter, length - done, length, events);
  return finish(cutter);
}

EventCutter::Cut EventCutter::cut_shots(const Last& last, size_t count, const Rows& rows) {
  SG_CHECK(shot_length_ != kEndless);
  const Round length = length_after(last);
  BatchCutter cutter(end_of(last));
  for (size_t row = 0; row < count; row++) {
    const Round done = cutter.next().round_in_shot;
    cutter.add(length, splitter_.split(model_, length, 0, length, rows(row)).slice(done, length - done));
  }
  Cut cut = finish(cutter);
  for (RoundBatch& batch : cut.batches) batch.extent.resumable = batch.extent.end().round_in_shot != 0;
  return cut;
}

Round EventCutter::length_after(const Last& last) const {
  const Position end = end_of(last);
  if (end.round_in_shot == 0) return shot_length_;
  if (shot_length_ == kEndless || shot_length_ == last->shot_length) return last->shot_length;
  check_follows(model_, last, {.first = end, .rounds = 1, .shot_length = shot_length_});
  return shot_length_;
}

uint64_t EventCutter::detectors(Round first, Round count, Round length) const {
  return model_.first_detector(first + count, length) - model_.first_detector(first, length);
}

Round EventCutter::whole_rounds(Round first, Round length, uint64_t events) const {
  if (events == 0) return 0;
  const Round most = length == kEndless ? model_.folding().slots() * events : length - first;
  const auto fits = [&](Round count) { return detectors(first, count, length) <= events; };
  if (fits(most)) return most;
  Round too_many = 2;  // Most pieces hold a round or two.
  while (too_many < most && fits(too_many)) too_many *= 2;
  return *std::ranges::partition_point(std::views::iota(Round{1}, std::min(too_many, most) + 1), fits) - 1;
}

void EventCutter::add(BatchCutter& cutter, Round count, Round length, ByteView& events) {
  const Round first = cutter.next().round_in_shot;
  const uint64_t size = detectors(first, count, length);
  packed_.resize((size + 7) / 8);
  if (!pack_bits(events.first(size), 0, packed_)) throw Error(kNotBits);
  events = events.subspan(size);
  cutter.add(length, splitter_.split(model_, length, first, count, packed_));
}

}  // namespace seamgrid
