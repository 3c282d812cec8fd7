#include "log/storage/replay.h"

#include <ranges>
#include <set>

#include "base/error.h"

namespace seamgrid::roundlog {
namespace {

struct Piece {
  Slot slot;
  Index commit = 0;  ///< So many entries were committed, of the log that this one ended.
};

/// One stream's records so far. Entries that were copied forward come out of order.
struct Pieces {
  std::optional<StateRecord> state;  ///< Its `commit` and `end` follow the entries that come after it.
  uint64_t state_segment = 0;
  std::map<Index, Piece> slots;

  void add(const EntryRecord& entry, Location location) {
    if (const auto same = slots.find(entry.mark.index - 1);
        location.size == 0 && !entry.omitted && same != slots.end() &&
        same->second.slot.hash == entry.mark.hash && same->second.slot.location.size != 0)
      location = same->second.slot.location;  // It was left behind, and no state may have said so yet.
    const Index commit = entry.mark.index - std::min(entry.uncommitted, entry.mark.index);
    slots[entry.mark.index - 1] = {{.extent = entry.extent,
                                    .closes = entry.closes,
                                    .hash = entry.mark.hash,
                                    .location = location,
                                    .payload = entry.omitted ? std::optional(Blob()) : std::nullopt,
                                    .omitted = entry.omitted},
                                   commit};
    if (!state) return;
    if (entry.mark.index > state->end.index) state->end = entry.mark;
    state->commit = std::max(state->commit, commit);
  }

  void add(StateRecord record, uint64_t segment) {
    slots.erase(slots.lower_bound(record.end.index), slots.end());
    slots.erase(slots.begin(), slots.lower_bound(record.start.mark.index));
    state = std::move(record);
    state_segment = segment;
  }
};

class Replayer {
 public:
  explicit Replayer(Disk& disk) : disk_(disk), numbers_(disk.segments()) {}

  Replayed run() {
    if (!numbers_.empty()) result_.extent.last_segment = numbers_.back();
    next_frame_ = first_live_frame();
    for (size_t at = 0; at < numbers_.size(); ++at) replay_segment(at);
    if (mixed_at_ != 0) {
      // Unless an earlier release has gone on from the backup. Each run's stamps start from the calendar.
      if (!backup_went_on_ || result_.node.stamp < newest_stamp_) throw_mixed_journals();
      damaged_.insert(mixed_at_);
    }
    allow_for_bad_blocks();
    result_.extent.last_frame = next_frame_ - 1;
    if (!damaged_.empty()) result_.extent.last_damaged_segment = *damaged_.rbegin();
    result_.lost_frames = last_gap_ > result_.node.damage_known_until;
    for (auto& [id, pieces] : streams_) {
      if (pieces.state) assemble(id, pieces);
    }
    for (const auto& [id, replica] : result_.replicas) {
      for (const auto& [index, location] : replica.left_behind) std::erase(unneeded_, location.segment);
    }
    for (const uint64_t number : unneeded_) disk_.remove(number);
    return std::move(result_);
  }

 private:
  Blob read_segment(size_t at) { return disk_.read_now({numbers_[at], 0, UINT32_MAX}); }

  /// A frame with bad payloads was synced only if the journal went on after it. A run that finds it torn
  /// starts a segment with the same frame number.
  std::vector<Frame> synced_frames(size_t at, const Blob& bytes) {
    std::vector<Frame> frames = find_frames(numbers_[at], bytes);
    if (frames.empty() || frames.back().condition != Frame::Condition::kBadPayloads) return frames;
    std::vector<Frame> next;
    while (next.empty() && ++at < numbers_.size()) next = find_frames(numbers_[at], read_segment(at));
    if (next.empty() || next[0].offset != 0 || next[0].number != frames.back().number + 1) frames.pop_back();
    return frames;
  }

  uint64_t first_live_frame() {
    for (size_t at = numbers_.size(); at-- > 0;) {
      const std::vector<Frame> frames = synced_frames(at, read_segment(at));
      if (!frames.empty())
        return std::max<uint64_t>(std::min(frames.back().first_live, frames.back().number), 1);
    }
    return 1;
  }

  void replay_segment(size_t at) {
    const uint64_t number = numbers_[at];
    const Blob bytes = read_segment(at);
    JournalSegment segment{.number = number, .bytes = bytes.size()};
    for (const Frame& frame : synced_frames(at, bytes)) {
      // One journal's frames are in order, and only a bare one comes twice.
      if (frame.number < std::exchange(last_found_, frame.number)) mixed_at_ = number;
      if (frame.number < next_frame_) {
        if (mixed_at_ != 0)
          for_each_record(frame, [&](const Record& record, size_t, size_t) { note_stamp(record); });
        backup_went_on_ &= result_.extent.bare_frame && result_.extent.bare_frame->number == frame.number;
        continue;
      }
      if (frame.number > next_frame_) last_gap_ = frame.number;
      if (segment.first_frame == 0) {
        segment.first_frame = frame.number;
        result_.stamps_in_last_segment = 0;
      }
      next_frame_ = frame.number + 1;
      last_frame_at_ = {number, frame.offset};
      result_.extent.bare_frame.reset();
      try {
        for_each_record(frame, [&](Record& record, size_t offset, size_t size) {
          apply(record, {number, static_cast<uint32_t>(frame.offset + offset), static_cast<uint32_t>(size)},
                segment);
        });
        if (!frame.has_trailer) result_.extent.bare_frame = frame;
      } catch (const Error&) {
        last_gap_ = next_frame_;
      }
      if (last_gap_ >= frame.number || frame.condition != Frame::Condition::kSound) damaged_.insert(number);
    }
    if (segment.first_frame == 0) return unneeded_.push_back(number);
    result_.extent.segments.push_back(std::move(segment));
  }

  /// Before the last frame, their harm shows. From there on, they may hide frames that were synced.
  void allow_for_bad_blocks() {
    uint64_t hidden = 0;
    for (const Location& block : disk_.bad_blocks()) {
      damaged_.insert(block.segment);
      hidden += std::pair<uint64_t, size_t>(block.segment, block.offset) >= last_frame_at_ ? 1 : 0;
    }
    // Their numbers stay unused, in case a later start can read them. One more may have been taken for torn.
    if (hidden != 0) last_gap_ = next_frame_ += hidden + 1;
  }

  void note_stamp(const Record& record) {
    if (const auto* node = std::get_if<NodeRecord>(&record))
      newest_stamp_ = std::max(newest_stamp_, node->stamp);
  }

  void apply(Record& record, const Location& location, JournalSegment& segment) {
    note_stamp(record);
    if (const auto* entry = std::get_if<EntryRecord>(&record)) {
      streams_[entry->stream].add(*entry, location);
      segment.entries.emplace_back(entry->stream, entry->mark.index - 1);
    } else if (auto* state = std::get_if<StateRecord>(&record)) {
      Pieces& pieces = streams_[state->stream];
      pieces.add(std::move(*state), segment.number);
    } else if (const auto* drop = std::get_if<DropRecord>(&record)) {
      const auto dropped = streams_.extract(drop->stream);
      if (!dropped || drop->becomes == 0) return;
      streams_[drop->becomes] = std::move(dropped.mapped());
      segment.renumber(drop->stream, drop->becomes);
      for (JournalSegment& earlier : result_.extent.segments) earlier.renumber(drop->stream, drop->becomes);
    } else {
      if (std::get<NodeRecord>(record).stamp == result_.node.stamp + 1) result_.stamps_in_last_segment++;
      result_.node = std::get<NodeRecord>(std::move(record));
      backup_went_on_ |= result_.node.stamp < newest_stamp_ || result_.node.stamp == 0;  // 0.1.0 has none.
    }
  }

  void assemble(StreamId id, Pieces& pieces) {
    const StateRecord& state = *pieces.state;
    Replica& replica = result_.replicas.try_emplace(id, id, state.start).first->second;
    replica.votes = state.votes;
    // Releases before 0.4.0 could save a lesser promise, under which nobody can write.
    replica.votes.promised = std::max(state.votes.promised, state.votes.accepted);
    replica.label = state.label;
    replica.model_runs = state.model_runs;
    replica.standing = state.lost ? Standing::kLost : Standing::kRestarted;
    replica.state_segment = pieces.state_segment;
    for (const auto& [index, location] : state.left_behind) {
      const auto piece = pieces.slots.find(index);
      if (piece == pieces.slots.end() || piece->second.slot.omitted ||
          !std::ranges::binary_search(numbers_, location.segment))
        continue;
      if (Location& found = piece->second.slot.location; found.size == 0 || found == location)
        replica.left_behind[index] = found = location;
    }
    // With a frame missing, an entry may be one that the frame replaced; only its running hash can tell.
    Index commit = last_gap_ == 0 ? state.commit : 0;
    for (auto at = pieces.slots.find(replica.end()); at != pieces.slots.end() && at->first == replica.end();
         ++at) {
      replica.push(at->second.slot);
      if (!check_last_entry(replica, at->first < state.commit)) break;
      commit = std::max(commit, at->second.commit);
    }
    const std::map<Index, Piece> slots = std::exchange(pieces.slots, {});
    if (replica.mark_at(replica.end()) == state.end) return replica.commit_to(state.commit);
    replica.commit_to(commit);
    replica.truncate(replica.commit());
    replica.votes.accepted = {};
    replica.standing = Standing::kLost;
    if (last_gap_ == 0) return;
    if (Stranded rest = stranded(slots, replica.end(), state); !rest.empty())
      result_.stranded[id] = std::move(rest);
  }

  /// From the last entry back, since later entries say which earlier ones of their chain are committed.
  Stranded stranded(const std::map<Index, Piece>& slots, Index from, const StateRecord& state) {
    Stranded found;
    Index commit = 0;
    for (const auto& [index, piece] : slots | std::views::reverse) {
      if (index < from) break;
      const Mark mark{index + 1, piece.slot.hash};
      commit = std::max({commit, piece.commit, mark == state.end ? state.commit : 0});
      Slot slot = piece.slot;
      slot.payload = disk_.read_now(slot.location);
      const auto before = index > from ? slots.find(index - 1) : slots.end();
      const bool follows =
          before != slots.end() && Mark{index, before->second.slot.hash}.after(slot.entry()) == mark;
      if (follows && !slot.omitted) slot.payload.reset();
      if (index < commit) found[index] = std::move(slot);
      if (!follows) commit = 0;
    }
    return found;
  }

  /// Loads its payload if it is uncommitted. False, with the entry dropped, if the log must end before it.
  bool check_last_entry(Replica& replica, bool committed) {
    const Index index = replica.end() - 1;
    Slot& slot = *replica.find(index);
    const bool is_certain = committed && last_gap_ == 0;
    if (is_certain && !damaged_.contains(slot.location.segment)) return true;
    Blob payload = disk_.read_now(slot.location);
    if (replica.mark_at(index).after({{slot.extent, payload}, slot.closes, slot.omitted}).hash == slot.hash) {
      if (!committed) slot.payload = std::move(payload);
      return true;
    }
    is_certain ? void(replica.unreadable[index]) : replica.truncate(index);
    return is_certain;
  }

  Disk& disk_;
  const std::vector<uint64_t> numbers_;
  std::set<uint64_t> damaged_;
  std::vector<uint64_t> unneeded_;
  Replayed result_;
  std::map<StreamId, Pieces> streams_;
  uint64_t next_frame_ = 1;
  uint64_t newest_stamp_ = 0;
  uint64_t mixed_at_ = 0;        ///< The last segment that is out of order.
  bool backup_went_on_ = false;  ///< The older journal has frames after the last that both have.
  uint64_t last_found_ = 0;      ///< Needed or not.
  std::pair<uint64_t, size_t> last_frame_at_;  ///< Its segment and offset.
  uint64_t last_gap_ = 0;                      ///< The frame after the last that is missing, or 0.
};

}  // namespace

void throw_mixed_journals() {
  throw Error(
      "a backup was put back over this data directory, and later files are still there. Empty the "
      "directory, and put the backup back again");
}

Replayed replay_journal(Disk& disk) { return Replayer(disk).run(); }

}  // namespace seamgrid::roundlog
