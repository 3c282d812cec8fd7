#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "sweep/check/gap_counts.h"

namespace seamgrid {

/// Errors are counted for each observable in models with up to this many. A cursor's state must hold them.
constexpr uint32_t kMaxCountedObservables = 256;

/// Shots that another decoder got too; those that both got wrong; and those that only one did.
using Rivalry = std::array<uint64_t, 4>;
constexpr std::array<std::string_view, 4> kRivalryParts{"shots", "both", "only_this", "only_other"};

/// Complete shots, counted as sinter counts them.
struct Tally {
  uint64_t shots = 0;
  uint64_t errors = 0;    ///< Shots with any observable predicted wrongly.
  uint64_t discards = 0;  ///< Shots with a correction that failed a check.
  double seconds = 0;  ///< From a stream's start to its last shot's end; or the CPU time of unlogged shots.
  /// By observable: the shots in which it was predicted wrongly. Zeros at the end are left out. Empty if the
  /// model has only one, or more than kMaxCountedObservables.
  std::vector<uint64_t> observable_errors;
  /// By `gap_bin`, for the shots that were asked for their gaps and not discarded. Empty bins at the end are
  /// left out.
  std::vector<GapCount> by_gap;
  /// By the other decoder's name. Only unlogged points have any. Those that are all 0 are left out.
  std::map<std::string, Rivalry> versus;
  /// More of the same, by the other decoder's name, a colon, and: `discards`; `L0` and so on, for its
  /// `observable_errors`; or `itemized`, for those of its shots that these cover, since earlier releases
  /// count none of them. Zeros are left out.
  std::map<std::string, uint64_t> versus_items;
  SG_FIELDS(shots, errors, discards, seconds, observable_errors, by_gap, versus, versus_items)
  bool operator==(const Tally&) const = default;

  void add_observable_errors(size_t observable, uint64_t count) {
    if (count == 0) return;
    observable_errors.resize(std::max(observable_errors.size(), observable + 1));
    observable_errors[observable] += count;
  }

  void add_to_gap_bin(size_t bin, GapCount count) {
    if (count.shots == 0) return;
    by_gap.resize(std::max(by_gap.size(), bin + 1));
    by_gap[bin].shots += count.shots;
    by_gap[bin].errors += count.errors;
  }

  void add_rivalry(const std::string& decoder, const Rivalry& counts) {
    for (size_t i = 0; i < counts.size(); ++i) {
      if (counts[i] != 0) versus[decoder][i] += counts[i];
    }
  }

  void add_versus_item(const std::string& key, uint64_t count) {
    if (count != 0) versus_items[key] += count;
  }

  /// Of a shot in which a model's `observables` that have a bit in `mistakes` were predicted wrongly.
  void add_error(std::span<const uint64_t> mistakes, uint32_t observables) {
    ++errors;
    if (observables == 1 || observables > kMaxCountedObservables) return;
    for (uint32_t i = 0; i < observables; ++i) add_observable_errors(i, mistakes[i / 64] >> (i % 64) & 1);
  }

  Tally& operator+=(const Tally& other) {
    shots += other.shots;
    errors += other.errors;
    discards += other.discards;
    seconds += other.seconds;
    for (size_t i = 0; i < other.observable_errors.size(); ++i)
      add_observable_errors(i, other.observable_errors[i]);
    for (size_t bin = 0; bin < other.by_gap.size(); ++bin) add_to_gap_bin(bin, other.by_gap[bin]);
    for (const auto& [decoder, counts] : other.versus) add_rivalry(decoder, counts);
    for (const auto& [key, count] : other.versus_items) add_versus_item(key, count);
    return *this;
  }

  /// What has been counted since `before`. No count falls below 0.
  Tally since(const Tally& before) const {
    const auto gain = [](auto now, auto then) { return now - std::min(now, then); };
    Tally gained{gain(shots, before.shots), gain(errors, before.errors), gain(discards, before.discards),
                 gain(seconds, before.seconds)};
    for (size_t i = 0; i < observable_errors.size(); ++i) {
      const uint64_t then = i < before.observable_errors.size() ? before.observable_errors[i] : 0;
      gained.add_observable_errors(i, gain(observable_errors[i], then));
    }
    for (size_t bin = 0; bin < by_gap.size(); ++bin) {
      const GapCount then = bin < before.by_gap.size() ? before.by_gap[bin] : GapCount{};
      gained.add_to_gap_bin(bin,
                            {gain(by_gap[bin].shots, then.shots), gain(by_gap[bin].errors, then.errors)});
    }
    for (const auto& [decoder, now] : versus) {
      Rivalry counts = before.versus.contains(decoder) ? before.versus.at(decoder) : Rivalry{};
      std::ranges::transform(now, counts, counts.begin(), gain);
      gained.add_rivalry(decoder, counts);
    }
    for (const auto& [key, now] : versus_items)
      gained.add_versus_item(
          key, before.versus_items.contains(key) ? gain(now, before.versus_items.at(key)) : now);
    return gained;
  }

  /// Whether it may be the sum of `part` and some other shots, seconds aside.
  bool includes(const Tally& part) const {
    const Tally rest = since(part);
    Tally sum = part;
    (sum += rest).seconds = seconds;
    const auto is_possible = [&](GapCount bin) { return bin.errors <= bin.shots && bin.shots <= rest.shots; };
    return sum == *this && rest.errors + rest.discards <= rest.shots &&
           std::ranges::all_of(rest.by_gap, is_possible) &&
           (rest.shots > 0 || rest.observable_errors.empty());
  }
};

}  // namespace seamgrid
