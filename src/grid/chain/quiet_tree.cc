#include "grid/chain/quiet_tree.h"

#include <algorithm>
#include <utility>

#include "grid/layout.h"

namespace seamgrid::chain {

QuietTree::QuietTree(uint32_t slice, uint32_t slices, bool has_scout) : slice_(slice) {
  slices -= has_scout ? 1 : 0;
  // A slice's parent is its number without the lowest digit that isn't 0.
  uint32_t digit = 1;
  for (; digit < slices && slice % (digit * kTreeFanOut) == 0; digit *= kTreeFanOut) {
    for (uint32_t child = slice + digit; child < std::min(slices, slice + digit * kTreeFanOut);
         child += digit)
      children_.push_back(child);
  }
  parent_ = slice == slices ? slice - 1 : slice - slice % (digit * kTreeFanOut);
  if (has_scout && slice + 1 == slices) children_.push_back(slices);
}

void QuietTree::start_half_pass() {
  reports_.assign(children_.size() + 1, std::nullopt);
  taken_.reset();
}

void QuietTree::add(uint32_t from, const QuietReport& report) {
  const size_t place = from == slice_ ? 0 : std::ranges::find(children_, from) - children_.begin() + 1;
  std::optional<QuietReport>& latest = reports_.at(place);
  if (latest && latest->last_news >= report.last_news) return;
  latest = report;
  has_changed_ = true;
}

std::optional<QuietReport> QuietTree::join_reports() {
  std::optional<QuietReport> run;
  for (const std::optional<QuietReport>& next : reports_) {
    if (!next || (run && run->last_news[kLater] != next->last_news[kEarlier])) return std::nullopt;
    run = {{run.value_or(*next).last_news[kEarlier], next->last_news[kLater]},
           next->is_stuck | run.value_or(*next).is_stuck};
  }
  return std::exchange(taken_, run) == run ? std::nullopt : run;
}

}  // namespace seamgrid::chain
