#include "log/holders.h"

#include "base/hash.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

/// An entry may take half as long again as usual, and this much more.
constexpr Duration kSlack = 4ms;
/// Each commit moves the usual time by this part of itself.
constexpr int kStepsToDouble = 16;
/// Then the stream goes back to its own order of the nodes, or the quickest would hold all.
constexpr Duration kChoiceLasts = 4s;

}  // namespace

Duration Holders::patience() const { return usual_commit_time_ * 3 / 2 + kSlack; }

void Holders::note_commit_time(Duration taken) {
  const Duration step = usual_commit_time_ / kStepsToDouble;
  usual_commit_time_ += taken > usual_commit_time_ ? step + 1us : -step;
}

void Holders::widen(Index until) {
  chosen_.clear();
  widened_until_ = until;
}

bool Holders::is_choice_due(Index commit, Time now) const {
  return is_everyone() ? commit >= widened_until_ : now >= next_choice_;
}

bool Holders::choose(std::vector<NodeId> candidates, size_t replicas, const std::vector<NodeId>& readers,
                     Time now) {
  const size_t majority = replicas / 2 + 1;
  if (candidates.size() < majority) return false;
  // Each stream has its own order of the nodes, so all hold equal shares.
  std::ranges::sort(candidates, {}, [&](NodeId node) {
    return std::pair(!contains(readers, node), checksum({}, checksum({}, stream_) + node));
  });
  candidates.resize(majority);
  chosen_ = std::move(candidates);
  next_choice_ = now + kChoiceLasts;
  return true;
}

}  // namespace seamgrid::roundlog
