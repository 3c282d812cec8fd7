#include "catalog/move_plans.h"

#include <algorithm>

#include "base/error.h"
#include "base/log.h"

namespace seamgrid {

void plan_replacement(const ReplaceReplica& wanted, const PlanContext& context, CatalogEdit& edit) {
  const Catalog& catalog = *edit.catalog();
  const StreamRecord* stream = catalog.stream(wanted.stream);
  const auto spare = catalog.members.find(wanted.spare);
  if (stream == nullptr || stream->placement != wanted.placement || !stream->moving_to.empty() ||
      spare == catalog.members.end() || spare->second.draining || stream->is_on(wanted.spare)) {
    return;
  }
  // Heartbeats have shown that the spare is alive, but not that it is fit.
  const NodeId chosen = context.silent.contains(wanted.spare)
                            ? best_spares(*stream, wanted.leaving, context, edit).at(0)
                            : wanted.spare;
  StreamRecord moving = *stream;
  moving.moving_to = swapped(stream->replicas, wanted.leaving, chosen);
  if (!wanted.is_dead) {
    const Topology topology(catalog.members);
    const auto order = topology.of(moving.moving_to) <=> topology.of(stream->replicas);
    if (wanted.sheds ? std::is_gt(order) : std::is_gteq(order)) return;
  }
  require_news({chosen}, context);
  if (!context.silent.contains(chosen)) edit.put(moving);
}

bool is_stopped_by_move(const StreamRecord& stream, const std::set<NodeId>& down) {
  const auto has_majority = [&](const std::vector<NodeId>& nodes) {
    return 2 * size_t(std::ranges::count_if(nodes, [&](NodeId node) { return down.contains(node); })) <
           nodes.size();
  };
  return !stream.moving_to.empty() && has_majority(stream.replicas) && !has_majority(stream.moving_to);
}

void plan_undoing_of_move(StreamId id, uint64_t placement, CatalogEdit& edit) {
  const StreamRecord* const moving = edit.catalog()->stream(id);
  if (moving == nullptr || moving->placement != placement) return;
  StreamRecord staying = *moving;
  staying.moving_to.clear();
  edit.put(staying);
}

void plan_racks(const std::map<NodeId, std::string>& racks, CatalogEdit& edit) {
  const Catalog& catalog = *edit.catalog();
  for (const auto& [id, rack] : racks) {  // Before any write, which a refusal would not take back.
    if (!catalog.members.contains(id)) throw Error("the cluster has no node {}", id);
    check_rack_name(rack);
  }
  for (const auto& [id, rack] : racks) {
    Member member = catalog.members.at(id);
    member.rack = rack;
    edit.put(member);
  }
}

std::map<NodeId, std::string> racks_to_tell(const ClusterFile& file, NodeId self, const Catalog& catalog) {
  std::map<NodeId, std::string> racks;
  for (const Member& listed : file.nodes) {
    const auto known = catalog.members.find(listed.id);
    if (listed.rack.empty() || known == catalog.members.end() || known->second.address() != listed.address())
      continue;
    if (known->second.rack.empty()) {
      racks[listed.id] = listed.rack;
    } else if (listed.id == self && known->second.rack != listed.rack) {
      log_warning(
          "this node stays in rack {}, though its cluster file says {}; `machine add --rack` changes it",
          known->second.rack, listed.rack);
    }
  }
  return racks;
}

}  // namespace seamgrid
