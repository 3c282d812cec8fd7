#include "log/replication/extend.h"

#include "base/error.h"

namespace seamgrid::roundlog {
namespace {

/// Beyond any honest writer's window, and small enough for one message.
constexpr size_t kMostTailBytes = 3 * kWindowBytes;

/// The mark after each entry of an excerpt. Nearly all have one entry, which takes no allocation.
class Marks {
 public:
  explicit Marks(const Excerpt& excerpt) : from_(excerpt.after.index), last_(excerpt.after) {
    if (excerpt.entries.empty()) return;
    for (const Entry& entry : excerpt.entries.first(excerpt.entries.size() - 1))
      earlier_.push_back(last_ = last_.after(entry));
    last_ = excerpt.checked_hash ? Mark{last_.index + 1, *excerpt.checked_hash}
                                 : last_.after(excerpt.entries.back());
  }

  Mark after(Index index) const { return index + 1 == last_.index ? last_ : earlier_[index - from_]; }
  /// Then the excerpt was damaged on its way.
  bool miss(const Mark& known) const {
    return known.index > from_ && known.index <= last_.index && after(known.index - 1) != known;
  }

 private:
  const Index from_;
  std::vector<Mark> earlier_;
  Mark last_;
};

}  // namespace

Extended extend(Store& store, Replica& replica, const Excerpt& excerpt, const Gate& gate) {
  const Index from = excerpt.after.index;
  if (from >= replica.first() && !replica.holds(excerpt.after)) {
    return from <= replica.commit() ? Extended::kForked : Extended::kGap;
  }
  const Index last = from + excerpt.entries.size();
  if (last < replica.first()) return Extended::kJoined;
  const auto entry_at = [&](Index index) -> const Entry& { return excerpt.entries[index - from]; };
  const Marks marks(excerpt);
  if (std::ranges::any_of(excerpt.known, std::bind_front(&Marks::miss, &marks))) return Extended::kInvalid;

  Mark shared = excerpt.after;
  while (shared.index < std::min(last, replica.end())) {
    const Mark next = marks.after(shared.index);
    if (next.index >= replica.first() && !replica.holds(next)) break;
    shared = next;
  }
  if (shared.index < std::min(last, replica.commit())) return Extended::kForked;

  const Epoch& accepted = replica.votes.accepted;
  const bool adopts = excerpt.epoch > accepted && last >= std::max(excerpt.base, replica.commit());
  const Index commit = std::min(excerpt.commit, last);
  const Index limit = adopts || excerpt.epoch == accepted ? last : commit;

  const Index vouched = std::max(excerpt.base, commit);
  uint64_t vouched_bytes = 0;
  Checkpoint checkpoint = replica.checkpoint_at(shared.index);
  const Index tail_from = std::clamp(commit, std::min(replica.commit(), shared.index), shared.index);
  size_t tail_bytes = replica.cost_from(tail_from) - replica.cost_from(shared.index);
  for (Index index = shared.index; index < limit; ++index) {
    if (index >= commit && entry_at(index).omitted) return Extended::kInvalid;
    if (index >= commit) tail_bytes += entry_at(index).cost();
    if (!checkpoint.is_followed_by(entry_at(index)) || tail_bytes > kMostTailBytes) return Extended::kInvalid;
    if (index < vouched && entry_at(index).batch.extent.rounds != 0) vouched_bytes += entry_at(index).cost();
    checkpoint = {marks.after(index), entry_at(index).batch.extent, entry_at(index).closes};
  }
  if (vouched_bytes != 0 && !gate.trust(vouched_bytes)) return Extended::kDoubted;

  const bool truncates = shared.index < replica.end() && (adopts || shared.index < limit);
  if (truncates && !gate.may_truncate()) return Extended::kDoubted;
  SG_CHECK(!truncates || shared.index >= replica.commit());
  if (truncates) store.truncate(replica, shared.index);
  store.commit(replica, std::min(commit, shared.index));
  for (Index index = shared.index; index < limit; ++index) {
    if (index >= vouched && !gate.admit(entry_at(index))) break;
    store.append(replica, entry_at(index), marks.after(index), commit);
  }
  store.commit(replica, replica.commit());  // Trims what was released before it came.
  if (adopts) {
    SG_CHECK(replica.end() >= excerpt.base && replica.end() <= last);
    replica.votes.accepted = excerpt.epoch;
    // A lost replica copies logs before it takes promises, and the source may be gone by then.
    replica.votes.promised = std::max(replica.votes.promised, excerpt.epoch);
    store.note_change(replica);
  }
  if (adopts || truncates) store.save_state(replica);
  return Extended::kJoined;
}

}  // namespace seamgrid::roundlog
