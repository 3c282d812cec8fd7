#pragma once

#include "catalog/catalog.h"

namespace seamgrid {

/// By run, the numbers of some pieces of its devices, in order.
using WantedPieces = std::map<RunTag, std::vector<uint64_t>>;

/// What takes one list of streams to another. All are in the order of their ids.
struct StreamChanges {
  std::vector<StreamId> dropped;  ///< Those that have changed too.
  std::vector<StreamRecord> added;
  SG_FIELDS(dropped, added)

  static StreamChanges between(const std::vector<StreamRecord>& before,
                               const std::vector<StreamRecord>& after);
  std::vector<StreamRecord> applied_to(const std::vector<StreamRecord>& before) const;
};

/// The part of the catalog that a generator needs.
struct JobCatalog {
  std::map<NodeId, Member> members;
  JobRecords jobs;                           ///< Those that haven't ended.
  std::vector<StreamRecord> streams;         ///< The active runs' that are placed on this node.
  std::map<RunTag, uint32_t> stream_counts;  ///< Invariant: its keys are the active runs.
  std::vector<StreamId> orphans;             ///< The streams of runs that have ended.
  struct Share {
    uint32_t weight = 1;
    uint32_t free_streams = 0;
    uint32_t streams = UINT32_MAX;  ///< The limit, like the next.
    uint64_t unread_bytes = UINT64_MAX;
    double cores = 0;
    bool revoked = false;
    uint64_t model_bytes = UINT64_MAX;
    SG_FIELDS(weight, free_streams, streams, unread_bytes, cores, revoked, model_bytes)
  };
  std::map<std::string, Share> users;  ///< Those whom `jobs` name.
  double share_of_streams = 1;         ///< That each node holds.
  SG_FIELDS(members, jobs, streams, stream_counts, orphans, users, share_of_streams)

  bool is_active(RunTag run) const { return stream_counts.contains(run); }
};

}  // namespace seamgrid
