#include "pool/local_units.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <set>

#include "base/pack.h"
#include "base/prefetch.h"
#include "pool/schedule/policy.h"

namespace seamgrid::pool {
namespace {

/// The rest of a queue still names the takers of the last entries, whose neighbours look them up.
constexpr size_t kMostOpenEntries = WorkQueue::kCapacity / 4;
static_assert(kMaxUnits <= kMostOpenEntries);

}  // namespace

LocalUnits::LocalUnits(asio::io_context& io, const PoolOptions& options, const ModelStore& models,
                       Handlers handlers)
    : io_(io),
      spin_(options.spin),
      parcel_wait_(policy::kShortWait),
      handlers_(std::move(handlers)),
      backplane_(options.units),
      doorbell_(io, fcntl(backplane_.pool_eventfd().get(), F_DUPFD_CLOEXEC, 0)),
      links_(backplane_.pool_doorbell()),
      workers_(backplane_.workers()),
      supervisor_(io, options, {backplane_, models, orders_},
                  {.before_start =
                       [this](uint32_t unit) {
                         for (const WorkerClass worker_class : kWorkerClasses) {
                           const uint32_t worker = backplane_.worker(unit, worker_class);
                           links_.set_link(worker, backplane_.fresh_link_to_worker(worker));
                         }
                       },
                   .on_death = std::bind_front(&LocalUnits::on_death, this)}) {
  listen();
}

uint32_t LocalUnits::responsive() const {
  const Sleepers& sleepers = backplane_.sleepers(WorkerClass::kPrompt);
  uint32_t count = 0;
  for (uint32_t unit = 0; unit < backplane_.units(); unit++) {
    const WorkerState& worker = workers_[unit];
    count += worker.is_running && (!worker.unresponsive_since || sleepers.has(unit)) ? 1 : 0;
  }
  return count;
}

Duration LocalUnits::backlog(Priority priority) const {
  return queues_[static_cast<size_t>(priority)].backlog;
}

void LocalUnits::start(std::vector<Order> orders, Priority priority, Time now) {
  const AttemptId attempt = orders.front().attempt;
  Gang& gang =
      gangs_[attempt] = {.attempt = attempt, .priority = priority, .first_box = orders.front().box()};
  Queue& queue = queue_of(priority);
  for (const Order& order : orders) {
    const Duration cost = std::chrono::nanoseconds(order.expected_ns);
    gang.entries.insert(gang.entries.end(), order.boxes(), {.cost = cost});
    queue.backlog += cost * order.boxes();
  }
  gang.unanswered = gang.entries.size();
  gang.stored = store_orders(std::move(orders), orders_);
  if (queue.gangs.empty()) queue.last_moved = now;
  queue.gangs.push_back(&gang);
  push_waiting(priority);
}

void LocalUnits::push_waiting(Priority priority) {
  Queue& queue = queue_of(priority);
  for (; queue.pushed < queue.gangs.size(); queue.pushed++) {
    Gang& gang = *queue.gangs[queue.pushed];
    const WorkQueue::Ticket oldest = queue.gangs.front()->first_ticket.value_or(queue.next_ticket);
    if (queue.next_ticket + gang.entries.size() > oldest + kMostOpenEntries) return;
    gang.first_ticket = queue.next_ticket;
    if (gang.cancelled) continue;
    backplane_.queue(priority).push(queue.next_ticket, gang.stored.orders);
    queue.next_ticket += gang.entries.size();
  }
}

std::vector<Units::Running> LocalUnits::running() const {
  std::vector<Running> running;
  running.reserve(running_.size());
  for (const Gang* gang : running_)
    running.push_back({gang->attempt, std::max(*gang->started, gang->last_step), !gang->is_queued});
  return running;
}

void LocalUnits::cancel(AttemptId attempt, Time now) {
  const auto found = gangs_.find(attempt);
  if (found == gangs_.end() || found->second.cancelled) return;
  Gang& gang = found->second;
  gang.cancelled = now;
  for (BoxIndex index = 0; index < gang.entries.size(); index++) {
    Entry& entry = gang.entries[index];
    if (!entry.is_open) continue;
    if (gang.first_ticket && !backplane_.queue(gang.priority).withdraw(*gang.first_ticket + index)) continue;
    close(gang, entry);
    withdrawn_.push_back({.attempt = attempt, .box = gang.first_box + index});
  }
  note_takers(gang, now);
  for (const Entry& entry : gang.entries) {
    if (!entry.worker || entry.answered) continue;
    backplane_.signs(*entry.worker).cancelled = attempt;
    send(*entry.worker, Cancel{attempt});
  }
}

void LocalUnits::relay(Relay relay) {
  const auto found = gangs_.find(relay.header.attempt);
  if (found == gangs_.end() || found->second.cancelled) return;
  Gang& gang = found->second;
  const size_t index = size_t{relay.header.to} - gang.first_box;
  if (index >= gang.entries.size() || gang.entries[index].answered) return;
  const std::optional<uint32_t> worker = gang.entries[index].worker;
  worker ? send(*worker, std::move(relay)) : gang.unsent.push_back(std::move(relay));
}

void LocalUnits::note_takers(Time now) {
  for (const Priority priority : kPriorities) {
    Queue& queue = queue_of(priority);
    while (queue.pushed != 0 && !note_takers(*queue.gangs.front(), now)) {
      Gang& gang = *queue.gangs.front();
      queue.gangs.pop_front();
      queue.pushed--;
      queue.last_moved = now;
      gang.is_queued = false;
      erase_if_done(gang);
    }
    push_waiting(priority);
  }
}

bool LocalUnits::note_takers(Gang& gang, Time now) {
  bool any_open = false;
  for (BoxIndex index = 0; index < gang.entries.size(); index++) {
    Entry& entry = gang.entries[index];
    if (!entry.is_open) continue;
    entry.worker = backplane_.queue(gang.priority).taker(*gang.first_ticket + index);
    any_open |= !entry.worker;
    if (!entry.worker) continue;
    close(gang, entry);
    if (!gang.started) running_.push_back(&gang);
    gang.started = queue_of(gang.priority).last_moved = now;
    WorkerState& worker = workers_[*entry.worker];
    worker.held++;
    worker.free_at = now + entry.cost;
    worker.unresponsive_since.reset();
  }
  for (Relay& frame : std::exchange(gang.unsent, {})) relay(std::move(frame));
  return any_open;
}

void LocalUnits::note_steps(Gang& gang, Time now) {
  // Past that, it is a giant that didn't look like one.
  if (gang.priority != Priority::kBulk && now - *gang.started > policy::kLongTimeout) return;
  uint32_t steps = 0;
  for (const Entry& entry : gang.entries) {
    if (entry.worker && !entry.answered)
      steps += backplane_.signs(*entry.worker).steps.load(std::memory_order_relaxed);
  }
  if (std::exchange(gang.steps, steps) != steps) gang.last_step = now;
}

void LocalUnits::close(Gang& gang, Entry& entry) {
  entry.is_open = false;
  queue_of(gang.priority).backlog -= entry.cost;
}

void LocalUnits::finish(Answer&& answer, Time now) {
  Gang& gang = gangs_.at(answer.attempt);
  prefetch_with_parts(&gang);
  Entry& entry = gang.entries.at(answer.box - gang.first_box);
  if (entry.is_open) note_takers(gang, now);
  SG_CHECK(!entry.is_open && !entry.answered);
  entry.answered = true;
  if (--gang.unanswered == 0) gang.stored.release(orders_);
  if (entry.worker) {
    WorkerState& worker = workers_[*entry.worker];
    if (--worker.held == 0) worker.free_at = now;
    worker.unresponsive_since.reset();
  }
  if (answer.outcome) supervisor_.on_outcome();
  erase_if_done(gang);
  handlers_.on_answer(std::move(answer));
}

void LocalUnits::erase_if_done(const Gang& gang) {
  if (gang.unanswered != 0) return;
  std::erase(running_, &gang);
  if (!gang.is_queued) gangs_.erase(AttemptId{gang.attempt});
}

void LocalUnits::wake_units(Time now) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (const WorkerClass worker_class : kWorkerClasses) wake_class(worker_class, now);
}

void LocalUnits::wake_class(WorkerClass worker_class, Time now) {
  // Each box needs a unit at once. Whole parcels can share one, or wait a moment for one that is awake.
  const uint32_t units = backplane_.units();
  uint32_t for_boxes = 0;
  Duration of_parcels{};
  const auto for_parcels = [&] {
    return static_cast<uint32_t>((of_parcels + parcel_wait_ - Duration(1)) / parcel_wait_);
  };
  for (const Priority priority : kPriorities) {
    if (class_for(priority) != worker_class) continue;
    for (const Gang* gang : queue_of(priority).gangs) {
      if (for_boxes + for_parcels() >= units) break;
      for (const Entry& entry : gang->entries) {
        if (!entry.is_open) continue;
        gang->entries.size() > 1 ? void(for_boxes++)
                                 : void(of_parcels += std::clamp(entry.cost, Duration(1), parcel_wait_));
      }
    }
  }
  uint32_t wanted = for_boxes + for_parcels();
  Sleepers& sleepers = backplane_.sleepers(worker_class);
  for (uint32_t unit = 0; unit < units && wanted != 0; unit++) {
    const WorkerState& worker = workers_[backplane_.worker(unit, worker_class)];
    if (!worker.is_running || sleepers.has(unit)) continue;
    const Duration until_free = abs(worker.free_at - now);
    const bool suits_a_box = worker.held == 0 && until_free < policy::kShortWait;
    if (suits_a_box || (wanted > for_boxes && until_free < parcel_wait_)) wanted--;
  }
  // Always the lowest, whose caches and memory are warm.
  for (uint32_t unit = 0; unit < units && wanted != 0; unit++) {
    if (!sleepers.has(unit)) continue;
    sleepers.remove(unit);
    const uint32_t worker = backplane_.worker(unit, worker_class);
    workers_[worker].free_at = now;
    workers_[worker].unresponsive_since.reset();
    BellPush(backplane_.doorbell(worker), Backplane::kPoolSource).ring();
    wanted--;
  }
}

void LocalUnits::tick(Time now) {
  const auto suspect = [&](uint32_t worker) {
    if (!workers_[worker].unresponsive_since) workers_[worker].unresponsive_since = now;
  };
  for (Gang* gang : running_) {
    note_steps(*gang, now);
    if (!gang->cancelled || now - *gang->cancelled < policy::kTimeout) continue;
    for (const Entry& entry : gang->entries) {
      if (entry.worker && !entry.answered) suspect(*entry.worker);
    }
  }
  const Queue& queue = queue_of(Priority::kPrompt);
  const bool is_stuck = !queue.gangs.empty() && now - queue.last_moved > policy::kTimeout;
  for (uint32_t unit = 0; unit < backplane_.units(); unit++) {
    WorkerState& worker = workers_[unit];
    if (!worker.is_running || backplane_.sleepers(WorkerClass::kPrompt).has(unit)) {
      worker.unresponsive_since.reset();
    } else if (is_stuck && worker.held == 0 && now - worker.free_at > policy::kTimeout) {
      suspect(unit);
    }
    if (worker.unresponsive_since && now - *worker.unresponsive_since > policy::kHungAfter)
      supervisor_.replace(unit);
  }
  if (now >= next_cpu_check_) replace_still_units(now);
}

bool LocalUnits::has_work_for(uint32_t unit) {
  return std::ranges::any_of(kPriorities, [&](Priority priority) {
    const WorkerClass worker_class = class_for(priority);
    return workers_[backplane_.worker(unit, worker_class)].held != 0 ||
           (!queue_of(priority).gangs.empty() && !backplane_.sleepers(worker_class).has(unit));
  });
}

void LocalUnits::replace_still_units(Time now) {
  next_cpu_check_ = now + std::chrono::seconds(1);
  for (uint32_t unit = 0; unit < backplane_.units(); unit++) {
    if (has_work_for(unit) && supervisor_.still_for(unit, now) > policy::kHungAfter)
      supervisor_.replace(unit);
  }
}

void LocalUnits::on_death(uint32_t unit, Mishap mishap) {
  const Time now = Clock::now();
  std::set<uint32_t> at_fault;
  for (const WorkerClass worker_class : kWorkerClasses) {
    const uint32_t worker = backplane_.worker(unit, worker_class);
    if (backplane_.signs(worker).has_crashed.exchange(false)) at_fault.insert(worker);
    serve(worker);
    links_.set_link(worker, nullptr);
    backplane_.sleepers(worker_class).remove(unit);
    workers_[worker].is_running = false;
  }
  note_takers(now);
  std::vector<Answer> lost;
  for (const auto& [attempt, gang] : gangs_) {
    for (BoxIndex index = 0; index < gang.entries.size(); index++) {
      const Entry& entry = gang.entries[index];
      if (!entry.worker || *entry.worker % backplane_.units() != unit || entry.answered) continue;
      const bool is_bystander = !at_fault.empty() && !at_fault.contains(*entry.worker);
      lost.push_back({.attempt = attempt,
                      .box = gang.first_box + index,
                      .mishap = is_bystander ? Mishap::kKilled : mishap});
    }
  }
  for (Answer& answer : lost) finish(std::move(answer), now);
  handlers_.on_quiet();
}

void LocalUnits::send(uint32_t worker, const ToWorker& message) {
  if (!links_.link(worker)) return;
  frame_.clear();
  pack(message, frame_);
  links_.link(worker)->send(frame_);
}

void LocalUnits::listen() {
  placement_.leave();
  if (links_.stop_watching(std::bind_front(&LocalUnits::serve, this))) handlers_.on_quiet();
  // News that came meanwhile waits for its turn in the event loop, like any other.
  if (!backplane_.pool_doorbell().try_sleep()) eventfd_write(doorbell_.native_handle(), 1);
  doorbell_.async_read_some(asio::buffer(rings_.get(), sizeof *rings_),
                            [this, alive = std::weak_ptr(rings_)](auto, size_t) {
                              if (alive.expired()) return;
                              backplane_.pool_doorbell().wake_up();
                              spin();
                            });
}

void LocalUnits::spin() {
  if (links_.poll(std::bind_front(&LocalUnits::serve, this))) {
    last_heard_ = Clock::now();
    handlers_.on_quiet();
  }
  if (spin_ == Duration::zero() || Clock::now() - last_heard_ > spin_) return listen();
  placement_.take();
  asio::post(io_, [this, alive = std::weak_ptr(rings_)] {
    if (!alive.expired()) spin();
  });
}

void LocalUnits::poll(Time now) {
  // The event loop may be asleep on the doorbell, so no link may stay watched.
  const auto serve = std::bind_front(&LocalUnits::serve, this);
  links_.poll(serve);
  links_.stop_watching(serve);
  for (Answer& answer : std::exchange(withdrawn_, {})) finish(std::move(answer), now);
  note_takers(now);
}

bool LocalUnits::serve(uint32_t worker) {
  RingLink* const link = links_.link(worker);
  Time now;
  return link != nullptr && link->serve([&](ByteView frame) {
    if (now == Time()) now = Clock::now();
    auto message = unpack_own<FromWorker>(frame);
    if (auto* const answer = std::get_if<Answer>(&message)) return finish(std::move(*answer), now);
    if (auto* const relay = std::get_if<Relay>(&message)) return handlers_.on_relay(std::move(*relay));
    workers_[worker].is_running = true;
    workers_[worker].unresponsive_since.reset();
    supervisor_.on_started(worker % backplane_.units());
  });
}

}  // namespace seamgrid::pool
