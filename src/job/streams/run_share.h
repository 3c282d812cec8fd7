#pragma once

#include "job/job_plan.h"
#include "job/policy.h"
#include "job/streams/held_stream.h"
#include "job/streams/share.h"
#include "job/streams/shared_threads.h"
#include "job/streams/stream_access.h"
#include "job/stripes/joiners_words.h"
#include "runtime/alarms.h"
#include "sweep/check/reference_sampler.h"

namespace seamgrid {

/// The `Share` that runs streams. For any threads. Destroying it may block.
class RunShare : public Share {
 public:
  /// Gives one that is loaded.
  using Devices = std::function<std::shared_ptr<const SimulatedDevice>(uint32_t device)>;

  /// `access` and `threads` must outlive this.
  RunShare(std::shared_ptr<const PlannedRun> run, Devices devices, StreamAccess& access,
           SharedThreads& threads);
  ~RunShare() override;

  void serve(NodeId generator, std::function<void()> on_news) override;
  void prepare(const StreamRecord& stream) override;
  void bid(const StreamRecord& stream, std::optional<Time> last_progress) override;
  void pass(uint32_t stream, Blob baton) override;
  void release(uint32_t stream) override;
  Look look() override;

  void send_stripe_mail_by(const SendStripeMail& send) override;
  void on_stripe_mail(NodeId from, const StripeMail& mail) override;
  void start(Time time) override;
  void let_go() override;
  void on_progress(const JobProgress& progress) override;
  bool lacks_counts(Time now) const override;
  double least_age(uint32_t stream, Round cursor) const override;
  std::map<uint32_t, std::string> failures() const override;
  std::set<StreamId> lost_streams(const std::map<uint32_t, StreamSighting>& cursors) const override;
  std::map<std::string, std::string> lacks_of_room() const override;
  uint32_t open_streams() const override;
  StreamsPace take_pace() override;

 private:
  struct Trouble {
    std::string reason;
    uint32_t in_a_row = 0;
    Duration rest{};
    Time until;

    bool is_recent(Time now) const { return now < until + JobPolicy::kTroubleMemory; }
  };

  struct Held {
    Held(std::unique_ptr<HeldStream> made, StreamRecord of) : owner(std::move(made)), record(std::move(of)) {}

    const std::unique_ptr<HeldStream> owner;
    const StreamRecord record;
    std::mutex tending;  ///< Guards `stream`, and is taken before the share's lock.
    HeldStream& stream = *owner;
    Round spared_round = 0;  ///< Of its last spare baton. `tending` guards it too.
    // The share's lock guards these.
    Round backlog = 0;
    std::optional<Leeway> leeway;
    std::optional<Blob> baton;  ///< For `stream`, like the next two.
    bool is_released = false;
    bool is_leaving = false;
  };

  StreamPlan plan_of(uint32_t index) const;
  /// Until the stream's replicas answer, or that time.
  void approach(const StreamRecord& stream, double load, Time until);
  void tick();
  /// Tends the streams that are moving, for as long as there are any.
  void hurry();
  void tend(uint32_t index, const std::shared_ptr<Held>& held);
  /// Of all streams at once, so that each heir gets one mail.
  void make_spare_batons(Time now);
  // These need the lock.
  void add_stream(const StreamRecord& stream, std::optional<Time> last_progress);
  /// Nothing while the stream must wait for it.
  std::optional<RunClock> clock_of(uint32_t index);
  void set_moving(uint32_t index);
  /// Of the streams whose points have a `max_errors` to meet.
  void set_leeways(Time now);
  void count_own_errors(uint32_t index, uint64_t errors);
  void on_over(uint32_t index, const std::shared_ptr<Held>& held);

  const std::shared_ptr<const PlannedRun> run_;
  const Devices devices_;
  StreamAccess& access_;
  // By point. See `JobStream`.
  std::vector<std::shared_ptr<PointCounts>> errors_;
  std::vector<std::shared_ptr<PointCounts>> checkers_points_;
  std::vector<size_t> stream_counts_;
  bool has_max_errors_ = false;  ///< In any stream's plan.
  RunWorkers& workers_;
  std::map<std::string, std::shared_ptr<GapThreads>> gap_workers_;  ///< By user. Null for one without gaps.
  std::map<std::string, CoreBudget*> budgets_;                      ///< By user.
  std::atomic<bool> is_ending_ = false;

  mutable std::mutex mutex_;  ///< Guards all down to `is_hurrying_`.
  NodeId generator_ = 0;
  std::function<void()> on_news_;
  /// What its own streams have counted, by stream and by point. It stops them if no lead tells of more.
  std::map<uint32_t, uint64_t> streams_errors_;
  std::map<uint32_t, uint64_t> points_errors_;
  std::vector<ErrorShare> error_shares_;  ///< By point.
  JobProgress last_word_;                 ///< Only its times, which grow with each word of a lead.
  Time heard_at_;
  Time spared_at_;
  StreamsPace pace_;  ///< Invariant: its backlog is the sum of those in `streams_`.
  std::optional<RunClock> clock_;
  Time clock_known_at_;
  std::map<uint32_t, std::shared_ptr<Held>> streams_;
  // Invariant: these three have only streams of `streams_`, and the first has all.
  std::map<uint32_t, Spell> spells_;
  Alarms rests_;
  std::set<uint32_t> moving_;
  std::map<uint32_t, Duration> bid_timeouts_;  ///< By stream: of its last bid, unless that won.
  std::map<uint32_t, Trouble> troubles_;
  std::set<StreamId> lost_;
  std::map<std::string, std::pair<Time, std::string>> lacks_of_room_;  ///< Each user's last.
  std::optional<std::pair<uint32_t, Blob>> passed_;  ///< For the next bid, if it is for that stream.
  Look untold_;                                      ///< Only what is told once.
  SendStripeMail send_stripe_mail_;
  /// By head, the last word or the end that was told, and by whom. A substream that comes here starts by it.
  std::map<uint32_t, std::pair<NodeId, StripeMail::Message>> heads_words_;
  std::map<uint32_t, JoinersWords> joiners_words_;  ///< By head.
  bool is_hurrying_ = false;

  std::optional<ReferenceSampler> sampler_;  ///< None on a loop, since it goes by CPU time.
  Workers chores_;                           ///< They may wait for the client's thread.
  Workers ticker_;
};

}  // namespace seamgrid
