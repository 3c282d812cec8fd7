#include "log/storage/reclaimer.h"

namespace seamgrid::roundlog {
namespace {

constexpr uint64_t kSpareSegments = 2;
/// More than a `StateRecord` takes. Without it, reclaiming might never get the journal within its bound.
constexpr uint64_t kBytesForEachStream = 2 * kMaxCursorBytes;
constexpr int kEntriesInOneStep = 2048;
constexpr int kStatesInOneStep = 128;

}  // namespace

Reclaimer::Reclaimer(const ServiceOptions& options, Store& store) : options_(options), store_(store) {
  for (const auto& [id, replica] : store.replicas()) {
    for (const auto& [index, location] : replica.left_behind) kept_.insert(location.segment);
  }
}

void Reclaimer::step() {
  Journal& journal = store_.journal();
  const uint64_t allowed = 2 * store_.held_bytes() + kSpareSegments * options_.segment_bytes +
                           kBytesForEachStream * store_.replicas().size();
  const bool is_due = journal.bytes() > allowed || journal.has_condemned_segment();
  const bool is_freeing = is_due && store_.stranded().empty();
  journal.set_freeing(is_freeing || journal.synced_frame() < last_retiring_frame_);
  if (loading_ || !is_freeing || store_.backlogged()) return;
  JournalSegment* segment = journal.oldest_segment();
  if (segment == nullptr || !move_entries(*segment) || !move_states(*segment)) return;
  next_state_ = 0;
  store_.save_node();
  last_retiring_frame_ = journal.open_frame();
  kept_.insert(segment->number);
  journal.retire_oldest_segment();
  remove_unneeded();
}

void Reclaimer::remove_unneeded() {
  std::set<uint64_t> unneeded = std::exchange(kept_, {});
  for (const auto& [id, replica] : store_.replicas()) {
    for (const auto& [index, location] : replica.left_behind) {
      if (replica.is_left_behind(index)) kept_.insert(unneeded.extract(location.segment));
    }
  }
  for (const uint64_t number : unneeded) store_.journal().remove_retired(number);
}

bool Reclaimer::move_entries(JournalSegment& segment) {
  const size_t stop_at = store_.journal().unsynced_bytes() + options_.copy_bytes;
  for (int count = 0; count < kEntriesInOneStep && !segment.entries.empty(); ++count) {
    const auto [stream, index] = segment.entries.front();
    Replica* replica = store_.find(stream);
    const Slot* slot = replica != nullptr ? replica->find(index) : nullptr;
    if (slot != nullptr && (slot->location.segment == segment.number || replica->is_left_behind(index))) {
      if (store_.journal().unsynced_bytes() >= stop_at || !move_entry(*replica, index)) return false;
    }
    segment.entries.pop_front();
  }
  return segment.entries.empty();
}

bool Reclaimer::move_states(const JournalSegment& segment) {
  auto next = store_.replicas().lower_bound(next_state_);
  for (int count = 0; count < kStatesInOneStep && next != store_.replicas().end(); ++count, ++next) {
    Replica& replica = next->second;
    if (replica.state_segment <= segment.number || replica.state_is_stale) store_.save_state(replica);
    next_state_ = replica.id + 1;
  }
  return next == store_.replicas().end();
}

bool Reclaimer::move_entry(Replica& replica, Index index) {
  std::optional<Blob> bytes = replica.slot(index).payload;
  if (const auto bad = replica.unreadable.find(index); bad != replica.unreadable.end()) {
    bytes = bad->second.garbled;  // Or one batch with no good copy would keep every later segment.
    if (!bytes && (bad->second.lasts() || replica.is_left_behind(index))) {
      store_.leave_behind(replica, index);  // The disk may yet give it back.
      return true;
    }
  } else if (!bytes) {
    loading_ = true;
    store_.load(replica, index, [this] { loading_ = false; });
  }
  if (bytes) store_.rewrite(replica, index, *bytes);
  return bytes.has_value();
}

}  // namespace seamgrid::roundlog
