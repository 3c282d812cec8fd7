#include "log/health.h"

#include <fmt/format.h>

#include "log/replication/voter.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestSync = 3s;
/// A writer stops feeding a replica that is silent for twice this.
constexpr Duration kStalledAfter = 100ms;
/// A replica of a new stream may take this long to get the model and the first rounds, and still be healthy.
constexpr Duration kOpeningGrace = 5s;
/// A healthy replica has by then what a peer said was committed.
constexpr Duration kLongestLag = 1s;

}  // namespace

void Health::look_at_disk() {
  const Journal& journal = store_.journal();
  const bool has_synced = std::exchange(synced_frame_, journal.synced_frame()) != journal.synced_frame();
  if (!journal.is_writing()) {
    last_write_ = {};
    writing_since_.reset();
  } else if (has_synced || !writing_since_) {
    last_write_ = writing_for();
    writing_since_ = host_.now();
  }
}

CatchingUp Health::count_catching_up(std::span<const StreamId> streams) const {
  CatchingUp count;
  for (const StreamId stream : streams) {
    const Replica* const replica = store_.find(stream);
    if (replica == nullptr || !replica->votes.placement.has(self_)) continue;
    if (is_catching_up(*replica)) {
      count.streams++;
    } else if (!replica->votes.placement.has_quorum([&](NodeId node) { return !peers_.is_absent(node); })) {
      count.streams++;
      count.without_quorum++;
    }
  }
  return count;
}

bool Health::is_catching_up(const Replica& replica) const {
  const Time now = host_.now();
  if (replica.standing != Standing::kVoter || !replica.unreadable.empty() || replica.awaits_outcome)
    return true;
  if (replica.opened_at > now - kOpeningGrace) return false;
  const auto& [commit, since] = replica.peers_commit;
  return repair_.is_repairing(replica.id) || (replica.end() != 0 && !has_all_models(host_, replica)) ||
         (replica.commit() < commit && now - since > kLongestLag);
}

Index Health::saved_entries(const Replica& replica) const {
  if (!has_all_models(host_, replica)) return 0;
  Index saved = replica.commit();
  while (saved > replica.first() && replica.slot(saved - 1).frame > store_.journal().synced_frame()) --saved;
  return saved;
}

bool Health::is_stalled() const { return store_.backlogged() || writing_for() > kStalledAfter; }

Duration Health::write_time() const { return std::max(last_write_, writing_for()); }

bool Health::is_disk_stuck() const { return writing_for() > kLongestSync; }

std::string Health::trouble() const {
  if (store_.backlogged() || is_disk_stuck()) return "its disk is full or too slow";
  if (!store_.node().knows_all_streams)
    return "its journal is new or damaged, and it has yet to read the catalog";
  if (repair_.lacks_room()) return "its disk has no room for the rounds that it lacks";
  if (const auto stream = mender_.stuck_stream())
    return fmt::format("its disk can't give rounds of stream {}", *stream);
  return {};
}

}  // namespace seamgrid::roundlog
