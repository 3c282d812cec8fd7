#include "sweep/uncorrectable.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "base/disjoint_sets.h"
#include "model/dem/observable_sets.h"
#include "sweep/splitting/mechanisms.h"

namespace seamgrid {
namespace {

/// Its own, less the periods of a long loop that show nothing new.
Round telling_length(const SimulatedDevice& device, std::span<const uint64_t> postselected) {
  const Round length = device.model.source_length();
  const Round period = device.folding.period;
  const Round least = device.folding.slots() + 2 * device.reach + 16 * period;
  if (period == 0 || length <= least || !postselected.empty()) return length;
  return length - (length - least) / period * period;
}

/// Of its detectors, and last the boundary.
DisjointSets components_of(const Model& model, Round length) {
  const uint32_t boundary = model.first_detector(length, length);
  DisjointSets components(boundary + 1);
  for (Round round = 0; round < length; ++round) {
    const RoundKind& kind = model.kind(round, length);
    const uint32_t first = model.first_detector(round, length);
    for (const Edge& edge : kind.edges) {
      const uint32_t to = first + edge.to + (edge.far == Far::kNextRound ? kind.detectors : 0);
      components.join(first + edge.from, edge.far == Far::kBoundary ? boundary : to);
    }
  }
  return components;
}

/// Sorted: the postselected detectors that some errors flip, by their places in that list, and then the
/// components without a boundary in which they leave an odd number of defects.
using Parities = std::vector<uint32_t>;

/// Steps that take about a second.
constexpr int64_t kMostWork = 20'000'000;

void add_to(Parities& sum, const Parities& other) {
  sum.insert(sum.end(), other.begin(), other.end());
  cancel_pairs(sum);
}

class ErrorParities {
 public:
  /// Errors with the same one exclude each other.
  using Group = uint64_t;
  static constexpr Group kUsual = 0;

  ErrorParities(const SimulatedDevice& device, std::span<const uint64_t> postselected)
      : device_(device),
        postselected_(postselected),
        length_(telling_length(device, postselected)),
        components_(components_of(device.model, length_)),
        boundary_(components_.root(device.model.first_detector(length_, length_))),
        by_table_(device.noise.begin(), device.noise.end()) {}

  /// The errors of a shot without faults count as one, which comes last.
  template <class Test>
  bool all_of(const Test& test) {
    Parities usual;
    Parities parities;
    Group independent = Group{1} << 63;
    for (Round round = 0; round < length_; ++round) {
      const splitting::Mechanisms& mechanisms =
          by_table_[&device_.noise_of(round, length_) - device_.noise.data()];
      const uint32_t first = device_.model.first_detector(round, length_);
      for (const auto& mechanism : mechanisms.usual) add(first, mechanisms.targets_of(mechanism), usual);
      for (const auto& mechanism : mechanisms.all) {
        parities.clear();
        add(first, mechanisms.targets_of(mechanism), parities);
        cancel_pairs(parities);
        if (!test(parities, mechanism.group != 0 ? round << 32 | mechanism.group : ++independent))
          return false;
      }
    }
    cancel_pairs(usual);
    return test(usual, kUsual);
  }

 private:
  void add(uint32_t first, std::span<const uint32_t> targets, Parities& parities) {
    for (const uint32_t target : targets) {
      const auto place = std::ranges::lower_bound(postselected_, first + target);
      if (place != postselected_.end() && *place == first + target) {
        parities.push_back(place - postselected_.begin());
      } else if (const uint32_t root = components_.root(first + target); root != boundary_) {
        parities.push_back(postselected_.size() + root);
      }
    }
  }

  const SimulatedDevice& device_;
  std::span<const uint64_t> postselected_;
  Round length_;
  DisjointSets components_;
  uint32_t boundary_;
  std::vector<splitting::Mechanisms> by_table_;
};

/// A shot has the usual errors, and at most one case of each channel.
struct Channels {
  Parities usual;
  std::vector<std::vector<Parities>> all;  ///< Sorted, so that sums stay near one round.
};

Channels channels_of(ErrorParities& errors) {
  Channels noise;
  std::map<ErrorParities::Group, std::set<Parities>> groups;
  errors.all_of([&](const Parities& parities, ErrorParities::Group group) {
    if (group == ErrorParities::kUsual) {
      noise.usual = parities;
    } else if (!parities.empty()) {
      groups[group].insert(parities);
    }
    return true;
  });
  for (const auto& [group, cases] : groups) noise.all.emplace_back(cases.begin(), cases.end());
  std::ranges::sort(noise.all);
  return noise;
}

/// Whether any two of the sorted cases sum to a third, so that it doesn't matter that they exclude each
/// other.
bool is_linear(const std::vector<Parities>& cases) {
  for (auto a = cases.begin(); a != cases.end(); ++a) {
    for (Parities sum : std::span(cases.begin(), a)) {
      add_to(sum, *a);
      if (!std::ranges::binary_search(cases, sum)) return false;
    }
  }
  return true;
}

/// Those whose kept shots leave the same components odd, without the postselected detectors that linear
/// channels can always clear. Nothing if that takes over about a second.
std::optional<Channels> eliminate_linear_channels(Channels noise, size_t postselected) {
  int64_t work_left = kMostWork;
  std::vector<Parities> by_first(postselected);
  const auto reduce = [&](Parities& sum) {
    for (size_t at = 0; at < sum.size() && sum[at] < postselected && work_left >= 0;) {
      const Parities& known = by_first[sum[at]];
      if (known.empty()) {
        ++at;
      } else {
        work_left -= 10 + std::ssize(sum) + std::ssize(known);
        add_to(sum, known);
      }
    }
  };
  Channels rest{noise.usual};
  for (std::vector<Parities>& cases : noise.all) {
    if (!is_linear(cases)) {
      rest.all.push_back(std::move(cases));
      continue;
    }
    for (Parities& sum : cases) {
      reduce(sum);
      if (sum.empty()) continue;
      if (sum[0] < postselected) {
        by_first[sum[0]] = sum;
      } else {
        rest.all.push_back({sum});
      }
    }
  }
  reduce(rest.usual);
  for (std::vector<Parities>& cases : rest.all) std::ranges::for_each(cases, reduce);
  if (work_left < 0) return std::nullopt;
  std::ranges::sort(rest.all);
  return rest;
}

/// Whether every kept shot leaves even components, by trying each case of each channel. That is as hard as an
/// exact cover, so it gives up, with false, after about a second.
bool holds_case_by_case(const Channels& noise, size_t postselected) {
  int64_t work_left = kMostWork;
  const auto& [usual, channels] = noise;
  std::vector<size_t> settled_after(postselected);  // So many channels.
  for (size_t i = 0; i < channels.size(); ++i) {
    for (const Parities& error : channels[i]) {
      for (const uint32_t parity : error) {
        if (parity < postselected) settled_after[parity] = i + 1;
      }
    }
  }
  std::set<Parities> sums{usual};
  for (size_t done = 0;; ++done) {
    const auto discards = [&](uint32_t each) { return each < postselected && settled_after[each] <= done; };
    std::erase_if(sums, [&](const Parities& sum) { return std::ranges::any_of(sum, discards); });
    if (sums.lower_bound({static_cast<uint32_t>(postselected)}) != sums.end()) return false;
    if (done == channels.size()) return true;
    std::set<Parities> further;
    for (const Parities& before : sums) {
      for (Parities sum : channels[done]) {
        work_left -= 10 + std::ssize(sum) + std::ssize(before);
        if (work_left < 0) return false;
        add_to(sum, before);
        further.insert(std::move(sum));
      }
    }
    sums.merge(further);
  }
}

}  // namespace

bool corrects_all_errors(const SimulatedDevice& device, std::span<const uint64_t> postselected) {
  using Group = ErrorParities::Group;
  const auto is_component = [&](uint32_t parity) { return parity >= postselected.size(); };
  ErrorParities errors(device, postselected);
  if (errors.all_of(
          [&](const Parities& parities, Group) { return std::ranges::none_of(parities, is_component); }))
    return true;
  if (postselected.empty()) return false;

  // A detector that only one group flips is its herald. A kept shot's fault flips just those that usually
  // fire.
  constexpr Group kSeveral = UINT64_MAX;
  std::vector<Group> flipped_by(postselected.size());
  std::map<Group, Parities> usual_heralds;
  errors.all_of([&](const Parities& parities, Group group) {
    for (const uint32_t each : parities) {
      if (is_component(each)) break;
      if (group == ErrorParities::kUsual) {
        usual_heralds[flipped_by[each]].push_back(each);
      } else {
        flipped_by[each] = flipped_by[each] == 0 || flipped_by[each] == group ? group : kSeveral;
      }
    }
    return true;
  });
  const auto may_be_kept = [&](Parities heralds, Group group) {
    std::erase_if(heralds, [&](uint32_t each) { return is_component(each) || flipped_by[each] != group; });
    const auto usual = usual_heralds.find(group);
    return usual == usual_heralds.end() ? heralds.empty() : heralds == usual->second;
  };

  // Gaussian elimination of the postselected detectors. The earliest goes first, so sums stay near one round.
  std::vector<Parities> by_first(postselected.size());
  const bool holds_for_any_set = errors.all_of([&](Parities& sum, Group group) {
    if (!may_be_kept(sum, group)) return true;
    while (!sum.empty() && !is_component(sum[0])) {
      Parities& known = by_first[sum[0]];
      if (known.empty()) known = sum;
      add_to(sum, known);
    }
    return sum.empty();
  });
  if (holds_for_any_set) return true;

  // Elimination shortens the search for a wide circuit, but may lengthen it for a long one.
  Channels noise = channels_of(errors);
  if (holds_case_by_case(noise, postselected.size())) return true;
  const std::optional<Channels> rest = eliminate_linear_channels(std::move(noise), postselected.size());
  return rest && holds_case_by_case(*rest, postselected.size());
}

}  // namespace seamgrid
