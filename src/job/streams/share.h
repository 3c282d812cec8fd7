#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/clock.h"
#include "control/job_messages.h"
#include "job/stripes/stripe_mail.h"
#include "rounds/batch.h"

namespace seamgrid {

/// One generator's time with a stream, from its bid on.
struct Spell {
  enum class Stage : uint8_t {
    kBidding,
    kHolding,  ///< Before the clocks start, while it awaits a baton, and after its last round.
    kFeeding,
    kStopped,  ///< By `release`. It offers no more rounds, and reads the last corrections.
  };

  Stage stage = Stage::kBidding;
  /// How far its commit point is behind its clock, or was at its last step, leaving out what it came with and
  /// what the nodes refused. Nothing unless it is being fed by a clock.
  std::optional<Duration> behind;
  /// For how long it has awaited a majority: for its bid, its oldest batch or its cursor.
  Duration waited{};
};

/// How some streams fare.
struct StreamsPace {
  Round backlog = 0;  ///< Rounds that are due and not yet corrected.
  Duration lag{};     ///< The worst of the corrections since it was last taken.
};

/// The streams of one run that one generator has, by their indices. `RunShare` runs them, and tests of
/// placement have their own. No method blocks.
class Share {
 public:
  struct Look {
    /// Invariant: a stream is here from the call of `bid` until it is lost, done or handed over.
    std::map<uint32_t, Spell> spells;
    std::set<uint32_t> resting;  ///< It has lately had trouble of its own with these.
    // Each of these is told once.
    std::set<uint32_t> prepared;
    std::map<uint32_t, Blob> batons;
    std::map<uint32_t, Blob> spare_batons;  ///< Of streams that it goes on with.
  };

  virtual ~Share() = default;

  // For `Takeover`.

  /// Call it first. Any thread may call `on_news`, when a step of a hand-over waits for a `look`.
  virtual void serve(NodeId generator, std::function<void()> on_news) = 0;
  /// Does whatever would delay the stream's first batch here.
  virtual void prepare(const StreamRecord& stream) = 0;
  /// Takes both ends. It goes on from the saved cursor if it is told when the stream last showed progress,
  /// and otherwise waits for `pass`.
  virtual void bid(const StreamRecord& stream, std::optional<Time> last_progress) = 0;
  /// What the stream's last generator had counted when it stopped. An empty one stands for the saved cursor.
  /// One that is passed just before a takeover's `bid` is used if it is further on than that cursor.
  virtual void pass(uint32_t stream, Blob baton) = 0;
  /// Stops the stream after a batch, reads the corrections that are owed, and ends the spell with a baton.
  virtual void release(uint32_t stream) = 0;
  virtual Look look() = 0;

  // For the generator.

  /// Call it before any bid.
  virtual void send_stripe_mail_by(const SendStripeMail& /*send*/) {}
  /// Throws `Error` if it is malformed.
  virtual void on_stripe_mail(NodeId /*from*/, const StripeMail& /*mail*/) {}
  /// Starts the clocks at that time. If it differs from the last call's, the streams are let go.
  virtual void start(Time time) = 0;
  /// Leaves its streams to other generators, those that it is bidding for too.
  virtual void let_go() = 0;
  /// Tells the streams how many errors their points have, for `max_errors`.
  virtual void on_progress(const JobProgress& progress) = 0;
  /// Whether it has streams that go by a lead's counts, and those are overdue.
  virtual bool lacks_counts(Time now) const = 0;
  /// The run is at least so many seconds old, if that stream's cursor is at that round.
  virtual double least_age(uint32_t stream, Round cursor) const = 0;
  /// The streams that it keeps having trouble with, and why.
  virtual std::map<uint32_t, std::string> failures() const = 0;
  /// See `JobStream::is_lost` and `JoinersWords::is_stuck`, for which it needs its node's cursors. They may
  /// have been replaced since.
  virtual std::set<StreamId> lost_streams(const std::map<uint32_t, StreamSighting>& /*cursors*/) const {
    return {};
  }
  /// By user: why a stream has lately been unable to finish its shot.
  virtual std::map<std::string, std::string> lacks_of_room() const { return {}; }
  virtual uint32_t open_streams() const = 0;
  virtual StreamsPace take_pace() { return {}; }
};

}  // namespace seamgrid
