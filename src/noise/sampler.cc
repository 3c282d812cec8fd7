#include "noise/sampler.h"

#include <algorithm>

#include "base/scratch.h"
#include "noise/bitmap.h"
#include "noise/frequent_words.h"

namespace seamgrid {
namespace {

/// So that the scratch of rounds with few detectors stays in the first-level cache.
constexpr size_t kMostPlannedRounds = 256;
/// Bounds the scratch, which holds every event of the planned rounds.
constexpr size_t kMostPlannedEvents = 1 << 20;

void flip_observables(const SimulatedDevice& device, uint32_t set, uint64_t* observables) {
  for (const uint64_t word : device.observables(set)) *observables++ ^= word;
}

/// A batch starts with its device out of cache, and would otherwise wait for these lines one after another.
[[gnu::always_inline]] inline void prefetch_small_tables(const NoiseTable& table, InstructionSet set) {
  const bool in_lanes = set == InstructionSet::kAvx512 && table.lane_classes.size() != 0;
  constexpr size_t kMostBytes = 4096;
  for (const ByteView bytes :
       {table.event_count.bytes(), in_lanes ? table.lane_aliases.view() : table.event_class.bytes(),
        (in_lanes ? table.lane_classes : table.classes).view()}) {
    for (size_t i = 0; i < std::min(bytes.size(), kMostBytes); i += 64) __builtin_prefetch(&bytes[i]);
  }
}

}  // namespace

void NoiseSampler::generate(const SimulatedDevice& device, const NoiseKey& key, const Extent& extent,
                            Sample& sample) {
  // Errors of the rounds just before flip detectors of ours, so those are drawn again and then dropped.
  const uint32_t lead = std::min(device.reach, extent.first.round_in_shot);
  const Position& first = extent.first;
  const Extent drawn{
      {first.round - lead, first.shot, first.round_in_shot - lead}, extent.rounds + lead, extent.shot_length};
  const size_t words = observable_words(device.model);
  prefetch_small_tables(device.noise_of(extent.at(extent.rounds / 2).round_in_shot, extent.shot_length),
                        set_);
  sample.defects.clear();
  sample.observables.assign(drawn.rounds * words, 0);
  bitmap_.assign((kPlaceTopBit + device.target_span) / 64 + 2, 0);
  next_bit_ = 0;
  for (Round offset = 0; offset < drawn.rounds; offset += rounds_.size()) {
    plan_rounds(device, key, drawn, offset);
    flip_errors(device, sample.observables.data() + offset * words);
    list_defects(std::min<size_t>(lead - std::min<Round>(offset, lead), rounds_.size()), sample.defects);
    slide_bitmap(device.target_span);
  }
  sample.observables.erase(sample.observables.begin(), sample.observables.begin() + lead * words);
}

void NoiseSampler::plan_rounds(const SimulatedDevice& device, const NoiseKey& key, const Extent& extent,
                               Round offset) {
  const size_t most = std::min<Round>(extent.rounds - offset, kMostPlannedRounds);
  PlannedRound* const rounds = room_in(plan_scratch_, most);
  Round in_shot = extent.at(offset).round_in_shot;
  uint32_t bit = next_bit_;
  uint16_t count = 0;
  for (size_t events = 0; count < most && bit < kPlaceTopBit && events < kMostPlannedEvents; ++count) {
    const NoiseTable& table = device.noise_of(in_shot, extent.shot_length);
    const RoundRandom random(key, extent.first.round + offset + count);
    rounds[count] = {&table, random, table.event_count.draw(random.word(0)), static_cast<uint16_t>(bit),
                     count};
    bit += table.detectors;
    events += rounds[count].events;
    if (++in_shot == extent.shot_length) in_shot = 0;
  }
  next_bit_ = bit;
  rounds_ = {rounds, count};
}

void NoiseSampler::flip_errors(const SimulatedDevice& device, uint64_t* observables) {
  const size_t words = observable_words(device.model);
  size_t all_events = kChoiceSlack;
  for (const PlannedRound& round : rounds_) all_events += round.events;
  Chosen chosen{room_in(flipped_bits_, kPlaces * all_events), room_in(specials_, all_events)};
  for (auto first = rounds_.begin(), end = first; first != rounds_.end(); first = end) {
    const NoiseTable& table = *first->table;
    size_t events = 0;
    for (; end != rounds_.end() && end->table == &table; ++end) events += end->events;
    if (events != 0) SG_FOR_INSTRUCTION_SET(set_, choose_errors)({first, end}, events, choices_, chosen);
    for (uint32_t group = 0, begin = 0; group < table.frequent_ends.size();
         begin = table.frequent_ends[group++]) {
      const auto thresholds =
          std::span(table.frequent_thresholds).first(table.frequent_ends[group]).subspan(begin);
      for (const PlannedRound& round : std::span(first, end)) {
        const auto picked =
            std::ranges::lower_bound(thresholds, round.random.word(kFirstFrequentWord + group));
        if (picked != thresholds.end())
          flip_listed(device, round, begin + (picked - thresholds.begin()), observables);
      }
    }
  }
  SG_FOR_INSTRUCTION_SET(set_, flip_bits)({flipped_bits_.data(), chosen.bits}, bitmap_.data());
  for (const auto& [flips, round] : std::span(specials_.data(), chosen.specials)) {
    if (const Special special = special_of(flips); special.is_listed) {
      flip_listed(device, rounds_[round], special.number, observables);
    } else {
      flip_observables(device, special.number, observables + round * words);
    }
  }
}

void NoiseSampler::flip_listed(const SimulatedDevice& device, const PlannedRound& round, uint32_t error,
                               uint64_t* observables) {
  const RoundNoise& listed = round.table->listed;
  for (const uint32_t target : targets_of(listed, error)) {
    const uint32_t bit = round.offset + target;
    bitmap_[bit / 64] ^= uint64_t{1} << bit % 64;
  }
  flip_observables(device, listed.observables[error],
                   observables + round.index * observable_words(device.model));
}

void NoiseSampler::list_defects(size_t skipped, RoundLists& defects) {
  const std::span<const PlannedRound> listed = rounds_.subspan(skipped);
  uint32_t* const found = room_in(found_, next_bit_ + 64);
  const size_t first_end = defects.starts.size();
  defects.starts.resize(first_end + listed.size());
  const size_t count = SG_FOR_INSTRUCTION_SET(set_, list_rounds)(listed, bitmap_.data(), defects.items.size(),
                                                                 found, defects.starts.data() + first_end);
  defects.items.insert(defects.items.end(), found, found + count);
}

void NoiseSampler::slide_bitmap(uint32_t target_span) {
  const auto later = bitmap_.begin() + next_bit_ / 64;
  const auto untouched = bitmap_.begin() + (rounds_.back().offset + target_span) / 64 + 1;
  if (later != bitmap_.begin()) std::fill(std::copy(later, untouched, bitmap_.begin()), untouched, 0);
  next_bit_ %= 64;
}

}  // namespace seamgrid
