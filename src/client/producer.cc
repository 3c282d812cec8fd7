#include "client/producer.h"

#include "base/prefetch.h"
#include "decode/kernel.h"

namespace seamgrid {
namespace {

using std::chrono::milliseconds;

constexpr uint64_t kWhateverASealAdds = UINT64_MAX;

[[noreturn]] void throw_shot_lacks_room(std::string_view title, const roundlog::Refused& refusal) {
  throw ShotLacksRoom(
      "{}: the shot can't be finished, since it doesn't fit in twice the {}. Have that limit raised, or "
      "seal the shot and use shorter shots or windows",
      title, refusal.bound);
}

}  // namespace

ProducerHandle::ProducerHandle(std::shared_ptr<ClientState> client, const StreamRecord& record,
                               std::shared_ptr<const Model> model, std::optional<Round> shot_length)
    : StreamHandle(std::move(client), record), model_(std::move(model)) {
  thread_.run([&] {
    window_.emplace(thread_.window_of(record.user));
    if (record.substreams != 0) {
      striped_ = std::make_unique<StripedProducer>(
          thread_.core(), record,
          StripedProducer::Options{
              .model = model_, .shot_length = shot_length, .on_change = [this] { publish(); }});
      return;
    }
    core_ = std::make_unique<ProducerCore>(thread_.core(), record, [this] { publish(); });
    core_->keep_model(model_->bytes());
  });
}

ProducerHandle::~ProducerHandle() {
  thread_.run([this] {
    core_.reset();
    striped_.reset();
    window_.reset();
  });
}

void ProducerHandle::publish() {
  prefetch_with_parts(this);
  const Status status = with_core([](const auto& core) { return Status{core.status(), core.failure()}; });
  if (status.failure.empty()) {
    if (status.settled_cost != released_cost_) last_saved_ = thread_.core().loop().now();
    window_->add(-int64_t(status.settled_cost - std::exchange(released_cost_, status.settled_cost)));
  } else {
    window_->clear();
  }
  status_.publish(status);
  changed_.notify();
  if (on_acknowledged_) on_acknowledged_(status.acknowledged);
}

void ProducerHandle::watch(const std::function<void(Round)>& on_acknowledged) {
  thread_.run([&] { on_acknowledged_ = on_acknowledged; });
}

const ProducerHandle::Status& ProducerHandle::status() {
  const Status& status = status_.read();
  if (!knows_last_ && status.state != State::kOpening && !sealing(status)) {
    last_ = status.last;
    knows_last_ = true;
  }
  return status;
}

const ProducerHandle::Status& ProducerHandle::for_appending(const Status& status) {
  check(status.failure);
  if (status.state == State::kInterrupted && !sealing(status)) {
    abandoned_ = true;
    throw ShotSealed(
        "{}: the nodes sealed the shot, having heard nothing from this producer for long. Seal, and go on "
        "from the position that gives",
        title());
  }
  if (is_hopeless(status)) {
    hopeless_cost_ = taken_cost_;
    throw_shot_lacks_room(title(), *status.refusal);
  }
  return status;
}

bool ProducerHandle::wait_until_open(Duration timeout) {
  return wait(timeout, [&] {
    check(status().failure);
    return knows_last_;
  });
}

Position ProducerHandle::next() {
  const Lock lock(mutex_);
  check(status().failure);
  return end();
}

std::optional<Extent> ProducerHandle::last() {
  const Lock lock(mutex_);
  status();
  return last_;
}

bool ProducerHandle::is_sealing() {
  const Lock lock(mutex_);
  return sealing(status());
}

bool ProducerHandle::abandoned(bool and_close) {
  const Lock lock(mutex_);
  return drops_unsaved(status(), and_close);
}

bool ProducerHandle::may_yet_abandon() {
  const Lock lock(mutex_);
  if (hopeless_cost_ == kWhateverASealAdds) doubted_cost_ = hopeless_cost_ = taken_cost_;
  const Status& status = this->status();
  return status.settled_cost < doubted_cost_ && !is_hopeless(status) && status.failure.empty();
}

bool ProducerHandle::drops_unsaved(const Status& status, bool and_close) const {
  return abandoned_ || (!and_close && status.settled_cost < hopeless_cost_ && is_hopeless(status));
}

Round ProducerHandle::acknowledged() {
  const Lock lock(mutex_);
  return status().acknowledged;
}

Position ProducerHandle::acknowledged_until() {
  const Lock lock(mutex_);
  return status().acknowledged_until;
}

bool ProducerHandle::vouches_for(const Position& end) {
  // They depend on the rest of their last window, or on the end of its shot if that comes first.
  const Round window_end = end.round_in_shot == 0 ? 0 : end.round_in_shot + model_->windowing().buffer;
  const auto decides = [&](const Position& own) {
    return std::tie(own.shot, own.round_in_shot) >= std::tie(end.shot, window_end);
  };
  const Lock lock(mutex_);
  const Status& status = this->status();
  if (decides(status.acknowledged_until)) return true;
  check(status.failure);
  if (knows_last_ && !decides(this->end())) throw Error("{}: a newer producer has opened it", title());
  return false;
}

Round ProducerHandle::refused() {
  const Lock lock(mutex_);
  return status().refused;
}

void ProducerHandle::check_open(const Status& status) const {
  check(status.failure);
  if (closing_ || status.state == State::kClosed)
    throw Error("{} is closed, and takes no more rounds", title());
}

std::optional<Refusal> ProducerHandle::refusal() {
  const Status& status = status_for_appending();
  check_open(status);
  if (sealing(status) || calls_of_seal_ != 0)
    return Refusal{end().round, "a seal isn't yet acknowledged", milliseconds(10)};
  if (const auto& refused = status.refusal) {
    return Refusal{refused->first_round, refused->bound, milliseconds(refused->retry_after_ms)};
  }
  if (const auto& lack = status.lack_of_room)
    return Refusal{end().round, lack->bound, milliseconds(lack->retry_after_ms)};
  std::string bound = window_->bound_reached();
  if (bound.empty()) return std::nullopt;
  return Refusal{end().round, std::move(bound), milliseconds(5)};
}

std::optional<Refusal> ProducerHandle::wait_for_room(Duration timeout) {
  std::optional<Refusal> refused;
  wait(timeout, [&] { return !(refused = refusal()); });
  return refused;
}

void ProducerHandle::check_batch(const std::optional<Extent>& previous, const RoundBatch& batch) {
  const size_t most = batch.extent.rounds == 0 ? roundlog::kEntryOverhead - 1 : kMaxBatchBytes;
  if (batch.defects.size() > most) {
    throw Error("a batch of {} rounds has {} bytes, over the limit of {}", batch.extent.rounds,
                batch.defects.size(), most);
  }
  check_follows(*model_, previous, batch.extent);
  if (batch.extent.rounds == 0 || fitting_length_ == batch.extent.shot_length) return;
  check_fits_kernel(*model_, batch.extent.shot_length);
  fitting_length_ = batch.extent.shot_length;
}

std::optional<Refusal> ProducerHandle::offer(const RoundBatch& batch) {
  prefetch_with_parts(this);
  const Lock lock(mutex_);
  std::optional<Refusal> refused = refusal();
  if (!knows_last_) return refused;
  check_batch(last_, batch);
  if (refused && batch.extent.rounds != 0) return refused;  // A bare seal is never refused.
  send(batch, ProducerCore::Code::kUnchecked, true);
  return std::nullopt;
}

void ProducerHandle::take(const std::deque<RoundBatch>& batches, uint64_t held_back,
                          ProducerCore::Code code) {
  const Lock lock(mutex_);
  check_open(status());
  if (!knows_last_) throw Error("{}: a seal isn't yet acknowledged", title());
  std::optional<Extent> previous = last_;
  for (const RoundBatch& batch : batches) check_batch(std::exchange(previous, batch.extent), batch);
  for (const RoundBatch& batch : batches) send(batch, code, &batch == &batches.back());
  held_back_ = held_back;
}

void ProducerHandle::send(const RoundBatch& batch, ProducerCore::Code code, bool ends_call) {
  last_ = batch.extent;
  abandoned_ = false;
  last_taken_ = Clock::now();
  taken_cost_ += ProducerCore::cost_of(batch);
  window_->add(ProducerCore::cost_of(batch));
  thread_.post([this, batch = batch, code, ends_call]() mutable {
    thread_.count_batch();
    with_core([&](auto& core) {
      prefetch_with_parts(&core);
      core.append(std::move(batch), code, ends_call);
    });
  });
}

bool ProducerHandle::recheck_room(Duration timeout) {
  return wait(timeout, [&] {
    const Status& status = this->status();
    const bool matters =
        status.settled_cost < hopeless_cost_ && !abandoned_ && !sealing(status) && status.failure.empty();
    if (matters && !is_rechecking_) {
      rechecks_++;
      thread_.post([this] { with_core([](auto& core) { core.recheck(); }); });
    }
    is_rechecking_ = matters && status.rechecks != rechecks_;
    return !is_rechecking_;
  });
}

bool ProducerHandle::flush(Duration timeout) {
  Lock lock(mutex_);
  const auto is_saved = [this, cost = taken_cost_, seals = seals_] {
    const Status& status = status_for_appending();
    return status.settled_cost >= cost && status.seals >= seals;
  };
  lock.unlock();
  return wait(timeout, is_saved);
}

void ProducerHandle::refuse_ahead() {
  if (striped_) return;
  thread_.run([this] {
    core_->refuse_ahead();
    publish();
  });
}

std::optional<Refusal> ProducerHandle::reserve_room(const std::deque<RoundBatch>& batches) {
  if (batches.empty() || striped_) return std::nullopt;
  uint64_t cost = 0;
  for (const RoundBatch& batch : batches) cost += ProducerCore::cost_of(batch);
  const Round first = next().round;
  wire::HasModel request{.wants_rounds = true,
                         .room = wire::RoomWanted{batches.back().extent.end().round, cost}};
  std::vector<NodeId> replicas;
  thread_.run([&] {
    request.stream = core_->id();
    replicas = core_->replicas();
  });
  const size_t majority = replicas.size() / 2 + 1;
  std::vector<roundlog::Refused> refusals;
  for (const size_t enough : {majority, replicas.size()}) {
    refusals.clear();
    const auto responses =
        ask_replicas(thread_, replicas, request, enough, client_->options().check_interrupt);
    for (const Requests::Response& response : responses) {
      if (response.answer.no_room) refusals.push_back(*response.answer.no_room);
    }
    if (refusals.empty() || responses.size() - refusals.size() >= majority) {
      const Lock lock(mutex_);
      hopeless_cost_ = std::min(hopeless_cost_, taken_cost_);
      thread_.post([this] { core_->on_grant(); });
      return std::nullopt;
    }
    if (refusals.size() >= majority) break;
  }
  request.room = wire::RoomWanted{};  // The grants of a minority would keep others from theirs.
  ask_replicas(thread_, replicas, request, 1, client_->options().check_interrupt);
  const roundlog::Refused& mildest = *std::ranges::min_element(refusals, {}, &roundlog::Refused::is_hopeless);
  if (!mildest.is_hopeless) return Refusal{first, mildest.bound, milliseconds(mildest.retry_after_ms)};
  if (mildest.retry_after_ms == 0) {  // It is too large by itself, whatever the stream holds.
    throw Error(
        "{}: this call's {} bytes can't be saved all or nothing, since they pass the {}. Append less at "
        "once, or wait when full",
        title(), cost, mildest.bound);
  }
  const Lock lock(mutex_);
  if (status().settled_cost == taken_cost_) hopeless_cost_ = kWhateverASealAdds;
  throw_shot_lacks_room(title(), mildest);
}

std::optional<Refusal> ProducerHandle::flush_unless_stuck() {
  std::optional<Refusal> refused;
  uint64_t settled = 0;
  Time stuck_since = Clock::now();
  wait(Duration::max(), [&] {
    const Status& status = status_for_appending();
    if (status.settled_cost == taken_cost_) return true;
    const Time now = Clock::now();
    if (std::exchange(settled, status.settled_cost) != status.settled_cost || !status.refusal)
      stuck_since = now;
    if (now - stuck_since >= kSaveTimeout) refused = refusal();
    return refused.has_value();
  });
  return refused;
}

void ProducerHandle::abandon() {
  const Lock lock(mutex_);
  abandoned_ = true;
}

std::optional<Position> ProducerHandle::seal(bool and_close, Duration timeout) {
  return finish(and_close ? Ending::kClose : Ending::kSeal, timeout);
}

bool ProducerHandle::drop_unsaved() {
  abandon();
  return finish(Ending::kNothing, Duration::zero()).has_value();
}

bool ProducerHandle::prove_latest(Duration timeout) {
  Lock lock(mutex_);
  SG_CHECK(taken_cost_ == 0);
  ask_to_finish(Ending::kNothing);
  lock.unlock();
  return wait_until_open(timeout);
}

void ProducerHandle::ask_to_finish(Ending ending) {
  seals_++;
  knows_last_ = false;
  closing_ |= ending == Ending::kClose;
  held_back_ = 0;
  thread_.post([this, ending] { with_core([&](auto& core) { core.finish(ending); }); });
}

std::optional<Position> ProducerHandle::finish(Ending ending, Duration timeout) {
  const bool and_close = ending == Ending::kClose;
  // An earlier call may have timed out.
  const auto is_needless = [&](const Status& status) {
    if (sealing(status)) return closing_ || !and_close;
    return status.state == State::kClosed ||
           (!and_close && status.state == State::kOpen && status.failure.empty() &&
            status.settled_cost == taken_cost_ && (ending == Ending::kNothing || end().round_in_shot == 0));
  };
  const auto end_call = [](ProducerHandle* self) {
    self->calls_of_seal_--;
    self->changed_.notify();
  };
  calls_of_seal_++;
  const std::unique_ptr<ProducerHandle, decltype(end_call)> call(this);
  bool asked = false;
  std::optional<Position> sealed_at;
  wait(timeout, [&] {
    if (!asked && !is_needless(status())) {
      const Status& status = this->status();
      abandoned_ = drops_unsaved(status, and_close);
      if (!abandoned_) for_appending(status);
      check(status.failure);
      if (!abandoned_ && status.settled_cost != taken_cost_) return false;
      asked = true;
      ask_to_finish(ending);
    }
    const Status& status = this->status();
    if (sealing(status)) {
      check(status.failure);
    } else {
      sealed_at = end();
      held_back_ = 0;
      abandoned_ = false;
    }
    return sealed_at.has_value();
  });
  return sealed_at;
}

StreamHandle::Unsaved ProducerHandle::unsaved() {
  const Status& status = this->status();
  if (status.settled_cost == taken_cost_ || (abandoned_ && status.state != State::kInterrupted)) return {};
  const Round rounds = end().round - std::min(status.acknowledged, end().round);
  return {.what = fmt::format("{} rounds, from round {} on, aren't saved", rounds, end().round - rounds),
          .obstacle = status.state == State::kInterrupted ? "the nodes sealed their shot" : status.failure,
          .taken = taken_cost_,
          .saved = status.settled_cost};
}

std::string ProducerHandle::take_held_back() {
  if (held_back_ == 0) return {};
  return fmt::format(
      "the last {} detection events aren't saved, since they are part of a round or may be the end of an "
      "endless shot. A new producer goes on from round {} of shot {}",
      std::exchange(held_back_, 0), end().round_in_shot, end().shot);
}

}  // namespace seamgrid
