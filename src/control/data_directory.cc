#include "control/data_directory.h"

#include "base/log.h"
#include "base/random.h"
#include "catalog/first_release.h"
#include "catalog/record.h"
#include "control/locked_directory.h"
#include "control/own_place.h"
#include "control/saved_catalog.h"

namespace seamgrid {
namespace {

uint64_t digest_of(const std::vector<Member>& nodes) {
  std::map<NodeId, std::string> addresses;
  for (const Member& node : nodes) addresses[node.id] = to_string(node.address());
  return checksum(pack(addresses));
}

std::optional<SavedCatalog> read_saved(const Files& files) {
  if (!files.exists(kCatalogFile)) return std::nullopt;
  const Path path = files.path() / kCatalogFile;
  try {
    return read_record<SavedCatalog>(text_of(files.read(kCatalogFile).view()));
  } catch (const UnreadableFormat& error) {
    throw Error("{}: {}", path.string(), error.what());
  } catch (const Error& error) {
    log_warning("{} is damaged ({}); fetching the catalog afresh", path.string(), error.what());
    return std::nullopt;
  }
}

}  // namespace

DataDirectory::DataDirectory(const Path& data_dir, const ClusterFile& cluster, NodeId self)
    : DataDirectory(std::make_unique<LockedDirectory>(data_dir), cluster, self) {}

DataDirectory::DataDirectory(std::unique_ptr<Files> files, const ClusterFile& cluster, NodeId self)
    : files_(std::move(files)), cluster_(cluster.name), self_(self), listed_(cluster.nodes) {
  std::optional<SavedCatalog> saved = read_saved(*files_);
  if (saved && (saved->cluster != cluster.name || saved->node != self)) {
    throw Error(
        "{} belongs to node {} of cluster \"{}\", not to node {} of \"{}\"; give this node its own directory",
        real_data_dir().string(), saved->node, saved->cluster, self, cluster.name);
  }
  std::set<NodeId> known;
  if (saved && saved->catalog.revision != 0) {
    loaded_ = std::move(saved->catalog);
    known.insert(saved->known_nodes.begin(), saved->known_nodes.end());
    for (const NodeId id : saved->listed) {
      if (loaded_.members.contains(id)) last_listed_.emplace(id, loaded_.members.at(id));
    }
    is_of_first_release_ = loaded_.version == ClusterVersion::k1;
    convert_stored(loaded_);
    *file_has_matched_ = saved->matched_file == digest_of(listed_);
    compare_file_with(loaded_);
  } else {
    loaded_.members = cluster.members();
  }
  for (const auto& [id, member] : loaded_.members) known.insert(id);
  for (const Member& member : cluster.nodes) {
    if (known.insert(member.id).second) strangers_.insert(member.id);
  }
  known_nodes_.assign(known.begin(), known.end());
}

void DataDirectory::compare_file_with(const Catalog& catalog) {
  if (*file_has_matched_ || catalog.revision == 0) return;
  const auto is_member = [&](const Member& node) {
    return catalog.members.contains(node.id) && !is_listed_elsewhere(node, catalog.members);
  };
  *file_has_matched_ = 2 * listed_.size() > catalog.members.size() && std::ranges::all_of(listed_, is_member);
}

std::string DataDirectory::record_of(const Catalog& catalog) const {
  std::vector<NodeId> listed;
  for (const Member& member : listed_) {
    if (!is_listed_elsewhere(member, catalog.members)) listed.push_back(member.id);
  }
  const uint64_t matched_file = file_has_matched() ? digest_of(listed_) : 0;
  return write_record(std::tie(cluster_, self_, catalog, known_nodes_, listed, matched_file),
                      catalog.version);
}

void DataDirectory::save(const std::string& record) const { files_->replace(kCatalogFile, bytes_of(record)); }

Path DataDirectory::keep_aside(const Catalog& catalog) const {
  const std::string name = "catalog.aside-" + random_name();
  files_->replace(name, bytes_of(record_of(catalog)));
  return files_->path() / name;
}

uint64_t DataDirectory::load_journal_stamp() const {
  if (!files_->exists(kJournalStampFile)) return 0;
  try {
    return read_record<uint64_t>(text_of(files_->read(kJournalStampFile).view()));
  } catch (const Error& error) {
    log_warning("{} is damaged ({})", (files_->path() / kJournalStampFile).string(), error.what());
    return 0;
  }
}

void DataDirectory::save_journal_stamp(uint64_t stamp) const {
  files_->replace(kJournalStampFile, bytes_of(write_record(stamp)));
}

void DataDirectory::mark_foreign() const {
  files_->replace(kForeignMark, bytes_of("aside-" + random_name()));
}

}  // namespace seamgrid
