#pragma once

#include "client/client.h"
#include "control/local_cluster.h"
#include "pool/test_stream.testing.h"

namespace seamgrid {

/// Longer than anything should take, on the slowest machine.
constexpr Duration kAges = std::chrono::minutes(2);

/// Real node processes, three by default, which end with the test.
class LiveCluster {
 public:
  /// `configure` may change the cluster file before the nodes start.
  explicit LiveCluster(const std::function<void(ClusterFile&, const Path& directory)>& configure = {});
  ~LiveCluster();

  Path file() const { return cluster_.cluster_file(); }
  Path data_dir(NodeId node) const { return cluster_.data_dir(node); }
  /// Starts the nodes that aren't running.
  void up() const;
  void signal(NodeId node, int number) const;
  /// Returns once it has gone.
  void kill(NodeId node) const;

 private:
  const TemporaryDirectory directory_;
  const LocalCluster cluster_{directory_.path()};
};

/// Throws `Error` if `condition` stays false for ages.
void eventually(const std::function<bool()>& condition);

/// Repeats `call` until it throws `Error`, and gives the message.
std::string eventual_error(const std::function<void()>& call);

/// Shots of every sort on a small surface code.
TestStream mixed_stream(uint64_t seed, uint32_t shots = 10);

/// Offers batches `first` up to `end` of a stream, waiting out refusals.
void append(Producer& producer, const TestStream& stream, size_t first = 0, size_t end = SIZE_MAX);

/// Reads from `from` until it has passed round `until` or the stream's end, and compares every round with the
/// reference decoder's. Returns where it stopped.
Position read_and_check(Consumer& consumer, const TestStream& stream, Position from = {},
                        Round until = UINT64_MAX);

}  // namespace seamgrid
