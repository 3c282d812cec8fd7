#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "grid/chain/news.h"

namespace seamgrid::chain {

/// Says that a run of slices were each quiet at some time, with no news on its way between any two of them.
struct QuietReport {
  /// By side: the last stride with news across the run's outer cut, either way. It never falls.
  std::array<uint32_t, 2> last_news{};
  uint32_t is_stuck = 0;  ///< 1 if one of them has an odd cluster that can't grow.
  bool operator==(const QuietReport&) const = default;
};

/// One slice's node of the tree that ends a half-pass's growth. Each subtree is a run of slices, from its
/// root on.
///
/// A quiet slice stays so until it hears news. So if the two ends of every cut report the same last stride
/// with news, growth is over, even though the reports were made at different times.
class QuietTree {
 public:
  /// If the last slice is a scout, its parent is the one before.
  QuietTree(uint32_t slice, uint32_t slices, bool has_scout = false);

  /// Not for slice 0, which is the root.
  uint32_t parent() const { return parent_; }
  const std::vector<uint32_t>& children() const { return children_; }

  void start_half_pass();
  /// From this slice, or from a child's subtree.
  void add(uint32_t from, const QuietReport& report);
  /// The subtree's, if it has a new one.
  std::optional<QuietReport> take_report() {
    return std::exchange(has_changed_, false) ? join_reports() : std::nullopt;
  }

 private:
  std::optional<QuietReport> join_reports();

  uint32_t slice_;
  uint32_t parent_ = 0;
  std::vector<uint32_t> children_;
  std::vector<std::optional<QuietReport>> reports_;  ///< This slice's, and then each child's.
  std::optional<QuietReport> taken_;
  bool has_changed_ = false;  ///< Whether `reports_` has, since `take_report`.
};

}  // namespace seamgrid::chain
