#pragma once

// The mail between a node's `JobHost` and its own generator. Both are the same program.

#include "catalog/changes.h"
#include "control/catalog_result.h"
#include "job/job_catalog.h"
#include "job/progress_news.h"

namespace seamgrid {

/// What a node tells its generator at its start, in a file.
struct GeneratorSetup {
  std::string cluster;
  std::vector<Member> nodes;
  uint32_t replicas = 0;
  std::string credentials;
  NodeId self = 0;
  uint32_t cores = 0;
  std::string data_dir;
  /// It doesn't lead for so long. One that keeps dying must leave another the time to take over.
  uint32_t lead_after_ms = 0;
  /// It stands in for one that can't run. It only votes, accepts leads and has their counts saved.
  bool is_witness = false;
  Bounds stream_bounds;
  SG_FIELDS(cluster, nodes, replicas, credentials, self, cores, data_dir, lead_after_ms, is_witness,
            stream_bounds)
};

/// It comes at each of the host's steps.
struct HostNews {
  int64_t made_at_ns = 0;  ///< By the machine's monotonic clock.
  uint64_t revision = 0;
  std::optional<JobCatalog> catalog;  ///< In a link's first, and whenever it has changed. It has no streams.
  bool following = false;             ///< The node hears etcd.
  std::vector<RunTag> hopeless;       ///< The runs that need a file which no node has.
  uint64_t unread_room = 0;           ///< The unread bytes that the node's limit and its disk allow.
  /// Since the link's last news. They cross the node's loop, which has no time for all at every change.
  StreamChanges streams;
  bool is_first = false;  ///< Of its link.
  bool can_save_pieces = true;
  std::vector<NodeId> voters;  ///< See `EtcdReport`.
  SG_FIELDS(made_at_ns, revision, catalog, following, hopeless, unread_room, streams, is_first,
            can_save_pieces, voters)
};

/// To the host, what a lead has told, to be saved. To the generator, before a link's first `HostNews`, all
/// that has been saved.
struct SavedProgress {
  RunTag run = 0;
  ProgressNews news;
  SG_FIELDS(run, news)
};

/// A generator that stops sending this is started again.
struct GeneratorPulse {
  std::optional<NodeId> lead;  ///< The one that holds it.
  bool is_slow = false;        ///< See `NodeReport`.
  WantedPieces wanted;
  SG_FIELDS(lead, is_slow, wanted)
};

/// From a lead. It is answered with `ChangeEnd`, unless the link is lost.
struct ChangeOrder {
  uint64_t number = 0;
  CatalogChange change;
  SG_FIELDS(number, change)
};

struct ChangeEnd {
  uint64_t number = 0;
  CatalogResult::Outcome outcome = CatalogResult::Outcome::kDone;
  std::string reason;
  uint64_t revision = 0;  ///< A catalog of this shows the change.
  SG_FIELDS(number, outcome, reason, revision)
};

using FromHost = std::variant<HostNews, SavedProgress, ChangeEnd>;
using ToHost = std::variant<GeneratorPulse, SavedProgress, ChangeOrder, ReplaceReplica>;

}  // namespace seamgrid
