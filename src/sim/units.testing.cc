#include "sim/units.testing.h"

#include <algorithm>

#include "pool/pool_model.h"
#include "pool/unit/corrector.h"

namespace seamgrid::simulator {
namespace {

constexpr Duration kWakeUp = 30us;

/// They depend on the model alone, so runs may share them.
struct Tables {
  const std::shared_ptr<pool::ModelStore> store = std::make_shared<pool::ModelStore>();
  std::map<std::string, std::shared_ptr<const PoolModel>> by_bytes;
  std::map<uint64_t, KernelModel> by_offset;
  pool::Corrector corrector;
};

Tables& tables() {
  static Tables shared;
  return shared;
}

pool::Answer answer_to(const pool::Order& order) {
  pool::Answer answer{.attempt = order.attempt, .box = order.box()};
  const KernelModel& model = tables().by_offset.at(order.model.offset);
  if (const auto* parcel = std::get_if<pool::Parcel>(&order.work)) {
    answer.outcome = tables().corrector.run(model, order.rule, *parcel);
  } else if (const auto* junction = std::get_if<pool::Junction>(&order.work)) {
    answer.outcome = tables().corrector.run(model, *junction);
  }
  return answer;
}

Duration expected_cost(const pool::Order& order) { return std::chrono::nanoseconds(order.expected_ns); }

}  // namespace

std::shared_ptr<const PoolModel> Units::prepare(const Model& model) {
  std::shared_ptr<const PoolModel>& prepared = tables().by_bytes[std::string(text_of(model.bytes().view()))];
  if (!prepared) {
    prepared = std::make_shared<const PoolModel>(tables().store, model);
    tables().by_offset.emplace(prepared->place().offset, KernelModel(model));
  }
  return prepared;
}

uint32_t Units::responsive() const { return std::ranges::count(units_, false, &Unit::is_stalled); }

void Units::start(std::vector<pool::Order> orders, pool::Priority priority, Time /*now*/) {
  Queue& queue = queues_[size_t(priority)];
  for (pool::Order& order : orders) {
    unanswered_++;
    queue.backlog += expected_cost(order);
    queue.orders.push_back(std::move(order));
  }
}

std::vector<Units::Running> Units::running() const {
  std::vector<Running> running;
  for (const Unit& unit : units_) {
    if (unit.running) running.push_back(*unit.running);
  }
  return running;
}

void Units::cancel(pool::AttemptId attempt, Time /*now*/) {
  for (Queue& queue : queues_) {
    std::erase_if(queue.orders, [&](const pool::Order& order) {
      if (order.attempt != attempt) return false;
      queue.backlog -= expected_cost(order);
      process_.post([this, attempt, box = order.box()] { give({.attempt = attempt, .box = box}); });
      return true;
    });
  }
}

void Units::wake_units(Time /*now*/) {
  for (Unit& unit : units_) {
    const auto queue = std::ranges::find_if(queues_, [](const Queue& each) { return !each.orders.empty(); });
    if (queue == queues_.end()) return;
    if (unit.running) continue;
    queue->backlog -= expected_cost(queue->orders.front());
    run(unit, queue->orders.front());
    queue->orders.pop_front();
  }
}

void Units::run(Unit& unit, const pool::Order& order) {
  pool::Answer answer = answer_to(order);
  Duration work{};
  for (size_t at = 0; answer.outcome && at < answer.outcome->batches.size(); at++) {
    const CorrectionBatch& batch = answer.outcome->batches[at];
    work += options_.per_defect * batch.defects + options_.per_round * batch.extent.rounds;
  }
  const Duration cost = from_seconds(slowness_ * to_seconds(work + kWakeUp));
  answer.cpu_ns = cost / 1ns;
  cpu_ += cost;
  if (all_crash) next_mishap_ = pool::Mishap::kCrashed;
  if (const auto mishap = std::exchange(next_mishap_, std::nullopt)) {
    world_.count("unit died at work");
    restarts_++;
    answer = {.attempt = order.attempt, .box = order.box(), .mishap = *mishap};
  }
  unit = {Running{order.attempt, process_.now()}, next_stall_ != Duration()};
  process_.after(cost + std::exchange(next_stall_, {}), [this, &unit, answer = std::move(answer)]() mutable {
    unit = {};
    give(std::move(answer));
  });
}

void Units::give(pool::Answer answer) {
  unanswered_--;
  handlers_.on_answer(std::move(answer));
  handlers_.on_quiet();
}

}  // namespace seamgrid::simulator
