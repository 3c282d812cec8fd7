#include <gtest/gtest.h>

#include "sim/client.testing.h"
#include "sim/grey.testing.h"

namespace seamgrid::simulator {
namespace {

/// A client gives a model to one node, from which the replicas fetch it.
TEST(Opening, NeedsNoNodeThatOnlyTheClientReaches) {
  for (const NodeId node : {0, 1, 2}) {
    Cluster cluster(node, {});
    cluster.found();
    Client client(cluster, kFirstClient);
    cluster.world.run_for(500ms);
    const auto fault = half_cut(cluster, node, {0, 1, 2});
    const Stream& stream = client.open();
    cluster.await(20s, "its first corrections", [&] { return !stream.lags.empty(); });
  }
}

}  // namespace
}  // namespace seamgrid::simulator
