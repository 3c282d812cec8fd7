#pragma once

#include "job/streams/bid.h"
#include "job/streams/error_share.h"
#include "job/streams/share.h"
#include "job/streams/stream_clock.h"
#include "job/streams/stream_figures.h"
#include "job/stripes/stripe_mail.h"

namespace seamgrid {

/// One generator's spell with a job's stream: it takes both ends, and goes on from the cursor until the
/// stream is done or another generator has it. `JobStream` runs a whole one, `Joiner` the head of
/// a striped one, and `StripeWorker` a substream. One thread at a time calls these methods. Destroying it
/// waits for its tasks that are running, a bid among them.
class HeldStream {
 public:
  /// As a `Bid::Attempt`.
  using Open = std::function<std::optional<Client::Ends>(std::function<void()> on_readable,
                                                         std::function<void(Round)> on_acknowledged)>;

  /// How the spell has come about.
  struct Origin {
    NodeId generator = 0;
    std::optional<Time> vacant_since;  ///< When the stream last showed progress, if the clocks had started.
    bool awaits_baton = false;         ///< `Open` then sets `Ends::read_from`.
    bool is_takeover = false;          ///< Even with a baton.
  };

  virtual ~HeldStream() = default;

  /// Call it every 50 ms or so, and far more often while it `is_moving`. Returns true once, when `checker`
  /// has come to exist. There is a `leeway` while its point has a `max_errors` to meet.
  bool tick(Time now, const std::optional<RunClock>& clock,
            const std::optional<Leeway>& leeway = std::nullopt);
  /// `tick` isn't needed before then, unless it has been told something since.
  virtual Time rests_until(Time now, Duration longest_rest) const = 0;
  /// For any thread. A head gets its substreams' news, and a substream the rest. Returns whether it needs a
  /// `tick` at once.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): a joiner moves from it.
  virtual bool on_stripe_message(NodeId /*from*/, StripeMail::Message /*message*/) { return false; }
  /// Lets go of the stream, as if this process had died.
  virtual void drop() = 0;
  /// These two are as in `Share`.
  void pass(Blob baton) { baton_ = std::move(baton); }
  virtual void release(Time now) = 0;
  /// Empty unless it is being fed.
  virtual Blob spare_baton() = 0;

  virtual Spell spell(Time now) const = 0;
  virtual StreamsPace take_pace() = 0;
  virtual bool is_moving() const = 0;
  virtual Checker& checker() = 0;
  virtual bool has_started() const = 0;
  virtual bool has_delivered() const = 0;
  std::optional<uint64_t> errors_left() const { return plan_.errors_left(); }
  bool is_open() const { return stage() != Stage::kBidding && stage() != Stage::kOver; }
  bool is_over() const { return stage() == Stage::kOver; }

  // These are for when it is over.

  /// Set if that was by `release`. It must still be dropped, which takes a while.
  const std::optional<Blob>& own_baton() const { return own_baton_; }
  /// Why it let go, if another generator might do better and none had taken the stream.
  const std::string& trouble() const { return trouble_; }
  /// Whether `recover` has lost what the stream had counted, so that nobody can go on with it.
  bool is_lost() const { return is_lost_; }
  /// The `ShotLacksRoom` for which it let go, or "".
  const std::string& lack_of_room() const { return lack_of_room_; }

 protected:
  enum class Stage : uint8_t {
    kBidding,
    kOpened,
    kRunning,
    kStopped,
    kSavingLast,
    kOver,
  };

  HeldStream(std::string name, StreamPlan plan, const Origin& origin)
      : name_(std::move(name)), plan_(std::move(plan)), origin_(origin) {}

  virtual Bid& bid() = 0;
  virtual const Bid& bid() const = 0;
  /// Once the bid is won, and it has the clock and any baton. This and the next throw `Error` to let go.
  virtual void start(Time now, const RunClock& clock) = 0;
  virtual void step(Time now) = 0;

  /// For any thread.
  Stage stage() const;
  Spell spell_before_start(Time now) const;
  /// Replaces the saved `figures` by the baton's, if those are from between them and the stream's `end`.
  /// Otherwise there is none, or a third generator has had the stream meanwhile. Throws `Error` if the baton
  /// is malformed.
  void take_baton(StreamFigures& figures, const Position& end);
  void give_up(std::string trouble);

  const std::string name_;
  const StreamPlan plan_;
  const Origin origin_;
  std::atomic<Stage> stage_{Stage::kBidding};  ///< Until the start it stays so, and the bid tells.
  /// A hand-over clears it, and so excuses no lag.
  std::optional<Time> vacant_since_ = origin_.vacant_since;
  std::optional<Leeway> leeway_;
  std::optional<Blob> own_baton_;
  bool is_lost_ = false;

 private:
  std::optional<Blob> baton_;
  std::string trouble_;
  std::string lack_of_room_;
};

}  // namespace seamgrid
