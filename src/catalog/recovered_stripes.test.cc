#include "catalog/recovered_stripes.h"

#include <gmock/gmock.h>

#include "catalog/stripe_sets.h"

namespace seamgrid {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr uint64_t kHeadToken = 77;

Catalog with_head() {
  return {.streams = {{1, {.id = 1, .user = "ada", .name = "s", .token = kHeadToken, .substreams = 2}}}};
}

/// Its records' ids are `id` and the next.
void add_set(Catalog& catalog, uint64_t number, uint64_t id, uint64_t previous, uint32_t records = 2) {
  for (uint32_t index = 0; index < records; ++index) {
    const SubstreamPlace place{"s",      kHeadToken, number,           index, id, previous,
                               previous, false,      {.substreams = 2}};
    catalog.streams[id + index] = {
        .id = id + index, .user = "ada", .name = substream_name(place), .token = id + index, .place = place};
  }
}

/// By stream, the set's id of each of its substreams.
std::map<std::string, std::vector<uint64_t>> mended(Catalog merged, const Catalog& newest) {
  merged.revision = 1000;
  RebuiltCatalog rebuilt{merged};
  mend_striped_streams(rebuilt, newest);
  const IndexedCatalog catalog(rebuilt.catalog);
  std::map<std::string, std::vector<uint64_t>> found;
  for (const auto& [id, head] : catalog->streams) {
    if (head.substreams == 0) continue;
    for (const StripeSet& set : sets_of(catalog, head)) {
      for (const StreamRecord& substream : set) {
        EXPECT_EQ(substream.place->head_name, head.name);
        found[head.name].push_back(substream.place->set_id);
      }
    }
  }
  return found;
}

TEST(RecoveredStripes, TheOtherHistoryBecomesAStreamOfItsOwn) {
  Catalog newest = with_head();
  add_set(newest, 1, 20, 10);
  Catalog merged = newest;
  add_set(merged, 0, 10, 0);
  add_set(merged, 1, 30, 10);
  add_set(merged, 2, 40, 30);
  EXPECT_THAT(mended(merged, newest), ElementsAre(Pair("recovered-999", ElementsAre(30, 30, 40, 40)),
                                                  Pair("s", ElementsAre(10, 10, 20, 20))));
}

TEST(RecoveredStripes, ASetThatOnlyOneJournalHadGetsItsHeadAndItsOtherSubstreams) {
  Catalog merged;
  add_set(merged, 3, 10, 5, /*records=*/1);
  EXPECT_THAT(mended(merged, {}), ElementsAre(Pair("s", ElementsAre(10, 10))));
}

}  // namespace
}  // namespace seamgrid
