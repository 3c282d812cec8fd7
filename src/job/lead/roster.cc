#include "job/lead/roster.h"

#include <cmath>
#include <ranges>

#include "job/files/job_files.h"
#include "job/lead/policy.h"

namespace seamgrid {

void Roster::follow(std::shared_ptr<const JobCatalog> catalog, std::vector<NodeId> voters, Time majority_at,
                    Time now) {
  voters_ = std::move(voters);
  if (catalog != catalog_) members_ = counting_members(catalog->members);
  catalog_ = std::move(catalog);
  std::erase_if(present_, [&](const auto& node) {
    return !members_.contains(node.first) || now >= node.second.accepted_at + LeadPolicy::kTimeout;
  });
  majority_at_ = has_majority() ? now : std::max(majority_at_, majority_at);
  // One that it reaches, but that doesn't follow it, may belong to a majority that can't reach this lead.
  makes_do_ = now >= majority_at_ + LeadPolicy::kAwaitMajority &&
              std::ranges::all_of(absent(), [this](NodeId node) { return unlinked_.contains(node); });
}

bool Roster::is_quorum(const std::function<bool(NodeId)>& counts) const {
  std::set<NodeId> nodes;
  std::ranges::copy_if(members_ | std::views::keys, std::inserter(nodes, nodes.end()), counts);
  return nodes.size() >= majority_of(members_.size()) ||
         (makes_do_ && stand_in_for_a_majority(nodes, voters_));
}

bool Roster::has_quorum_ready_for(RunTag run) const {
  return is_quorum([&](NodeId node) { return find(node, run) != nullptr && find(node, run)->is_ready; });
}

bool Roster::has_rival_minority() const {
  const std::vector<NodeId> others = absent();
  return has_majority() && stand_in_for_a_majority({others.begin(), others.end()}, voters_);
}

Roster::CpuGain Roster::on_report(NodeId node, GeneratorReport report, bool accepted, Time now) {
  SG_CHECK(members_.contains(node));
  const CpuGain total{report.load.cpu_seconds, report.cpu_seconds};
  // A new generator may have no load from its node yet. The next report would then add the node's whole life.
  const CpuGain before =
      total.server == 0 ? total : std::exchange(cpu_seconds_.try_emplace(node, total).first->second, total);
  on_linked(node);
  if (accepted) present_[node].accepted_at = now;
  if (present_.contains(node)) present_.at(node).report = std::move(report);
  // A count starts again when its process does.
  return {std::max(0.0, total.server - before.server), std::max(0.0, total.generator - before.generator)};
}

const GeneratorReport* Roster::report_of(NodeId node) const {
  return present_.contains(node) ? &present_.at(node).report : nullptr;
}

std::vector<NodeId> Roster::absent() const {
  std::vector<NodeId> nodes;
  std::ranges::copy_if(members_ | std::views::keys, std::back_inserter(nodes),
                       [this](NodeId node) { return !present_.contains(node); });
  return nodes;
}

std::set<NodeId> Roster::reached() const {
  std::set<NodeId> nodes;
  for (const auto& [id, node] : present_) {
    nodes.insert(id);
    nodes.insert(node.report.found.begin(), node.report.found.end());
  }
  return nodes;
}

const RunReport* Roster::find(NodeId node, RunTag run) const {
  const GeneratorReport* const report = report_of(node);
  return report != nullptr && report->runs.contains(run) ? &report->runs.at(run) : nullptr;
}

std::vector<const RunReport*> Roster::ready_for(RunTag run) const {
  std::vector<const RunReport*> ready;
  for (const NodeId node : present_ | std::views::keys) {
    if (const RunReport* const report = find(node, run); report != nullptr && report->is_ready)
      ready.push_back(report);
  }
  return ready;
}

size_t Roster::open_streams(RunTag run) const {
  size_t open = 0;
  for (const RunReport* report : ready_for(run)) open += report->open_streams;
  return open;
}

std::map<std::string, std::string> Roster::lacks_of_room(RunTag run) const {
  std::map<std::string, std::string> reasons;
  for (const RunReport* report : ready_for(run))
    reasons.insert(report->lacks_of_room.begin(), report->lacks_of_room.end());
  return reasons;
}

bool Roster::awaits_loading(RunTag run) const {
  return std::ranges::any_of(present_ | std::views::keys, [&](NodeId node) {
    const RunReport* const report = find(node, run);
    return report == nullptr || (!report->is_unable && (!report->is_ready || report->is_loading));
  });
}

double Roster::cores() const {
  double cores = 0;
  for (const auto& [id, node] : present_) cores += node.report.is_witness ? 0 : node.report.load.cores;
  return cores;
}

RunPace Roster::pace_of(RunTag run) const {
  RunPace pace;
  for (const RunReport* report : ready_for(run)) {
    pace.lag_ms = std::max(pace.lag_ms, report->lag_ms);
    pace.backlog += report->backlog;
  }
  for (const auto& [id, node] : present_) {
    if (node.report.is_slow) pace.slow_nodes.push_back(id);
  }
  return pace;
}

std::map<RunTag, double> Roster::shares_of_cpu() const {
  // So that runs which are loading their models, or decode next to nothing, pay for what is spent on them.
  constexpr double kLeastCores = 0.01;
  std::map<RunTag, double> shares;
  for (const auto& [tag, streams] : catalog_->stream_counts) shares[tag] = kLeastCores;
  for (const auto& [id, node] : present_) {
    for (const auto& [tag, cores] : node.report.load.runs) shares[tag] += cores;
  }
  double all = 0;
  for (const auto& [tag, cores] : shares) all += cores;
  for (auto& [tag, share] : shares) share = all > 0 ? share / all : 0;
  return shares;
}

uint64_t Roster::unread_room() const {
  std::vector<uint64_t> rooms;
  rooms.reserve(present_.size());
  for (const auto& [id, node] : present_) rooms.push_back(node.report.unread_room);
  std::ranges::sort(rooms);
  return rooms.at(rooms.size() / 2);
}

HeldBytes Roster::held_outside_jobs(std::optional<RunTag> run) const {
  std::map<std::string, std::vector<uint64_t>> on_nodes;
  size_t nodes = 0;
  for (const auto& [id, node] : present_) {
    if (run && (find(id, *run) == nullptr || !find(id, *run)->is_ready)) continue;
    ++nodes;
    for (const auto& [user, load] : node.report.load.users) on_nodes[user].push_back(load.unread_bytes);
  }
  const size_t holders = std::ranges::count(catalog_->members | std::views::values, false, &Member::draining);
  const size_t replicas = std::llround(catalog_->share_of_streams * static_cast<double>(holders));
  const size_t majority = std::min<size_t>(majority_of(replicas), nodes);
  HeldBytes held;
  for (auto& [user, bytes] : on_nodes) {
    std::ranges::sort(bytes, std::greater());
    if (bytes.size() >= majority) held[user] = bytes[majority - 1];
  }
  return held;
}

std::optional<std::string> Roster::failure_of_majority(RunTag run) const {
  size_t failed = 0;
  for (const NodeId node : present_ | std::views::keys) {
    const RunReport* const report = find(node, run);
    if (report != nullptr && !report->failure.empty() &&
        ++failed >= (makes_do_ ? present_.size() : majority_of(members_.size())))
      return report->failure;
  }
  return std::nullopt;
}

std::map<uint32_t, std::string> Roster::hopeless_streams(RunTag run) const {
  std::map<uint32_t, std::string> hopeless;
  for (const NodeId node : present_ | std::views::keys) {
    const RunReport* const report = find(node, run);
    if (report == nullptr) continue;
    for (const auto& [index, failure] : report->stream_failures) {
      size_t here = 0;
      size_t failing = 0;
      for (const NodeId replica : failure.replicas) {
        const RunReport* const other = find(replica, run);
        here += present_.contains(replica) && !report_of(replica)->is_witness ? 1 : 0;
        failing +=
            other != nullptr && (!other->failure.empty() || other->stream_failures.contains(index)) ? 1 : 0;
      }
      if (failing == here &&
          failing >= majority_of(std::max<size_t>(failure.replicas.size(), kLeastReplicas)))
        hopeless[index] = failure.reason;
    }
  }
  return hopeless;
}

}  // namespace seamgrid
