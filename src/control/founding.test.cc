#include "control/founding.h"

#include <gtest/gtest.h>

#include "control/credentials.h"

namespace seamgrid {
namespace {

ClusterFile file_at(const std::string& host, NodeId nodes, const Path& credentials) {
  ClusterFile file{.name = "lab", .credentials = credentials};
  for (NodeId id = 0; id < nodes; ++id) file.nodes.push_back(member_at(id, {host, uint16_t(7400 + 5 * id)}));
  return file;
}

TEST(Founding, AFileWithAnIdNeedsAnOrder) {
  ClusterFile file = file_at("127.0.0.1", 3, {});
  EXPECT_FALSE(needs_order_to_found(file));
  file.id = 0;
  EXPECT_TRUE(needs_order_to_found(file));
  file.id = 7;
  EXPECT_TRUE(needs_order_to_found(file));
}

TEST(Founding, OneOrTwoMachinesNeedAnOrder) {
  const TemporaryDirectory credentials;
  EXPECT_TRUE(needs_order_to_found(file_at("lab.invalid", 1, credentials.path())));
  EXPECT_TRUE(needs_order_to_found(file_at("lab.invalid", 2, credentials.path())));
  EXPECT_FALSE(needs_order_to_found(file_at("lab.invalid", 3, credentials.path())));
}

TEST(Founding, ASmallClusterOnLoopbackNeedsAnOrderOnceItHasGrown) {
  const TemporaryDirectory credentials;
  const ClusterFile file = file_at("127.0.0.1", 1, credentials.path());
  replace_file(CredentialFiles{credentials.path()}.node(0), {});
  EXPECT_FALSE(needs_order_to_found(file));
  replace_file(CredentialFiles{credentials.path()}.node(kMaxNodeId), {});
  EXPECT_TRUE(needs_order_to_found(file));
}

}  // namespace
}  // namespace seamgrid
