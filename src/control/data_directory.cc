#include "control/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <thread>

#include "control/free_ports.h"
#include "control/record.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

struct SavedCatalog {
  std::string cluster;
  NodeId node = 0;
  Catalog catalog;
  SG_FIELDS(cluster, node, catalog)
};

Fd lock_directory(const Path& directory) {
  Fd lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  const Time deadline = Clock::now() + kPredecessorPatience;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (Clock::now() > deadline) throw Error("another node is using {}", directory.string());
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

std::optional<SavedCatalog> read_saved(const Path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    return read_record<SavedCatalog>(text_of(read_file(path)));
  } catch (const UnreadableFormat& error) {
    throw Error("{}: {}", path.string(), error.what());
  } catch (const Error& error) {
    spdlog::warn("{} is damaged ({}); fetching the catalog afresh", path.string(), error.what());
    return std::nullopt;
  }
}

}  // namespace

DataDirectory::DataDirectory(const Path& data_dir, const ClusterFile& cluster, NodeId self)
    : path_(data_dir / "control"), cluster_(cluster.name), self_(self) {
  make_directories(path_);
  lock_ = lock_directory(data_dir);
  const std::optional<SavedCatalog> saved = read_saved(path_ / "catalog");
  if (saved && (saved->cluster != cluster.name || saved->node != self)) {
    throw Error(
        "{} belongs to node {} of cluster \"{}\", not to node {} of \"{}\"; give this node its own directory",
        real_data_dir().string(), saved->node, saved->cluster, self, cluster.name);
  }
  if (saved && saved->catalog.revision != 0) {
    saved_ = saved->catalog;
    if (saved_.identity == 0) {
      saved_.identity = derived_identity(saved_.founding);
      for (auto& [id, stream] : saved_.streams) stream.token = derived_token(saved_.identity, stream);
    }
  } else {
    saved_.members = cluster.members();
  }
}

Path DataDirectory::real_data_dir() const {
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", lock_.get()));
}

void DataDirectory::save(const Catalog& catalog) const {
  replace_file(path_ / "catalog", bytes_of(write_record(SavedCatalog{cluster_, self_, catalog})));
}

}  // namespace seamgrid
