#include "sweep/uncorrectable.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/disjoint_sets.h"
#include "model/dem/observable_sets.h"
#include "sweep/splitting/mechanisms.h"

namespace seamgrid {
namespace {

/// Its own, less the periods of a long loop that show nothing new.
Round telling_length(const Device& device, std::span<const uint64_t> postselected) {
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

class ErrorParities {
 public:
  /// Errors with the same one exclude each other.
  using Group = uint64_t;
  static constexpr Group kUsual = 0;

  ErrorParities(const Device& device, std::span<const uint64_t> postselected)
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

  const Device& device_;
  std::span<const uint64_t> postselected_;
  Round length_;
  DisjointSets components_;
  uint32_t boundary_;
  std::vector<splitting::Mechanisms> by_table_;
};

/// Sorted, so that sums stay near one round. Each has the errors that exclude each other.
std::vector<std::vector<Parities>> channels_of(ErrorParities& errors, Parities& usual) {
  std::map<ErrorParities::Group, std::set<Parities>> groups;
  errors.all_of([&](const Parities& parities, ErrorParities::Group group) {
    if (group == ErrorParities::kUsual) {
      usual = parities;
    } else if (!parities.empty()) {
      groups[group].insert(parities);
    }
    return true;
  });
  std::vector<std::vector<Parities>> channels;
  channels.reserve(groups.size());
  for (const auto& [group, cases] : groups) channels.emplace_back(cases.begin(), cases.end());
  std::ranges::sort(channels);
  return channels;
}

/// Whether every kept shot leaves even components, by trying each case of each channel. That is as hard as an
/// exact cover, so it gives up, with false, after about a second.
bool holds_case_by_case(ErrorParities& errors, size_t postselected) {
  int64_t work_left = 20'000'000;
  Parities usual;
  const std::vector<std::vector<Parities>> channels = channels_of(errors, usual);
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
        sum.insert(sum.end(), before.begin(), before.end());
        work_left -= 10 + std::ssize(sum);
        if (work_left < 0) return false;
        cancel_pairs(sum);
        further.insert(std::move(sum));
      }
    }
    sums.merge(further);
  }
}

}  // namespace

bool corrects_all_errors(const Device& device, std::span<const uint64_t> postselected) {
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
      sum.insert(sum.end(), known.begin(), known.end());
      cancel_pairs(sum);
    }
    return sum.empty();
  });
  return holds_for_any_set || holds_case_by_case(errors, postselected.size());
}

}  // namespace seamgrid
