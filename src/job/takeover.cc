#include "job/takeover.h"

#include <algorithm>

#include "job/policy.h"

namespace seamgrid {

void Takeover::on_answer(NodeId node, const std::vector<StreamSighting>& streams, std::set<RunTag> ready,
                         Time now) {
  Answer& answer = answers_[node] = {.time = now, .ready = std::move(ready)};
  for (const StreamSighting& stream : streams) {
    answer.unused[stream.id] = std::chrono::milliseconds(stream.unused_ms);
    if (stream.cursor.done) answer.done.insert(stream.id);
  }
}

const Takeover::Answer* Takeover::fresh_answer(NodeId node, StreamId stream, Time now) const {
  const auto found = answers_.find(node);
  const bool is_fresh = found != answers_.end() && now - found->second.time <= JobPolicy::kAnswerLifetime &&
                        found->second.unused.contains(stream);
  return is_fresh ? &found->second : nullptr;
}

Takeover::Decision Takeover::decide(const std::vector<Candidate>& candidates, Time now) {
  Decision decision;
  const std::map<StreamId, Watch> before = std::exchange(watches_, {});
  for (const Candidate& candidate : candidates) {
    const auto found = before.find(candidate.record->id);
    Watch watch = found != before.end() ? found->second : Watch{now};
    const size_t bids = decision.bids.size();
    consider(candidate, watch, now, decision);
    if (decision.bids.size() == bids) watches_[candidate.record->id] = watch;
  }
  decision.to_ask.erase(self_);
  return decision;
}

void Takeover::watch_backlog(Round backlog, Watch& watch, Time now) {
  if (backlog == 0) {
    watch.backlog.reset();
    watch.is_stuck = false;
    return;
  }
  watch.since = now;
  if (watch.backlog && now - watch.backlog->first < JobPolicy::kMeasureBacklogEvery) return;
  if (watch.backlog) {
    const Round gained = watch.backlog->second - std::min(watch.backlog->second, backlog);
    watch.is_stuck = gained * (JobPolicy::kReturnAfter / JobPolicy::kMeasureBacklogEvery) < backlog;
  }
  watch.backlog = {now, backlog};
}

void Takeover::consider(const Candidate& candidate, Watch& watch, Time now, Decision& decision) const {
  const StreamRecord& stream = *candidate.record;
  const std::optional<Time> vacant_since = std::exchange(watch.vacant_since, std::nullopt);
  const Answer* const own = fresh_answer(self_, stream.id, now);
  const auto place = std::ranges::find(stream.replicas, self_);
  if (own == nullptr || own->done.contains(stream.id) || place == stream.replicas.end()) return;
  watch_backlog(candidate.backlog, watch, now);
  // Streams are spread evenly by their first replica, which takes them whoever else has. A move would set
  // back one that is catching up, but faults may pile more on a generator than its link can ever catch up
  // with.
  const bool is_home = place == stream.replicas.begin() && (!candidate.has_started || watch.is_stuck ||
                                                            now - watch.since >= JobPolicy::kReturnAfter);
  if (!is_home && own->unused.at(stream.id) < JobPolicy::kSuspectAfter) return;
  decision.to_ask.insert(stream.replicas.begin(), stream.replicas.end());

  std::vector<Time> last_heard;
  size_t silent = 0;
  size_t ahead = 0;
  for (auto node = stream.replicas.begin(); node != stream.replicas.end(); ++node) {
    const Answer* const answer = fresh_answer(*node, stream.id, now);
    if (answer == nullptr) continue;
    if (answer->done.contains(stream.id)) return;  // If that replica is lost, the end is done again.
    last_heard.push_back(answer->time - answer->unused.at(stream.id));
    silent += answer->unused.at(stream.id) >= JobPolicy::kVacantAfter ? 1 : 0;
    ahead += node < place && (!candidate.has_started || answer->ready.contains(stream.job_run)) ? 1 : 0;
  }
  const size_t majority = stream.replicas.size() / 2 + 1;
  if (silent >= majority) watch.vacant_since = vacant_since.value_or(now);
  const Duration turn = candidate.has_started ? JobPolicy::kTurn : JobPolicy::kTurnWhileOpening;
  if ((is_home && last_heard.size() >= majority) ||
      (watch.vacant_since && now >= *watch.vacant_since + ahead * turn)) {
    std::ranges::sort(last_heard);
    decision.bids.push_back({&stream, last_heard[majority - 1]});
  }
}

}  // namespace seamgrid
