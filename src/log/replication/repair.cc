#include "log/replication/repair.h"

#include "base/error.h"

namespace seamgrid::roundlog {
namespace {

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
  if (const auto wanted = wanted_.find(replica.id); wanted != wanted_.end()) {
    if (source) wanted->second.named = source;
  } else if (const std::optional<NodeId> chosen = choose_source(replica, source)) {
    wanted_[replica.id] = {*chosen, source};
    source_at(*chosen).queue.push_back(replica.id);
    fetch_more();
  }
}

bool Repair::lacks_room() const { return host_.now() < lacks_room_until_; }

Repair::Source& Repair::source_at(NodeId node) {
  return sources_.try_emplace(node, Source{FetchPace(options_.copy_bytes)}).first->second;
}

bool Repair::is_prompt(NodeId node) const {
  if (node == options_.self || !peers_.is_lively(node)) return false;
  const auto found = sources_.find(node);
  return found == sources_.end() || found->second.owed.empty() ||
         host_.now() < found->second.awaited_since + found->second.pace.patience();
}

std::optional<NodeId> Repair::choose_source(const Replica& replica, std::optional<NodeId> named) {
  if (named && is_prompt(*named)) return named;
  const auto is_gone = [&](NodeId node) { return node == options_.self || !peers_.is_lively(node); };
  // A replica that rejoins needs one particular log. A voter lacks what any quorum has.
  std::vector<NodeId> nodes;
  if (!named || replica.standing == Standing::kVoter) nodes = replica.votes.placement.members();
  std::erase_if(nodes, is_gone);
  if (std::ranges::any_of(nodes, std::bind_front(&Repair::is_prompt, this))) {
    std::erase_if(nodes, [&](NodeId node) { return !is_prompt(node); });
  } else if (named && !is_gone(*named)) {
    return named;
  }
  return nodes.empty() ? std::nullopt : std::optional(nodes[choices_++ % nodes.size()]);
}

void Repair::tick() {
  const Time now = host_.now();
  for (auto& [node, source] : sources_) {
    if (!is_prompt(node)) pass_over(node, source);
    std::erase_if(source.owed, [&, node = node, &pace = source.pace](const auto& entry) {
      const auto& [stream, asked] = entry;
      const Duration timeout = peers_.is_lively(node) ? pace.timeout() : Duration();
      if (now < asked + timeout + 2 * peers_.queueing(node)) return false;
      pace.on_timeout();
      const auto wanted = wanted_.find(stream);
      if (wanted != wanted_.end() && wanted->second.is_asked && wanted->second.source == node)
        wanted_.erase(wanted);
      return true;
    });
  }
  fetch_more();
}

void Repair::pass_over(NodeId node, Source& source) {
  const auto leaves = [&](StreamId stream) {
    const Replica* const replica = store_.find(stream);
    Wanted& wanted = wanted_.at(stream);
    const std::optional<NodeId> other = replica ? choose_source(*replica, wanted.named) : std::nullopt;
    if (!other) return wanted_.erase(stream) != 0;
    if (other == node || (!is_prompt(*other) && peers_.is_lively(node))) return false;
    std::deque<StreamId>& queue = source_at(*other).queue;
    std::exchange(wanted, {*other}).is_asked ? queue.push_front(stream) : queue.push_back(stream);
    return true;
  };
  std::erase_if(source.queue, leaves);
  for (const auto& [stream, asked] : source.owed) {
    const auto wanted = wanted_.find(stream);
    if (wanted != wanted_.end() && wanted->second.is_asked && wanted->second.source == node) leaves(stream);
  }
}

void Repair::fetch_more() {
  // Leave most of the disk's queue to the writers.
  if (store_.journal().unsynced_bytes() > options_.unsynced_bytes / 4) return;
  for (auto& [node, source] : sources_) {
    while (!source.queue.empty() && source.owed.size() < RepairPolicy::kPlaces && peers_.is_lively(node)) {
      const StreamId stream = source.queue.front();
      source.queue.pop_front();
      fetch(stream, node, source);
    }
  }
}

void Repair::fetch(StreamId stream, NodeId node, Source& source) {
  const Time now = host_.now();
  const Replica* const replica = store_.find(stream);
  const bool has_room = store_.journal().bytes() < host_.journal_room();
  if (replica != nullptr && !has_room) lacks_room_until_ = now + kLackOfRoomLasts;
  if (replica == nullptr || !has_room) return void(wanted_.erase(stream));
  Wanted& wanted = wanted_.at(stream);
  SG_CHECK(wanted.source == node && !wanted.is_asked);
  if (wanted.named && wanted.named != node && !wanted.turn && is_prompt(*wanted.named)) {
    wanted = {*wanted.named};
    return source_at(wanted.source).queue.push_front(stream);
  }
  wanted.is_asked = true;
  if (source.owed.empty()) source.awaited_since = now;
  source.owed[stream] = now;
  source.pace.review(now);
  peers_.send(node, Fetch{stream, replica->commit(), replica->votes.placement.token,
                          source.pace.bytes(source.owed.size() + source.queue.size())});
}

void Repair::go_on(Wanted& wanted, const Copy& copy) {
  const Time now = host_.now();
  Source& source = sources_.at(wanted.source);
  wanted.is_asked = false;
  if (wanted.turn) {
    wanted.turn->copied += copy.entries.size();
  } else {
    wanted.turn = {now, copy.summary.end.index};
  }
  if (now < wanted.turn->began + RepairPolicy::kTurn) return source.queue.push_front(copy.stream);
  const Index written = copy.summary.end.index - std::min(copy.summary.end.index, wanted.turn->source_end);
  if (written > wanted.turn->copied / 2) source.pace.on_lost_ground();
  wanted.turn.reset();
  source.queue.push_back(copy.stream);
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
  Source& source = source_at(from);
  const auto owed = source.owed.extract(replica.id);
  if (owed) {
    source.awaited_since = host_.now();
    source.pace.on_answer(owed.mapped(), host_.now(),
                          copy.after.mark.index + copy.entries.size() < other.end.index);
  } else if (copy.after.mark.index >= before.first) {  // Mending asks for earlier entries.
    source.pace.on_late_answer();
  }
  const bool wants_more = before != std::pair(replica.commit(), replica.rank()) && is_behind(replica, other);
  const auto wanted = wanted_.find(replica.id);
  if (owed && wanted != wanted_.end() && wanted->second.is_asked && wanted->second.source == from) {
    wants_more ? go_on(wanted->second, copy) : void(wanted_.erase(wanted));
  } else if (wants_more) {
    request(replica, from);
  }
  fetch_more();
}

}  // namespace seamgrid::roundlog
