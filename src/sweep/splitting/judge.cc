#include "sweep/splitting/judge.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "noise/generator.h"

namespace seamgrid::splitting {
namespace {

[[noreturn]] void throw_uncorrected() { throw Error("a shot got no correction that cancels its syndrome"); }

}  // namespace

Judge::Judge(const FaultSpace& space, const KernelModel& tables, Rule rule, std::function<bool()> gives_up)
    : space_(space),
      decoder_(tables, rule),
      gives_up_(std::move(gives_up)),
      words_(observable_words(tables.model())),
      together_(decoder_.shots_together(space.rounds())),
      bitmap_((size_t{space.first_detector.back()} + space.device.target_span) / 64 + 1) {}

std::span<const uint8_t> Judge::failures(std::span<const Faults> shots) {
  failures_.clear();
  for (size_t first = 0; first < shots.size(); first += together_) {
    if (gives_up_()) throw GivenUp();
    judge_together(shots.subspan(first, std::min(together_, shots.size() - first)));
  }
  decoded_ += shots.size();
  return failures_;
}

int64_t Judge::correction_edges(const Faults& faults) {
  if (gives_up_()) throw GivenUp();
  defects_.clear();
  flipped_.assign(words_, 0);
  add_shot(faults, flipped_);
  RoundLists corrections;
  if (!decoder_.decode(space_.rounds(), defects_, corrections)) throw_uncorrected();
  return std::ssize(corrections.items);
}

void Judge::judge_together(std::span<const Faults> shots) {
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
    failures_.push_back(!std::ranges::equal(part(predicted_, i), part(flipped_, i)));
  }
}

[[gnu::always_inline]] inline void Judge::flip(uint32_t round, const Mechanisms::Mechanism& mechanism,
                                               std::span<uint64_t> observables) {
  const uint32_t* const targets = space_.of_round(round).targets.data() + mechanism.first_target;
  const uint32_t first = space_.first_detector[round];
  const uint32_t count = mechanism.target_count;
  uint64_t* const bitmap = bitmap_.data();
  const auto flip_target = [&](uint32_t i) {
    bitmap[(first + targets[i]) / 64] ^= uint64_t{i < count} << (first + targets[i]) % 64;
  };
  // A branch on the count would be mispredicted for every other fault.
#pragma GCC unroll 4
  for (uint32_t i = 0; i < kPlaces; ++i) flip_target(i);
  for (uint32_t i = kPlaces; i < count; ++i) flip_target(i);
  if ((mechanism.observable_sets[0] | mechanism.observable_sets[1]) == 0) return;
  for (const uint32_t set : mechanism.observable_sets) {
    for (size_t word = 0; word < words_; ++word) observables[word] ^= space_.device.observables(set)[word];
  }
}

void Judge::add_shot(const Faults& faults, std::span<uint64_t> observables) {
  for (uint32_t round = 0; round < space_.rounds(); ++round) {
    for (const Mechanisms::Mechanism& usual : space_.of_round(round).usual) flip(round, usual, observables);
  }
  grouped_.clear();
  for (const auto [round, number, rank, source] : faults) {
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
  const size_t begin = defects_.items.size();
  for (size_t i = 0; i < bitmap_.size(); ++i) {
    for (uint64_t word = std::exchange(bitmap_[i], 0); word != 0; word &= word - 1)
      defects_.items.push_back(64 * i + std::countr_zero(word));
  }
  auto next = defects_.items.begin() + static_cast<ptrdiff_t>(begin);
  for (uint32_t round = 0; round < space_.rounds(); ++round) {
    const uint32_t first = space_.first_detector[round];
    const uint32_t end = space_.first_detector[round + 1];
    for (; next != defects_.items.end() && *next < end; ++next) *next -= first;
    defects_.starts.push_back(next - defects_.items.begin());
  }
}

}  // namespace seamgrid::splitting
