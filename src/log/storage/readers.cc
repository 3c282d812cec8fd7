#include "log/storage/readers.h"

#include "base/error.h"

namespace seamgrid::roundlog {

std::optional<RoundBatch> Readers::read(Replica& replica, ReadPoint& point) {
  const Round first_round = replica.start().position().round;
  if (point.next ? point.next->index < replica.first() : point.from < first_round) {
    throw Error("the stream's rounds before {} are discarded, since its saved cursor has passed them",
                first_round);
  }
  if (point.next && !replica.holds(*point.next)) {
    if (point.unconfirmed) return std::nullopt;  // The reader is about to find it replaced.
    throw Error("this node is copying the stream afresh");
  }
  const Index index = point.next ? point.next->index : replica.index_of(point.from);
  if (index >= (point.reads_ahead ? replica.end() : replica.commit()) || replica.slot(index).closes)
    return std::nullopt;
  const Slot& slot = replica.slot(index);
  if (slot.omitted) {
    want_bytes_(replica, index);
    return std::nullopt;
  }
  if (slot.payload) {
    point.next = Mark{index + 1, slot.hash};
    if (index >= replica.commit()) point.unconfirmed = point.next;
    return RoundBatch{slot.extent, *slot.payload};
  }
  if (replica.unreadable.contains(index))
    throw Error("this node's disk can't give round {} just now", slot.extent.first.round);
  const std::pair wanted(point.stream, index);
  if (loading_.insert(wanted).second) {
    store_.load(replica, index, [this, wanted] {
      loading_.erase(wanted);
      if (store_.find(wanted.first) != nullptr) host_.on_change(wanted.first);
    });
  }
  return std::nullopt;
}

}  // namespace seamgrid::roundlog
