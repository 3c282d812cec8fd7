#include "log/types.h"

#include <array>

#include "base/hash.h"

namespace seamgrid::roundlog {

std::vector<NodeId> Placement::members() const {
  std::vector<NodeId> all = replicas;
  for (const NodeId node : moving_to) {
    if (!contains(all, node)) all.push_back(node);
  }
  return all;
}

Mark Mark::after(const Entry& entry) const {
  const Extent& extent = entry.batch.extent;
  const std::array<uint64_t, 7> header{extent.first.round, extent.first.shot,  extent.first.round_in_shot,
                                       extent.rounds,      extent.shot_length, extent.sealed,
                                       entry.closes};
  const uint64_t seed = checksum({reinterpret_cast<const uint8_t*>(header.data()), sizeof(header)}, hash);
  if (entry.omitted) return {index + 1, entry.omitted->link ^ checksum({}, seed + entry.omitted->bytes)};
  return {index + 1, checksum(entry.batch.defects.view(), seed)};
}

Entry without_bytes(const Entry& whole, const Mark& before, const Mark& after) {
  Entry thin{{whole.batch.extent}, whole.closes, Omitted{static_cast<uint32_t>(whole.batch.defects.size())}};
  thin.omitted->link = before.after(thin).hash ^ after.hash;
  return thin;
}

bool Checkpoint::is_followed_by(const Entry& entry) const {
  const Extent& extent = entry.batch.extent;
  if (closed || extent.first != position() || entry.batch.defects.size() > kMaxBatchBytes) return false;
  if (entry.omitted &&
      (entry.omitted->bytes > kMaxBatchBytes || entry.batch.defects.size() != 0 || extent.rounds == 0))
    return false;
  if (entry.closes) return extent == Extent{position()} && !in_mid_shot();

  if (extent.rounds == 0)
    return extent.sealed && in_mid_shot() && entry.batch.defects.size() < kEntryOverhead;
  return extent.rounds <= kMaxBatchRounds;
}

Checkpoint Checkpoint::after(const Entry& entry) const {
  return {mark.after(entry), entry.batch.extent, entry.closes};
}

Incarnation Incarnations::of(NodeId node) const {
  const auto found = std::ranges::find(counts, node, &std::pair<NodeId, Incarnation>::first);
  return found == counts.end() ? 0 : found->second;
}

bool Incarnations::raise(NodeId node, Incarnation count) {
  if (count <= of(node)) return false;
  std::erase_if(counts, [&](const auto& held) { return held.first == node; });
  counts.emplace_back(node, count);
  std::ranges::sort(counts);
  return true;
}

bool Incarnations::merge(const Incarnations& other) {
  bool grew = false;
  for (const auto& [node, count] : other.counts) grew |= raise(node, count);
  return grew;
}

}  // namespace seamgrid::roundlog
