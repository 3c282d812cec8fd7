#pragma once

#include "job/generator_links.h"
#include "job/placement/takeover.h"

namespace seamgrid {

/// Runs a generator's `Takeover` on its loop. It speaks to its like under `Topic::kStreams`.
class StreamTaker {
 public:
  /// `replicas` is as in the cluster file.
  StreamTaker(NodeId self, uint32_t replicas, Loop& loop, GeneratorLinks& links);

  /// `ready` are the runs whose streams it may take. Call it when either changes, and before a share goes.
  void follow(std::shared_ptr<const JobCatalog> catalog, std::map<RunTag, Share*> ready);
  /// See `Vitals::forgone`.
  void forgo(std::vector<RunTag> runs) { takeover_.forgo(std::move(runs)); }
  void set_follows_catalog(bool follows) { takeover_.set_follows_catalog(follows); }
  /// From its own node.
  void on_news(const NodeNews& news);

  /// Whether work is being kept away from this machine.
  bool is_slow() const { return takeover_.is_slow(); }

 private:
  struct Replica {
    RunTag run = 0;
    Round committed = 0;
    bool is_done = false;
    Time used_at;
    bool is_cold = false;
  };

  void tell(StreamId stream, const Replica& replica, Time now);
  void tick();

  const NodeId self_;
  const uint32_t cell_size_;
  Loop& loop_;
  GeneratorLinks& links_;
  std::shared_ptr<const JobCatalog> catalog_ = std::make_shared<const JobCatalog>();
  std::map<RunTag, Share*> ready_;
  std::unordered_map<StreamId, Replica>
      replicas_;  ///< A stream's news may come before the catalog that has it.
  Takeover takeover_;
  const std::unique_ptr<Timer> timer_;
  const std::unique_ptr<Timer> hurry_;
  const std::shared_ptr<Takeover*> alive_ = std::make_shared<Takeover*>(&takeover_);
};

}  // namespace seamgrid
