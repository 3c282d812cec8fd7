#include "log/replication/filler.h"

#include "base/hash.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

// Without a reader, so many streams fetch so much at a time. Live rounds queue behind those bytes.
constexpr size_t kPlaces = 8;
constexpr size_t kPieceBytes = size_t{64} << 10;
/// For an answer, and for the rest after all were asked in vain. It doubles with each such round.
constexpr Duration kPatience = 20ms;
constexpr uint32_t kMostDoublings = 5;
/// The survivors are busiest just after a loss, and by this time a live consumer has released most rounds.
constexpr Duration kRefillAfter = 1s;

/// Whether the copy's sender lacks that entry's bytes. It may answer another question, and so not say.
bool shows_lack(const Copy& copy, const Replica& replica, Index index) {
  const Index start = copy.after.mark.index;
  if (index < start) return copy.trimmed;
  if (index - start >= copy.entries.size()) return copy.summary.end.index <= index;
  return copy.entries[index - start].omitted || replica.contradicts(copy.after.mark);
}

}  // namespace

Filler::Wanted& Filler::want(StreamId stream, Index from, Index until) {
  Wanted& wanted = wanted_[stream];
  wanted.from = std::min(wanted.from, from);
  wanted.until = std::max(wanted.until, until);
  return wanted;
}

void Filler::request(const Replica& replica) {
  want(replica.id, 0, replica.end());
  ask_more();
}

void Filler::request_for_vote(const Replica& replica, const std::vector<NodeId>& former_holders,
                              bool needs_vote) {
  Wanted& wanted = wanted_[replica.id];
  wanted.former_holders = former_holders;
  wanted.takes_last_room = needs_vote;
  request(replica);
}

void Filler::request_for_reader(const Replica& replica, Index from) {
  Wanted& wanted = want(replica.id, from, replica.end());
  wanted.has_reader = true;
  if (!ask(replica.id, wanted)) wanted_.erase(replica.id);
}

std::vector<NodeId> Filler::lackers(const Replica& replica) const {
  const auto found = wanted_.find(replica.id);
  if (found == wanted_.end() || found->second.search.index != replica.first_thin()) return {};
  return found->second.search.lacked;
}

void Filler::tick() {
  watch_peers();
  std::erase_if(awaited_, [&](StreamId stream) { return wanted_.at(stream).search.due <= host_.now(); });
  for (auto at = wanted_.begin(); at != wanted_.end();)
    at = !at->second.has_reader || ask(at->first, at->second) ? std::next(at) : wanted_.erase(at);
  ask_more();
}

void Filler::watch_peers() {
  const std::vector<NodeId> known = std::exchange(silent_, peers_.silent());
  for (const NodeId node : silent_) {
    if (contains(known, node)) continue;
    for (const auto& [stream, replica] : store_.replicas()) {
      if (replica.votes.placement.has(node) && !replica.is_left_out && replica.lacks_bytes())
        refills_.push_back({host_.now() + kRefillAfter, stream, replica.end()});
    }
  }
  for (; !refills_.empty() && refills_.front().due <= host_.now(); refills_.pop_front())
    want(refills_.front().stream, 0, refills_.front().until);
}

void Filler::ask_more() {
  auto at = wanted_.upper_bound(last_asked_);
  for (size_t left = wanted_.size(); left != 0 && awaited_.size() < kPlaces; --left) {
    if (at == wanted_.end()) at = wanted_.begin();
    last_asked_ = at->first;
    at = ask(at->first, at->second) ? std::next(at) : wanted_.erase(at);
  }
}

bool Filler::ask(StreamId stream, Wanted& wanted) {
  if (awaited_.contains(stream)) return true;
  const Replica* const replica = store_.find(stream);
  const Index index = replica != nullptr ? replica->first_thin(wanted.from) : 0;
  if (replica == nullptr || index >= std::min(wanted.until, replica->end())) return false;
  Search& search = wanted.search;
  if (index != search.index) search = {index};
  const bool has_room = (wanted.takes_last_room || store_.journal().bytes() < host_.journal_room()) &&
                        store_.journal().unsynced_bytes() <= options_.unsynced_bytes / 4;
  if (host_.now() < search.due || !has_room) return true;

  std::vector<NodeId> nodes = replica->votes.placement.members();
  nodes.insert(nodes.end(), wanted.former_holders.begin(), wanted.former_holders.end());
  std::erase_if(nodes, [&](NodeId node) {
    return node == options_.self || !peers_.is_lively(node) || contains(search.asked, node);
  });
  search.due = host_.now() + kPatience * (1U << std::min(search.rounds, kMostDoublings));
  if (nodes.empty()) {
    search.lacked = std::exchange(search.lacking, {});
    search.asked.clear();
    search.rounds++;
    return true;
  }
  if (wanted.source && contains(nodes, *wanted.source)) {
    nodes = {*wanted.source};
  } else if (!wanted.has_reader) {  // A reader asks all, since it often follows the loss of one.
    nodes = {nodes[checksum({}, stream + index) % nodes.size()]};
  }
  search.due += 2 * peers_.queueing(nodes.front());
  awaited_.insert(stream);
  const uint64_t bytes = wanted.has_reader && nodes.size() == 1 ? UINT64_MAX : kPieceBytes;
  for (const NodeId node : nodes) {
    search.asked.push_back(node);
    peers_.send(node, Fetch{stream, index, replica->votes.placement.token, bytes});
  }
  return true;
}

void Filler::on_copy(NodeId from, Replica& replica, const Copy& copy) {
  const auto found = wanted_.find(replica.id);
  if (found == wanted_.end() || store_.backlogged()) return;
  Wanted& wanted = found->second;
  Search& search = wanted.search;
  Index index = copy.after.mark.index;
  for (const Entry& entry : copy.entries) {
    if (store_.fill(replica, index++, entry.batch.defects)) wanted.source = from;
  }
  if (replica.first_thin(wanted.from) == search.index) {
    if (!shows_lack(copy, replica, search.index) || !contains(search.asked, from)) return;
    if (!contains(search.lacking, from)) search.lacking.push_back(from);
    if (search.asked.back() != from) return;
  }
  search.due = {};
  awaited_.erase(replica.id);
  if (!ask(replica.id, wanted)) wanted_.erase(found);
  ask_more();
}

}  // namespace seamgrid::roundlog
