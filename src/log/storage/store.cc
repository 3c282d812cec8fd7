#include "log/storage/store.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace seamgrid::roundlog {

Store::Store(const ServiceOptions& options, Disk& disk, Handlers handlers, Replayed replayed)
    : options_(options),
      disk_(disk),
      handlers_(std::move(handlers)),
      journal_(disk, std::move(replayed.extent), options, {handlers_.after_disk, handlers_.on_failure}),
      node_(std::move(replayed.node)),
      replicas_(std::move(replayed.replicas)),
      last_vote_frame_(journal_.synced_frame()) {
  for (auto& [id, replica] : replicas_) {
    held_bytes_ += replica.cost_from(replica.first());
    for (Index index = replica.commit(); index < replica.end(); ++index) {
      cache({id, index, replica.slot(index).entry().cost()});
    }
    if (replica.standing == Standing::kLost) save_state(replica);
  }
  if (replayed.damaged) {
    spdlog::warn("the journal is damaged; this node will catch up from the others before it votes");
    node_.damage_known_until = journal_.open_frame();
    distrust();
  }
}

Replica* Store::find(StreamId stream) {
  const auto found = replicas_.find(stream);
  return found == replicas_.end() ? nullptr : &found->second;
}

Replica& Store::create(StreamId stream, const Placement& placement, Standing standing) {
  Replica& replica = replicas_.try_emplace(stream, stream).first->second;
  replica.votes.placement = placement;
  replica.standing = standing;
  journal_.add(DropRecord{stream});  // Damage may have left entries without a state.
  save_state(replica);
  return replica;
}

void Store::drop(Replica& replica) {
  const StreamId id = replica.id;
  add(replica, DropRecord{id});
  held_bytes_ -= replica.cost_from(replica.first());
  replicas_.erase(id);
}

Location Store::add(Replica& replica, const Record& record, ByteView payload) {
  last_vote_frame_ = replica.last_frame = journal_.open_frame();
  return journal_.add(record, payload);
}

void Store::save_state(Replica& replica) {
  const StateRecord record{replica.id,      replica.votes,    replica.standing == Standing::kLost,
                           replica.start(), replica.commit(), replica.mark_at(replica.end())};
  replica.state_segment = add(replica, record).segment;
  replica.state_is_stale = false;
}

void Store::append(Replica& replica, const Entry& entry, const Mark& mark, Index commit) {
  const Blob& payload = entry.batch.defects;
  replica.push({.extent = entry.batch.extent,
                .closes = entry.closes,
                .hash = mark.hash,
                .location = {.size = static_cast<uint32_t>(payload.size())},
                .payload = payload});
  replica.commit_to(commit);
  rewrite(replica, mark.index - 1);
  cache({replica.id, mark.index - 1, entry.cost()});
  held_bytes_ += entry.cost();
  rounds_saved_ += entry.batch.extent.rounds;
  note_change(replica);
}

void Store::rewrite(Replica& replica, Index index) {
  Slot& slot = *replica.find(index);
  const Mark mark = replica.mark_at(index + 1);
  const Index uncommitted = mark.index - std::min(mark.index, replica.commit());
  slot.location =
      add(replica, EntryRecord{replica.id, mark, uncommitted, slot.extent, slot.closes, slot.location.size},
          slot.payload->view());
  slot.frame = replica.last_frame;
}

template <class Change>
void Store::shrink(Replica& replica, Change change) {
  held_bytes_ -= replica.cost_from(replica.first());
  change();
  held_bytes_ += replica.cost_from(replica.first());
}

void Store::truncate(Replica& replica, Index end) {
  shrink(replica, [&] { replica.truncate(end); });
  note_change(replica);
}

void Store::restart_at(Replica& replica, const Checkpoint& start) {
  shrink(replica, [&] { replica.restart_at(start); });
  note_change(replica);
}

void Store::commit(Replica& replica, Index index) {
  if (index > replica.commit()) {
    replica.commit_to(index);
    replica.state_is_stale = true;
    note_change(replica);
  }
  shrink(replica, [&] { replica.trim(); });
}

void Store::release(Replica& replica, const Progress& progress) {
  if (progress <= replica.votes.released) return;
  replica.votes.released = progress;
  replica.state_is_stale = true;
  shrink(replica, [&] { replica.trim(); });
  note_change(replica);
}

void Store::mark_lost(Replica& replica) {
  truncate(replica, replica.commit());
  replica.votes.accepted = {};
  replica.standing = Standing::kLost;
  save_state(replica);
}

void Store::distrust() {
  for (auto& [id, replica] : replicas_) {
    if (replica.standing != Standing::kVoter) mark_lost(replica);
  }
  node_.knows_all_streams = false;
  save_node();
}

void Store::load(Replica& replica, Index from, std::function<void()> done) {
  std::vector<Location> locations;
  size_t bytes = 0;
  for (Index index = from; index < replica.end() && bytes < options_.copy_bytes; ++index) {
    const Slot& slot = replica.slot(index);
    if (slot.payload) break;
    locations.push_back(slot.location);
    bytes += slot.location.size + kEntryOverhead;
  }
  auto finish = [this, stream = replica.id, from, locations,
                 done = std::move(done)](std::vector<Blob> payloads) {
    finish_load(stream, from, locations, std::move(payloads));
    done();
    handlers_.after_disk();
  };
  disk_.read(std::move(locations), std::move(finish));
}

void Store::finish_load(StreamId stream, Index from, const std::vector<Location>& locations,
                        std::vector<Blob> payloads) {
  Replica* replica = find(stream);
  if (replica == nullptr) return;
  for (Index index = from; index < from + locations.size(); ++index) {
    Slot* slot = replica->find(index);
    if (slot == nullptr || slot->payload || slot->location != locations[index - from]) continue;
    slot->payload = std::move(payloads[index - from]);
    if (replica->mark_at(index).after(slot->entry()).hash != slot->hash) {
      spdlog::warn("journal segment {} is damaged; stream {} will be copied again from the other nodes",
                   slot->location.segment, stream);
      truncate(*replica, index);
      mark_lost(*replica);
      return handlers_.on_damage(*replica);
    }
    cache({stream, index, slot->entry().cost()});
  }
}

void Store::cache(const Cached& cached) {
  cached_.push_back(cached);
  cached_bytes_ += cached.cost;
}

void Store::flush() {
  journal_.submit();
  constexpr int kMostPinned = 4;  // Enough to get past them in time, without circling over them.
  for (int pinned = 0; cached_bytes_ > options_.cache_bytes && pinned < kMostPinned;) {
    const Cached oldest = cached_.front();
    cached_.pop_front();
    cached_bytes_ -= oldest.cost;
    Replica* replica = find(oldest.stream);
    Slot* slot = replica != nullptr ? replica->find(oldest.index) : nullptr;
    if (slot == nullptr) continue;
    if (oldest.index < replica->commit() && slot->frame <= journal_.synced_frame()) {
      slot->payload.reset();
    } else {
      cache(oldest);
      pinned++;
    }
  }
}

void Store::note_change(Replica& replica) {
  if (!std::exchange(replica.change_noted, true)) changes_.push_back(replica.id);
}

std::vector<StreamId> Store::take_changes() {
  std::vector<StreamId> changes = std::exchange(changes_, {});
  std::erase_if(changes, [&](StreamId stream) {
    Replica* replica = find(stream);
    return replica == nullptr || !std::exchange(replica->change_noted, false);
  });
  return changes;
}

}  // namespace seamgrid::roundlog
