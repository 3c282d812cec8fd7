#include "pool/pool.h"

#include "base/pack.h"
#include "pool/local_units.h"
#include "pool/stream/ordered_stream.h"

namespace seamgrid {

struct Pool::State {
  State(asio::io_context& io, const PoolOptions& options)
      : scheduler(std::bind_front(&State::send, this), options.late_windows),
        units(
            io, options, store,
            {.on_message = std::bind_front(&State::on_message, this),
             .on_death = [this](WorkerId id, const Death& death) { scheduler.lost(id, death, Clock::now()); },
             .on_quiet = [this] { dispatch(); }}),
        ticker(std::make_shared<asio::steady_timer>(io)) {
    for (const WorkerKind kind : {WorkerKind::kPrompt, WorkerKind::kBulk}) {
      for (uint32_t unit = 0; unit < options.units; unit++) scheduler.add_worker(kind);
    }
  }

  void send(WorkerId worker, const ToWorker& message) {
    frame.clear();
    pack(message, frame);
    units.link(worker).send(frame);
  }

  void on_message(WorkerId worker, FromWorker message) {
    if (Answer* answer = std::get_if<Answer>(&message)) {
      scheduler.answered(worker, std::move(*answer), Clock::now());
    } else {
      scheduler.heard(worker, Clock::now());
    }
  }

  void dispatch() {
    constexpr Duration kTick = std::chrono::milliseconds(2);
    scheduler.dispatch(Clock::now());
    if (!scheduler.needs_ticks() || std::exchange(ticking, true)) return;
    ticker->expires_after(kTick);
    ticker->async_wait([this, alive = std::weak_ptr(ticker)](auto) {
      if (alive.expired()) return;
      // Answers that waited for this thread don't make their workers late.
      const Time now = Clock::now();
      units.poll();
      scheduler.tick(now);
      ticking = false;
      dispatch();
    });
  }

  std::shared_ptr<ModelStore> store = std::make_shared<ModelStore>();
  Scheduler scheduler;
  LocalUnits units;  ///< After `scheduler`, so that units die before their models are released.
  std::shared_ptr<asio::steady_timer> ticker;
  bool ticking = false;
  Bytes frame;
  uint64_t streams_opened = 0;
};

Pool::Pool(asio::io_context& io, const PoolOptions& options) : state_(std::make_unique<State>(io, options)) {}
Pool::~Pool() = default;

std::shared_ptr<const PoolModel> Pool::prepare(const Model& model) {
  return std::make_shared<const PoolModel>(state_->store, model);
}

std::unique_ptr<StreamDecoder> Pool::open(std::shared_ptr<const PoolModel> model,
                                          const DecodeOptions& options, Deliver deliver) {
  const uint32_t units = state_->units.backplane().units();
  if (options.grid && options.grid->units() > units) {
    throw Error("the grid {} needs {} units, but there are {}", to_string(*options.grid),
                options.grid->units(), units);
  }
  return std::make_unique<OrderedStream>(
      state_->scheduler, [state = state_.get()] { state->dispatch(); },
      TaskSource{std::move(model), options, {options.owner, ++state_->streams_opened}}, std::move(deliver));
}

std::vector<pid_t> Pool::unit_pids() const { return state_->units.pids(); }
double Pool::unit_cpu_seconds() const { return state_->units.cpu_seconds(); }

PoolStats Pool::stats() const {
  return {.responsive_units = state_->scheduler.roster().responsive(WorkerKind::kPrompt),
          .restarts = state_->units.restarts(),
          .repeated_windows = state_->scheduler.repeats()};
}

}  // namespace seamgrid
