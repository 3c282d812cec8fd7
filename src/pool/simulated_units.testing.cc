#include "pool/simulated_units.testing.h"

#include <algorithm>

namespace seamgrid::pool {

uint32_t SimulatedUnits::responsive() const {
  return std::ranges::count_if(units, [&](const Unit& unit) {
    return !unit.stopped || (unit.prompt && !gangs_.at(unit.prompt->attempt).cancelled);
  });
}

Duration SimulatedUnits::backlog(Priority priority) const {
  Duration total{};
  for (const Order& order : queues_[static_cast<size_t>(priority)])
    total += std::chrono::nanoseconds(order.expected_ns);
  for (const Unit& unit : units) {
    if (is_remote && unit.prompt) total += std::chrono::nanoseconds(unit.prompt->expected_ns);
  }
  return total;
}

void SimulatedUnits::start(std::vector<Order> orders, Priority priority, Time) {
  while (orders.size() < orders.front().boxes())
    std::get<BoxParcel>(orders.emplace_back(Order(orders.back())).work).box++;
  gangs_[orders.front().attempt].size = orders.size();
  orders_by_priority[priority] += orders.size();
  std::ranges::move(orders, std::back_inserter(queues_[static_cast<size_t>(priority)]));
}

std::vector<Units::Running> SimulatedUnits::running() const {
  std::vector<Running> running;
  for (const Unit& unit : units) {
    for (const std::optional<Order>* held : {&unit.prompt, &unit.bulk}) {
      if (*held)
        running.push_back({(*held)->attempt, gangs_.at((*held)->attempt).started.value(), shows_steps});
    }
  }
  return running;
}

void SimulatedUnits::take(std::optional<Order>& held, Duration& spent, Priority priority, Time now) {
  std::deque<Order>& queue = queues_[static_cast<size_t>(priority)];
  if (held || queue.empty()) return;
  held = std::move(queue.front());
  queue.pop_front();
  spent = {};
  gangs_.at(held->attempt).started = now;
}

bool SimulatedUnits::may_run(const Order& order) const {
  const size_t running = std::ranges::count_if(units, [&](const Unit& unit) {
    return !unit.stopped && unit.prompt && unit.prompt->attempt == order.attempt;
  });
  const auto answered = answered_.find(order.attempt);
  return running + (answered == answered_.end() ? 0 : answered->second) == gangs_.at(order.attempt).size;
}

void SimulatedUnits::run(Duration step, Time now, Scheduler& scheduler) {
  std::vector<Answer> answers;
  std::erase_if(queues_[static_cast<size_t>(Priority::kPrompt)], [&](const Order& order) {
    if (!std::holds_alternative<BoxParcel>(order.work) || !gangs_.at(order.attempt).cancelled) return false;
    answers.push_back({.attempt = order.attempt, .box = order.box()});
    return true;
  });
  for (Unit& unit : units) {
    if (unit.stopped) continue;
    take(unit.prompt, unit.prompt_spent, Priority::kUrgent, now);
    take(unit.prompt, unit.prompt_spent, Priority::kPrompt, now);
    take(unit.bulk, unit.bulk_spent, Priority::kBulk, now);
  }
  for (Unit& unit : units) {
    std::optional<Order>& order = unit.prompt ? unit.prompt : unit.bulk;
    Duration& spent = unit.prompt ? unit.prompt_spent : unit.bulk_spent;
    if (unit.stopped || !order) continue;
    const bool moves = !unit.prompt || may_run(*order);
    if (moves) spent += step;
    if (moves && shows_steps) gangs_.at(order->attempt).started = now;
    Answer answer{
        .attempt = order->attempt, .cpu_ns = static_cast<uint64_t>(spent.count()), .box = order->box()};
    answer.starved_ns = static_cast<uint64_t>(static_cast<double>(answer.cpu_ns) * starvation);
    const bool is_box = std::holds_alternative<BoxParcel>(order->work);
    if (static_cast<double>(answer.cpu_ns) >=
        static_cast<double>(order->expected_ns) * slowness * (is_box ? box_slowness : 1)) {
      const Parcel* const parcel = std::get_if<Parcel>(&order->work);
      answer.outcome.emplace();
      if (answer.box == 0)
        answer.outcome->batches.push_back({.extent = parcel ? parcel->extent : Extent{.rounds = 8}});
    } else if (!is_box || !gangs_.at(order->attempt).cancelled) {
      continue;
    }
    answered_[order->attempt]++;
    order.reset();
    answers.push_back(std::move(answer));
  }
  for (Answer& answer : answers) scheduler.answered(std::move(answer), now);
}

bool SimulatedUnits::end_busy_unit(Mishap mishap, Time now, Scheduler& scheduler) {
  for (Unit& unit : units) {
    if (!unit.prompt && !unit.bulk) continue;
    const Order order = *std::exchange(unit.prompt ? unit.prompt : unit.bulk, std::nullopt);
    scheduler.answered({.attempt = order.attempt, .box = order.box(), .mishap = mishap}, now);
    return true;
  }
  return false;
}

}  // namespace seamgrid::pool
