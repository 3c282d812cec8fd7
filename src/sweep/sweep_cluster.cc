#include "sweep/sweep_cluster.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "sweep/results/leftovers.h"

namespace seamgrid {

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

const StreamService& SweepCluster::connect() {
  if (cluster_file_.empty()) {
    // Whatever a killed sweep left here has been counted up to its last seconds, and isn't worth recovering.
    local_.emplace(local_directory_);
    if (std::filesystem::exists(local_->cluster_file())) local_->down();
    std::filesystem::remove_all(local_directory_);
    local_->up({.nodes = 3, .detached = false});
    cluster_file_ = local_->cluster_file();
  }
  Client* client = &client_.emplace(cluster_file_);
  service_ = {
      std::bind_front(&Client::open_producer, client), std::bind_front(&Client::open_consumer, client),
      std::bind_front(&Client::delete_stream, client), std::bind_front(&Client::server_cpu_seconds, client)};
  return service_;
}

void SweepCluster::collect_leftovers(Tallies& tallies) {
  seamgrid::collect_leftovers(service_, name_, tallies);
  if (!tallies.open_streams.empty()) {
    spdlog::warn("an earlier run left {} streams on the cluster {}; a run there will delete them",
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
  client_.reset();
  if (local_ && std::filesystem::exists(local_->cluster_file())) local_->down();
  local_.reset();
}

}  // namespace seamgrid
