#include "device/soft_tape.h"

#include <bit>

#include "base/error.h"
#include "base/scratch.h"
#include "model/revised.h"
#include "rounds/steering.h"

namespace seamgrid::device {

SoftTape::SoftTape(SoftReadout readout)
    : readout_(std::move(readout)), chances_(readout_.lookback()), cursor_(chances_.size()) {}

void SoftTape::suit(const Model& model, bool keeps_windows) {
  if (readout_.shifts_offers() && !shifts_offers(model)) without_offers_ = model;
  if (!keeps_windows) watch_ = LeakWatch::of(model, readout_.shot_length());
}

void SoftTape::put(uint64_t held, size_t measurements, std::span<const float> chances) {
  if (chances.size() != measurements) {
    throw Error("the readout is soft, so {} measurements need as many flip probabilities, not {}",
                measurements, chances.size());
  }
  const size_t kept = readout_.lookback() + held;
  if (const size_t unneeded = cursor_ + held - kept; unneeded > kept) {
    std::copy_n(chances_.data() + unneeded, kept, chances_.data());
    cursor_ -= unneeded;
  }
  chances_.resize(std::max(chances_.size(), cursor_ + held + measurements));
  copy_flip_chances(chances, chances_.data() + cursor_ + held);
}

void SoftTape::check(uint64_t held, Round round, Round shot_length, uint64_t lookahead) {
  readout_.check_heeded({chances_.data() + cursor_, held}, round, shot_length, lookahead);
  if (!watch_) return;
  LeakWatch::State leaks = leaks_;
  for (uint64_t ahead = 0; round != 0 || ahead != held; round = round + 1 == shot_length ? 0 : round + 1) {
    const uint64_t measurements = readout_.steps().at(round, shot_length).measurements;
    if (held - ahead < std::max(measurements, lookahead)) return;
    ahead += measurements;
    watch_->follow(round, shot_length, find_shifts(0, ahead, round, shot_length), leaks);
    watch_->check(round, shot_length, leaks);
  }
}

std::span<const uint32_t> SoftTape::find_shifts(size_t after, uint64_t ahead, Round round,
                                                Round shot_length) {
  std::span plan(readout_.plan(round, shot_length));
  if (without_offers_) {
    const size_t edges = without_offers_->kind(round, shot_length).edges.size();
    plan = {plan.begin(), std::ranges::partition_point(
                              plan, [&](const auto& each) { return shifted_edge(each.second) < edges; })};
  }
  uint32_t* const shifts = room_in(items_, after + plan.size()) + after;
  uint32_t* next = shifts;
  const SoftReadout::Reader read = readout_.reader();
  const float* const end = chances_.data() + cursor_ + ahead;
  const int64_t known = known_ + static_cast<int64_t>(ahead);
  for (const auto& [source, item] : plan) {
    if (-source.measurement <= known) *next++ = item + read(source, end);
  }
  return {shifts, next};
}

std::span<const uint32_t> SoftTape::take_round(std::span<const uint32_t> defects, Round round,
                                               Round shot_length) {
  const uint32_t measurements = readout_.steps().at(round, shot_length).measurements;
  cursor_ += measurements;
  known_ += measurements;
  const std::span<const uint32_t> shifts = find_shifts(defects.size(), 0, round, shot_length);
  if (watch_) watch_->follow(round, shot_length, shifts, leaks_);
  std::ranges::copy(defects, items_.begin());
  return {items_.data(), defects.size() + shifts.size()};
}

std::function<void()> SoftTape::checkpoint(uint64_t held) {
  const size_t lookback = readout_.lookback();
  const float* const cursor = chances_.data() + cursor_;
  return [this, before = std::tuple(std::vector(cursor - lookback, cursor + held), lookback, known_,
                                    leaks_)]() mutable {
    std::tie(chances_, cursor_, known_, leaks_) = std::move(before);
  };
}

std::vector<uint32_t> SoftTape::recent() const {
  std::vector<uint32_t> bits;
  for (size_t at = cursor_ - std::min<int64_t>(readout_.lookback(), known_); at < cursor_; at++)
    bits.push_back(std::bit_cast<uint32_t>(chances_[at]));
  return bits;
}

void SoftTape::restore(std::span<const uint32_t> recent, LeakWatch::State leaks) {
  leaks_ = std::move(leaks);
  recent = recent.last(std::min(recent.size(), cursor_));
  known_ = std::ssize(recent);
  std::vector<float> chances;
  for (const uint32_t bits : recent) chances.push_back(std::bit_cast<float>(bits));
  copy_flip_chances(chances, chances_.data() + cursor_ - chances.size());
}

}  // namespace seamgrid::device
