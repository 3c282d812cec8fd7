#include "model/model.h"

#include <gmock/gmock.h>

#include <functional>

#include "base/error.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"
#include "model/stored_form.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Bytes copy_of(const Model& model) { return {model.bytes().view().begin(), model.bytes().view().end()}; }

/// A head, a body and a tail, each with one detector on the boundary. The first two have an edge in time.
ModelParts chain() {
  const KindArrays last{{{0, 0, 0, Far::kBoundary, 5}}, {0, 1}, {}, {0, 0}, {}, {{0, 0}}, {0}};
  KindArrays linked = last;
  linked.edges.push_back({0, 0, 0, Far::kNextRound, 5});
  linked.first_edge = {0, 2};
  linked.first_partner = {0, 0, 0};
  return {{.folding = {1, 1, 1}, .source_length = 10}, {0, 1, 2}, {}, {linked, linked, last}};
}

TEST(Model, RefusesRoundsThatDoNotFitTogether) {
  EXPECT_NO_THROW(Model{store_model(chain())});
  const auto add_partner = [](KindArrays& kind, Partner partner) {
    kind.partners.push_back(partner);
    kind.first_partner.back()++;
  };
  const std::vector<std::function<void(ModelParts&)>> faults{
      [](ModelParts& parts) { parts.kinds[0].edges[1].to = 1; },
      [](ModelParts& parts) { parts.kinds[2] = parts.kinds[0]; },
      [](ModelParts& parts) { std::swap(parts.kinds[1].edges[0], parts.kinds[1].edges[1]); },
      [](ModelParts& parts) { parts.kinds[1].edges[0].observables = 1; },
      [](ModelParts& parts) { parts.kinds[1].likely_edges = {2}; },
      [&](ModelParts& parts) {
        add_partner(parts.kinds[0], {0, -1, 1});
      },
      [&](ModelParts& parts) {
        add_partner(parts.kinds[1], {1, 1, 1});
      },  // Fits the body, but not the tail.
      [&](ModelParts& parts) {
        add_partner(parts.kinds[1], {0, 0, 5});
      },
      [](ModelParts& parts) { parts.header.source_length = 2; },
      [](ModelParts& parts) {
        parts.header.windowing = {1, 1};
      },
      [](ModelParts& parts) {
        // The body's edge fits the tail, but not the body itself.
        parts.kinds[1].edges[1].to = 1;
        parts.kinds[2].first_edge.push_back(1);
        parts.kinds[2].points.resize(2);
        parts.kinds[2].defect_chances.resize(2);
      },
  };
  for (size_t fault = 0; fault < faults.size(); fault++) {
    ModelParts parts = chain();
    faults[fault](parts);
    EXPECT_THROW(Model{store_model(parts)}, Error) << "fault " << fault;
  }
}

TEST(Model, RefusesEveryTruncationAndAnotherVersion) {
  const Blob bytes = store_model(chain());
  for (size_t size = 0; size < bytes.size(); size++) EXPECT_THROW(Model{bytes.slice(0, size)}, Error);
  ModelParts future = chain();
  future.header.version = 7;
  EXPECT_THAT([&] { Model{store_model(future)}; },
              ThrowsMessage<Error>(AllOf(HasSubstr("version 7"), HasSubstr("version 1"))));
}

TEST(Model, LoadsFromUnalignedBytes) {
  const Model model = compile_model(surface_code_dem(), "test.dem");
  Bytes shifted = copy_of(model);
  shifted.insert(shifted.begin(), 0);
  EXPECT_EQ(Model(Blob(shifted).slice(1, model.bytes().size())).id(), model.id());
}

TEST(Model, TakesOtherWindowsOnlyIfJunctionsCanClose) {
  const Model surface = compile_model(surface_code_dem(), "test.dem");
  EXPECT_EQ(surface.with_windowing({2, 1}).windowing(), (Windowing{2, 1}));
  EXPECT_FALSE(surface.with_windowing({}).allows_length(kEndless));
  const Model toric = compile_model(toric_code_dem(3, 12, 0.01), "test.dem");
  EXPECT_THAT(
      [&] {
        toric.with_windowing({4, 2});
      },
      ThrowsMessage<Error>(HasSubstr("no path to the boundary")));
}

}  // namespace
}  // namespace seamgrid
