#include "noise/generator.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "noise/list_flagged.h"

namespace seamgrid {
namespace {

using Flips = NoiseTable::Flips;
constexpr size_t kMargin = NoiseTable::kMargin;
/// Events are drawn this far ahead of their use, to hide the wait for mechanisms that aren't in cache.
constexpr size_t kEventsAhead = 192;
constexpr size_t kRoundsAhead = 64;
constexpr size_t kSlack = 64;  ///< For `list_flagged`.

}  // namespace

Generator::Generator(InstructionSet set) : list_flagged_(SG_FOR_INSTRUCTION_SET(set, list_flagged)) {}

void Generator::generate(const Device& device, const NoiseKey& key, const Extent& extent, Sample& sample) {
  // Errors of the rounds just before flip detectors of ours, so those are drawn again and then dropped.
  const uint32_t lead = std::min(device.reach, extent.first.round_in_shot);
  const Position& first = extent.first;
  const Extent drawn{
      {first.round - lead, first.shot, first.round_in_shot - lead}, extent.rounds + lead, extent.shot_length};
  const size_t words = observable_words(device.model);
  sample.defects.clear();
  sample.observables.assign(drawn.rounds * words, 0);
  flags_.assign(kMargin + device.target_span + kSlack, 0);
  if (found_.size() < device.target_span + kSlack) found_.resize(device.target_span + kSlack);

  for (Round offset = 0; offset < drawn.rounds;) {
    draw(device, key, drawn, offset);
    const uint8_t* const* events = events_.data();
    for (DrawnRound& round : rounds_) {
      apply(device, round, events, sample.observables.data() + offset * words);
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
    const NoiseTable& table = device.noise[device.folding.slot(in_shot, extent.shot_length)];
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

void Generator::apply(const Device& device, DrawnRound& round, const uint8_t* const* events,
                      uint64_t* observables) {
  const RoundNoise& listed = round.table->listed;
  uint8_t* const flags = flags_.data();
  for (const uint8_t* event : std::span(events, round.events)) {
    Flips flips;
    std::memcpy(&flips, event, sizeof flips);
    if (flips[0] == NoiseTable::kListed) [[unlikely]] {
      apply_listed(device, listed, flips[2] | uint32_t{flips[3]} << 16, observables);
      continue;
    }
#pragma GCC unroll 4
    for (const uint16_t place : flips) flags[place] ^= 1;
  }
  for (uint32_t set = 1; set <= round.table->last_flagged_set; ++set) {
    const uint64_t flipped = std::exchange(flags[NoiseTable::kSetFlags + set], 0);
    uint64_t* sum = observables;
    for (const uint64_t word : device.observables(set)) *sum++ ^= word * flipped;
  }
  for (const uint32_t mechanism : round.table->frequent) {
    if (round.random.next() <= chance_threshold(listed.probabilities[mechanism])) {
      apply_listed(device, listed, mechanism, observables);
    }
  }
  const auto& [independent, cases, first_case] = round.table->exclusive;
  for (size_t group = 0; group + 1 < first_case.size(); ++group) {
    const uint64_t drawn = round.random.next();
    double sum = 0;
    uint32_t chosen = first_case[group];
    while (chosen < first_case[group + 1] && drawn > chance_threshold(sum += cases.probabilities[chosen]))
      ++chosen;
    if (chosen < first_case[group + 1]) apply_listed(device, cases, chosen, observables);
  }
}

void Generator::apply_listed(const Device& device, const RoundNoise& list, uint32_t mechanism,
                             uint64_t* observables) {
  for (uint32_t i = list.first_target[mechanism]; i < list.first_target[mechanism + 1]; ++i) {
    flags_[kMargin + list.targets[i]] ^= 1;
  }
  for (const uint64_t word : device.observables(list.observables[mechanism])) *observables++ ^= word;
}

void Generator::take_defects(uint32_t detectors, uint32_t target_span, RoundLists& defects) {
  uint8_t* const flags = flags_.data() + kMargin;
  defects.add_round({found_.data(), list_flagged_(flags, detectors, found_.data())});
  std::fill_n(std::copy(flags + detectors, flags + target_span, flags), detectors, 0);
}

}  // namespace seamgrid
