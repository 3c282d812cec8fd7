#include "pool/pool.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "base/pack.h"
#include "base/parallel.h"
#include "pool/local_units.h"
#include "pool/remote/borrower.h"
#include "pool/remote/lender.h"
#include "pool/stream/ordered_stream.h"

namespace seamgrid {

using namespace pool;

/// Joins the scheduler to its workers, local and borrowed, and to the event loop.
struct Pool::State {
  State(asio::io_context& io, const PoolOptions& options)
      : io(io),
        scheduler(std::bind_front(&State::send, this), std::bind_front(&State::has_model, this),
                  options.late_windows),
        lender(
            io, scheduler, options.units,
            {.send = std::bind_front(&State::send, this), .prepare = std::bind_front(&State::prepare, this)}),
        units(io, options, store,
              {.on_message = std::bind_front(&State::on_message, this),
               .on_death = std::bind_front(&State::on_death, this),
               .on_quiet = std::bind_front(&State::dispatch, this)}) {
    for (const WorkerKind kind : {WorkerKind::kPrompt, WorkerKind::kBulk}) {
      for (uint32_t unit = 0; unit < options.units; unit++) scheduler.add_worker(kind);
    }
  }

  /// On any thread.
  std::shared_ptr<const PoolModel> prepare(const Model& model) {
    auto prepared = std::make_shared<const PoolModel>(store, model);
    asio::post(io, [this, alive = std::weak_ptr(ticker), weak = std::weak_ptr(prepared)] {
      if (const auto kept = weak.lock(); kept && !alive.expired()) expect(kept, Rule::kPlain);
    });
    return prepared;
  }

  void expect(const std::shared_ptr<const PoolModel>& model, Rule rule) {
    // More units than cores are there for one large grid, and each needs only its box's memory.
    if (units.backplane().units() > cores) return;
    scheduler.expect(model, rule);
    dispatch();
  }

  Borrower& borrower_of(WorkerId worker) {
    return **std::ranges::find_if(borrowers, [&](const auto& borrower) { return borrower->has(worker); });
  }

  bool has_model(WorkerId worker, const PoolModel& model) {
    return borrower_of(worker).offer_model(model, Clock::now());
  }

  void send(WorkerId worker, ToWorker message) {
    if (scheduler.roster()[worker].kind == WorkerKind::kBorrowed) {
      borrowed_orders += std::holds_alternative<Order>(message) ? 1 : 0;
      return borrower_of(worker).send(worker, std::move(message));
    }
    frame.clear();
    pack(message, frame);
    units.send(worker, frame);
  }

  void on_message(WorkerId worker, FromWorker message) {
    const Time now = Clock::now();
    scheduler.heard(worker, now);
    if (lender.take(worker, message)) return;
    if (Answer* answer = std::get_if<Answer>(&message)) scheduler.answered(worker, std::move(*answer), now);
    if (Relay* relay = std::get_if<Relay>(&message)) scheduler.relay(std::move(*relay));
  }

  void on_death(WorkerId worker, const Death& death) {
    lender.lost(worker);
    scheduler.lost(worker, death, Clock::now());
  }

  void dispatch() {
    constexpr Duration kTick = std::chrono::milliseconds(2);
    scheduler.dispatch(Clock::now());
    for (const auto& borrower : borrowers) borrower->flush();
    if (!scheduler.needs_ticks() || std::exchange(ticking, true)) return;
    ticker->expires_after(kTick);
    ticker->async_wait([this, alive = std::weak_ptr(ticker)](auto) {
      if (alive.expired()) return;
      // Answers that waited for this thread don't make their workers late.
      const Time now = Clock::now();
      scheduler.note_pause(now - ticker->expiry(), now);
      units.poll();
      scheduler.tick(now);
      for (const WorkerId worker : scheduler.roster().hung(now)) units.replace(worker);
      ticking = false;
      dispatch();
    });
  }

  asio::io_context& io;
  const std::shared_ptr<ModelStore> store = std::make_shared<ModelStore>();
  const size_t cores = usable_cores();
  std::shared_ptr<asio::steady_timer> ticker = std::make_shared<asio::steady_timer>(io);
  Scheduler scheduler;
  Lender lender;
  LocalUnits units;  ///< After those two, so that units die before their models are released.
  std::vector<std::shared_ptr<Borrower>> borrowers;
  bool ticking = false;
  Bytes frame;
  uint64_t streams_opened = 0;
  uint64_t borrowed_orders = 0;
};

Pool::Pool(asio::io_context& io, const PoolOptions& options) : state_(std::make_unique<State>(io, options)) {}
Pool::~Pool() = default;

std::shared_ptr<const PoolModel> Pool::prepare(const Model& model) { return state_->prepare(model); }

std::unique_ptr<StreamDecoder> Pool::open(std::shared_ptr<const PoolModel> model,
                                          const DecodeOptions& options, Deliver deliver) {
  if (options.grid && options.protocol) check_protocol(*options.protocol, *options.grid);
  if (!options.background && !options.grid) state_->expect(model, options.rule);
  TaskSource source{std::move(model), options, {options.owner, ++state_->streams_opened}};
  if (!options.on_crash) {
    source.options.on_crash = [&io = state_->io](const std::string& reason) {
      asio::post(io, [reason] { throw Error("{}", reason); });
    };
  }
  return std::make_unique<OrderedStream>(state_->scheduler, std::bind_front(&State::dispatch, state_.get()),
                                         std::move(source), std::move(deliver));
}

void Pool::borrow_from(const std::vector<LenderAddress>& lenders) {
  State& state = *state_;
  const auto is_dropped = [&](const auto& borrower) {
    return std::ranges::count(lenders, borrower->address(), &LenderAddress::address) == 0;
  };
  for (const auto& borrower : state.borrowers) {
    if (is_dropped(borrower)) borrower->disconnect();
  }
  std::erase_if(state.borrowers, is_dropped);
  for (const LenderAddress& lender : lenders) {
    if (std::ranges::count(state.borrowers, lender.address, &Borrower::address) != 0) continue;
    Borrower::Handlers handlers{.on_message = std::bind_front(&State::on_message, &state),
                                .on_quiet = std::bind_front(&State::dispatch, &state)};
    state.borrowers.push_back(
        std::make_shared<Borrower>(state.io, lender, state.scheduler, std::move(handlers)));
    state.borrowers.back()->connect();
  }
  state.dispatch();
}

std::unique_ptr<Loan> Pool::lend_to(std::shared_ptr<Connection> borrower) {
  return state_->lender.lend(std::make_unique<TcpLink>(std::move(borrower)));
}

std::vector<pid_t> Pool::unit_pids() const { return state_->units.pids(); }
double Pool::unit_cpu_seconds() const { return state_->units.cpu_seconds(); }

PoolStats Pool::stats() const {
  const Roster& roster = state_->scheduler.roster();
  return {.responsive_units = roster.responsive(WorkerKind::kPrompt),
          .borrowed_units = roster.responsive(WorkerKind::kBorrowed),
          .borrowed_orders = state_->borrowed_orders,
          .restarts = state_->units.restarts(),
          .repeated_windows = state_->scheduler.repeats(),
          .trouble = state_->units.trouble()};
}

}  // namespace seamgrid
