#include "sim/ends.testing.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "base/pack.h"

namespace seamgrid::simulator {
namespace {

using State = ProducerCore::State;

/// A producer that is further ahead of the acknowledgements waits, and catches up later.
constexpr Round kMostUnacknowledged = 20'000;

}  // namespace

bool is_fenced(World& world, const StreamEnd& end, const Stream& stream, uint32_t rivals) {
  if (end.failure().empty()) return false;
  require(end.failure() == StreamEnd::kDeleted ? stream.stage >= Stream::Stage::kDeleting
                                               : end.failure().starts_with("a newer") && rivals != 0,
          "{} has failed: {}", stream.checker.name(), end.failure());
  world.count("stream's end fenced");
  return true;
}

void Stream::note_lag(const Position& first, const CorrectionBatch& batch, Time now) {
  if (first < checker.delivered() || closing) return;
  const Segment segment =
      segment_at(checker.shots().model().windowing(), checker.shots().length(), first.round_in_shot);
  lags.push_back(now - due(std::min(first.round + segment.window.end - segment.begin, batch.depends_until)));
  if (lags.back() > 50ms)
    log_info("{} is {} ms late at round {}", checker.name(), lags.back() / 1ms, first.round);
}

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
    if (!closes) world_.count("shot sealed by the nodes");
    is_sealing_ = true;
    return core_.finish(closes ? ProducerCore::Ending::kClose : ProducerCore::Ending::kSeal);
  }
  while (!stream_.closing && end_->round < acknowledged_.round + kMostUnacknowledged) {
    if (stream_.due(end_->round + options.batch_rounds) > world_.now()) return;
    RoundBatch batch = stream_.checker.batch(*end_, options.batch_rounds);
    end_ = batch.extent.end();
    core_.append(std::move(batch), ProducerCore::Code::kExact);
  }
}

Consumer::Consumer(World& world, ClientCore& core, Stream& stream, const StreamRecord& record)
    : world_(world),
      stream_(stream),
      confirmed_(stream.checker.confirmed()),
      core_(core, record,
            {.windowing = stream.checker.shots().model().windowing(),
             .on_corrections = [this](const CorrectionBatch& batch) { on_corrections(batch); },
             .on_change = [this] { on_change(); }}) {
  stream.consumers++;
}

bool Consumer::is_fenced() const {
  return simulator::is_fenced(world_, core_, stream_, stream_.consumers - 1);
}

void Consumer::on_change() {
  StreamChecker& checker = stream_.checker;
  const ConsumerCore::Status& status = core_.status();
  if (!status.start || !core_.failure().empty()) return;
  require(status.undecodable.empty(), "{}: {}", checker.name(), status.undecodable);
  if (!next_) {
    const ByteView state = status.saved.state.view();
    if (!state.empty()) chain_ = unpack<Chain>(state);
    checker.on_consumer_open(*status.start, chain_, confirmed_);
    next_ = confirmed_ = *status.start;
    if (next_->round != 0) world_.count("consumer resumed from its cursor");
  }
  checker.on_cursor_saved(status.saved.progress.position);
  if (status.ended) {
    require(stream_.closing, "{} has ended, though nobody closed it", checker.name());
    checker.on_end(*next_);
  }
  is_done_ = status.ended;
}

void Consumer::on_corrections(const CorrectionBatch& batch) {
  StreamChecker& checker = stream_.checker;
  require(next_.has_value(), "{}: corrections came before the cursor", checker.name());
  stream_.note_lag(*next_, batch, world_.now());
  if (batch.failed) world_.count("failure record");
  checker.on_corrections(*next_, batch, chain_);
  next_ = batch.extent.end();
  unreported_cost_ += wire::cost_of(batch);
}

void Consumer::confirm() {
  if (!next_ || *next_ == confirmed_ || world_.now() < next_confirmation_) return;
  next_confirmation_ = world_.now() + stream_.options.confirm_period;
  confirmed_ = *next_;
  core_.confirm({{confirmed_, first_needed_round(stream_.checker.shots().model().windowing(), confirmed_)},
                 Blob(pack(chain_))});
  if (unreported_cost_ >= ConsumerCore::kRoom / 4) core_.make_room(std::exchange(unreported_cost_, 0));
}

}  // namespace seamgrid::simulator
