#include "control/backups.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/random.h"
#include "catalog/record.h"
#include "control/free_ports.h"
#include "control/local_cluster.h"
#include "control/locked_directory.h"
#include "control/saved_catalog.h"

namespace seamgrid {
namespace {

namespace fs = std::filesystem;

struct Backup {
  Path directory;
  Fd lock;  ///< So that no node changes it meanwhile.
  SavedCatalog saved;
};

/// Returns how many segments it has marked. The sign is that of log/storage/copy_marks.h, which earlier
/// releases read too: a segment has changed since it was modified.
size_t mark_segments(const Path& journal) {
  size_t marked = 0;
  std::error_code absent;
  for (const fs::directory_entry& entry : fs::directory_iterator(journal, absent)) {
    if (entry.path().extension() != ".segment") continue;
    const Fd segment = open_file(entry, O_RDONLY);
    struct stat status {};
    if (fstat(segment.get(), &status) != 0) throw_errno("can't examine " + entry.path().string());
    // Earlier by more than the coarsest clock of a file system. The order of the segments' times stays.
    const timespec times[] = {{0, UTIME_OMIT}, {status.st_mtim.tv_sec - 4, status.st_mtim.tv_nsec}};
    if (futimens(segment.get(), times) != 0 || fsync(segment.get()) != 0)
      throw_errno("can't mark " + entry.path().string());
    ++marked;
  }
  return marked;
}

Backup open_backup(const Path& directory) {
  Backup backup{directory, lock_directory(directory)};
  const Path file = directory / "control" / kCatalogFile;
  if (!fs::exists(file))
    throw Error("{} isn't a node's directory, since it lacks {}", directory.string(), file.string());
  try {
    backup.saved = read_record<SavedCatalog>(text_of(read_file(file)));
  } catch (const Error& error) {
    throw Error("{}: {}", file.string(), error.what());
  }
  return backup;
}

/// Throws `Error` unless they are of different nodes of one cluster.
std::map<NodeId, Backup> open_backups(const std::vector<Path>& directories) {
  std::map<NodeId, Backup> backups;
  for (const Path& directory : directories) {
    Backup backup = open_backup(directory);
    const SavedCatalog& saved = backup.saved;
    for (const auto& [id, other] : backups) {
      // The first release saved no identity.
      const uint64_t identity = other.saved.catalog.identity;
      if (other.saved.cluster != saved.cluster ||
          (identity != 0 && saved.catalog.identity != 0 && identity != saved.catalog.identity))
        throw Error("{} and {} are of different clusters", other.directory.string(), directory.string());
      if (id == saved.node)
        throw Error("{} and {} are both of node {}", other.directory.string(), directory.string(), id);
    }
    const NodeId id = saved.node;
    backups.emplace(id, std::move(backup));
  }
  return backups;
}

/// A node on loopback for each member that any backup knows.
ClusterFile stand_ins(const std::map<NodeId, Backup>& backups) {
  std::set<NodeId> ids;
  for (const auto& [node, backup] : backups) {
    ids.insert(node);
    for (const auto& [id, member] : backup.saved.catalog.members) ids.insert(id);
  }
  ClusterFile drill{.name = "drill-" + random_name(), .nodes = free_local_members(ids.size())};
  auto id = ids.begin();
  for (Member& node : drill.nodes) node.id = *id++;
  return drill;
}

SavedCatalog moved_to(const ClusterFile& drill, SavedCatalog saved) {
  saved.cluster = drill.name;
  for (auto& [id, member] : saved.catalog.members) {
    Member stand_in = drill.node(id);
    std::tie(stand_in.draining, stand_in.is_new, stand_in.rack) =
        std::tie(member.draining, member.is_new, member.rack);
    member = stand_in;
  }
  return saved;
}

/// A backup may be protected from writing, and a node must be able to write to the copy.
void copy_as_writable(const Path& from, const Path& to) {
  if (!fs::is_directory(from)) {
    fs::copy_file(from, to);
    return fs::permissions(to, fs::perms::owner_write, fs::perm_options::add);
  }
  make_directories(to);
  for (const Path& part : fs::directory_iterator(from)) copy_as_writable(part, to / part.filename());
}

/// Without etcd's data, which has the original's addresses, and without its credentials.
void copy_node(const Backup& backup, const ClusterFile& drill, const Path& to) {
  make_directories(to / "control");
  fs::permissions(to, fs::perms::owner_all);
  for (const Path& part :
       {Path("journal"), Path("models"), Path("jobs"), Path("control") / kJournalStampFile}) {
    if (fs::exists(backup.directory / part)) copy_as_writable(backup.directory / part, to / part);
  }
  const SavedCatalog saved = moved_to(drill, backup.saved);
  replace_file(to / "control" / kCatalogFile, bytes_of(write_record(saved, saved.catalog.version)), 0600);
  mark_segments(to / "journal");
}

}  // namespace

void mark_as_copy(const Path& data_dir) {
  const Fd lock = lock_directory(data_dir);
  if (mark_segments(data_dir / "journal") == 0)
    throw Error("{} isn't a node's directory, since it has no journal", data_dir.string());
}

void make_drill(const std::vector<Path>& backups, const Path& directory) {
  if (fs::exists(directory)) throw Error("{} exists; a drill needs a new directory", directory.string());
  const std::map<NodeId, Backup> opened = open_backups(backups);
  const LocalCluster local(directory);
  const ClusterFile drill = stand_ins(opened);
  for (const auto& [id, backup] : opened) copy_node(backup, drill, local.data_dir(id));
  write_cluster_file(local.cluster_file(), drill);  // Last, so that half a copy can't be started.
}

}  // namespace seamgrid
