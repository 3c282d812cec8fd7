#include "sweep/sweep_cluster.h"

#include <algorithm>
#include <regex>

#include "base/error.h"
#include "base/log.h"
#include "base/parallel.h"
#include "client/full_loop.h"
#include "control/administration.h"
#include "control/local_cluster.h"

namespace seamgrid {
namespace {

constexpr uint32_t kOwnNodes = 3;

/// Enough of the client's threads that none is full. More would only send smaller messages.
size_t loops_for(const ClusterFile& cluster, const std::vector<PreparedEntry>& entries) {
  const size_t most = std::clamp<size_t>(usable_cores() / 4, 1, 8);
  const size_t copies = cluster.replicas != 0 ? cluster.replicas : cluster.nodes.size();
  double busy = 0;
  for (const auto& [entry, device, shot_length, point] : entries) {
    if (!entry.rate) return std::min<size_t>(most, 4);
    if (entry.low_latency) continue;
    const StreamPlan plan{entry, device, shot_length, NoiseKey("")};
    busy += entry.count *
            BatchSchedule(plan, Time(), std::nullopt).client_load(copies, !cluster.credentials.empty());
  }
  return static_cast<size_t>(std::min(1 + busy / kFullLoop, static_cast<double>(most)));
}

/// The nodes of killed sweeps died with them. Their tallies are saved up to the last seconds, which aren't
/// worth a recovery.
void remove_local_nodes(const Path& out) {
  const std::regex ours("sweep-nodes(-[0-9a-f]{16})?");
  for (const Path& path : std::vector<Path>(std::filesystem::directory_iterator(out), {})) {
    if (!std::regex_match(path.filename().string(), ours)) continue;
    const LocalCluster cluster(path);
    if (std::filesystem::exists(cluster.cluster_file()) && cluster.pids(0).empty())
      std::filesystem::remove_all(path);
  }
}

}  // namespace

SweepCluster::SweepCluster(Path cluster_file, const OutDirectory& out)
    : cluster_file_(std::move(cluster_file)), out_(out) {
  if (!cluster_file_.empty()) name_ = read_cluster_file(cluster_file_).name;
}

SweepCluster::~SweepCluster() {
  try {
    disconnect();
  } catch (const std::exception& error) {
    log_warning("{}", error.what());
  }
}

const StreamService& SweepCluster::connect(const std::vector<PreparedEntry>& entries, const std::string& tag,
                                           std::function<void()> check_interrupt) {
  if (cluster_file_.empty()) {
    remove_local_nodes(out_.path());
    // With the tag, a sweep that takes over the name of a renamed `out` can't take these nodes for its own.
    local_name_ = "sweep-nodes-" + tag;
    const LocalCluster local(out_.path() / local_name_);
    local.up({.nodes = kOwnNodes, .detached = false});
    cluster_file_ = local.cluster_file();
  }
  const ClusterFile cluster = read_cluster_file(cluster_file_);
  client_.emplace(cluster_file_, ClientOptions{.loops = loops_for(cluster, entries),
                                               .saves_when_dropped = false,
                                               .check_interrupt = std::move(check_interrupt),
                                               .name = tag});
  service_ = {[this](const StreamName& stream, const Model& model, const StreamOptions& options) {
                return client_->open_producer(stream, model, options);
              },
              [this](const StreamName& stream, std::function<void()> on_readable) {
                return client_->open_consumer(stream, std::move(on_readable));
              },
              [this](const StreamName& stream) { client_->delete_stream(stream); },
              [this, nodes = cluster.nodes.size()] {
                ServerCpuMeter::Readings readings = client_->server_cpu_seconds();
                watch(readings.size(), nodes);
                return readings;
              },
              [this] { return survey(); }};
  last_reached_ = Clock::now();
  return service_;
}

ClusterSurvey SweepCluster::survey() const {
  const ClusterStatus status = Administration(cluster_file_).current_status();
  ClusterSurvey survey;
  for (const auto& [id, stream] : status.catalog.streams)
    survey.streams.push_back({stream.user, stream.name});
  for (const auto& [id, node] : status.nodes) {
    if (!node.reply) continue;
    survey.sees_all_users |= node.reply->caller.role != Caller::Role::kUser;
    survey.clients.insert(node.reply->report.clients.begin(), node.reply->report.clients.end());
  }
  return survey;
}

void SweepCluster::watch(size_t answering, size_t nodes) {
  constexpr Duration kBriefSilence = std::chrono::seconds(3);
  const Time now = Clock::now();
  const bool reached = 2 * answering > nodes;
  if (!reached && reachable_ && now < last_reached_ + kBriefSilence) return;
  const Duration since = now - std::exchange(last_reached_, now);
  if (!reached || !reachable_) unreachable_ += since;
  if (std::exchange(reachable_, reached) == reached) return;
  if (reached) return log_info("the cluster answers again");
  log_warning(
      "the cluster of {} is unreachable: {} of its {} nodes answer. Waiting for it; `seamgrid status` says "
      "more",
      cluster_file_.string(), answering, nodes);
}

bool SweepCluster::has_lost_own_nodes() const {
  return !local_name_.empty() &&
         LocalCluster(out_.path() / local_name_).processes().size() < majority_of(kOwnNodes);
}

void SweepCluster::discard_files() {
  const bool ours = name_.empty();  // Even if this run needed no nodes, a killed one may have left some.
  disconnect();
  if (ours) remove_local_nodes(out_.path());
}

void SweepCluster::disconnect() {
  client_.reset();
  if (local_name_.empty()) return;
  const LocalCluster local(out_.path() / std::exchange(local_name_, ""));
  if (std::filesystem::exists(local.cluster_file())) local.down();
}

}  // namespace seamgrid
