#include "log/storage/replay.h"

#include "base/error.h"

namespace seamgrid::roundlog {
namespace {

Blob read_segment(Disk& disk, uint64_t number) { return disk.read_now({number, 0, UINT32_MAX}); }

/// One stream's records so far. Entries that were copied forward come out of order.
struct Pieces {
  std::optional<StateRecord> state;  ///< Its `commit` and `end` follow the entries that come after it.
  uint64_t state_segment = 0;
  std::map<Index, Slot> slots;

  void add(const EntryRecord& entry, const Location& location) {
    slots[entry.mark.index - 1] = {
        .extent = entry.extent, .closes = entry.closes, .hash = entry.mark.hash, .location = location};
    if (!state) return;
    if (entry.mark.index > state->end.index) state->end = entry.mark;
    state->commit = std::max(state->commit, entry.mark.index - std::min(entry.uncommitted, entry.mark.index));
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
  explicit Replayer(Disk& disk) : disk_(disk) {}

  Replayed run() {
    const std::vector<uint64_t> numbers = disk_.segments();
    if (!numbers.empty()) result_.extent.last_segment = numbers.back();
    next_frame_ = first_live_frame(numbers);
    for (const uint64_t number : numbers) replay_segment(number);
    result_.extent.last_frame = next_frame_ - 1;
    result_.damaged = last_gap_ > result_.node.damage_known_until;
    for (auto& [id, pieces] : streams_) {
      if (pieces.state) assemble(id, pieces);
    }
    return std::move(result_);
  }

 private:
  uint64_t first_live_frame(const std::vector<uint64_t>& numbers) {
    for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
      const Blob bytes = read_segment(disk_, *number);
      const std::vector<Frame> frames = find_frames(*number, bytes.view());
      if (!frames.empty())
        return std::max<uint64_t>(std::min(frames.back().first_live, frames.back().number), 1);
    }
    return 1;
  }

  void replay_segment(uint64_t number) {
    const Blob bytes = read_segment(disk_, number);
    Segment segment{.number = number, .bytes = bytes.size()};
    for (const Frame& frame : find_frames(number, bytes.view())) {
      if (frame.number < next_frame_) continue;
      if (frame.number > next_frame_) last_gap_ = frame.number;
      if (segment.first_frame == 0) segment.first_frame = frame.number;
      next_frame_ = frame.number + 1;
      try {
        for_each_record(frame, [&](Record& record, ByteView payload) {
          const auto offset = static_cast<uint32_t>(payload.data() - bytes.view().data());
          apply(record, {number, offset, static_cast<uint32_t>(payload.size())}, segment);
        });
      } catch (const Error&) {
        last_gap_ = next_frame_;
      }
    }
    if (segment.first_frame == 0) return disk_.remove(number);
    result_.extent.segments.push_back(std::move(segment));
  }

  void apply(Record& record, const Location& location, Segment& segment) {
    if (const auto* entry = std::get_if<EntryRecord>(&record)) {
      streams_[entry->stream].add(*entry, location);
      segment.entries.emplace_back(entry->stream, entry->mark.index - 1);
    } else if (auto* state = std::get_if<StateRecord>(&record)) {
      Pieces& pieces = streams_[state->stream];
      pieces.add(std::move(*state), segment.number);
    } else if (const auto* drop = std::get_if<DropRecord>(&record)) {
      streams_.erase(drop->stream);
    } else {
      result_.node = std::get<NodeRecord>(std::move(record));
    }
  }

  void assemble(StreamId id, Pieces& pieces) {
    const StateRecord& state = *pieces.state;
    Replica& replica = result_.replicas.try_emplace(id, id, state.start).first->second;
    replica.votes = state.votes;
    replica.standing = state.lost ? Standing::kLost : Standing::kRestarted;
    replica.state_segment = pieces.state_segment;
    for (auto at = pieces.slots.find(replica.end()); at != pieces.slots.end() && at->first == replica.end();
         ++at) {
      // With a frame missing, an entry may be one that the frame replaced; only its running hash can tell.
      const bool uncommitted = at->first >= state.commit;
      if ((uncommitted || last_gap_ != 0) && !load(at->second, replica.mark_at(replica.end()))) break;
      if (!uncommitted) at->second.payload.reset();
      replica.push(std::move(at->second));
    }
    pieces.slots.clear();
    if (replica.mark_at(replica.end()) == state.end) return replica.commit_to(state.commit);
    replica.restart_at(state.start);
    replica.votes.accepted = {};
    replica.standing = Standing::kLost;
  }

  bool load(Slot& slot, const Mark& before) {
    slot.payload = disk_.read_now(slot.location);
    return before.after(slot.entry()).hash == slot.hash;
  }

  Disk& disk_;
  Replayed result_;
  std::map<StreamId, Pieces> streams_;
  uint64_t next_frame_ = 1;
  uint64_t last_gap_ = 0;  ///< The frame after the last that is missing, or 0.
};

}  // namespace

Replayed replay_journal(Disk& disk) { return Replayer(disk).run(); }

}  // namespace seamgrid::roundlog
