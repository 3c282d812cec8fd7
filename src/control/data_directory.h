#pragma once

#include <atomic>
#include <set>

#include "catalog/catalog.h"
#include "runtime/files.h"

namespace seamgrid {

/// The control plane's part of a node's directory.
class DataDirectory {
 public:
  /// In a `LockedDirectory`. Throws `Error` if the directory is in use, or is another node's.
  DataDirectory(const Path& data_dir, const ClusterFile& cluster, NodeId self);
  DataDirectory(std::unique_ptr<Files> files, const ClusterFile& cluster, NodeId self);

  /// The node's directory, as others can find it.
  Path real_data_dir() const { return files_->path().parent_path(); }

  /// As last saved. If there was none, or it was damaged, it has only the cluster file's members. Call it
  /// once.
  Catalog load_catalog() { return std::move(loaded_); }
  /// Whether that was saved at cluster version 1. Only this shows that a journal without an identity is ours.
  bool is_of_first_release() const { return is_of_first_release_; }
  /// The nodes that the cluster file names, and that were never members as far as this disk knows. They
  /// suggest that it is a copy from before they came.
  const std::set<NodeId>& strangers() const { return strangers_; }
  /// How many nodes were members, or in the cluster file, at any start on this disk.
  size_t known_nodes() const { return known_nodes_.size(); }
  /// The members that the cluster file of the directory's last run had at the same addresses. Earlier
  /// releases saved none.
  const std::map<NodeId, Member>& last_listed() const { return last_listed_; }

  /// Whether the cluster file has ever, as far as this disk knows, listed most of the members and no other
  /// machine. However old it is by now, it was then written for this cluster. Any thread may ask.
  bool file_has_matched() const { return *file_has_matched_; }
  /// For each catalog that the node gets.
  void compare_file_with(const Catalog& catalog);

  /// What `save` takes, for a catalog that was read from etcd since the node started.
  std::string record_of(const Catalog& catalog) const;
  void save(const std::string& record) const;
  /// Saves a catalog where nothing reads or replaces it, and returns where.
  Path keep_aside(const Catalog& catalog) const;
  /// How far the journal had got, as last saved here, or 0. An empty or damaged file says nothing.
  uint64_t load_journal_stamp() const;
  void save_journal_stamp(uint64_t stamp) const;
  /// Has the next start move the catalog, etcd's data and the journal out of the way.
  void mark_foreign() const;

 private:
  std::unique_ptr<Files> files_;
  std::string cluster_;
  NodeId self_;
  Catalog loaded_;
  bool is_of_first_release_ = false;
  std::set<NodeId> strangers_;
  std::vector<NodeId> known_nodes_;  ///< The cluster file's, and all that the disk knew at the start.
  std::vector<Member> listed_;       ///< The cluster file's.
  std::map<NodeId, Member> last_listed_;
  std::unique_ptr<std::atomic<bool>> file_has_matched_ = std::make_unique<std::atomic<bool>>(false);
};

}  // namespace seamgrid
