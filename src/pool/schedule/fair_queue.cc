#include "pool/schedule/fair_queue.h"

#include <algorithm>

namespace seamgrid::pool {
namespace {

/// An owner with a limit may use at once what the limit gives it in this time.
constexpr Duration kBurst = std::chrono::milliseconds(100);
constexpr size_t kOwnersAlwaysKept = 64;

}  // namespace

void FairQueue::charge(uint64_t id, Duration cost, Time now) {
  Owner& owner = owners_[id];
  owner.served = std::max(owner.served, level_) + cost / owner.share.weight;
  most_served_ = std::max(most_served_, owner.served);
  if (owner.share.cores != 0)
    owner.allowed_at =
        std::max(owner.allowed_at, now - kBurst) + from_seconds(to_seconds(cost) / owner.share.cores);
}

bool FairQueue::is_within_share(uint64_t id, Duration allowance, Time now) {
  const Owner& owner = owners_[id];
  return owner.is_allowed(now) && owner.unfinished < allowance && owner.served - level_ < allowance;
}

bool FairQueue::is_under_limit(uint64_t id, Time now) const {
  const auto owner = owners_.find(id);
  return owner == owners_.end() || owner->second.is_allowed(now);
}

size_t FairQueue::waiting_streams(uint64_t id) const {
  const auto owner = owners_.find(id);
  return owner == owners_.end() ? 0 : owner->second.streams.size();
}

void FairQueue::push(TaskPtr task) {
  Owner& owner = owners_[task->options().owner];
  if (owner.streams.empty()) waiting_.push_back(&owner);
  const auto [stream, is_new] = owner.streams.try_emplace(task->source->stream);
  if (is_new) {
    if (!owner.turns.empty()) stream->second.served = owner.turns.begin()->first;
    owner.turns.emplace(stream->second.served, stream->first);
  }
  std::deque<TaskPtr>& tasks = stream->second.tasks;
  task->attempts == 0 ? tasks.push_back(std::move(task)) : tasks.push_front(std::move(task));
}

TaskPtr FairQueue::pop(Time now) {
  Owner* const owner = least_served(now);
  if (owner == nullptr) return nullptr;
  const auto stream = owner->streams.find(owner->turns.extract(owner->turns.begin()).value().second);
  auto& [served, tasks] = stream->second;
  TaskPtr task = std::move(tasks.front());
  tasks.pop_front();
  served += task->cost;
  tasks.empty() ? void(owner->streams.erase(stream)) : void(owner->turns.emplace(served, stream->first));
  if (owner->streams.empty()) std::erase(waiting_, owner);
  return task;
}

std::vector<TaskPtr> FairQueue::next_tasks(size_t most_streams) const {
  std::vector<TaskPtr> tasks;
  for (const Owner* const owner : waiting_) {
    if (owner->streams.size() > most_streams) continue;
    for (const auto& [served, stream] : owner->turns)
      tasks.push_back(owner->streams.at(stream).tasks.front());
  }
  return tasks;
}

TaskPtr FairQueue::remove(const Task& task) {
  Owner& owner = owners_.at(task.options().owner);
  const auto stream = owner.streams.find(task.source->stream);
  auto& [served, tasks] = stream->second;
  tasks.pop_front();
  if (!tasks.empty()) return tasks.front();
  owner.turns.erase({served, stream->first});
  owner.streams.erase(stream);
  if (owner.streams.empty()) std::erase(waiting_, &owner);
  return nullptr;
}

void FairQueue::update_level(Time now) {
  const Owner* const owner = least_served(now);
  level_ = owner != nullptr ? std::max(level_, owner->served) : most_served_;
  if (owners_.size() > 2 * owners_kept_ + kOwnersAlwaysKept) forget_idle_owners();
}

void FairQueue::forget_idle_owners() {
  std::erase_if(owners_, [&](const auto& entry) {
    const Owner& owner = entry.second;
    return owner.share.weight == CpuShare().weight && owner.share.cores == 0 && owner.streams.empty() &&
           owner.unfinished == Duration() && owner.served <= level_;
  });
  owners_kept_ = owners_.size();
}

FairQueue::Owner* FairQueue::least_served(Time now) const {
  Owner* least = nullptr;
  for (Owner* const owner : waiting_) {
    if (owner->is_allowed(now) && (least == nullptr || owner->served < least->served)) least = owner;
  }
  return least;
}

}  // namespace seamgrid::pool
