#include "pool/schedule/roster.h"

#include <algorithm>
#include <utility>

#include "pool/schedule/recent_work.h"

namespace seamgrid::pool {
namespace {

using std::chrono::microseconds;

/// A worker is kept this much work ahead, to bridge its pool's pauses. Work beyond that stays in the fair
/// queue, where a newcomer can pass it.
constexpr Duration kLookAhead = microseconds(2000);
/// The same, with a round trip between machines.
constexpr Duration kBorrowedLookAhead = microseconds(5000);
/// On a full machine the pool's thread waits for a core, and workers would run dry meanwhile. So twice its
/// recent pauses are added, each up to this long.
constexpr Duration kLongestPause = microseconds(4000);
constexpr double kPauseMemorySeconds = 0.5;
constexpr uint32_t kMaxOrders = 64;
constexpr Duration kLongestSilence = std::chrono::minutes(1);
/// Waiting behind this little is better than waking a unit, which costs the pool's own thread dearly.
constexpr Duration kShortWait = microseconds(1000);

}  // namespace

bool WorkerState::takes_orders() const { return !silent && !pinged && orders < kMaxOrders; }

void Roster::note_pause(Duration pause, Time now) {
  const double kept = fading(now - std::exchange(pause_noted_, now), kPauseMemorySeconds);
  pause_ = std::max(std::min(pause, kLongestPause), from_seconds(to_seconds(pause_) * kept));
}

bool Roster::has_room(WorkerId id, Time now) const {
  const WorkerState& worker = workers_[id];
  return worker.takes_orders() && now >= worker.rests_until &&
         worker.backlog <=
             (worker.kind == WorkerKind::kBorrowed ? kBorrowedLookAhead : kLookAhead) + 2 * pause_;
}

WorkerId Roster::add(WorkerKind kind) {
  if (unused_.empty()) {
    unused_.push_back(workers_.size());
    workers_.emplace_back();
  }
  const WorkerId id = unused_.back();
  unused_.pop_back();
  workers_[id] = {.kind = kind};
  by_kind_[static_cast<size_t>(kind)].push_back(id);
  return id;
}

void Roster::remove(WorkerId id) {
  std::erase(by_kind_[static_cast<size_t>(workers_[id].kind)], id);
  unused_.push_back(id);
}

uint32_t Roster::responsive(WorkerKind kind) const {
  return std::ranges::count_if(of_kind(kind), [&](WorkerId id) { return !workers_[id].silent; });
}

uint32_t Roster::idle_units(Time now) const {
  return std::ranges::count_if(of_kind(WorkerKind::kPrompt),
                               [&](WorkerId id) { return has_room(id, now) && workers_[id].orders == 0; });
}

std::vector<WorkerId> Roster::hung(Time now) const {
  std::vector<WorkerId> ids;
  std::ranges::copy_if(of_kind(WorkerKind::kPrompt), std::back_inserter(ids), [&](WorkerId id) {
    return workers_[id].pinged && now - *workers_[id].pinged > kLongestSilence;
  });
  return ids;
}

std::vector<WorkerId> Roster::with_room(WorkerKind kind, uint64_t affinity, Time now) const {
  const std::vector<WorkerId>& all = of_kind(kind);
  std::vector<WorkerId> chosen;
  for (size_t i = 0; i < all.size(); i++) {
    const WorkerId id = all[(affinity + i) % all.size()];
    if (has_room(id, now)) chosen.push_back(id);
  }
  std::ranges::stable_sort(chosen, {}, [&](WorkerId id) { return workers_[id].backlog; });

  return chosen;
}

std::optional<WorkerId> Roster::best(WorkerKind kind, uint64_t affinity, Time now) const {
  const auto rank = [&](WorkerId id) {
    const WorkerState& worker = workers_[id];
    return std::pair(worker.orders == 0 || worker.backlog > kShortWait, worker.backlog);
  };
  const std::vector<WorkerId>& all = of_kind(kind);
  std::optional<WorkerId> best;
  for (size_t i = 0; i < all.size(); i++) {
    const WorkerId id = all[(affinity + i) % all.size()];
    if (has_room(id, now) && (!best || rank(id) < rank(*best))) best = id;
  }
  return best;
}

std::optional<WorkerId> Roster::least_busy(WorkerKind kind) const {
  std::optional<WorkerId> best;
  for (const WorkerId id : of_kind(kind)) {
    if (workers_[id].takes_orders() && (!best || workers_[id].backlog < workers_[*best].backlog)) best = id;
  }
  return best;
}

}  // namespace seamgrid::pool
