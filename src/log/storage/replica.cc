#include "log/storage/replica.h"

#include "base/error.h"

namespace seamgrid::roundlog {

Mark Replica::mark_at(Index index) const {
  return index == first() ? start_.mark : Mark{index, slot(index - 1).hash};
}

Checkpoint Replica::checkpoint_at(Index index) const {
  if (index == first()) return start_;
  return {mark_at(index), slot(index - 1).extent, slot(index - 1).closes};
}

bool Replica::holds(const Mark& mark) const {
  return mark.index >= first() && mark.index <= end() && mark_at(mark.index) == mark;
}

bool Replica::is_payload(Index index, const Blob& bytes) const {
  const Slot& held = slot(index);
  return mark_at(index).after({{held.extent, bytes}, held.closes}).hash == held.hash;
}

Index Replica::index_of(Round round) const {
  const auto is_before = [&](const Slot& slot) {
    return slot.extent.first.round + slot.extent.rounds <= round;
  };
  const auto begin = slots_.begin();
  return first() + (std::partition_point(begin, begin + (commit_ - first()), is_before) - begin);
}

Summary Replica::summary() const {
  return {votes.placement, standing,         votes.incarnations, votes.promised,
          votes.accepted,  mark_at(commit_), mark_at(end()),     votes.released};
}

Summary Replica::full_summary() const {
  Summary full = summary();
  full.cursor = votes.cursor;
  return full;
}

void Replica::push(Slot slot) {
  slot.cost_through = cost_before(end()) + slot.location.size + kEntryOverhead;
  slots_.push_back(std::move(slot));
}

void Replica::truncate(Index new_end) {
  SG_CHECK(new_end >= first() && new_end <= end());
  slots_.resize(new_end - first());
  unreadable.erase(unreadable.lower_bound(new_end), unreadable.end());
  commit_ = std::min(commit_, new_end);
}

void Replica::trim() {
  const Round needed = votes.released.first_needed;
  while (first() < commit_ && start_.position().round < needed) {
    const Extent& extent = slots_.front().extent;
    if (extent.first.round + extent.rounds > needed) break;
    unreadable.erase(first());
    cost_before_start_ = slots_.front().cost_through;
    start_ = checkpoint_at(first() + 1);
    slots_.pop_front();
    state_is_stale = true;
  }
}

void Replica::restart_at(const Checkpoint& start) {
  slots_.clear();
  unreadable.clear();
  start_ = start;
  commit_ = first();
}

}  // namespace seamgrid::roundlog
