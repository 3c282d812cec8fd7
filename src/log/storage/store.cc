#include "log/storage/store.h"

#include "base/error.h"
#include "base/log.h"
#include "base/prefetch.h"

namespace seamgrid::roundlog {

Store::Store(const ServiceOptions& options, Disk& disk, Handlers handlers, Replayed replayed)
    : options_(options),
      disk_(disk),
      handlers_(std::move(handlers)),
      journal_(disk, std::move(replayed.extent), options,
               {handlers_.after_disk, handlers_.on_failure, handlers_.may_pause}),
      node_(std::move(replayed.node)),
      stranded_(std::move(replayed.stranded)),
      replicas_(std::move(replayed.replicas)),
      last_vote_frame_(journal_.synced_frame()) {
  const Provenance files =
      journal_.last_written_segment() != 0 ? disk.provenance(journal_.last_written_segment()) : Provenance{};
  if (files.mark != 0 && files.mark < node_.marked) throw_mixed_journals();
  // Earlier releases wrote no mark. But stamps are a heartbeat apart, and a copy gets them far sooner.
  const int stamps = int(replayed.stamps_in_last_segment) - 2;
  const bool is_too_quick =
      files.mark == 0 && stamps > 0 && files.written_in < FailureDetector::Policy::kHeartbeat / 2 * stamps;
  const std::optional<Milestone> witnessed = disk.witnessed();
  const bool went_back = journal_.synced_frame() != 0 && witnessed && !journal_.has_reached(*witnessed);
  if (!went_back && journal_.synced_frame() != 0)
    disk.witness(
        {journal_.last_written_segment(), journal_.synced_frame()});  // This run may free older segments.
  const bool are_copies = files.copied || is_too_quick || files.mark < node_.marked;
  if (are_copies || went_back) {
    log_info("the journal{}, so this node votes only once the others have confirmed it",
             are_copies ? "'s files are copies" : " has gone back since the machine booted");
    node_.copied = node_.is_suspect = true;
  }
  for (auto& [id, replica] : replicas_) {
    index_.emplace(id, &replica);
    held_bytes_ += replica.cost_from(replica.first());
    for (Index index = replica.commit(); index < replica.end(); ++index) {
      cache({id, index, replica.slot(index).entry().cost()});
    }
    replica.last_frame = journal_.synced_frame();
    replica.votes.copied |= node_.copied;
    replica.awaits_all = awaits_all_;
    if (replica.standing == Standing::kLost || node_.copied) save_state(replica);
    if (!replica.unreadable.empty()) damaged_.insert(id);
    node_.has_lost_data |= replica.standing == Standing::kLost && journal_.has_condemned_segment();
  }
  node_.has_lost_data |= journal_.synced_frame() == 0;
  if (journal_.has_condemned_segment())
    log_warning("the journal is damaged; this node will copy what it lacks from the others");
  // Later frames may have had the copy wait for more.
  if (node_.copied || replayed.lost_frames || node_.stamp < options.noted_stamp) node_.copy_awaits.clear();
  if (replayed.lost_frames) {
    node_.damage_known_until = journal_.open_frame();
    for (auto& [id, replica] : replicas_) {  // The frames may have replaced a tail, or its epoch.
      truncate(replica, replica.commit());
      replica.votes.accepted = {};
    }
    distrust();
  }
  if (node_.copied) save_node();
  journal_.when_synced(node_.copied ? journal_.open_frame() : 0, [this,
                                                                  last = std::max(files.mark, node_.marked)] {
    disk_.mark_as_original(last, [this](uint64_t mark) { node_.marked = mark; });  // The next stamp saves it.
  });
}

void Store::prefetch(std::span<const StreamId> streams) const {
  for (const StreamId stream : streams) prefetch_object(pointer_in(index_, stream));
  for (const StreamId stream : streams) prefetch_with_parts(pointer_in(index_, stream));
}

Replica& Store::create(StreamId stream, const Placement& placement, Standing standing, Blob label) {
  SG_CHECK(find(stream) == nullptr);
  Replica& replica = replicas_.try_emplace(stream, stream).first->second;
  index_.emplace(stream, &replica);
  replica.votes.placement = placement;
  replica.votes.checked_after = 0;
  if (standing != Standing::kVoter) {
    replica.votes.copied = node_.copied;
    replica.awaits_all = awaits_all_;
  }
  if (placement.version == stream) replica.votes.resumption = 0;
  replica.standing = standing;
  replica.label = std::move(label);
  journal_.add(DropRecord{stream});  // Damage may have left entries without a state.
  save_state(replica);
  return replica;
}

void Store::drop(Replica& replica) {
  const StreamId id = replica.id;
  add(replica, DropRecord{id});
  held_bytes_ -= replica.cost_from(replica.first());
  index_.erase(id);
  replicas_.erase(id);
  drop_stranded(id);
}

void Store::renumber(Replica& replica, StreamId to) {
  SG_CHECK(find(to) == nullptr);
  const StreamId from = std::exchange(replica.id, to);
  const auto rekey = [&](auto& map) {
    auto entry = map.extract(from);
    if (!entry) return;
    entry.key() = to;
    map.insert(std::move(entry));
  };
  rekey(replicas_);
  rekey(stranded_);
  index_.erase(from);
  index_.emplace(to, &replica);
  if (damaged_.erase(from) != 0) damaged_.insert(to);
  for (Cached& cached : cached_) cached.stream = cached.stream == from ? to : cached.stream;
  std::ranges::replace(changes_, from, to);
  journal_.renumber(from, to);
  add(replica, DropRecord{from, to});
  save_state(replica);
}

Location Store::add(Replica& replica, const Record& record, const Blob& payload) {
  last_vote_frame_ = replica.last_frame = journal_.open_frame();
  return journal_.add(record, payload);
}

void Store::save_state(Replica& replica) {
  std::erase_if(replica.left_behind, [&](const auto& left) { return !replica.is_left_behind(left.first); });
  StateRecord record{replica.id,      replica.votes,      replica.standing == Standing::kLost,
                     replica.start(), replica.commit(),   replica.mark_at(replica.end()),
                     replica.label,   replica.model_runs, replica.left_behind};
  if (const auto found = stranded_.find(replica.id); found != stranded_.end()) {
    const auto& [index, last] = *found->second.rbegin();  // So that the next start finds them again.
    if (index >= replica.end())
      std::tie(record.commit, record.end) = std::pair(index + 1, Mark{index + 1, last.hash});
  }
  replica.state_segment = add(replica, record).segment;
  replica.state_is_stale = false;
}

void Store::append(Replica& replica, const Entry& entry, const Mark& mark, Index commit) {
  SG_CHECK(mark.index == replica.end() + 1);
  const Blob& payload = entry.batch.defects;
  replica.push({.extent = entry.batch.extent,
                .closes = entry.closes,
                .hash = mark.hash,
                .location = {.size = static_cast<uint32_t>(payload.size())},
                .payload = payload,
                .omitted = entry.omitted});
  replica.commit_to(commit);
  rewrite(replica, mark.index - 1, payload);
  if (entry.omitted) {
    SG_CHECK(replica.commit() == replica.end());
  } else {
    if (replica.note_model_of(entry.batch)) save_state(replica);
    cache({replica.id, mark.index - 1, entry.cost()});
  }
  held_bytes_ += entry.cost();
  rounds_saved_ += entry.batch.extent.rounds;
  bytes_saved_ += payload.size();
  note_change(replica);
}

void Store::rewrite(Replica& replica, Index index, const Blob& payload) {
  Slot& slot = *replica.find(index);
  const Mark mark = replica.mark_at(index + 1);
  const Index uncommitted = mark.index - std::min(mark.index, replica.commit());
  slot.location = add(
      replica,
      EntryRecord{replica.id, mark, uncommitted, slot.extent, slot.closes, slot.location.size, slot.omitted},
      payload);
  slot.frame = replica.last_frame;
}

void Store::leave_behind(Replica& replica, Index index) {
  const Slot& slot = replica.slot(index);
  SG_CHECK(index < replica.commit());
  add(replica, EntryRecord{replica.id, replica.mark_at(index + 1), 0, slot.extent, slot.closes});
  replica.left_behind[index] = slot.location;
  replica.state_is_stale = true;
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
  replica.votes.resumed_tails.clear();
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

void Store::make_room(Replica& replica, Round first_needed) {
  const Index first = replica.first();
  shrink(replica, [&] { replica.trim_before(first_needed); });
  if (replica.first() != first) note_change(replica);
}

void Store::doubt_releases(Replica& replica) {
  Votes& votes = replica.votes;
  if (!votes.kept_from && replica.end() != 0 && replica.standing != Standing::kLost)
    votes.kept_from = votes.released.first_needed;
}

void Store::trust_releases(Replica& replica, const Progress& progress) {
  if (!replica.votes.kept_from || progress < replica.votes.released) return;
  replica.votes.kept_from.reset();
  replica.state_is_stale = true;
  const Index first = replica.first();
  shrink(replica, [&] { replica.trim(); });
  if (replica.first() != first) note_change(replica);
}

void Store::take_stranded(Replica& replica) {
  const auto found = stranded_.find(replica.id);
  if (found == stranded_.end()) return;
  const Stranded& slots = found->second;
  const Index end = replica.end();
  shrink(replica, [&] {
    for (auto at = slots.find(end); at != slots.end() && at->first == replica.end(); ++at) {
      const Slot& slot = at->second;
      const Mark mark = replica.mark_at(replica.end());
      if (slot.payload ? mark.after(slot.entry()).hash != slot.hash : std::prev(at)->second.hash != mark.hash)
        break;
      replica.push(slot);
      if (!slot.omitted) replica.find(at->first)->payload.reset();
    }
  });
  if (replica.end() == end) return;
  commit(replica, replica.end());
  save_state(replica);
}

void Store::keep_for_good() {
  keeps_for_good_ = true;
  node_.copy_awaits.clear();  // The next stamp saves it.
}

void Store::keep_copy() {
  keep_for_good();
  disk_.keep_copy(std::nullopt);
}

void Store::keep_copy_for_now(const std::vector<NodeId>& awaited) {
  if (keeps_for_good_) return keep_copy();
  if (node_.copy_awaits.empty()) node_.copy_for_now = options_.run;
  for (const NodeId node : awaited) node_.copy_awaits[node] = node_.stamp;
  save_node();
  disk_.keep_copy(node_.copy_for_now);
}

void Store::release_copy() {
  log_info("the other disks have proved intact, so the rounds that were set aside weren't lost");
  disk_.drop_copy(node_.copy_for_now);
}

void Store::give_up(const Replica& replica) {
  keep_copy();
  note_given_up({replica.id, replica.votes.placement.token, replica.label});
}

void Store::note_given_up(GivenUp::Stream stream) {
  keep_for_good();
  log_warning("stream {} may have gone on without rounds that this node has", stream.id);
  std::vector<GivenUp::Stream>& listed = node_.given_up.listed;
  std::erase_if(listed,
                [&](const auto& other) { return other.id == stream.id && other.token == stream.token; });
  if (listed.size() < GivenUp::kMostListed) {
    listed.push_back(std::move(stream));
  } else {
    node_.given_up.more++;
  }
  save_node();
}

void Store::note_gone_back(NodeId node) {
  if (!node_.copy_awaits.empty()) keep_for_good();
  for (Doubt& doubt : node_.doubts) doubt.blame(std::erase(doubt.awaited, node));  // The next stamp saves it.
  for (auto& [id, replica] : replicas_) {
    replica.peers_commit = {};  // It may have been that disk's, of a history that was given up.
    if (replica.end() == 0 || contains(replica.votes.gone_back, node)) continue;
    replica.votes.gone_back.push_back(node);
    save_state(replica);
  }
}

void Store::note_all_placed() {
  awaits_all_ = false;
  if (std::exchange(node_.copied, false)) save_node();
}

void Store::distrust() {
  for (auto& [id, replica] : replicas_) {
    if (replica.standing == Standing::kVoter) continue;
    replica.standing = Standing::kLost;
    save_state(replica);
  }
  node_.knows_all_streams = false;
  node_.has_lost_data = true;
  save_node();
}

Index Store::read(Replica& replica, Index from, ReadFrom source,
                  const std::function<bool(const Slot&)>& wanted, void (Store::*take)(Replica&, Index, Blob),
                  std::function<void()> done) {
  std::vector<Location> locations;
  Index index = from;
  for (size_t bytes = 0; index < replica.end() && bytes < options_.copy_bytes && wanted(replica.slot(index));
       ++index) {
    bytes += locations.emplace_back(replica.slot(index).location).size + kEntryOverhead;
  }
  auto finish = [this, stream = replica.id, from, locations, take,
                 done = std::move(done)](std::vector<Blob> payloads) {
    Replica* const still_here = find(stream);
    for (size_t i = 0; still_here != nullptr && i < locations.size(); ++i) {
      const Slot* slot = still_here->find(from + i);
      if (slot != nullptr && slot->location == locations[i])
        (this->*take)(*still_here, from + i, std::move(payloads[i]));
    }
    done();
    handlers_.after_disk();
  };
  disk_.read(std::move(locations), source, std::move(finish));
  return index;
}

void Store::load(Replica& replica, Index from, std::function<void()> done) {
  const ReadFrom source = replica.unreadable.contains(from) ? ReadFrom::kMedium : ReadFrom::kAnywhere;
  const auto is_on_disk_only = [](const Slot& slot) { return !slot.payload; };
  read(replica, from, source, is_on_disk_only, &Store::take_loaded, std::move(done));
}

void Store::take_loaded(Replica& replica, Index index, Blob bytes) {
  if (replica.slot(index).payload) return;
  if (!replica.is_payload(index, bytes)) return mark_unreadable(replica, index, std::move(bytes));
  keep_in_memory(replica, index, std::move(bytes));
}

Index Store::scrub(Replica& replica, Index from, std::function<void()> done) {
  const auto is_synced = [&](const Slot& slot) { return slot.frame <= journal_.synced_frame(); };
  return read(replica, from, ReadFrom::kMedium, is_synced, &Store::take_scrubbed, std::move(done));
}

void Store::take_scrubbed(Replica& replica, Index index, Blob bytes) {
  if (replica.slot(index).omitted || replica.is_payload(index, bytes)) return;
  if (replica.slot(index).payload) return replace_on_disk(replica, index);
  mark_unreadable(replica, index, std::move(bytes));
}

void Store::read_back(std::function<void()> done) {
  Replica* const replica = find(unconfirmed_->stream);
  const Slot* const slot = replica != nullptr ? replica->find(unconfirmed_->index) : nullptr;
  if (slot == nullptr) unconfirmed_.reset();
  if (slot == nullptr || slot->frame > journal_.synced_frame()) return done();
  const auto is_it = [slot](const Slot& other) { return &other == slot; };
  read(*replica, unconfirmed_->index, ReadFrom::kMedium, is_it, &Store::take_read_back, std::move(done));
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): `read` sets its type.
void Store::take_read_back(Replica& replica, Index index, Blob bytes) {
  replica.is_payload(index, bytes) ? unconfirmed_.reset() : void(unconfirmed_->failures++);
}

void Store::mark_unreadable(Replica& replica, Index index, Blob bytes) {
  const Location& location = replica.slot(index).location;
  if (replica.unreadable.empty()) {
    log_warning("journal segment {} is damaged or can't be read; stream {} will be mended from a good copy",
                location.segment, replica.id);
  }
  Unreadable& unreadable = replica.unreadable[index];
  unreadable.failures++;
  const bool lasts = unreadable.lasts() && bytes.size() == location.size;
  unreadable.garbled = lasts ? std::optional(std::move(bytes)) : std::nullopt;
  damaged_.insert(replica.id);
}

void Store::mend(Replica& replica, Index index, const Blob& payload) {
  if (!replica.unreadable.contains(index) || !replica.is_payload(index, payload)) return;
  keep_in_memory(replica, index, payload);
  replace_on_disk(replica, index);
}

bool Store::fill(Replica& replica, Index index, const Blob& payload) {
  Slot* const slot = replica.find(index);
  if (slot == nullptr || !slot->omitted || !replica.is_payload(index, payload)) return false;
  slot->omitted.reset();
  slot->location.size = static_cast<uint32_t>(payload.size());
  keep_in_memory(replica, index, payload);
  rewrite(replica, index, payload);
  bytes_saved_ += payload.size();
  note_change(replica);
  return true;
}

void Store::keep_in_memory(Replica& replica, Index index, Blob payload) {
  Slot& slot = *replica.find(index);
  slot.payload = std::move(payload);
  cache({replica.id, index, slot.entry().cost()});
  if (replica.unreadable.erase(index) != 0) note_change(replica);
}

void Store::replace_on_disk(Replica& replica, Index index) {
  journal_.condemn(replica.slot(index).location.segment);
  rewrite(replica, index, *replica.slot(index).payload);
  if (!unconfirmed_) unconfirmed_ = {replica.id, index};
}

const std::set<StreamId>& Store::damaged() {
  std::erase_if(damaged_, [&](StreamId stream) { return !find(stream) || find(stream)->unreadable.empty(); });
  return damaged_;
}

void Store::cache(const Cached& cached) {
  cached_.push_back(cached);
  cached_bytes_ += cached.cost;
}

void Store::flush() {
  journal_.submit();
  constexpr int kMostPinned = 4;  // Enough to get past them in time, without circling over them.
  constexpr int kMostSpared = 4096;
  for (int pinned = 0, spared = 0;
       cached_bytes_ > options_.cache_bytes && pinned < kMostPinned && spared < kMostSpared;) {
    const Cached oldest = cached_.front();
    cached_.pop_front();
    cached_bytes_ -= oldest.cost;
    Replica* replica = find(oldest.stream);
    Slot* slot = replica != nullptr ? replica->find(oldest.index) : nullptr;
    if (slot == nullptr || !slot->payload || slot->omitted) continue;
    if (replica->cost_from(replica->first()) <= options_.cache_bytes / 2 / replicas_.size()) {
      cache(oldest);  // Or fast streams would push a slow one's window out before it was whole.
      spared++;
    } else if (oldest.index < replica->commit() && slot->frame <= journal_.synced_frame()) {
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

std::span<const StreamId> Store::take_changes() {
  taken_changes_.clear();
  taken_changes_.swap(changes_);
  std::erase_if(taken_changes_, [&](StreamId stream) {
    Replica* replica = find(stream);
    return replica == nullptr || !std::exchange(replica->change_noted, false);
  });
  return taken_changes_;
}

}  // namespace seamgrid::roundlog
