#include "control/own_place.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace seamgrid {
namespace {

ClusterFile file_of(const std::vector<NodeId>& ids) {
  ClusterFile file{.name = "lab"};
  for (const NodeId id : ids) file.nodes.push_back(member_at(id, {"127.0.0.1", uint16_t(7400 + 5 * id)}));
  return file;
}

Catalog catalog_of(const std::vector<NodeId>& ids) {
  return {.revision = 1, .members = file_of(ids).members(), .identity = 1, .version = kProgramVersion};
}

class OwnPlace : public testing::Test {
 protected:
  /// One run of node 1, which gets these catalogs in turn. Whether it then serves its callers.
  bool serves_after(const ClusterFile& file, const std::vector<Catalog>& catalogs) {
    DataDirectory directory(node_.path(), file, 1);
    for (const Catalog& catalog : catalogs) directory.compare_file_with(catalog);
    directory.save(directory.record_of(catalogs.back()));
    try {
      check_is_files_cluster(catalogs.back(), file, directory);
      return true;
    } catch (const Unavailable&) {
      return false;
    }
  }

  const TemporaryDirectory node_;
};

TEST_F(OwnPlace, AFileThatOnceMatchedIsNoDrills) {
  const ClusterFile file = file_of({0, 1, 2, 9});
  const Catalog present = catalog_of({1, 2, 4, 5});
  EXPECT_FALSE(serves_after(file, {present}));
  EXPECT_TRUE(serves_after(file, {catalog_of({0, 1, 2, 9}), present}));
  EXPECT_TRUE(serves_after(file, {present})) << "a restart forgot it";
  EXPECT_FALSE(serves_after(file_of({1, 7, 8}), {present})) << "another file inherited it";
}

TEST_F(OwnPlace, AnAwaitedMachineExcusesNoDrillsFile) {
  const std::vector<Catalog> history{catalog_of({0, 1, 2, 9}), catalog_of({0, 1, 2})};
  EXPECT_FALSE(serves_after(file_of({1, 9}), history));
  EXPECT_FALSE(serves_after(file_of({1, 8, 9}), history));
}

}  // namespace
}  // namespace seamgrid
