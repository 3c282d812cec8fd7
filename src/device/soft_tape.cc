#include "device/soft_tape.h"

#include <bit>

#include "base/error.h"
#include "base/scratch.h"
#include "model/revised.h"
#include "rounds/steering.h"

namespace seamgrid::device {

SoftTape::SoftTape(SoftReadout readout)
    : readout_(std::move(readout)), chances_(readout_.lookback()), cursor_(chances_.size()) {}

void SoftTape::suit(const Model& model) {
  if (readout_.shifts_offers() && !shifts_offers(model)) without_offers_ = model;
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

std::span<const uint32_t> SoftTape::take_round(std::span<const uint32_t> defects, Round round,
                                               Round shot_length) {
  std::span plan(readout_.plan(round, shot_length));
  if (without_offers_) {
    const size_t edges = without_offers_->kind(round, shot_length).edges.size();
    plan = {plan.begin(), std::ranges::partition_point(
                              plan, [&](const auto& each) { return shifted_edge(each.second) < edges; })};
  }
  const uint32_t measurements = readout_.steps().at(round, shot_length).measurements;
  cursor_ += measurements;
  known_ += measurements;
  uint32_t* const items = room_in(items_, defects.size() + plan.size());
  uint32_t* next = std::copy_n(defects.data(), defects.size(), items);
  const SoftReadout::Reader read = readout_.reader();
  const float* const end = chances_.data() + cursor_;
  for (const auto& [source, item] : plan) {
    if (-source.measurement <= known_) *next++ = item + read(source, end);
  }
  return {items, next};
}

std::function<void()> SoftTape::checkpoint(uint64_t held) {
  const size_t lookback = readout_.lookback();
  const float* const cursor = chances_.data() + cursor_;
  return
      [this, before = std::tuple(std::vector(cursor - lookback, cursor + held), lookback, known_)]() mutable {
        std::tie(chances_, cursor_, known_) = std::move(before);
      };
}

std::vector<uint32_t> SoftTape::recent() const {
  std::vector<uint32_t> bits;
  for (size_t at = cursor_ - std::min<int64_t>(readout_.lookback(), known_); at < cursor_; at++)
    bits.push_back(std::bit_cast<uint32_t>(chances_[at]));
  return bits;
}

void SoftTape::restore(std::span<const uint32_t> recent) {
  recent = recent.last(std::min(recent.size(), cursor_));
  known_ = std::ssize(recent);
  std::vector<float> chances;
  for (const uint32_t bits : recent) chances.push_back(std::bit_cast<float>(bits));
  copy_flip_chances(chances, chances_.data() + cursor_ - chances.size());
}

}  // namespace seamgrid::device
