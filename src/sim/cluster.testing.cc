#include "sim/cluster.testing.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "control/etcd/membership_rules.h"

namespace seamgrid::simulator {
namespace {

constexpr Duration kSettleLimit = 150s;

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const World& world) : world_(world), start_(world.now()) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print("{:.4f} {}: {}\n", to_seconds(world_.now() - start_), Process::running_name(),
               message.payload);
  }
  void flush_() override {}

  const World& world_;
  const Time start_;
};

/// Until the result is dropped.
std::shared_ptr<void> take_over_log(const World& world, bool tracing) {
  const auto logger = std::make_shared<spdlog::logger>("simulator", std::make_shared<TraceSink>(world));
  logger->set_level(tracing ? spdlog::level::info : spdlog::level::off);
  const auto restore = [earlier = spdlog::default_logger()](void*) { spdlog::set_default_logger(earlier); };
  spdlog::set_default_logger(logger);
  return {nullptr, restore};
}

}  // namespace

Cluster::Cluster(uint64_t seed, const ClusterOptions& options)
    : options(options),
      world(seed),
      wires(world, options.network),
      etcd_dice(~seed),
      file{.name = "simulated",
           .replicas = options.replicas,
           .jobs_are_thin = options.jobs_are_thin,
           .limits = options.limits},
      ids_([this] { return world.below(UINT64_MAX); }),
      log_(take_over_log(world, options.tracing)) {
  world.tracing = options.tracing;
  for (NodeId id = 0; id < options.nodes; id++) {
    file.nodes.push_back(member(id));
    servers_.emplace_back(*this, id);
  }
  if (options.racks != 0) deal_to_racks(options.racks);
  tick_etcd();
}

Cluster::~Cluster() {
  release_faults();
  for (Server& each : servers_) each.lose_power();
}

void Cluster::tick_etcd() {
  etcd.tick();
  world.after(50ms, [this] { tick_etcd(); });
}

std::vector<NodeId> Cluster::nodes() const {
  std::vector<NodeId> ids;
  std::ranges::transform(file.nodes, std::back_inserter(ids), &Member::id);
  return ids;
}

void Cluster::deal_to_racks(uint32_t racks) {
  for (size_t i = 0; i < file.nodes.size(); i++)
    file.nodes[i].rack = fmt::format("r{}", i * racks / file.nodes.size());
}

void Cluster::found() {
  for (Server& each : servers_) world.after(world.between(0s, 100ms), [&each] { each.start(); });
  await_health();
  identity = servers_.front().status().value().catalog.identity;
}

void Cluster::await(Duration limit, std::string_view what, const std::function<bool()>& done) {
  for (const Time end = world.now() + limit; !done(); world.run_for(100ms)) {
    if (world.now() > end) throw Violation(fmt::format("waited in vain for {}.{}", what, problems()));
  }
}

void Cluster::await_health() {
  await(kSettleLimit, "all nodes to be healthy", [this] {
    return std::ranges::all_of(nodes(), [this](NodeId id) { return problem_of(id).empty(); });
  });
}

std::string Cluster::problem_of(NodeId id) {
  const std::optional<NodeStatus> status = server(id).status();
  if (!status) return "it doesn't answer";
  if (!status->settled) return fmt::format("it isn't settled ({})", status->etcd.problem);
  if (const uint32_t behind = status->report.streams_catching_up; behind != 0) {
    return fmt::format("it is catching up on {} streams, {} in doubt", behind,
                       status->report.streams_in_doubt.size());
  }
  return status->report.trouble;
}

std::string Cluster::problems() {
  std::string text;
  for (const NodeId id : nodes()) {
    if (const std::string problem = problem_of(id); !problem.empty())
      text += fmt::format(" Node {}: {}.", id, problem);
  }
  return text;
}

ClusterStatus Cluster::status() {
  ClusterStatus all;
  std::map<NodeId, std::optional<NodeStatus>> replies;
  for (Server& each : servers_) {
    const std::optional<NodeStatus>& reply = replies[each.id()] = each.status();
    if (reply && reply->catalog.revision > all.catalog.revision) all.catalog = reply->catalog;
  }
  for (const auto& [id, listed] : all.catalog.members) all.nodes[id].reply = std::move(replies[id]);
  return all;
}

Catalog Cluster::change(const CatalogChange& change) {
  const auto changed = std::make_shared<std::optional<Catalog>>();
  const auto on_result = [changed](const CatalogResult& result, Catalog catalog) {
    if (result.outcome == CatalogResult::Outcome::kDone) *changed = std::move(catalog);
  };
  await(kSettleLimit, "a change of the catalog", [&] {
    Server& asked = server(file.nodes[world.below(file.nodes.size())].id);
    if (!*changed && asked.is_up()) asked.control().change({}, change, on_result);
    return changed->has_value();
  });
  return **changed;
}

void Cluster::move_streams(const CatalogChange& cause) {
  await(kSettleLimit, "the streams to move", [&] {
    const Catalog catalog = change(cause);
    return std::ranges::all_of(catalog.streams | std::views::values,
                               [](const StreamRecord& stream) { return stream.moving_to.empty(); });
  });
}

NodeId Cluster::register_machine(const std::string& rack) {
  const NodeId id = servers_.size();
  servers_.emplace_back(*this, id);
  Member listed = member(id);
  listed.rack = rack;
  change(RegisterNode{listed});
  file.nodes.push_back(listed);
  return id;
}

NodeId Cluster::add_machine(std::optional<NodeId> replaces, const std::string& rack) {
  world.count(replaces ? "machine replaced" : "machine added");
  const NodeId id = register_machine(rack);
  server(id).start();
  await(kSettleLimit, "a new node to catch up", [&] { return problem_of(id).empty(); });
  move_streams(AdmitNode{id, replaces});
  if (replaces) remove_machine(*replaces);
  return id;
}

void Cluster::remove_machine(NodeId id) {
  move_streams(DrainNode{id});
  const uint64_t removed_by = change(RemoveNode{id}).revision;
  std::erase_if(file.nodes, [&](const Member& node) { return node.id == id; });
  await(kSettleLimit, "a removed node to leave etcd", [&] {
    const ClusterStatus now = status();
    return now.catalog.revision != 0 && now.has_left_etcd(id, removed_by);
  });
  const sim::EtcdData* newest = nullptr;
  for (const auto& [node, host] : etcd.hosts) {
    if (host.data && (newest == nullptr || host.data->applied > newest->applied)) newest = &*host.data;
  }
  require(std::ranges::count(newest->store.members | std::views::values, etcd_peer_address(member(id)),
                             &EtcdMember::peer_address) == 0,
          "the removal of node {} has returned, and it is still in etcd", id);
  server(id).lose_power();
}

void Cluster::hold(Duration span, std::shared_ptr<void> fault) {
  faults_[++faults_held_] = std::move(fault);
  if (span != Duration::max()) world.after(span, [this, number = faults_held_] { faults_.erase(number); });
}

}  // namespace seamgrid::simulator
