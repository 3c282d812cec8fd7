#include "sweep/noise/generator.h"

#include <algorithm>
#include <cstring>

namespace seamgrid {
namespace {

using Flips = NoiseTable::Flips;
constexpr size_t kMargin = NoiseTable::kMargin;
/// Events are drawn this far ahead of their use, to hide the wait for mechanisms that aren't in cache.
constexpr size_t kEventsAhead = 192;
constexpr size_t kRoundsAhead = 64;
/// The origin moves back after this many bits, so that the bitmap stays in the first-level cache.
constexpr size_t kRewindBits = size_t{64} << 10;

void toggle(uint64_t* bits, size_t bit) { bits[bit / 64] ^= uint64_t{1} << (bit % 64); }

}  // namespace

void Generator::generate(const Device& device, const NoiseKey& key, const Extent& extent, Sample& sample) {
  // Errors of the rounds just before flip detectors of ours, so those are drawn again and then dropped.
  const uint32_t lead = std::min(device.reach, extent.first.round_in_shot);
  const Position& first = extent.first;
  const Extent drawn{
      {first.round - lead, first.shot, first.round_in_shot - lead}, extent.rounds + lead, extent.shot_length};
  const size_t words = observable_words(device.model);
  sample.defects.clear();
  sample.observables.assign(drawn.rounds * words, 0);
  bits_.assign((kRewindBits + 2 * size_t{device.target_span}) / 64 + 4, 0);
  origin_ = kMargin;
  busy_words_.resize(device.target_span / 64 + 3);
  busy_starts_.resize(busy_words_.size());
  if (found_.size() < device.target_span) found_.resize(device.target_span);

  for (Round offset = 0; offset < drawn.rounds;) {
    draw(device, key, drawn, offset);
    const uint8_t* const* events = events_.data();
    for (DrawnRound& round : rounds_) {
      apply(device.model, round, events, sample.observables.data() + offset * words);
      events += round.events;
      take_defects(round.detectors, device.target_span, sample.defects);
      if (++offset <= lead) sample.defects.clear();
    }
  }
  sample.observables.erase(sample.observables.begin(), sample.observables.begin() + lead * words);
}

void Generator::draw(const Device& device, const NoiseKey& key, const Extent& extent, Round offset) {
  rounds_.clear();
  Round in_shot = extent.at(offset).round_in_shot;
  for (size_t used = 0; offset < extent.rounds && used < kEventsAhead && rounds_.size() < kRoundsAhead;) {
    const NoiseTable& table = device.noise[device.model.folding().slot(in_shot, extent.shot_length)];
    RoundRandom random(key, extent.first.round + offset);
    const uint32_t count = table.event_count.draw(random.next());
    if (events_.size() < used + count) events_.resize(2 * (used + count));
    const uint8_t* flips = table.flips.view().data();
    for (const uint8_t*& event : std::span(events_).subspan(used, count)) {
      const NoiseTable::Class& chosen = table.classes[table.event_class.draw(random.next())];
      const uint8_t* mechanism =
          flips + (chosen.first + Scaled(random.next(), chosen.count).choice) * sizeof(Flips);
      __builtin_prefetch(mechanism);
      event = mechanism;
    }
    used += count;
    rounds_.push_back({&table, device.model.kind(in_shot, extent.shot_length).detectors, count, random});
    ++offset;
    if (++in_shot == extent.shot_length) in_shot = 0;
  }
}

void Generator::apply(const Model& model, DrawnRound& round, const uint8_t* const* events,
                      uint64_t* observables) {
  const RoundNoise& listed = round.table->listed;
  uint64_t* const bits = bits_.data();
  const size_t margin_start = origin_ - kMargin;
  for (const uint8_t* event : std::span(events, round.events)) {
    Flips flips;
    std::memcpy(&flips, event, sizeof flips);
    if (flips[0] == NoiseTable::kListed) [[unlikely]] {
      apply_listed(model, listed, flips[2] | uint32_t{flips[3]} << 16, observables);
      continue;
    }
#pragma GCC unroll 4
    for (const uint16_t bit : flips) toggle(bits, margin_start + bit);
  }
  for (const uint32_t mechanism : round.table->frequent) {
    if (round.random.next() <= chance_threshold(listed.probabilities[mechanism])) {
      apply_listed(model, listed, mechanism, observables);
    }
  }
}

void Generator::apply_listed(const Model& model, const RoundNoise& list, uint32_t mechanism,
                             uint64_t* observables) {
  for (uint32_t i = list.first_target[mechanism]; i < list.first_target[mechanism + 1]; ++i) {
    toggle(bits_.data(), origin_ + list.targets[i]);
  }
  for (const uint64_t word : model.observables(list.observables[mechanism])) *observables++ ^= word;
}

void Generator::take_defects(uint32_t detectors, uint32_t target_span, RoundLists& defects) {
  // Neither loop branches on the data: a mispredicted branch for each word would cost more than all the rest.
  const size_t origin = origin_;
  const size_t end = origin + detectors;
  uint64_t* const bits = bits_.data();
  uint64_t* const busy_words = busy_words_.data();
  uint32_t* const busy_starts = busy_starts_.data();
  size_t busy = 0;
  const auto list_if_busy = [&](size_t index, uint64_t word) {
    busy_words[busy] = word;
    busy_starts[busy] = index * 64 - origin;
    busy += word != 0;
  };
  bits[origin / 64] &= UINT64_MAX << (origin % 64);
  for (size_t index = origin / 64; index < end / 64; ++index) list_if_busy(index, bits[index]);
  list_if_busy(end / 64, bits[end / 64] & ~(UINT64_MAX << (end % 64)));

  uint32_t* found = found_.data();
  uint64_t word = busy_words[0];
  for (size_t i = 0; i < busy;) {
    *found++ = busy_starts[i] + std::countr_zero(word);
    word &= word - 1;
    const uint64_t used_up = word == 0;
    word |= busy_words[i + 1] & -used_up;
    i += used_up;
  }
  defects.add_round({found_.data(), found});

  origin_ = end;
  if (origin_ >= kRewindBits) {
    const auto kept = bits_.begin() + origin_ / 64;
    const auto kept_end = kept + target_span / 64 + 2;
    std::fill(std::copy(kept, kept_end, bits_.begin() + kMargin / 64), kept_end, 0);
    origin_ = kMargin + origin_ % 64;
  }
}

}  // namespace seamgrid
