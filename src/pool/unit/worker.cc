#include "pool/unit/worker.h"

#include <cstring>
#include <thread>

#include "base/pack.h"
#include "pool/schedule/policy.h"
#include "pool/shm/stored_orders.h"

namespace seamgrid::pool {
namespace {

/// Any more between two looks at the clock was another thread's time.
constexpr Duration kLongestPolls = std::chrono::microseconds(40);
/// Nobody rings when a box is taken.
constexpr auto kSleepForUntakenBox = std::chrono::microseconds(50);
constexpr int kPollsBetweenClocks = 32;
/// A long wait is for a neighbour's work, and that neighbour may be on the same physical core.
constexpr int kPausesInLongWait = 4;
constexpr uint32_t kTurnsBetweenConfirms = 64;

/// Leaves the core to its other hardware thread for a moment.
void relax([[maybe_unused]] int times) {
#ifdef __x86_64__
  while (times-- != 0) __builtin_ia32_pause();
#endif
}

/// On a prompt worker. A junction has nowhere else to go.
std::optional<Duration> budget_of(const Order& order) {
  const BoxParcel* const box = std::get_if<BoxParcel>(&order.work);
  if (box != nullptr ? box->effort != Effort::kBounded : !std::holds_alternative<Parcel>(order.work))
    return std::nullopt;
  // One window may take many times the trials of the next, so only the harm to others bounds them.
  if (!suits_grids(order.rule)) return policy::kLongestBox;
  return 2 * std::chrono::nanoseconds(order.expected_ns) + policy::kOverrun;
}

}  // namespace

Worker::Worker(const Backplane& backplane, const ModelStore& models, const OrderStore& orders, uint32_t id,
               Duration spin)
    : backplane_(backplane),
      orders_(orders),
      id_(id),
      spin_(spin),
      placement_(backplane.placement(id)),
      links_(backplane.doorbell(id)),
      cache_(models) {
  for (const Priority priority : kPriorities) {
    if (class_for(priority) == backplane.class_of(id)) queues_.push_back(&backplane.queue(priority));
  }
  links_.set_link(Backplane::kPoolSource, backplane.link_to_pool(id));
}

void Worker::run() {
  set_interrupter(std::bind_front(&Worker::on_pause, this));
  tell_pool(Started{});
  while (true) {
    poll_links();
    links_.confirm();
    if (!run_next_order()) wait_for_orders();
  }
}

bool Worker::has_orders() const { return std::ranges::any_of(queues_, &WorkQueue::has_entries); }

bool Worker::run_next_order() {
  for (WorkQueue* const queue : queues_) {
    const std::optional<WorkQueue::Taken> taken = queue->take(id_);
    if (!taken) continue;
    meter_.start();
    Order order = load_order(orders_, taken->order, taken->index);
    const BoxIndex box = order.box();
    if (placement_) placement_->take();
    attempt_ = order.attempt;
    budget_ = backplane_.class_of(id_) == WorkerClass::kPrompt ? budget_of(order) : std::nullopt;
    Answer answer{.attempt = attempt_};
    try {
      answer = std::holds_alternative<BoxParcel>(order.work) ? run_box(std::move(order), *queue, *taken)
                                                             : run_whole(order);
    } catch (const Interrupted&) {
      answer.mishap = Mishap::kGaveUp;
    }
    box_.run = nullptr;
    box_.unsent.clear();
    answer.box = box;
    answer.unit = id_;
    meter_.stop(answer);
    if (backplane_.class_of(id_) == WorkerClass::kBulk) answer.starved_ns = 0;  // It is meant to give way.
    tell_pool(std::move(answer));
    if (spin_ != Duration::zero()) idle_since_ = Clock::now();
    return true;
  }
  return false;
}

void Worker::on_pause(Pause pause) {
  WorkerSigns& signs = backplane_.signs(id_);
  if (signs.cancelled.load(std::memory_order_relaxed) == attempt_) throw Interrupted{};
  signs.steps.store(signs.steps.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  if (pause == Pause::kInLongGrowth && budget_ && meter_.cpu_so_far() > *budget_) throw Interrupted{};
}

Answer Worker::run_whole(const Order& order) {
  const std::shared_ptr<const KernelModel> model = cache_.model(order.model);
  if (const Parcel* parcel = std::get_if<Parcel>(&order.work))
    return {order.attempt, corrector_.run(*model, order.rule, *parcel)};
  return {order.attempt, corrector_.run(*model, std::get<Junction>(order.work))};
}

Answer Worker::run_box(Order order, const WorkQueue& queue, const WorkQueue::Taken& taken) {
  box_.queue = &queue;
  box_.first_ticket = taken.first;
  box_.first_box = order.box() - taken.index;
  box_.units.assign(taken.gang_size, std::nullopt);
  const std::chrono::nanoseconds patience(std::get<BoxParcel>(order.work).patience_ns);
  box_.patience = patience == Duration::zero() ? std::nullopt : std::optional<Duration>(patience);
  box_.started = Clock::now();
  box_.waited = {};
  box_.has_stalled = false;
  BoxRun run(std::move(order), std::bind_front(&Worker::send_box_frame, this));
  box_.run = &run;
  if (taken.gang_size > 1) placement_->avoid_others();
  std::atomic<uint32_t>& steps = backplane_.signs(id_).steps;
  std::optional<Answer> answer;
  for (uint32_t turn = 1; box_.run && !(answer && box_.unsent.empty()); turn++) {
    if (!answer && run.is_ready()) {
      answer = run.advance(cache_, corrector_);
      steps.store(steps.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
      poll_links();
    } else {
      wait_for_neighbours();
    }
    if (!box_.unsent.empty()) {
      std::erase_if(box_.unsent,
                    [&](const Relay& frame) { return try_send(frame.header, frame.body.view()); });
    }
    if (turn % kTurnsBetweenConfirms == 0) links_.confirm();
  }
  if (answer && (box_.run || !answer->outcome)) return std::move(*answer);
  return {.attempt = attempt_, .mishap = box_.has_stalled ? Mishap::kStalled : Mishap::kGaveUp};
}

template <class IsDone>
bool Worker::poll_for(Duration spin, const IsDone& is_done) {
  for (Time start{}, last{};; links_.confirm()) {
    for (int polls = 0; polls < kPollsBetweenClocks;
         polls++, relax(start == Time() ? 1 : kPausesInLongWait)) {
      if (poll_links() || is_done()) return true;
    }
    const Time now = Clock::now();
    if (start == Time()) {
      start = last = now;
      placement_->avoid_others();  // A worker that polls would hold up another on its core.
    }
    const Duration polled = now - std::exchange(last, now);
    meter_.add_polling(std::min(polled, kLongestPolls));
    box_.waited += polled;
    if (now - start >= spin || patience_left(now).value_or(spin) <= Duration::zero()) return false;
    if (now - start > kLongestPolls && may_hold_up_others()) std::this_thread::yield();
  }
}

std::optional<Duration> Worker::patience_left(Time now) const {
  if (!box_.run || !box_.patience) return std::nullopt;
  const Duration worked = now - box_.started - box_.waited;
  return *box_.patience + worked - box_.waited;
}

// Yielding to any other thread would lose the core for milliseconds, and so stall the whole grid.
bool Worker::may_hold_up_others() {
  if (!box_.run) return true;
  placement_->take();
  for (size_t index = 0; index < box_.units.size(); index++) {
    const std::optional<uint32_t> unit = unit_of(index);
    if (!unit || (*unit != id_ && !placement_->is_elsewhere(*unit))) return true;
  }
  return false;
}

std::optional<uint32_t> Worker::unit_of(size_t index) {
  std::optional<uint32_t>& unit = box_.units[index];
  if (!unit) unit = box_.queue->taker(box_.first_ticket + index);
  return unit;
}

bool Worker::is_spare() const {
  if (spin_ == Duration::zero()) return false;
  const uint32_t boxes = backplane_.queue(Priority::kPrompt).first_gang_size();
  return boxes > 1 && boxes <= id_;
}

void Worker::wait_for_orders() {
  const Duration spin = spin_ == Duration::zero() ? spin_ : idle_since_ + spin_ - Clock::now();
  if (spin > Duration::zero() && poll_for(spin, [this] { return has_orders(); })) {
    if (is_spare()) poll_for(policy::kRightOfWay, [this] { return !is_spare(); });
    return;
  }
  if (links_.stop_watching(std::bind_front(&Worker::serve, this))) return;
  if (placement_) placement_->leave();
  Sleepers& sleepers = backplane_.sleepers(backplane_.class_of(id_));
  const uint32_t unit = id_ % backplane_.units();
  sleepers.add(unit);
  if (!has_orders()) backplane_.doorbell(id_).wait();
  sleepers.remove(unit);
  if (spin_ != Duration::zero()) idle_since_ = Clock::now();
}

void Worker::wait_for_neighbours() {
  const auto has_new_neighbour = [this] {
    return !box_.unsent.empty() && unit_of(box_.unsent.front().header.to - box_.first_box);
  };
  if (poll_for(std::max(spin_, policy::kSpinForNeighbours), has_new_neighbour)) return;
  if (links_.stop_watching(std::bind_front(&Worker::serve, this))) return;
  const Time now = Clock::now();
  std::optional<Duration> most = patience_left(now);
  if (most && *most <= Duration::zero()) {
    box_.has_stalled = true;
    box_.run = nullptr;
    return;
  }
  if (!box_.unsent.empty()) most = kSleepForUntakenBox;
  placement_->leave();
  backplane_.doorbell(id_).wait(most ? std::optional(ceil<std::chrono::microseconds>(*most)) : std::nullopt);
  placement_->take();
  box_.waited += Clock::now() - now;
}

bool Worker::serve(uint32_t source) {
  if (source == Backplane::kPoolSource) {
    return links_.link(source)->serve([&](ByteView frame) {
      const auto message = unpack<ToWorker>(frame);
      if (const Relay* relay = std::get_if<Relay>(&message))
        return on_box_frame(relay->header, relay->body.view());
      if (std::get<Cancel>(message).attempt == attempt_) box_.run = nullptr;
    });
  }
  return neighbour(source).serve([&](ByteView frame) {
    BoxHeader header;
    std::memcpy(&header, frame.data(), sizeof header);
    on_box_frame(header, frame.subspan(sizeof header));
  });
}

// A frame is sent only to a unit that has taken its box, and the unit reads none between taking and starting.
void Worker::on_box_frame(const BoxHeader& header, ByteView body) {
  if (box_.run) box_.run->receive(header, body);
}

void Worker::send_box_frame(const BoxHeader& header, ByteView body) {
  if (!try_send(header, body)) box_.unsent.push_back({header, Blob(Bytes(body.begin(), body.end()))});
}

bool Worker::try_send(const BoxHeader& header, ByteView body) {
  const size_t index = size_t{header.to} - box_.first_box;
  if (index >= box_.units.size()) {
    tell_pool(Relay{header, Blob(nullptr, body)});
    return true;
  }
  const std::optional<uint32_t> unit = unit_of(index);
  if (!unit) return false;
  neighbour(*unit);
  links_.post(*unit, {reinterpret_cast<const uint8_t*>(&header), sizeof header}, body);
  return true;
}

RingLink& Worker::neighbour(uint32_t unit) {
  if (links_.link(unit) == nullptr) links_.set_link(unit, backplane_.link_between(id_, unit));
  return *links_.link(unit);
}

void Worker::tell_pool(const FromWorker& message) {
  frame_.clear();
  pack(message, frame_);
  links_.post(Backplane::kPoolSource, {}, frame_);
}

}  // namespace seamgrid::pool
