#include "pool/schedule/warmer.h"

namespace seamgrid::pool {
namespace {

using std::chrono::milliseconds;

/// Smaller windows need little memory.
constexpr Duration kLeastCost = std::chrono::microseconds(250);
constexpr double kMostDetectors = 1e7;
/// Keeps other work off a unit that rehearses.
constexpr Duration kRehearsalCost = milliseconds(100);
/// A rehearsal covers windows up to this many times its size.
constexpr double kSlack = 1.1;

}  // namespace

void Warmer::expect(const std::shared_ptr<const PoolModel>& model, Rule rule) {
  const WindowSize& window = model->planner().window();
  const Duration cost = window.cost(rule);
  if (cost < kLeastCost || cost > kMostCost || window.detectors > kMostDetectors) return;
  const Size size{to_seconds(cost), window.detectors};
  for (size_t measure = 0; measure < kMeasures; measure++) {
    Largest& largest = largest_[measure];
    if (!largest.model.expired() && size[measure] <= largest.size[measure]) continue;
    largest = {model, rule, size};
    all_warm_ = false;
  }
}

void Warmer::forget(WorkerId worker) {
  if (worker >= rehearsed_.size()) return;
  rehearsed_[worker] = {};
  all_warm_ = false;
}

std::optional<std::pair<TaskPtr, WorkerId>> Warmer::next(const Roster& roster, Time now) {
  if (all_warm_ || deaths_ >= kMostDeaths) return std::nullopt;
  rehearsed_.resize(roster.count(WorkerKind::kPrompt));
  std::erase_if(under_way_, [](const auto& task) { return task.expired(); });
  if (under_way_.size() >= (rehearsed_.size() + 1) / 3) return std::nullopt;

  bool any_cold = false;
  for (WorkerId worker = 0; worker < rehearsed_.size(); worker++) {
    for (size_t measure = 0; measure < kMeasures; measure++) {
      const Largest& largest = largest_[measure];
      Size& rehearsed = rehearsed_[worker];
      if (largest.model.expired() || largest.size[measure] <= kSlack * rehearsed[measure]) continue;
      any_cold = true;
      std::shared_ptr<const PoolModel> model = largest.model.lock();
      if (!model || roster[worker].orders != 0 || !roster.has_room(worker, now)) continue;
      for (size_t each = 0; each < kMeasures; each++)
        rehearsed[each] = std::max(rehearsed[each], largest.size[each]);
      const auto source =
          std::make_shared<const TaskSource>(TaskSource{std::move(model), {.rule = largest.rule}});
      const auto task =
          std::make_shared<Task>(Task{.source = source, .work = Rehearsal{}, .cost = kRehearsalCost});
      under_way_.push_back(task);
      return std::pair(task, worker);
    }
  }
  all_warm_ = !any_cold;
  return std::nullopt;
}

}  // namespace seamgrid::pool
