#include "client/core/held_corrections.h"

#include <algorithm>

namespace seamgrid {

void HeldCorrections::on_committed(const roundlog::Writer::Committed& entry) {
  // A writer that has recovered the log may commit its last entries again.
  while (!committed_.empty() && committed_.back().mark.index >= entry.mark.index) committed_.pop_back();
  if (committed_.size() == kMostMarks) committed_.pop_front();
  committed_.push_back(entry);
}

bool HeldCorrections::is_committed(const roundlog::Mark& mark) const {
  const auto found = std::ranges::lower_bound(committed_, mark.index, {},
                                              [](const auto& entry) { return entry.mark.index; });
  return found != committed_.end() && found->mark == mark;
}

void HeldCorrections::push(NodeId from, wire::Corrections corrections) {
  const Source source{from, corrections.subscription};
  auto lane = std::ranges::find(lanes_, source, &Lane::source);
  if (lane == lanes_.end()) {
    std::erase_if(lanes_, [&](const Lane& each) { return each.source.node == from; });
    lane = lanes_.insert(lanes_.end(), {source});
  }
  lane->waiting.push_back(std::move(corrections));
}

bool HeldCorrections::empty() const {
  return std::ranges::all_of(lanes_, [](const Lane& lane) { return lane.waiting.empty(); });
}

std::optional<HeldCorrections::Arrival> HeldCorrections::pop() {
  for (auto& [source, waiting] : lanes_) {
    if (waiting.empty() || (waiting.front().is_early && !is_committed(waiting.front().read))) continue;
    std::optional arrival = Arrival{source.node, std::move(waiting.front())};
    waiting.pop_front();
    return arrival;
  }
  return std::nullopt;
}

void HeldCorrections::on_delivered(NodeId from, Round end) {
  std::erase_if(lanes_, [&](const Lane& lane) { return lane.source.node != from; });
  while (!committed_.empty() && committed_.front().end < end) committed_.pop_front();
}

std::optional<HeldCorrections::Source> HeldCorrections::drop_hopeless(
    const std::function<bool(const roundlog::Mark&)>& may_be_committed) {
  const auto lane = std::ranges::find_if(lanes_, [&](const Lane& each) {
    return !each.waiting.empty() && !may_be_committed(each.waiting.front().read);
  });
  if (lane == lanes_.end()) return std::nullopt;
  const Source source = lane->source;
  lanes_.erase(lane);
  return source;
}

}  // namespace seamgrid
