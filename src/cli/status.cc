#include <fmt/format.h>

#include <thread>

#include "base/error.h"
#include "cli/cluster_verbs.h"
#include "control/local_cluster.h"
#include "control/status_json.h"
#include "control/text_table.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::chrono::milliseconds kPollInterval{250};

bool all_serve(const ClusterStatus& status) {
  return std::ranges::all_of(status.nodes, [&](const auto& node) { return status.healthy(node.first); });
}

/// A node that `up` started can be found on this machine even when it doesn't answer.
void add_local_facts(const Path& cluster_file, Json& nodes) {
  const LocalCluster local(std::filesystem::absolute(cluster_file).parent_path());
  std::optional<std::multimap<NodeId, pid_t>> running;
  for (Json& node : nodes) {
    const NodeId id = node["id"];
    if (!node["pid"].is_null() || !std::filesystem::exists(local.log(id))) continue;
    node["data_dir"] = local.data_dir(id);
    if (!running) running = local.processes();
    if (running->contains(id)) {
      node["pid"] = running->find(id)->second;
    } else {
      node["state"] = "stopped";
    }
  }
}

void print_text(const Json& status, bool has_catalog, bool all) {
  std::vector<std::string> columns{
      "id",         "state",        "address",       "version",         "pid",
      "etcd_voter", "safe_to_stop", "journal_bytes", "free_disk_bytes", "disk_bytes_a_day"};
  const auto has_rack = [](const Json& node) { return !node["rack"].is_null(); };
  if (std::any_of(status["nodes"].begin(), status["nodes"].end(), has_rack))
    columns.insert(columns.begin() + 3, "rack");
  const auto has_certificate = [](const Json& node) { return !node["certificate_expires"].is_null(); };
  if (std::any_of(status["nodes"].begin(), status["nodes"].end(), has_certificate))
    columns.emplace_back("certificate_expires");
  const auto is_slow = [](const Json& node) { return node["slow"].get<bool>(); };
  if (std::any_of(status["nodes"].begin(), status["nodes"].end(), is_slow)) columns.emplace_back("slow");
  columns.emplace_back("problem");
  const Json nodes = all ? status["nodes"] : notable_nodes(status["nodes"]);
  fmt::print("Cluster {}. {}\n", status["cluster"].get<std::string>(), status["promise"].get<std::string>());
  if (has_catalog) {
    fmt::print("Streams: {}. Rounds acknowledged: {}. Jobs queued: {}, failed: {}.\n",
               status["streams"].size(), status["acknowledged"].get<uint64_t>(),
               status["job_counts"]["queued"].dump(), status["job_counts"]["failed"].dump());
  }
  fmt::print("\n{}", text_table(nodes, columns));
  if (const size_t others = status["nodes"].size() - nodes.size(); others != 0)
    fmt::print("The other {} nodes serve, and are safe to stop. --all lists them.\n", others);
  Json running = Json::array();
  for (const Json& job : job_rows(status["jobs"])) {
    if (job["state"] == "running") running.push_back(job);
  }
  if (!running.empty()) {
    fmt::print("\nRunning jobs:\n{}",
               text_table(running, {"id", "user", "name", "seconds", "seconds_left", "backlog", "lag_ms",
                                    "cores_wanted", "cores_used", "core_seconds", "reason"}));
  }
  if (status["users"].empty()) return;
  fmt::print("\n{}",
             text_table(status["users"], {"name", "streams", "backlog", "unread_bytes", "lag_ms", "refusals",
                                          "cores", "weight", "core_seconds", "queued_jobs", "failed_jobs"}));
}

Command::Action configure(CLI::App& app) {
  struct Options {
    std::string cluster_file;
    bool json = false;
    bool all = false;
    double timeout_s = 3;  // Connecting can take two round trips, and a second more if a packet is lost.
    double wait_s = 0;
  };
  const auto options = std::make_shared<Options>();
  add_cluster_flag(app, options->cluster_file);
  app.add_flag("--json", options->json, "Print JSON, with every stream");
  app.add_flag("--all", options->all, "List every node of a large cluster, not just the notable ones");
  app.add_option("--timeout_s", options->timeout_s, "How long each node has to answer")
      ->capture_default_str()
      ->check(CLI::Range(0.01, 600.0));
  app.add_option("--wait_s", options->wait_s, "First wait up to this long for every node to serve, or fail")
      ->check(CLI::Range(0.01, 1e6));
  app.footer(
      "Exits with status 1 if no node answers.\n\nExamples:\n"
      "  seamgrid status --cluster cluster/cluster.toml\n"
      "  seamgrid status --cluster cluster/cluster.toml --json | jq '.nodes[].safe_to_stop'");
  return [options] {
    const ClusterFile cluster = read_cluster_file(options->cluster_file);
    const ControlClient client(cluster, client_identity(cluster));
    const Time deadline = Clock::now() + from_seconds(options->wait_s);
    ClusterStatus status;
    while (!all_serve(status = gather_status(cluster, client, from_seconds(options->timeout_s),
                                             CatalogCopies::kNewest)) &&
           Clock::now() < deadline)
      std::this_thread::sleep_for(kPollInterval);
    Json json = status_json(cluster, status);
    add_local_facts(options->cluster_file, json["nodes"]);
    if (options->json) {
      fmt::print("{}", json_text(json));
    } else {
      print_text(json, status.catalog.revision != 0, options->all);
    }
    status.check_any_answers();
    if (options->wait_s != 0 && !all_serve(status))
      throw Error("some nodes don't serve after {} s", options->wait_s);
    return 0;
  };
}

const Command kStatus("status", "Show a cluster's nodes, users and backlog", configure);

}  // namespace
}  // namespace seamgrid
