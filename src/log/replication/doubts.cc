#include "log/replication/doubts.h"

#include <fmt/ranges.h>

#include "base/log.h"

namespace seamgrid::roundlog {

bool Doubts::seems_lost(const Replica& replica) const {
  const auto is_gone = [&](NodeId node) {
    return contains(replica.votes.gone_back, node) || is_removed(node);
  };
  return replica.has_quorum_gone_back() || is_majority(replica.holders(), is_gone);
}

void Doubts::weigh(const Replica& replica, const std::function<bool(NodeId)>& has_answered) {
  if (seems_lost(replica)) return store_.give_up(replica);
  const std::vector<NodeId>& holders = replica.holders();
  Doubt doubt{.stream = {replica.id, replica.votes.placement.token, replica.label},
              .since = store_.node().stamp};
  size_t intact = 0;
  size_t gone_back = 0;
  for (const NodeId node : holders) {
    if (contains(replica.votes.gone_back, node)) {
      gone_back++;
    } else if (has_answered(node)) {
      intact++;
    } else if (node != peers_.self()) {
      doubt.awaited.push_back(node);
    }
  }
  // The holders may have handed the entries on.
  const bool has_old_heir = std::ranges::any_of(
      replica.votes.gone_back, [&](NodeId node) { return replica.votes.placement.has(node); });
  if (gone_back == 0 && !has_old_heir && intact >= meeting_every_majority(holders.size())) return;

  log_warning(
      "stream {} resumed without this node, which sets its rounds aside in case they were lost; of the nodes "
      "that had them, {} have old disks, and {} have yet to answer",
      replica.id, gone_back, doubt.awaited);
  gone_back == 0 && !has_old_heir && !doubt.awaited.empty() ? store_.keep_copy_for_now(doubt.awaited)
                                                            : store_.keep_copy();
  doubt.lacking = holders.size() / 2 + 1 - gone_back;
  if (doubt.awaited.size() < doubt.lacking) return;
  std::vector<Doubt>& doubts = store_.node().doubts;
  if (doubts.size() < GivenUp::kMostListed) {
    doubts.push_back(std::move(doubt));
  } else {
    const auto like = std::ranges::find(doubts, doubt.awaited, &Doubt::awaited);
    (like != doubts.end() ? *like : doubts.back()).more++;
  }
  store_.save_node();
}

void Doubts::tick() {
  const auto has_compared = [&](const auto& awaited) {
    return peers_.has_compared(awaited.first, awaited.second);
  };
  std::map<NodeId, uint64_t>& copy_awaits = store_.node().copy_awaits;
  if (std::erase_if(copy_awaits, has_compared) != 0 && copy_awaits.empty()) store_.release_copy();
  std::vector<Doubt>& doubts = store_.node().doubts;
  for (Doubt& doubt : doubts) {
    doubt.blame(std::erase_if(doubt.awaited, [&](NodeId node) { return is_removed(node); }));
    std::erase_if(doubt.awaited, [&](NodeId node) {
      return !peers_.is_known(node) || peers_.has_compared(node, doubt.since);  // No stranger will ever say.
    });
  }
  const auto is_open = [](const Doubt& doubt) {
    return doubt.lacking != 0 && doubt.awaited.size() >= doubt.lacking;
  };
  if (std::ranges::all_of(doubts, is_open)) return;
  const auto first_closed = std::stable_partition(doubts.begin(), doubts.end(), is_open);
  std::vector closed(first_closed, doubts.end());
  doubts.erase(first_closed, doubts.end());
  for (Doubt& doubt : closed) {
    if (doubt.lacking != 0) continue;
    store_.node().given_up.more += doubt.more;
    store_.note_given_up(std::move(doubt.stream));
  }
  store_.save_node();
}

bool Doubts::is_removed(NodeId node) const {
  return !cluster_.machines.empty() && !std::ranges::binary_search(cluster_.machines, node);
}

}  // namespace seamgrid::roundlog
