#include "control/data_directory.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "catalog/keys.h"
#include "control/cluster_file.h"

namespace seamgrid {
namespace {

using testing::ElementsAre;

/// What the first release stored for a cluster of one: its file, the node's copy, and etcd's keys.
class Version1Catalog : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::copy(stored_ / "control", node_.path() / "control"); }

  EtcdListing etcd_listing() const {
    const auto dump = nlohmann::json::parse(std::ifstream(stored_ / "etcd.json"));
    EtcdListing listing{.revision = dump["revision"]};
    for (const auto& entry : dump["entries"]) {
      const std::string hex = entry["value"];
      std::string value;
      for (size_t at = 0; at < hex.size(); at += 2) value += char(std::stoi(hex.substr(at, 2), nullptr, 16));
      listing.entries.push_back({entry["key"], value, entry["created"], entry["written"]});
    }
    return listing;
  }

  const Path stored_ = "tests/version1_catalog";
  ClusterFile cluster_ = read_cluster_file(stored_ / "cluster.toml");
  TemporaryDirectory node_;
};

TEST_F(Version1Catalog, OpensWholeAndGainsTheSameIdentitiesFromDiskAndFromEtcd) {
  const Catalog saved = DataDirectory(node_.path(), cluster_, 0).load_catalog();
  EXPECT_EQ(saved.version, kOldestProgram);
  EXPECT_NE(saved.identity, 0);
  EXPECT_EQ(saved.members, cluster_.members());
  EXPECT_EQ(saved.limits_of("ada", {}).streams, 7);
  EXPECT_EQ(saved.deleted_streams, 1);
  ASSERT_EQ(saved.streams.size(), 1);
  EXPECT_EQ(saved.streams.begin()->second.name, "kept");
  EXPECT_NE(saved.streams.begin()->second.token, 0);

  Catalog from_etcd = CatalogKeys(cluster_).read(etcd_listing());
  from_etcd.last_deletion.clear();
  EXPECT_EQ(from_etcd, saved);
}

TEST_F(Version1Catalog, ANodeInTheFileIsAStrangerUntilACurrentCatalogIsSaved) {
  cluster_.nodes.push_back(member_at(4, {"127.0.0.1", 7400}));
  {
    DataDirectory directory(node_.path(), cluster_, 0);
    EXPECT_THAT(directory.strangers(), ElementsAre(4));
    directory.save(directory.record_of(directory.load_catalog()));
  }
  EXPECT_THAT(DataDirectory(node_.path(), cluster_, 0).strangers(), ElementsAre());
}

}  // namespace
}  // namespace seamgrid
