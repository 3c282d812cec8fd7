#include "sweep/splitting/judge.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "noise/bitmap.h"
#include "noise/sampler.h"

namespace seamgrid::splitting {
namespace {

[[noreturn]] void throw_uncorrected() { throw Error("a shot got no correction that cancels its syndrome"); }

bool differ(std::span<const uint64_t> one, std::span<const uint64_t> other, Watched watched) {
  if (!watched) return !std::ranges::equal(one, other);
  return ((one[*watched / 64] ^ other[*watched / 64]) >> *watched % 64 & 1) != 0;
}

}  // namespace

Judge::Judge(const FaultSpace& space, const KernelModel& tables, Rule rule, std::function<bool()> gives_up)
    : space_(space),
      decoder_(tables, rule),
      gives_up_(std::move(gives_up)),
      words_(observable_words(tables.model())),
      together_(decoder_.shots_together(space.rounds())),
      bitmap_((size_t{space.first_detector.back()} + Mechanisms::kUnusedPlaces) / 64 + 1),
      listed_(size_t{space.first_detector.back()} + 64) {
  for (uint32_t round = 0; round < space.rounds(); ++round)
    flips_.push_back({space.of_round(round).flips.data(), space.first_detector[round]});
}

std::span<const uint8_t> Judge::failures(std::span<const Faults> shots, Watched watched) {
  failures_.clear();
  for (size_t first = 0; first < shots.size(); first += together_) {
    check_in();
    judge_together(shots.subspan(first, std::min(together_, shots.size() - first)), watched);
  }
  decoded_ += shots.size();
  return failures_;
}

std::vector<size_t> Judge::correction(const Faults& faults) {
  check_in();
  defects_.clear();
  flipped_.assign(words_, 0);
  add_shot(faults, flipped_);
  RoundLists corrections;
  if (!decoder_.decode(space_.rounds(), defects_, corrections)) throw_uncorrected();
  std::vector<size_t> edges;
  for (size_t round = 0, first = 0; round < space_.rounds(); ++round) {
    for (const EdgeIndex edge : corrections[round]) edges.push_back(first + edge);
    first += space_.device.model.kind(round, space_.rounds()).edges.size();
  }
  std::ranges::sort(edges);
  return edges;
}

void Judge::judge_together(std::span<const Faults> shots, Watched watched) {
  const Round length = space_.rounds();
  const auto part = [&](std::span<uint64_t> all, size_t shot) { return all.subspan(shot * words_, words_); };
  defects_.clear();
  flipped_.assign(shots.size() * words_, 0);
  predicted_.resize(flipped_.size());
  for (size_t i = 0; i < shots.size(); ++i) add_shot(shots[i], part(flipped_, i));
  const bool all_predicted = shots.size() > 1 && decoder_.predict_together(length, defects_, predicted_);
  for (size_t i = 0; i < shots.size(); ++i) {
    if (!all_predicted &&
        !decoder_.predict(length, RoundsView(defects_).slice(i * length, length), part(predicted_, i)))
      throw_uncorrected();
    failures_.push_back(differ(part(predicted_, i), part(flipped_, i), watched));
  }
}

void Judge::flip(uint32_t round, const Mechanisms::Mechanism& mechanism, std::span<uint64_t> observables) {
  for (const uint32_t target : space_.of_round(round).targets_of(mechanism)) {
    const uint32_t bit = space_.first_detector[round] + target;
    bitmap_[bit / 64] ^= uint64_t{1} << bit % 64;
  }
  for (const uint32_t set : mechanism.observable_sets) {
    for (size_t word = 0; word < words_; ++word) observables[word] ^= space_.device.observables(set)[word];
  }
}

void Judge::add_shot(const Faults& faults, std::span<uint64_t> observables) {
  for (uint32_t round = 0; round < space_.rounds(); ++round) {
    for (const Mechanisms::Mechanism& usual : space_.of_round(round).usual) flip(round, usual, observables);
  }
  grouped_.clear();
  const RoundFlips* const by_round = flips_.data();
  uint64_t* const bitmap = bitmap_.data();
  for (const auto [round, number, rank, source] : faults) {
    const auto [table, first] = by_round[round];
    if (const Flips flips = table[number]; (flips & kPlaceTopBit) == 0) [[likely]] {
      // A branch on the count would be mispredicted for every other fault.
#pragma GCC unroll 4
      for (uint32_t i = 0; i < kPlaces; ++i) {
        const auto place = static_cast<uint16_t>(flips >> i * kPlaceBits);
        const uint32_t bit = first + place % kPlaceTopBit;
        bitmap[bit / 64] ^= uint64_t{place < kPlaceTopBit} << bit % 64;
      }
      continue;
    }
    const Mechanisms::Mechanism& mechanism = space_.of_round(round).all[number];
    if (mechanism.group == 0) {
      flip(round, mechanism, observables);
    } else {
      grouped_.push_back({round, mechanism.group, rank, number});
    }
  }
  std::ranges::sort(grouped_);
  std::pair<uint32_t, uint32_t> last{};
  for (const auto [round, group, rank, number] : grouped_) {
    if (std::exchange(last, {round, group}) != std::pair(round, group))
      flip(round, space_.of_round(round).all[number], observables);
  }
  list_defects();
}

void Judge::list_defects() {
  const auto list = SG_FOR_INSTRUCTION_SET(instructions_, list_rounds);
  size_t count = 0;
  for (uint32_t round = 0; round < space_.rounds(); ++round) {
    const uint32_t first = space_.first_detector[round];
    const PlannedRound planned{.table = &space_.device.noise[space_.table_of[round]],
                               .offset = static_cast<uint16_t>(first % 64)};
    count += list({&planned, 1}, &bitmap_[first / 64], defects_.items.size() + count, &listed_[count],
                  &defects_.starts.emplace_back());
  }
  defects_.items.insert(defects_.items.end(), listed_.data(), listed_.data() + count);
  std::ranges::fill(bitmap_, 0);
}

}  // namespace seamgrid::splitting
