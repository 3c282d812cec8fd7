#include "pool/pool.h"

#include "base/error.h"
#include "pool/own_units.h"
#include "pool/remote/borrower.h"
#include "pool/remote/lender.h"
#include "pool/schedule/open_streams.h"
#include "pool/stream/ordered_stream.h"

namespace seamgrid {

using namespace pool;

/// Joins the scheduler to its units, local and borrowed, and to the event loop.
struct Pool::State {
  State(PoolSeams given, LateWindows late_windows)
      : seams(std::move(given)),
        units(seams.start_units(handlers())),
        scheduler(*units, late_windows),
        lender(loop, scheduler, *units,
               {.on_quiet = std::bind_front(&State::dispatch_soon, this),
                .prepare = prepare,
                .prepared = prepared}) {}
  ~State() { units.reset(); }  // They must die before their models are released.

  Units::Handlers handlers() {
    return {.on_answer =
                [this](Answer&& answer) {
                  if (!lender.take(answer)) scheduler.answered(std::move(answer), loop.now());
                },
            .on_relay =
                [this](Relay relay) {
                  if (!lender.take(relay)) scheduler.relay(std::move(relay));
                },
            .on_quiet = std::bind_front(&State::dispatch_soon, this)};
  }

  /// Once for all that is ready in this turn of the event loop.
  void dispatch_soon() {
    if (std::exchange(dispatch_is_due, true)) return;
    loop.defer([this, weak = std::weak_ptr(alive)] {
      if (!weak.expired()) dispatch(loop.now());
    });
  }

  void dispatch(Time now) {
    constexpr Duration kTick = std::chrono::milliseconds(2);
    dispatch_is_due = false;
    units->note_takers(now);
    scheduler.dispatch(now);
    units->set_parcel_wait(streams.parcel_wait());
    units->wake_units(now);
    for (const auto& borrower : borrowers) borrowed_orders += borrower->flush();
    if (!(scheduler.has_work() || units->has_work()) || std::exchange(ticking, true)) return;
    ticker->set(now + kTick);
  }

  void tick() {
    // Answers that waited for this thread don't make their units late.
    const Time now = loop.now();
    units->poll(now);
    units->tick(now);
    lender.tick(now);
    scheduler.tick(now);
    ticking = false;
    dispatch(now);
  }

  const PoolSeams seams;
  Loop& loop = *seams.loop;
  const std::shared_ptr<PreparedModels> prepared = std::make_shared<PreparedModels>();
  const decltype(PoolSeams::prepare) prepare = [build = seams.prepare, all = prepared](const Model& model) {
    return all->add(build(model));
  };
  const std::shared_ptr<int> alive = std::make_shared<int>();
  const std::unique_ptr<Timer> ticker = loop.make_timer([this] { tick(); });
  std::unique_ptr<OwnUnits> units;
  Scheduler scheduler;
  Lender lender;
  std::vector<std::shared_ptr<Borrower>> borrowers;
  OpenStreams streams;
  bool dispatch_is_due = false;
  bool ticking = false;
  uint64_t streams_opened = 0;
  uint64_t borrowed_orders = 0;
};

Pool::Pool(PoolSeams seams, LateWindows late_windows)
    : state_(std::make_unique<State>(std::move(seams), late_windows)) {}
Pool::~Pool() = default;

std::shared_ptr<const PoolModel> Pool::prepare(const Model& model) { return state_->prepare(model); }

std::unique_ptr<StreamDecoder> Pool::open(std::shared_ptr<const PoolModel> model,
                                          const DecodeOptions& options, Deliver deliver) {
  if (options.grid && options.protocol) check_protocol(*options.protocol, *options.grid);
  TaskSource source{std::move(model), options, ++state_->streams_opened};
  if (!options.on_crash) {
    source.options.on_crash = [&loop = state_->loop](const std::string& reason) {
      loop.post([reason] { throw Error("{}", reason); });
    };
  }
  return std::make_unique<OrderedStream>(
      state_->loop, state_->scheduler, [&state = *state_] { state.dispatch_soon(); }, std::move(source),
      std::move(deliver), state_->streams.add(options.low_latency));
}

void Pool::set_share(uint64_t owner, const CpuShare& share) { state_->scheduler.set_share(owner, share); }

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
    state.borrowers.push_back(
        std::make_shared<Borrower>(state.loop, state.seams.connect, lender, state.handlers()));
    state.borrowers.back()->connect();
  }
  std::vector<Units*> machines;
  machines.reserve(state.borrowers.size());
  for (const auto& borrower : state.borrowers) machines.push_back(borrower.get());
  state.scheduler.set_lenders(std::move(machines));
  state.dispatch_soon();
}

std::unique_ptr<Loan> Pool::lend_to(Loan::Send borrower) { return state_->lender.lend(std::move(borrower)); }

std::vector<pid_t> Pool::unit_pids() const { return state_->units->pids(); }
double Pool::unit_cpu_seconds() const { return state_->units->cpu_seconds(); }

PoolDemand Pool::load(Time now) const {
  // The scheduler's figure passes 1 by what is lent out.
  const Units& units = *state_->units;
  return {std::min(state_->scheduler.load(now), 1.0), units.backlog(Priority::kPrompt) / units.count()};
}

PoolStats Pool::stats() const {
  const State& state = *state_;
  uint32_t borrowed_units = 0;
  for (const auto& borrower : state.borrowers) borrowed_units += borrower->responsive();
  std::string trouble = state.units->trouble();
  if (trouble.empty() && state.scheduler.has_deadly_task())
    trouble = "its units keep dying on one window, and may lack the memory for it";
  return {.responsive_units = state.units->responsive(),
          .borrowed_units = borrowed_units,
          .borrowed_orders = state.borrowed_orders,
          .restarts = state.units->restarts(),
          .repeated_windows = state.scheduler.retries(),
          .trouble = std::move(trouble)};
}

}  // namespace seamgrid
