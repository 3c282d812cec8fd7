#pragma once

#include "job/job_report.h"
#include "job/range_dealer.h"
#include "job/stream_taker.h"
#include "sim/share.testing.h"

namespace seamgrid::simulator {

/// A stand-in for one node's generator, on that node's loop. See `Job`.
class Generator {
 public:
  Generator(Job& job, Cluster& cluster, Server& server);
  Generator(const Generator&) = delete;
  Generator& operator=(const Generator&) = delete;

 private:
  struct Lead {
    RangeDealer dealer;
    RunCounts counts;
    std::map<NodeId, Time> accepted_at;
    Time next_visit;
    bool is_changing = false;  ///< The catalog.
  };
  struct Visit {
    std::optional<NodeId> lead;  ///< Nothing if it only asks about the streams.
    JobProgress progress;
    std::vector<RangeLease> leases;
  };
  struct Reply {
    std::vector<StreamSighting> streams;
    bool has_generator = false;
    bool accepted = false;
    JobProgress progress;
    std::vector<RangeResult> results;
  };

  void step();
  /// Over the network, which may lose either message.
  void ask(NodeId node, Visit visit, std::function<void(const Reply&)> on_reply);
  Reply answer(const Visit& visit);
  /// It runs nothing once this is destroyed.
  template <class... Args>
  std::function<void(Args...)> guarded(std::function<void(Args...)> task);

  void take_streams(const Catalog& catalog);
  void decode(const RangeLease& lease);

  void lead(const Catalog& catalog, const JobRecord& job);
  void visit(NodeId node, bool deals);
  void advance(const Catalog& catalog, const JobRecord& job);
  void change(
      const CatalogChange& change, const std::function<void()>& then = [] {});

  Job& job_;
  Cluster& cluster_;
  World& world_ = cluster_.world;
  Server& server_;
  const NodeId self_ = server_.id();
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
  const std::unique_ptr<Network> network_;
  std::optional<ClientCore> core_;
  const std::unique_ptr<Timer> timer_;

  std::optional<SimulatedShare> share_;
  std::optional<GeneratorLinks> links_;
  std::optional<StreamTaker> taker_;
  Time decoding_until_;
  std::vector<RangeResult> results_;
  JobProgress saved_;  ///< As leads have told it.
  NodeId best_lead_ = 0;
  Time lead_seen_at_;
  Time free_since_ = world_.now();  ///< It has followed the catalog, with no better lead, from then on.
  std::shared_ptr<Lead> lead_;
};

}  // namespace seamgrid::simulator
