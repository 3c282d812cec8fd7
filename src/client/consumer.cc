#include "client/consumer.h"

#include "base/hash.h"
#include "base/prefetch.h"
#include "client/producer.h"
#include "decode/schedule.h"
#include "protocol/readiness.h"

namespace seamgrid {
namespace {

constexpr Duration kWaitForModel = std::chrono::seconds(2);

static_assert(kMaxCursorState == roundlog::kMaxCursorBytes);

}  // namespace

ConsumerHandle::ConsumerHandle(std::shared_ptr<ClientState> client, const StreamRecord& record,
                               std::shared_ptr<const Model> model, std::function<void()> on_readable,
                               std::optional<GridShape> grid, bool waits, ProducerHandle* producer)
    : StreamHandle(std::move(client), record),
      model_(std::move(model)),
      rule_(static_cast<Rule>(record.rule)),
      stream_identity_(checksum(bytes_of(title()), record.id ^ record.token)),
      waits_(waits),
      producer_(producer),
      on_readable_(std::move(on_readable)) {
  const auto on_corrections = [this](CorrectionBatch batch) {
    prefetch_object(this);
    thread_.count_batch();
    unread_.push(std::move(batch));
    changed_.notify();
    if (on_readable_) on_readable_();
  };
  ConsumerCore::Options options{model_->windowing(),   grid,  on_corrections,
                                [this] { publish(); }, waits, producer != nullptr};
  thread_.run([&] {
    if (record.substreams != 0) {
      striped_ = std::make_unique<StripedConsumer>(thread_.core(), record, model_, std::move(options));
    } else {
      core_ = std::make_unique<ConsumerCore>(thread_.core(), record, std::move(options));
    }
  });
}

ConsumerHandle::~ConsumerHandle() {
  thread_.run([this] {
    core_.reset();
    striped_.reset();
  });
}

void ConsumerHandle::publish() {
  const Status status = with_core([](const auto& core) { return Status{core.status(), core.failure()}; });
  if (std::exchange(saved_confirms_, status.confirmed) != status.confirmed)
    last_saved_ = thread_.core().loop().now();
  status_.publish(status);
  changed_.notify();
  const bool over = status.ended || !status.undecodable.empty() || !status.failure.empty();
  if (over && !std::exchange(told_end_, true) && on_readable_) on_readable_();
}

bool ConsumerHandle::wait_until_open(Duration timeout) {
  const Time deadline = Clock::now() + timeout;
  bool is_open = false;
  uint32_t leave = 0;
  const auto opens_or_wants_leave = [&] {
    const Status& status = status_.read();
    check(status.failure);
    read_until_ = confirmed_ = status.start.value_or(Position{});
    is_open = status.start.has_value();
    return is_open || std::exchange(leave, std::max(leave, status.wanted_leave)) < status.wanted_leave;
  };
  while (wait(deadline - Clock::now(), opens_or_wants_leave) && !is_open &&
         producer_->prove_latest(deadline - Clock::now()))
    thread_.post([this, leave] { core_->give_leave(leave); });
  if (!is_open) return false;
  // The node may still be preparing the model, which had better delay the opening than the first window.
  wait(kWaitForModel, [&] {
    const Status& status = status_.read();
    check(status.failure);
    return status.served || status.ended || waits_;
  });
  return true;
}

void ConsumerHandle::read_from(const Position& position) {
  const Lock lock(mutex_);
  read_until_ = position;
  thread_.post([this, position] { core_->read_from(position); });
}

wire::Notes ConsumerHandle::read_notes(Round from) {
  const Call<Requests::Response> call(thread_, [&](ClientCore& core, Callback<Requests::Response> done) {
    return core.requests().ask_any({.body = wire::HasModel{core_->id(), wire::NotesWanted{from}},
                                    .timeout = {core.loop().now(), Client::kCatalogTimeout},
                                    .preferred = core_->replicas()},
                                   std::move(done));
  });
  Requests::Response response = call.get(client_->options().check_interrupt);
  if (!response.answer.notes)
    throw Error("{}: its notes can be read only once its replicas are upgraded", title());
  return *std::move(response.answer.notes);
}

void ConsumerHandle::check_alive() {
  const Lock lock(mutex_);
  check(status_.read().failure);
}

std::string ConsumerHandle::obstacle() {
  const Lock lock(mutex_);
  return status_.read().obstacle;
}

roundlog::SavedCursor ConsumerHandle::saved() {
  const Lock lock(mutex_);
  return status_.read().saved;
}

std::optional<CorrectionBatch> ConsumerHandle::read(Duration timeout) {
  prefetch_with_parts(this);
  std::optional<CorrectionBatch> batch;
  wait(timeout, [&] {
    const Status& status = status_.read();
    check(status.failure);
    batch = take_unread();
    if (batch) return true;
    if (striped_ && !status.undecodable.empty() && !std::exchange(told_break_, true)) {
      count_confirm();
      thread_.post([this] { striped_->pass_break(); });
    }
    check(status.undecodable);
    return status.ended;
  });
  return batch;
}

std::optional<CorrectionBatch> ConsumerHandle::read_ahead() {
  const Lock lock(mutex_);
  return status_.read().failure.empty() ? take_unread() : std::nullopt;
}

std::optional<CorrectionBatch> ConsumerHandle::take_unread() {
  std::optional<CorrectionBatch> batch = unread_.pop();
  if (!batch) return batch;
  read_until_ = batch->extent.end();
  freed_ += wire::cost_of(*batch);
  if (freed_ >= ConsumerCore::kRoom / 4) {
    thread_.post(
        [this, cost = std::exchange(freed_, 0)] { with_core([&](auto& core) { core.make_room(cost); }); });
  }
  return batch;
}

void ConsumerHandle::count_confirm() {
  confirms_++;
  last_taken_ = Clock::now();
}

bool ConsumerHandle::finished() {
  const Lock lock(mutex_);
  return status_.read().ended && unread_.empty();
}

void ConsumerHandle::confirm(Cursor cursor, bool is_bare) {
  const Lock lock(mutex_);
  check(status_.read().failure);
  const Position at = cursor.position;
  if (at > read_until_) {
    throw Error("{}: can't confirm round {}, having read up to round {}", title(), at.round,
                read_until_.round);
  }
  if (!may_start_segment(model_->windowing(), at)) {
    throw Error("{}: can't confirm round {} of a shot. Confirm the end of a batch or the start of a shot",
                title(), at.round_in_shot);
  }
  if (at < confirmed_) {
    throw Error("{}: a cursor at round {} comes after one at round {}; cursors may only go forward", title(),
                at.round, confirmed_.round);
  }
  if (cursor.state.size() > most_state()) {
    throw Error("a cursor's state has {} bytes, but may have at most {}", cursor.state.size(), most_state());
  }
  confirmed_ = at;
  count_confirm();
  roundlog::SavedCursor saved{
      {at, first_needed_round(model_->windowing(), at)}, Blob(std::move(cursor.state)), is_bare};
  thread_.post([this, saved = std::move(saved)]() mutable {
    with_core([&](auto& core) { core.confirm(std::move(saved)); });
  });
}

bool ConsumerHandle::flush(Duration timeout) {
  Lock lock(mutex_);
  const auto is_saved = [this, confirms = confirms_] {
    const Status& status = status_.read();
    check(status.failure);
    return status.confirmed >= confirms;
  };
  lock.unlock();
  return wait(timeout, is_saved);
}

StreamHandle::Unsaved ConsumerHandle::unsaved() {
  const Status& status = status_.read();
  if (status.confirmed == confirms_ || status.failure == StreamEnd::kDeleted) return {};
  return {.what = fmt::format("the cursor at round {} isn't saved", confirmed_.round),
          .obstacle = status.failure,
          .taken = confirms_,
          .saved = status.confirmed};
}

}  // namespace seamgrid
