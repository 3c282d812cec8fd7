#include "sim/ends.testing.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "control/job_messages.h"
#include "sweep/check/tally.h"

namespace seamgrid::simulator {
namespace {

using State = ProducerCore::State;

/// A producer that is further ahead of the acknowledgements waits, and catches up later.
constexpr Round kMostUnacknowledged = 20'000;

bool is_fenced(World& world, const StreamEnd& end, const Stream& stream, uint32_t rivals) {
  if (end.failure().empty()) return false;
  require(end.failure() == StreamEnd::kDeleted ? stream.stage >= Stream::Stage::kDeleting
                                               : end.failure().starts_with("a newer") && rivals != 0,
          "{} has failed: {}", stream.checker.name(), end.failure());
  world.count("stream's end fenced");
  return true;
}

}  // namespace

Producer::Producer(World& world, ClientCore& core, Stream& stream, const StreamRecord& record)
    : world_(world),
      stream_(stream),
      acknowledged_(stream.checker.acknowledged()),
      core_(core, record, [this] { on_change(); }) {
  stream.producers++;
  stream.checker.on_record(record);
  log_info("{} is stream {}, on {}", record.name, record.id, fmt::join(record.replicas, " "));
}

bool Producer::is_fenced() const {
  return simulator::is_fenced(world_, core_, stream_, stream_.producers - 1);
}

void Producer::on_change() {
  StreamChecker& checker = stream_.checker;
  const ProducerCore::Status& status = core_.status();
  if (!core_.failure().empty() || status.state == State::kOpening) return;
  if (status.refusal) checker.on_refusal(*status.refusal);
  stream_.refused_rounds += status.refused - std::exchange(refused_, status.refused);
  if (std::exchange(seals_, status.seals) != status.seals || !end_) {
    const Position found = status.last ? status.last->end() : Position();
    log_info("{} goes on from round {}", checker.name(), found.round);
    checker.on_producer_open(found, acknowledged_);
    end_ = acknowledged_ = found;
    is_sealing_ = false;
  } else if (status.state == State::kOpen && !is_sealing_ && status.acknowledged > acknowledged_.round) {
    acknowledged_ =
        Extent{acknowledged_, 0, checker.shots().length()}.at(status.acknowledged - acknowledged_.round);
  }
  checker.on_acknowledged(acknowledged_);
  if (stream_.stage == Stream::Stage::kOpening) {
    stream_.stage = Stream::Stage::kRunning;
    stream_.opened_at = world_.now();
  }
}

void Producer::feed(bool may_close) {
  const State state = core_.status().state;
  if (!end_ || is_sealing_ || state == State::kClosed) return;
  const StreamOptions& options = stream_.options;
  const bool closes = stream_.closing && may_close && acknowledged_ == *end_;
  if (closes || state == State::kInterrupted) {
    require(!options.job_rounds, "{}: the nodes have sealed a job's shot", stream_.checker.name());
    if (!closes) world_.count("shot sealed by the nodes");
    is_sealing_ = true;
    return core_.finish(closes ? ProducerCore::Ending::kClose : ProducerCore::Ending::kSeal);
  }
  while (!stream_.closing && end_->round < acknowledged_.round + kMostUnacknowledged) {
    const uint32_t rounds =
        std::min<Round>(options.batch_rounds, options.job_rounds.value_or(UINT64_MAX) - end_->round);
    if (rounds == 0 || stream_.due(end_->round + rounds) > world_.now()) return;
    RoundBatch batch = stream_.checker.batch(*end_, rounds);
    batch.extent.resumable = options.job_rounds.has_value();
    end_ = batch.extent.end();
    core_.append(std::move(batch), ProducerCore::Code::kExact);
  }
}

Consumer::Consumer(World& world, ClientCore& core, Stream& stream, const StreamRecord& record, Bug bug,
                   bool awaits_baton)
    : world_(world),
      stream_(stream),
      bug_(bug),
      awaits_baton_(awaits_baton),
      confirmed_(stream.checker.confirmed()),
      core_(core, record,
            {.windowing = stream.checker.shots().model().windowing(),
             .on_corrections = [this](const CorrectionBatch& batch) { on_corrections(batch); },
             .on_change = [this] { on_change(); },
             .waits = awaits_baton}) {
  stream.consumers++;
}

bool Consumer::is_fenced() const {
  return simulator::is_fenced(world_, core_, stream_, stream_.consumers - 1);
}

void Consumer::pass(Blob baton) {
  baton_ = std::move(baton);
  on_change();
}

void Consumer::on_change() {
  StreamChecker& checker = stream_.checker;
  const ConsumerCore::Status& status = core_.status();
  if (!status.start || !core_.failure().empty() || (awaits_baton_ && !baton_)) return;
  require(status.undecodable.empty(), "{}: {}", checker.name(), status.undecodable);
  if (!next_) {
    const ByteView state = status.saved.state.view();
    if (!state.empty()) chain_ = unpack<Chain>(unpack<JobCursor>(state).rest.view());
    checker.on_consumer_open(*status.start, chain_, confirmed_);
    next_ = last_batch_ = confirmed_ = *status.start;
    if (next_->round != 0) world_.count("consumer resumed from its cursor");
    if (const Baton baton = baton_ && baton_->size() != 0 ? unpack<Baton>(baton_->view()) : Baton();
        baton.position > *next_) {
      chain_ = baton.chain;
      if (stream_.options.bug != MoveBug::kReadsAgainWhatABatonCounts) next_ = last_batch_ = baton.position;
    }
    if (awaits_baton_) core_.read_from(*next_);
  }
  checker.on_cursor_saved(status.saved.progress.position);
  if (status.ended) {
    require(stream_.closing, "{} has ended, though nobody closed it", checker.name());
    checker.on_end(*next_);
  }
  is_done_ = status.ended || status.saved.progress.position.round == stream_.options.job_rounds;
}

void Consumer::on_corrections(const CorrectionBatch& batch) {
  StreamChecker& checker = stream_.checker;
  require(next_.has_value(), "{}: corrections came before the cursor", checker.name());
  require(!batch.extent.sealed || !stream_.options.job_rounds, "{}: a job's shot was sealed", checker.name());
  if (next_ >= checker.delivered() && !stream_.closing) {
    const Segment first =
        segment_at(checker.shots().model().windowing(), checker.shots().length(), next_->round_in_shot);
    const Round depends_until = std::min(next_->round + first.window.end - first.begin, batch.depends_until);
    stream_.lags.push_back(world_.now() - stream_.due(depends_until));
    if (stream_.lags.back() > 50ms)
      log_info("{} is {} ms late at round {}", checker.name(), stream_.lags.back() / 1ms, next_->round);
  }
  if (batch.failed) world_.count("failure record");
  checker.on_corrections(*next_, batch, chain_);
  last_batch_ = std::exchange(*next_, batch.extent.end());
  unreported_cost_ += wire::cost_of(batch);
}

void Consumer::confirm() {
  if (!next_ || *next_ == confirmed_ || world_.now() < next_confirmation_) return;
  next_confirmation_ = world_.now() + stream_.options.confirm_period;
  const bool is_last = next_->round == stream_.options.job_rounds;
  confirmed_ = bug_ == Bug::kSavesACountAheadOfItsCursor && !is_last ? last_batch_ : *next_;
  const JobCursor state{is_last, Blob(pack(Tally{chain_.shots, chain_.errors})), Blob(pack(chain_))};
  core_.confirm({{confirmed_, first_needed_round(stream_.checker.shots().model().windowing(), confirmed_)},
                 Blob(pack(state))});
  if (unreported_cost_ >= ConsumerCore::kRoom / 4) core_.make_room(std::exchange(unreported_cost_, 0));
}

}  // namespace seamgrid::simulator
