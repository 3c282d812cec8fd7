#pragma once

#include "job/streams/share.h"
#include "job/streams/stream_clock.h"
#include "job/streams/stream_figures.h"

namespace seamgrid {

/// Keeps a stream's `StreamFigures` up to date through one generator's spell. Any thread may call `figures`,
/// and one at a time the other methods.
class StreamStatistics {
 public:
  /// What the spell has done so far, apart from what its checker counts.
  struct Work {
    Offers offers;
    double checking_cpu_seconds = 0;
    bool is_feeding = false;
  };

  /// It goes on from the `earlier` spells' figures. If the spell counts as a move, `vacant_since` is when the
  /// stream last showed progress. The references must outlive this.
  StreamStatistics(const StreamPlan& plan, const StreamClock& clock, Checker& checker, StreamFigures earlier,
                   NodeId generator, std::optional<Time> vacant_since);

  void note(Time now, const Work& work);
  /// Later cursors say that the stream is done. `failure` is why it could not go on, or "".
  void finish(std::string failure);
  /// The figures with what the checker has counted by now, and these delays since the last call. The checker
  /// must accept nothing meanwhile.
  StreamFigures figures(const Histogram& making_delays, const Histogram& ack_delays);
  /// The same holds for this, which costs far less.
  BriefFigures brief();

  StreamsPace take_pace() { return {pace_.backlog, std::exchange(pace_.lag, {})}; }
  /// `note` isn't needed before then.
  Time next_look() const;

 private:
  /// These two need the lock.
  void take_delays();
  void add_samples(Time now, const Offers& offers, Round delivered);

  const StreamPlan& plan_;
  const StreamClock& clock_;
  Checker& checker_;
  const std::optional<Time> vacant_since_;
  const Offers earlier_offers_;
  StreamsPace pace_;

  mutable SpinFirstMutex mutex_;  ///< Guards all below.
  /// As the cursor had them, plus what has been taken from the checker and sampled since.
  StreamFigures figures_;
  /// Since the last call of `figures` but one, and since the last.
  struct Recent {
    Duration worst_lag{};
    LateRounds late;
  };
  std::array<Recent, 2> recent_;
  Work work_;                                    ///< As of the last `note`.
  Time start_ = clock_.times().start;            ///< As of then too.
  bool is_excused_ = vacant_since_.has_value();  ///< The lag is that of a move.
  bool awaits_first_ = is_excused_;              ///< No correction has come since the move.
};

}  // namespace seamgrid
