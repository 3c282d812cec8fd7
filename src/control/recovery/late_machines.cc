#include "control/recovery/late_machines.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace seamgrid {
namespace {

[[noreturn]] void refuse(NodeId id) {
  throw Error(
      "node {0} holds a history that the cluster has left behind, and can't join with it. Stop it, and keep "
      "its directory: `seamgrid restore DIR --as NAME` serves its streams apart. Then start node {0} with an "
      "empty directory, and run this again",
      id);
}

}  // namespace

void check_has_no_later_recovery(const Catalog& in_service, NodeId id, const Catalog& late) {
  if (late.identity == in_service.identity && late.lineage.base > in_service.lineage.base) refuse(id);
}

void check_can_join(const Catalog& in_service, NodeId id, const NodeStatus& late) {
  check_has_no_later_recovery(in_service, id, late.catalog);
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
