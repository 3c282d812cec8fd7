#include "control/surveyor.h"

#include "control/refusals_version.h"

namespace seamgrid {

std::map<NodeId, EtcdReport> Surveyor::survey(const std::map<NodeId, Member>& nodes) {
  std::map<NodeId, std::future<std::optional<EtcdReport>>> pending;
  for (const auto& [id, node] : nodes)
    pending[id] = std::async(std::launch::async, &Surveyor::ask, this, node);
  std::map<NodeId, EtcdReport> reports;
  for (auto& [id, answer] : pending) {
    if (std::optional<EtcdReport> report = answer.get()) reports[id] = std::move(*report);
  }
  return reports;
}

std::optional<EtcdReport> Surveyor::ask(const Member& node) {
  const Address address{node.host, node.control_port};
  std::unique_lock lock(mutex_);
  Kept kept = std::exchange(idle_[address], {});
  lock.unlock();
  if (const uint64_t refusals = refusals_version(); !kept.link || kept.refusals != refusals) {
    kept = {.refusals = refusals};
  }
  const auto attempt = [&]() -> std::optional<EtcdReport> {
    try {
      if (!kept.link) kept.link = std::make_unique<ControlClient::Link>(client_, node);
      return kept.link->ask<EtcdReport>(EtcdReportRequest{}, timeout_);
    } catch (const Error&) {
      return std::nullopt;
    }
  };
  const Time asked = Clock::now();
  std::optional<EtcdReport> report = attempt();
  // The node may have closed the connection just then.
  if (!report && kept.has_answered && Clock::now() - asked < timeout_ / 2) report = attempt();
  kept.has_answered = report.has_value();
  lock.lock();
  std::swap(idle_[address], kept);
  lock.unlock();
  return report;
}

}  // namespace seamgrid
