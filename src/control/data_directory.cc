#include "control/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <thread>

#include "base/random.h"
#include "catalog/record.h"
#include "control/free_ports.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr const char* kForeignMark = "foreign";

struct SavedCatalog {
  std::string cluster;
  NodeId node = 0;
  Catalog catalog;
  /// Those that have been members, or in this node's cluster file, besides the present members.
  std::vector<NodeId> known_nodes;
  SG_FIELDS(cluster, node, catalog, known_nodes)
};

Fd lock_directory(const Path& directory) {
  Fd lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  const Time deadline = Clock::now() + kPredecessorTimeout;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (Clock::now() > deadline) throw Error("another node is using {}", directory.string());
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

std::optional<SavedCatalog> read_saved(const Path& path) {
  if (!fs::exists(path)) return std::nullopt;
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
  for (const char* part : {"control", "journal", "models"}) {  // Version 1 left them open to all.
    std::error_code absent;
    fs::permissions(data_dir / part, fs::perms::owner_all, absent);
  }
  if (fs::exists(path_ / kForeignMark)) set_foreign_data_aside();
  std::optional<SavedCatalog> saved = read_saved(path_ / "catalog");
  if (saved && (saved->cluster != cluster.name || saved->node != self)) {
    throw Error(
        "{} belongs to node {} of cluster \"{}\", not to node {} of \"{}\"; give this node its own directory",
        real_data_dir().string(), saved->node, saved->cluster, self, cluster.name);
  }
  std::set<NodeId> known;
  if (saved && saved->catalog.revision != 0) {
    loaded_ = std::move(saved->catalog);
    known.insert(saved->known_nodes.begin(), saved->known_nodes.end());
    if (loaded_.identity == 0) {
      loaded_.identity = derived_identity(loaded_.founding);
      for (auto& [id, stream] : loaded_.streams) stream.token = derived_token(loaded_.identity, stream);
    }
  } else {
    loaded_.members = cluster.members();
  }
  for (const auto& [id, member] : loaded_.members) known.insert(id);
  for (const Member& member : cluster.nodes) {
    if (known.insert(member.id).second) strangers_.insert(member.id);
  }
  known_nodes_.assign(known.begin(), known.end());
}

Path DataDirectory::real_data_dir() const {
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", lock_.get()));
}

std::string DataDirectory::record_of(const Catalog& catalog) const {
  return write_record(std::tie(cluster_, self_, catalog, known_nodes_), catalog.version);
}

void DataDirectory::save(const std::string& record) const {
  replace_file(path_ / "catalog", bytes_of(record));
}

Path DataDirectory::keep_aside(const Catalog& catalog) const {
  const Path name = "catalog.aside-" + random_name();
  replace_file(path_ / name, bytes_of(record_of(catalog)));
  return real_data_dir() / "control" / name;
}

void DataDirectory::mark_foreign() const {
  replace_file(path_ / kForeignMark, bytes_of("aside-" + random_name()));
}

// It may be interrupted, and then runs again.
void DataDirectory::set_foreign_data_aside() const {
  const Path name = Path(text_of(read_file(path_ / kForeignMark))).filename();
  const Path aside = path_ / name;
  const Path node = path_.parent_path();
  make_directories(aside / "control");
  if (fs::exists(node / "models")) {  // They stay too, since the folder may hold files that aren't ours.
    fs::copy(
        node / "models", aside / "models",
        fs::copy_options::create_hard_links | fs::copy_options::skip_existing | fs::copy_options::recursive);
  }
  for (const char* part : {"journal", "control/etcd", "control/catalog"}) {
    if (fs::exists(node / part)) fs::rename(node / part, aside / part);
  }
  for (const Path& changed : {aside / "control", aside, node, path_}) sync_directory(changed);
  fs::remove(path_ / kForeignMark);
  sync_directory(path_);
  spdlog::warn("this directory held the data of another cluster of the same name; that is now in {}",
               (real_data_dir() / "control" / name).string());
}

}  // namespace seamgrid
