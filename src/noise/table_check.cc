#include "noise/table_check.h"

#include <algorithm>

#include "base/error.h"

namespace seamgrid {
namespace {

/// Far above those of any model that a cluster takes. They bound memory and time.
constexpr uint64_t kMostInARound = uint64_t{1} << 24;  ///< Events, groups or targets.
constexpr uint64_t kMostErrors = uint64_t{1} << 28;

void require(bool holds, const char* part) {
  if (!holds) throw Error("a table of noise has malformed {}", part);
}

uint64_t largest_outcome(const AliasTable& table) {
  const auto& [columns, bits] = table.fields();
  require(bits >= 1 && bits < 32 && columns.size() == size_t{1} << bits, "columns");
  const uint64_t alias_mask = columns.size() - 1;
  uint64_t largest = 0;
  for (uint64_t own = 0; own < columns.size(); ++own)
    largest = std::max({largest, columns[own] > alias_mask ? own : 0, columns[own] & alias_mask});
  return largest;
}

void check_listed(const NoiseTable& table, size_t observable_sets) {
  const RoundNoise& listed = table.listed;
  require(
      listed.first_target.size() == listed.observables.size() + 1 &&
          std::ranges::is_sorted(listed.first_target) &&
          listed.first_target.back() <= listed.targets.size() &&
          std::ranges::all_of(listed.targets, [&](uint32_t target) { return target < table.target_span; }) &&
          std::ranges::all_of(listed.observables, [&](uint32_t set) { return set < observable_sets; }),
      "listed errors");
  const std::vector<uint32_t>& ends = table.frequent_ends;
  require(std::ranges::is_sorted(ends) && (ends.empty() || ends.back() <= table.frequent_thresholds.size()) &&
              table.frequent_thresholds.size() <= listed.observables.size(),
          "frequent errors");
}

bool is_sound(const NoiseTable& table, size_t observable_sets, Flips member, Flips shape) {
  const bool is_special = (member & kPlaceTopBit) != 0;
  if (is_special) {
    const auto [is_listed, number] = special_of(member);
    if (shape != 0 || number >= (is_listed ? table.listed.observables.size() : observable_sets)) return false;
  }
  // Vector code adds place by place, so no sum may carry.
  bool is_used = true;
  for (uint32_t i = 0; i < kPlaces; ++i) {
    const uint32_t own =
        static_cast<uint16_t>(member >> i * kPlaceBits) % (i == 0 ? kPlaceTopBit : 2 * kPlaceTopBit);
    const uint32_t place = own + static_cast<uint16_t>(shape >> i * kPlaceBits);
    const bool was_used = std::exchange(is_used, place < kPlaceTopBit);
    if (place > UINT16_MAX || (i == 0 && place != own)) return false;
    if (is_used && (!was_used || place >= std::max(table.target_span, 1U))) return false;
  }
  return true;
}

void check_classes(const NoiseTable& table, size_t observable_sets) {
  const std::span classes(array_in<NoiseTable::Class>(table.classes),
                          table.classes.size() / sizeof(NoiseTable::Class));
  const std::span members(array_in<Flips>(table.members), table.members.size() / sizeof(Flips));
  require(largest_outcome(table.event_class) < classes.size() &&
              (table.groups == 0 || table.first_groups.size() == classes.size()),
          "classes");
  uint64_t errors = 0;
  for (size_t i = 0; i < classes.size(); ++i) {
    const auto [shape, first, count] = classes[i];
    require(count != 0 && uint64_t{first} + count <= members.size() && (errors += count) <= kMostErrors,
            "classes");
    require(table.groups == 0 || table.first_groups[i] == 0 ||
                uint64_t{table.first_groups[i]} + count - 1 <= table.groups,
            "groups");
    for (const Flips member : members.subspan(first, count))
      require(is_sound(table, observable_sets, member, shape), "errors");
  }
  if (table.lane_classes.size() == 0) return;
  require(table.suits_lanes() && table.event_class.view().bits == NoiseTable::kLaneClassBits, "lanes");
  require(table.lane_tables() == std::pair(table.lane_classes, table.lane_aliases), "lanes");
}

uint64_t most_events_of(const NoiseTable& table) {
  const auto& [least_events, more_events] = table.event_count.fields();
  return least_events + largest_outcome(more_events);
}

}  // namespace

void check_table(const NoiseTable& table, size_t observable_sets) {
  const uint64_t most_events = most_events_of(table);
  require(std::max<uint64_t>({most_events, table.groups, table.target_span}) <= kMostInARound, "sizes");
  check_listed(table, observable_sets);
  if (most_events != 0) check_classes(table, observable_sets);
}

uint64_t most_draws(const NoiseTable& table) {
  constexpr size_t kTargetsPerDraw = 16;
  size_t most_targets = 0;
  for (uint32_t error = 0; error < table.listed.observables.size(); ++error)
    most_targets = std::max(most_targets, targets_of(table.listed, error).size());
  return (most_events_of(table) + table.frequent_ends.size()) * (1 + most_targets / kTargetsPerDraw);
}

}  // namespace seamgrid
