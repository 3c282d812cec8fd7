#include "log/replication/repair.h"

namespace seamgrid::roundlog {
namespace {

constexpr size_t kMostFetches = 12;
/// Longer than the time between two requests for a replica that is behind.
constexpr Duration kLackOfRoomLasts = std::chrono::seconds(3);

}  // namespace

bool is_behind(const Replica& replica, const Summary& other) {
  return replica.commit() < other.commit.index || replica.rank() < std::pair(other.accepted, other.end.index);
}

bool is_past_log(const Replica& replica, const Copy& copy) {
  return copy.trimmed && copy.after.mark.index > replica.commit() && !replica.holds(copy.after.mark) &&
         !replica.contradicts(copy.summary);
}

void Repair::request(const Replica& replica, std::optional<NodeId> source) {
  const auto [wanted, is_new] = wanted_.try_emplace(replica.id);
  if (source) wanted->second = source;
  if (!is_new) return;
  queue_.push_back(replica.id);
  fetch_more();
}

bool Repair::lacks_room() const { return host_.now() < lacks_room_until_; }

void Repair::tick() {
  std::erase_if(fetching_, [&](const auto& entry) {
    const auto& [stream, fetch] = entry;
    if (host_.now() < fetch.asked + pace_.timeout() && peers_.is_lively(fetch.source)) return false;
    pace_.on_timeout();
    return wanted_.erase(stream) != 0;
  });
  fetch_more();
}

void Repair::fetch_more() {
  // Leave most of the disk's queue to the writers.
  const bool disk_keeps_up = store_.journal().unsynced_bytes() <= options_.unsynced_bytes / 4;
  while (disk_keeps_up && !queue_.empty() && fetching_.size() < kMostFetches) {
    const StreamId stream = queue_.front();
    queue_.pop_front();
    const Replica* replica = store_.find(stream);
    std::vector<NodeId> sources;
    if (replica != nullptr) {
      sources = wanted_[stream] ? std::vector{*wanted_[stream]} : replica->votes.placement.members();
      std::erase_if(sources, [&](NodeId node) { return node == options_.self || !peers_.is_lively(node); });
    }
    if (!sources.empty() && store_.journal().bytes() >= host_.journal_room()) {
      lacks_room_until_ = host_.now() + kLackOfRoomLasts;
      sources.clear();
    }
    if (sources.empty()) {
      wanted_.erase(stream);
      continue;
    }
    const NodeId source = sources[turn_++ % sources.size()];
    fetching_[stream] = {source, host_.now()};
    peers_.send(source, Fetch{stream, replica->commit(), replica->votes.placement.token, pace_.bytes()});
  }
}

void Repair::on_fetch(NodeId from, const Fetch& fetch) {
  Replica* replica = store_.find(fetch.stream);
  if (replica == nullptr) return;
  const Index first = std::clamp(fetch.from, replica->first(), replica->commit());
  if (first < replica->end() && !replica->slot(first).payload) {
    if (replica->unreadable.contains(first) || !loading_for_.emplace(fetch.stream, from).second) return;
    return store_.load(*replica, first, [this, from, fetch] {
      loading_for_.erase({fetch.stream, from});
      on_fetch(from, fetch);
    });
  }
  Copy copy{fetch.stream, replica->full_summary(), replica->checkpoint_at(first), first == replica->first()};
  size_t bytes = 0;
  for (Index index = first; index < replica->end() && replica->slot(index).payload; ++index) {
    if (index < replica->commit() && bytes >= std::clamp<uint64_t>(fetch.most_bytes, 1, options_.copy_bytes))
      break;
    bytes += copy.entries.emplace_back(replica->slot(index).entry()).cost();
  }
  copy.end_hash = replica->mark_at(first + copy.entries.size()).hash;
  peers_.send(from, std::move(copy));
}

void Repair::on_copy(NodeId from, Replica& replica, const Copy& copy, const Gate& gate) {
  const Summary& other = copy.summary;
  const auto before = std::pair(replica.commit(), replica.rank());
  if (!store_.backlogged()) {
    if (is_past_log(replica, copy)) {
      store_.restart_at(replica, copy.after);
      store_.save_state(replica);
    }
    const Mark known[] = {
        other.commit, other.end, {copy.after.mark.index + copy.entries.size(), copy.end_hash}};
    extend(store_, replica,
           {other.accepted, other.end.index, other.commit.index, copy.after.mark, copy.entries, known}, gate);
    store_.take_stranded(replica);
  }
  if (const auto fetch = fetching_.extract(replica.id)) {
    wanted_.erase(replica.id);
    pace_.on_answer(host_.now() - fetch.mapped().asked,
                    copy.after.mark.index + copy.entries.size() < other.end.index);
  } else if (copy.after.mark.index >= before.first) {  // Mending asks for earlier entries.
    pace_.on_late_answer();
  }
  const bool gained = before != std::pair(replica.commit(), replica.rank());
  if (gained && is_behind(replica, other)) request(replica, from);
  fetch_more();
}

}  // namespace seamgrid::roundlog
