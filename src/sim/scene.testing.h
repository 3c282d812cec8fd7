#pragma once

#include "sim/client.testing.h"
#include "sim/job.testing.h"
#include "sim/story.testing.h"

namespace seamgrid::simulator {

/// What each kind of story has: a cluster, its users, their job, and the waits that judge them.
class Scene {
 public:
  Scene(uint64_t seed, const ClusterOptions& options);
  virtual ~Scene() = default;

  Verdict judge();

 protected:
  /// For a healthy majority to do what it was asked. It is far more than any timeout of the product's.
  static constexpr Duration kProgressLimit = 60s;
  static constexpr Duration kJobLimit = 120s;

  virtual void run() = 0;

  /// Founds the cluster, and starts two clients and two streams.
  void begin();
  bool has_racks() const { return !cluster.file.nodes.front().rack.empty(); }
  std::vector<Stream*> streams_in(Stream::Stage first, Stream::Stage last);
  void open_stream();
  void act_as_user();
  /// Each stream that is to run delivers new rounds, and each that is to close is read to its end and
  /// deleted.
  void await_progress(std::string_view when, const std::set<const Stream*>& excused = {});
  /// Every node becomes whole, and the streams and voters spread.
  void settle();

  Cluster cluster;
  World& world_ = cluster.world;
  std::deque<Client> clients_;
  Job job_;

 private:
  void watch_for_livelock();
  std::string describe_waiting(const std::map<const Stream*, Position>& waiting);
};

}  // namespace seamgrid::simulator
