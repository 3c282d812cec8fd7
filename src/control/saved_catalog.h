#pragma once

#include "catalog/catalog.h"

namespace seamgrid {

/// In a node's `control/`.
constexpr const char* kCatalogFile = "catalog";
constexpr const char* kJournalStampFile = "journal_stamp";

/// The record in `kCatalogFile`.
struct SavedCatalog {
  std::string cluster;
  NodeId node = 0;
  Catalog catalog;
  /// Those that have been members, or in this node's cluster file, besides the present members.
  std::vector<NodeId> known_nodes;
  /// In that run's cluster file, but for ids that have since been used elsewhere.
  std::vector<NodeId> listed;
  /// A checksum of that file's nodes if `DataDirectory::file_has_matched`, or else 0.
  uint64_t matched_file = 0;
  SG_FIELDS(cluster, node, catalog, known_nodes, listed, matched_file)
};

}  // namespace seamgrid
