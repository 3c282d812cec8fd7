#include "control/recovery/late_machines.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "control/recovery/judging.h"

namespace seamgrid {
namespace {

[[noreturn]] void refuse(NodeId id) {
  throw Error(
      "node {0} holds a history that the cluster has left behind, and can't join with it. Stop it, and keep "
      "its directory: `seamgrid restore DIR --as NAME` serves its streams apart. Then start node {0} with an "
      "empty directory, and run this again",
      id);
}

bool has_later_recovery(const Catalog& late, const Catalog& other) {
  return late.identity == other.identity && late.lineage.base > other.lineage.base;
}

/// Node `id` has yet to join `other`, and a rebuild would start from its copy, `late`.
bool is_late_for(const Catalog& other, NodeId id, const Catalog& late) {
  return has_later_recovery(late, other) && (!other.members.contains(id) || other.has_never_come(id));
}

}  // namespace

void check_none_is_left_behind(const ClusterStatus& status,
                               const std::map<NodeId, Answer<NodeStatus>>& newcomers) {
  std::map<NodeId, const Catalog*> copies;
  for (const auto* nodes : {&status.nodes, &newcomers}) {
    for (const auto& [id, node] : *nodes) {
      if (node.reply) copies[id] = &node.reply->catalog;
    }
  }
  if (catalog_is_sound(status)) {
    for (const auto& [id, late] : copies) {
      if (is_late_for(status.catalog, id, *late)) refuse(id);
    }
    return;
  }
  if (copies.empty()) return;
  const auto& newest =
      *std::ranges::max_element(copies, {}, [](const auto& copy) { return copy.second->revision; });
  const Lineage& lineage = newest.second->lineage;
  for (const auto& rival : copies) {
    const Catalog& other = *rival.second;
    // If one of its own members has gone on with the newest history, it was left behind.
    const auto is_stranger = [&](const auto& copy) {
      return copy.second->lineage.base != lineage.base || is_late_for(other, copy.first, *copy.second);
    };
    if (!std::ranges::all_of(copies, is_stranger) ||
        !lineage.has_parted(other.revision, other.lineage.origin_of(other.revision)))
      continue;
    throw Error(
        "nodes {} and {} hold two histories that can't be joined. Stop the nodes of the one that you have "
        "left behind, "
        "and keep their directories: `seamgrid restore DIR --as NAME` serves their streams apart. Then start "
        "them with "
        "empty directories, and run this again",
        rival.first, newest.first);
  }
}

void check_can_join(const Catalog& in_service, NodeId id, const NodeStatus& late) {
  if (has_later_recovery(late.catalog, in_service)) refuse(id);
  const auto is_missed_move = [&](const StreamRecord& stream) {
    const StreamRecord* const listed = in_service.stream(stream.id);
    return listed && listed->token == stream.token && stream.is_on(id) &&
           listed->placement < stream.placement && stream.placement < in_service.lineage.base &&
           std::ranges::none_of(listed->replicas, [&](NodeId node) { return stream.is_on(node); });
  };
  // Once it has taken the catalog in service, only its journal shows the move.
  if (std::ranges::any_of(late.catalog.streams | std::views::values, is_missed_move) ||
      std::ranges::any_of(late.report.unlisted_streams, is_missed_move))
    refuse(id);
}

}  // namespace seamgrid
