#pragma once

#include "job/share.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {

/// Holds the job's streams with the simulator's producers and consumers, on a real client core.
class SimulatedShare final : public Share {
 public:
  /// `core` must outlive this.
  SimulatedShare(Job& job, Cluster& cluster, ClientCore& core) : job_(job), cluster_(cluster), core_(core) {}

  void start(Time) override {}
  void let_go() override { held_.clear(); }
  void on_progress(const JobProgress&) override {}
  bool lacks_counts(Time) const override { return false; }
  void bid(const StreamRecord& stream, Time last_heard) override;

  Round backlog(uint32_t, Round, Time) const override { return 0; }
  double least_age(uint32_t, Round) const override { return 0; }
  std::set<uint32_t> not_wanted(Time now) const override;
  std::map<uint32_t, std::string> failures() const override { return {}; }
  uint32_t open_streams() const override;

 private:
  struct Held {
    Held(World& world, ClientCore& core, Stream& stream, const StreamRecord& record, bool counts_twice)
        : bid_at(world.now()),
          consumer(world, core, stream, record, counts_twice),
          producer(world, core, stream, record) {}

    bool is_open() const { return producer.is_open() && consumer.is_open(); }

    Time bid_at;
    Consumer consumer;
    Producer producer;
    std::unique_ptr<Timer> timer;
  };

  void tend(uint32_t index);

  Job& job_;
  Cluster& cluster_;
  World& world_ = cluster_.world;
  ClientCore& core_;
  std::map<uint32_t, Held> held_;  ///< By index.
};

}  // namespace seamgrid::simulator
