#include "sweep/sweep_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/parallel.h"
#include "sweep/results/leftovers.h"

namespace seamgrid {
namespace {

/// A client has one thread, which copies each round to every replica, and with TLS encrypts each copy.
/// Clients that aren't needed only send smaller messages.
size_t clients_for(const ClusterFile& cluster, const std::vector<PreparedEntry>& entries) {
  constexpr double kDefectsPerSecondEach = 100e6;
  const size_t most = std::clamp<size_t>(usable_cores() / 4, 1, 4);
  const bool all_clocked =
      std::ranges::all_of(entries, [](const auto& each) { return each.entry.rate.has_value(); });
  if (!cluster.credentials.empty() || !all_clocked) return most;
  return static_cast<size_t>(
      std::min<double>(1 + clocked_defects_per_s(entries) / kDefectsPerSecondEach, most));
}

}  // namespace

SweepCluster::SweepCluster(Path cluster_file, const Path& out)
    : cluster_file_(std::move(cluster_file)), local_directory_(out / "sweep-nodes") {
  if (!cluster_file_.empty()) name_ = read_cluster_file(cluster_file_).name;
}

SweepCluster::~SweepCluster() {
  try {
    disconnect();
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

const StreamService& SweepCluster::connect(const std::vector<PreparedEntry>& entries) {
  if (cluster_file_.empty()) {
    // Whatever a killed sweep left here has been counted up to its last seconds, and isn't worth recovering.
    local_.emplace(local_directory_);
    if (std::filesystem::exists(local_->cluster_file())) local_->down();
    std::filesystem::remove_all(local_directory_);
    local_->up({.nodes = 3, .detached = false});
    cluster_file_ = local_->cluster_file();
  }
  const size_t count = clients_for(read_cluster_file(cluster_file_), entries);
  while (clients_.size() < count) {
    clients_.emplace_back(cluster_file_, ClientOptions{.saves_when_dropped = false});
  }
  service_ = {[this](const StreamName& stream, const Model& model, const StreamOptions& options) {
                return client_of(stream).open_producer(stream, model, options);
              },
              [this](const StreamName& stream, std::function<void()> on_readable) {
                return client_of(stream).open_consumer(stream, std::move(on_readable));
              },
              [this](const StreamName& stream) { client_of(stream).delete_stream(stream); },
              [this] { return clients_.front().server_cpu_seconds(); }};
  return service_;
}

Client& SweepCluster::client_of(const StreamName& stream) {
  return clients_[std::hash<std::string>()(stream.name) % clients_.size()];
}

void SweepCluster::collect_leftovers(Tallies& tallies) {
  seamgrid::collect_leftovers(service_, name_, tallies);
  if (!tallies.open_streams.empty()) {
    spdlog::warn(
        "an earlier run may have left {} streams on the cluster {}; their user's next run there deletes them",
        tallies.open_streams.size(), tallies.open_streams[0].cluster);
  }
}

void SweepCluster::try_to_collect_leftovers(Tallies& tallies) {
  try {
    collect_leftovers(tallies);
  } catch (const Error& error) {
    spdlog::debug("streams are left for the next run to delete: {}", error.what());
  }
}

void SweepCluster::discard_files() {
  const bool ours = local_.has_value();
  disconnect();
  if (ours) std::filesystem::remove_all(local_directory_);
}

void SweepCluster::disconnect() {
  clients_.clear();
  if (local_ && std::filesystem::exists(local_->cluster_file())) local_->down();
  local_.reset();
}

}  // namespace seamgrid
