#pragma once

#include "node/held_streams.h"

namespace seamgrid {

/// The streams of jobs that a client has lately spoken of.
///
/// A job's stream that nobody speaks of is taken from its generator. But on a full link the generator's word
/// waits behind its rounds, and a takeover would send those again. So while its next report is overdue,
/// whatever the connection delivers counts as use of its streams.
class JobMentions {
 public:
  JobMentions(HeldStreams& streams, roundlog::ClientId client) : streams_(streams), client_(client) {}

  void note(HeldStream& stream, Time now) {
    if (stream.mention.first == client_ && now - stream.mention.second < std::chrono::seconds(1)) return;
    stream.mention = {client_, now};
    if (stream.record.job_run != 0) times_[stream.record.id] = now;
  }
  /// The client has reported on its consumers.
  void note_report(Time now) { last_report_ = now; }

  /// Call it every 100 ms or so, with the time of the connection's last delivery.
  void vouch(Time last_delivery, Time now) {
    const bool is_overdue = last_delivery >= last_report_ + kReportIsOverdueAfter;
    if (!is_overdue && now < pruned_ + kLongestQueue) return;
    pruned_ = now;
    for (auto at = times_.begin(); at != times_.end();)
      at = now - at->second > kLongestQueue ? times_.erase(at) : std::next(at);
    if (!is_overdue) return;
    for (const auto& [stream, time] : times_) {
      const HeldStream* const held = streams_.find(stream);
      if (held && held->last_used < last_delivery) streams_.touch(stream, last_delivery);
    }
  }

 private:
  /// Twice the time between a client's reports on its consumers.
  static constexpr Duration kReportIsOverdueAfter = std::chrono::milliseconds(200);
  /// The longest that a client's other messages speak for a job's stream.
  static constexpr Duration kLongestQueue = std::chrono::seconds(10);

  HeldStreams& streams_;
  const roundlog::ClientId client_;
  IdMap<Time> times_;  ///< Of each stream's last mention, to within a second.
  Time last_report_;
  Time pruned_;
};

}  // namespace seamgrid
