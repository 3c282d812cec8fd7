#pragma once

#include "job/streams/share.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {

/// Holds the job's streams with the simulator's producers and consumers, on a real client core.
class SimulatedShare final : public Share {
 public:
  /// `core` must outlive this.
  SimulatedShare(Job& job, Cluster& cluster, ClientCore& core) : job_(job), cluster_(cluster), core_(core) {}

  void serve(NodeId generator, std::function<void()> on_news) override;
  void prepare(const StreamRecord& stream) override;
  void bid(const StreamRecord& stream, std::optional<Time> last_progress) override;
  void pass(uint32_t stream, Blob baton) override;
  void release(uint32_t stream) override;
  Look look() override;

  void start(Time) override {}
  void let_go() override { held_.clear(); }
  void on_progress(const JobProgress& progress) override;
  bool lacks_counts(Time now) const override { return now > heard_at_ + 2s; }
  double least_age(uint32_t, Round) const override { return 0; }
  std::map<uint32_t, std::string> failures() const override { return {}; }
  uint32_t open_streams() const override;

 private:
  struct Held {
    Held(Cluster& cluster, ClientCore& core, Stream& stream, const StreamRecord& record, bool awaits_baton)
        : bid_at(cluster.world.now()),
          consumer(cluster.world, core, stream, record, cluster.options.bug, awaits_baton),
          producer(cluster.world, core, stream, record) {}

    bool is_open() const { return producer.is_open() && consumer.is_open(); }

    const Time bid_at;
    Consumer consumer;
    Producer producer;
    std::unique_ptr<Timer> timer;
    std::optional<Time> opened_at;
    Time all_saved_at = bid_at;
    bool is_released = false;
    std::optional<Time> stopped_at;
  };

  void tend(uint32_t index);
  Spell spell_of(uint32_t index) const;

  Job& job_;
  Cluster& cluster_;
  World& world_ = cluster_.world;
  ClientCore& core_;
  NodeId generator_ = 0;
  Time heard_at_ = world_.now();  ///< When the counts last rose.
  std::function<void()> on_news_;
  std::map<uint32_t, Held> held_;              ///< By index.
  std::map<uint32_t, Duration> bid_timeouts_;  ///< As in `RunShare`.
  Look untold_;
};

}  // namespace seamgrid::simulator
