#include "sim/job_streams.testing.h"

namespace seamgrid::simulator {
namespace {

/// A producer that is further ahead of the acknowledgements is refused.
constexpr Round kMostUnacknowledged = 20'000;

void check_alive(const StreamEnd& end) {
  if (!end.failure().empty()) throw Error("{}", end.failure());
}

/// Stands in for `ProducerHandle`, which needs a thread.
class CheckedProducer final : public seamgrid::Producer {
 public:
  CheckedProducer(World& world, ClientCore& core, Stream& stream, const StreamRecord& record,
                  std::function<void(Round)> on_acknowledged)
      : world_(world),
        stream_(stream),
        before_(stream.checker.acknowledged()),
        on_acknowledged_(std::move(on_acknowledged)),
        core_(core, record, [this] { on_change(); }) {
    stream.producers++;
    stream.checker.on_record(record);
  }

  bool is_open() const { return check_alive(core_), is_open_; }
  const std::optional<Extent>& last() const { return last_; }

  Position next() const override { return check_alive(core_), last_ ? last_->end() : Position(); }
  std::optional<Refusal> offer(const RoundBatch& batch) override {
    const Round end = next().round;
    check_follows(stream_.checker.shots().model(), last_, batch.extent);
    if (const auto& refused = core_.status().refusal; refused && batch.extent.rounds != 0)
      return Refusal{refused->first_round, refused->bound, 1ms * refused->retry_after_ms};
    if (end >= acknowledged() + kMostUnacknowledged) return Refusal{end, "unacknowledged rounds", 5ms};
    last_ = batch.extent;
    core_.append(batch, ProducerCore::Code::kUnchecked);
    return std::nullopt;
  }
  Round acknowledged() const override { return core_.status().acknowledged; }
  Round refused() const override { return core_.status().refused; }
  bool flush(Duration) override { return next() == core_.status().acknowledged_until; }
  // A job gives up no round.
  void abandon() override { SG_CHECK(false); }
  std::optional<Position> seal(Duration) override { return abandon(), std::nullopt; }
  std::optional<Position> close(Duration) override { return abandon(), std::nullopt; }

 private:
  void on_change() {
    StreamChecker& checker = stream_.checker;
    const ProducerCore::Status& status = core_.status();
    if (is_fenced(world_, core_, stream_, stream_.producers - 1) ||
        status.state == ProducerCore::State::kOpening)
      return;
    require(status.state == ProducerCore::State::kOpen, "{}: the nodes have sealed a job's shot",
            checker.name());
    if (status.refusal) checker.on_refusal(*status.refusal);
    stream_.refused_rounds += status.refused - std::exchange(refused_, status.refused);
    if (!std::exchange(is_open_, true)) {
      last_ = status.last;
      checker.on_producer_open(next(), before_);
      stream_.stage = std::max(stream_.stage, Stream::Stage::kRunning);
    }
    checker.on_acknowledged(status.acknowledged_until);
    on_acknowledged_(status.acknowledged);
  }

  World& world_;
  Stream& stream_;
  const Position before_;  ///< Acknowledged to any producer before this one was made.
  const std::function<void(Round)> on_acknowledged_;
  ProducerCore core_;
  bool is_open_ = false;
  std::optional<Extent> last_;
  Round refused_ = 0;
};

/// Stands in for `ConsumerHandle`.
class CheckedConsumer final : public seamgrid::Consumer {
 public:
  CheckedConsumer(Cluster& cluster, StripeBug stripe_bug, ClientCore& core, Stream& stream,
                  const StreamRecord& record, bool waits, std::function<void()> on_readable)
      : world_(cluster.world),
        stream_(stream),
        bug_(cluster.options.bug),
        stripe_bug_(stripe_bug),
        before_(stream.checker.confirmed()),
        joined_before_(stream.striped ? stream.striped->joined() : 0),
        on_readable_(std::move(on_readable)),
        core_(core, record,
              {.windowing = model().windowing(),
               .on_corrections = [this](CorrectionBatch batch) { on_corrections(std::move(batch)); },
               .on_change = [this] { on_change(); },
               .waits = waits}) {
    stream.consumers++;
  }

  bool is_open() const { return check_alive(core_), next_.has_value(); }
  void read_from(const Position& position) {
    const bool reads_again = stream_.options.bug == MoveBug::kReadsAgainWhatABatonCounts;
    core_.read_from(reads_again ? *next_ : position);
    next_ = last_batch_ = read_until_ = position;
    chain_ = stream_.checker.chain_at(position.round);
  }

  const Model& model() const override { return stream_.checker.shots().model(); }
  Cursor saved() const override {
    const roundlog::SavedCursor& saved = core_.status().saved;
    return {saved.progress.position, Bytes(saved.state.view().begin(), saved.state.view().end())};
  }
  std::optional<CorrectionBatch> read(Duration) override {
    check_alive(core_);
    if (unread_.empty()) return std::nullopt;
    CorrectionBatch batch = std::move(unread_.front());
    unread_.pop_front();
    last_batch_ = std::exchange(read_until_, batch.extent.end());
    freed_ += wire::cost_of(batch);
    if (freed_ >= ConsumerCore::kRoom / 4) core_.make_room(std::exchange(freed_, 0));
    return batch;
  }
  bool finished() const override { return false; }
  void confirm(Cursor cursor) override {
    check_alive(core_);
    SG_CHECK(confirmed_ <= cursor.position && cursor.position <= read_until_);
    // Or a cursor that happened to be saved just before the hand-over would leave nothing to read again.
    if (stream_.options.bug == MoveBug::kReadsAgainWhatABatonCounts) return;
    const bool lags = bug_ == Bug::kSavesACountAheadOfItsCursor && !unpack<JobCursor>(cursor.state).done;
    confirmed_ = lags ? std::clamp(last_batch_, confirmed_, cursor.position) : cursor.position;
    confirms_++;
    core_.confirm({{confirmed_, first_needed_round(model().windowing(), confirmed_)},
                   Blob(std::move(cursor.state)),
                   true});
  }
  bool flush(Duration) override { return check_alive(core_), core_.status().confirmed >= confirms_; }

 private:
  void on_change() {
    StreamChecker& checker = stream_.checker;
    const ConsumerCore::Status& status = core_.status();
    if (is_fenced(world_, core_, stream_, stream_.consumers - 1)) return on_readable_();
    if (!status.start) return;
    require(status.undecodable.empty() && !status.ended, "{} has ended: {}", checker.name(),
            status.undecodable);
    if (stream_.striped) return on_striped_cursor(status.saved);
    if (!next_) {
      next_ = last_batch_ = read_until_ = confirmed_ = *status.start;
      chain_ = checker.chain_at(next_->round);
      if (const ByteView state = status.saved.state.view(); !state.empty()) {
        const Deliveries counted = StreamFigures::in(unpack<JobCursor>(state)).checker.deliveries;
        chain_ = {counted.delivered, chain_.hash, counted.tally.shots, counted.tally.errors, chain_.mistakes};
      }
      checker.on_consumer_open(*next_, chain_, before_);
      if (next_->round != 0) world_.count("consumer resumed from its cursor");
    }
    checker.on_cursor_saved(status.saved.progress.position);
  }

  void on_striped_cursor(const roundlog::SavedCursor& saved) {
    const Position& at = saved.progress.position;
    require(at >= before_, "{}: its cursor has gone back to round {}", stream_.checker.name(), at.round);
    stream_.checker.on_cursor_saved(at);
    if (!stream_.substream) stream_.striped->on_head_cursor(saved.state.view(), joined_before_);
    if (next_) return;
    next_ = last_batch_ = read_until_ = confirmed_ = at;
    if (!stream_.substream && joined_before_ != 0) world_.count("joiner resumed from its cursor");
  }

  void on_corrections(CorrectionBatch batch) {
    require(next_.has_value(), "{}: corrections came before the cursor", stream_.checker.name());
    if (!stream_.striped) {
      if (batch.extent.rounds != 0) stream_.note_lag(*next_, batch, world_.now());
      stream_.checker.on_corrections(*next_, batch, chain_);
    }
    constexpr Round kUnluckyRound = 100;
    const bool is_unlucky = next_->round <= kUnluckyRound && batch.extent.end().round > kUnluckyRound;
    next_ = batch.extent.end();
    if (is_unlucky && stripe_bug_ == StripeBug::kRepeatsACorrection) unread_.push_back(batch);
    if (!is_unlucky || stripe_bug_ != StripeBug::kLosesACorrection) unread_.push_back(std::move(batch));
    on_readable_();
  }

  World& world_;
  Stream& stream_;
  const Bug bug_;
  const StripeBug stripe_bug_;
  const Position before_;  ///< Confirmed by any consumer before this one was made, like the next.
  const Round joined_before_;
  const std::function<void()> on_readable_;
  ConsumerCore core_;
  std::optional<Position> next_;
  Chain chain_;
  std::deque<CorrectionBatch> unread_;
  Position read_until_;
  Position last_batch_;  ///< Where the last that was read starts.
  int64_t freed_ = 0;
  Position confirmed_;
  uint64_t confirms_ = 0;
};

}  // namespace

CheckedAccess::CheckedAccess(Job& job, Cluster& cluster, ClientCore& core, NodeId generator)
    : job_(job), cluster_(cluster), core_(core), generator_(generator) {
  core.links().view().set_own(generator);
}

HeldStream::Open CheckedAccess::opener(Wanted wanted) {
  struct Opening {
    std::unique_ptr<CheckedConsumer> consumer;
    std::unique_ptr<CheckedProducer> producer;
  };
  const Time deadline = cluster_.world.now() + wanted.timeout;
  return [this, wanted = std::move(wanted), deadline, opening = std::make_shared<Opening>()](
             const auto& on_readable, const auto& on_acknowledged) -> std::optional<seamgrid::Client::Ends> {
    Stream& stream = job_.streams()[wanted.stream.job_stream];
    auto& [consumer, producer] = *opening;
    if (!producer) {
      producer =
          std::make_unique<CheckedProducer>(cluster_.world, core_, stream, wanted.stream, on_acknowledged);
      consumer = std::make_unique<CheckedConsumer>(cluster_, job_.options().stripe_bug, core_, stream,
                                                   wanted.stream, wanted.waits, on_readable);
    }
    if (!producer->is_open() || !consumer->is_open()) {
      if (cluster_.world.now() > deadline) throw Unavailable("no majority of its replicas answers");
      return std::nullopt;
    }
    stream.generator = generator_;
    seamgrid::Client::Ends ends{.last = producer->last()};
    if (wanted.waits) ends.read_from = std::bind_front(&CheckedConsumer::read_from, consumer.get());
    ends.consumer = std::move(consumer);
    ends.producer = std::move(producer);
    return ends;
  };
}

Bounds CheckedAccess::stream_bounds() const {
  return job_.options().joiners_bounds.value_or(cluster_.options.limits.stream);
}

bool CheckedAccess::approach(const StreamRecord& stream, double /*load*/) {
  Links& links = core_.links();
  for (const NodeId node : stream.replicas) links.keep(node);
  const size_t prompt =
      std::ranges::count_if(stream.replicas, [&](NodeId node) { return links.view().prompt(node); });
  return 2 * prompt > stream.replicas.size();
}

WatchedShare::WatchedShare(Job& job, World& world, NodeId generator, std::shared_ptr<const PlannedRun> run,
                           CheckedAccess& access, SharedThreads& threads)
    : RunShare(
          std::move(run), [&job](uint32_t) { return job.device(); }, access, threads),
      job_(job),
      world_(world),
      generator_(generator) {}

void WatchedShare::bid(const StreamRecord& stream, std::optional<Time> last_progress) {
  if (job_.streams()[stream.job_stream].producers != 0)
    world_.count(last_progress ? "job's stream taken over" : "job's stream handed over");
  RunShare::bid(stream, last_progress);
}

Share::Look WatchedShare::look() {
  Look look = RunShare::look();
  for (auto& [index, spell] : look.spells) {
    if (job_.streams()[index].options.bug == MoveBug::kHidesItsDelays &&
        spell.stage == Spell::Stage::kFeeding)
      spell = {Spell::Stage::kFeeding};
  }
  return look;
}

void WatchedShare::on_stripe_mail(NodeId from, const StripeMail& sent) {
  StripeMail mail = sent;
  const JobOptions& options = job_.options();
  plant(options.stripe_bug, mail);
  if (const auto* const news = std::get_if<SubstreamNews>(&mail.message))
    job_.streams().at(mail.head).striped->on_news(*news);
  if ((job_.loses_mail && job_.loses_mail(mail)) || world_.chance(options.mail_mishaps))
    return world_.count("stripe mail lost");
  if (world_.chance(options.mail_mishaps)) {
    world_.count("stripe mail repeated");
    RunShare::on_stripe_mail(from, mail);
  }
  RunShare::on_stripe_mail(from, mail);
}

void WatchedShare::start(Time time) {
  if (!std::exchange(job_.has_started, true)) {
    for (uint32_t index = 0; Stream & stream : job_.streams())
      stream.opened_at = time + job_.planned().stagger(index++);
  }
  RunShare::start(time + job_.late_clocks[generator_]);
}

void WatchedShare::on_progress(const JobProgress& progress) {
  job_.shots_heard[generator_] = progress.total().shots;
  RunShare::on_progress(progress);
}

}  // namespace seamgrid::simulator
