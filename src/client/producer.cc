#include "client/producer.h"

namespace seamgrid {

StreamProducer::StreamProducer(std::shared_ptr<Hub> hub, const StreamRecord& record,
                               std::shared_ptr<const Model> model)
    : StreamEnd(hub->queue(), record), hub_(std::move(hub)), model_(std::move(model)) {
  hub_->run([this] {
    writer_.emplace(session_options(), Clock::now());
    window_ = hub_->window_of(record_.user);
    window_->add_producer();
    hub_->add(*this);
  });
}

StreamProducer::~StreamProducer() {
  hub_->run([this] {
    hub_->remove(*this);
    count_in_window(0);
    window_->remove_producer();
  });
}

void StreamProducer::on_session_changed() {
  const Round saved = writer_->all_acknowledged() ? UINT64_MAX : writer_->acknowledged().round;
  for (; !unsaved_.empty() && unsaved_.front().end <= saved; unsaved_.pop_front()) {
    count_in_window(in_window_ - unsaved_.front().bytes);
  }
}

void StreamProducer::on_failed() {
  const Lock lock(mutex_);
  count_in_window(0);
}

void StreamProducer::count_in_window(int64_t bytes) {
  // What the writer holds back fills no connection.
  constexpr int64_t kMostSent = roundlog::kWindowBytes;
  window_->add_bytes(std::min(bytes, kMostSent) - std::min(std::exchange(in_window_, bytes), kMostSent));
}

bool StreamProducer::wait_until_open(Duration timeout) {
  Lock lock = enter();
  return wait(lock, timeout,
              [&] { return writer_->state() != State::kOpening && writer_->state() != State::kSuperseded; });
}

Position StreamProducer::next() const {
  const Lock lock = enter();
  return writer_->end().position();
}

std::optional<Refusal> StreamProducer::offer(const RoundBatch& batch) {
  using std::chrono::milliseconds;
  const Lock lock = enter();
  check_not_interrupted();
  if (writer_->state() == State::kClosed) throw Error("{} is closed, and takes no more rounds", title());
  if (writer_->state() != State::kOpen) {
    return Refusal{batch.extent.first.round, "a seal isn't yet acknowledged", milliseconds(10)};
  }
  if (batch.defects.size() > kMaxBatchBytes) {
    throw Error("a batch has {} bytes, over the limit of {}: put fewer rounds in it", batch.defects.size(),
                kMaxBatchBytes);
  }
  check_follows(*model_, writer_->end().last, batch.extent);
  if (const int64_t bound = window_->stopping_bound(in_window_); bound != 0 && batch.extent.rounds != 0) {
    return Refusal{batch.extent.first.round, fmt::format("unacknowledged bytes of a user ({})", bound),
                   milliseconds(5)};
  }
  auto refused = writer_->offer(batch, Clock::now());
  if (refused)
    return Refusal{refused->first_round, std::move(refused->bound), milliseconds(refused->retry_after_ms)};
  unsaved_.push_back({batch.extent.end().round, int64_t(batch.defects.size())});
  count_in_window(in_window_ + unsaved_.back().bytes);
  return std::nullopt;
}

Round StreamProducer::acknowledged() const {
  const Lock lock(mutex_);
  return writer_->acknowledged().round;
}

Round StreamProducer::refused() const {
  const Lock lock(mutex_);
  return writer_->refused_rounds();
}

bool StreamProducer::flush(Duration timeout) {
  Lock lock = enter();
  const bool done = wait(lock, timeout, [&] {
    return writer_->state() != State::kSuperseded &&
           (writer_->all_acknowledged() || writer_->state() == State::kInterrupted);
  });
  check_not_interrupted();
  return done;
}

std::optional<Position> StreamProducer::seal(Duration timeout) {
  Lock lock = enter();
  if (writer_->state() != State::kClosed && writer_->state() != State::kSealing) writer_->seal(Clock::now());
  return wait_until_sealed(lock, timeout);
}

std::optional<Position> StreamProducer::close(Duration timeout) {
  Lock lock = enter();
  if (writer_->state() != State::kClosed) writer_->close(Clock::now());
  return wait_until_sealed(lock, timeout);
}

std::optional<Position> StreamProducer::wait_until_sealed(Lock& lock, Duration timeout) {
  const auto sealed = [&] { return writer_->state() == State::kOpen || writer_->state() == State::kClosed; };
  return wait(lock, timeout, sealed) ? std::optional(writer_->end().position()) : std::nullopt;
}

void StreamProducer::check_not_interrupted() const {
  if (writer_->state() != State::kInterrupted) return;
  throw ShotSealed(
      "{}: the nodes sealed the shot, having heard nothing from this producer for long. Seal, and go on from "
      "the position that gives",
      title());
}

}  // namespace seamgrid
