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
  const KindArrays last{.edges = {{0, 0, 0, Far::kBoundary, 5, Part::kSecond}},
                        .points = {{0, 0}},
                        .defect_chances = {0},
                        .detector_of = {0},
                        .vertex_of = {0},
                        .part_starts = {0, 0, 0, 1},
                        .layers = {0},
                        .vertex_edges = {0, 1},
                        .guided_weights = {{5, 5, 5, 5}},
                        .first_backer = {0, 0}};
  KindArrays linked = last;
  linked.edges.push_back({0, 0, 0, Far::kNextRound, 5, Part::kSecond});
  linked.vertex_edges = {0, 2};
  linked.guided_weights.push_back({5, 5, 5, 5});
  linked.first_backer = {0, 0, 0};
  return {.header = {.folding = {1, 1, 1}, .source_length = 10},
          .traits = {.parts = {.present = bit_of(Part::kSecond)}, .backer_reach = 1},
          .slot_kinds = {0, 1, 2},
          .kinds = {linked, linked, last}};
}

TEST(Model, RefusesRoundsThatDoNotFitTogether) {
  const auto add_backer = [](KindArrays& kind, Backer backer) {
    kind.backers.push_back(backer);
    kind.first_backer.back()++;
  };
  ModelParts sound = chain();
  add_backer(sound.kinds[1], {0, 1, 3});
  EXPECT_NO_THROW(Model{store_model(sound)});
  const std::vector<std::function<void(ModelParts&)>> faults{
      [](ModelParts& parts) { parts.kinds[0].edges[1].to = 1; },
      [](ModelParts& parts) { parts.kinds[2] = parts.kinds[0]; },
      [](ModelParts& parts) { std::swap(parts.kinds[1].edges[0], parts.kinds[1].edges[1]); },
      [](ModelParts& parts) { parts.kinds[1].edges[0].observables = 1; },
      [](ModelParts& parts) { parts.kinds[1].edges[0].weight = 0; },
      [](ModelParts& parts) { parts.kinds[1].guided_weights[0][2] = kMaxWeight + 1; },
      [](ModelParts& parts) { parts.kinds[1].likely_edges = {2}; },
      [](ModelParts& parts) { parts.kinds[1].vertex_of = {1}; },
      [](ModelParts& parts) { parts.traits.parts.present = 0; },
      [](ModelParts& parts) {
        // The tail's detector is in another part than the body's edge to it.
        parts.kinds[2].part_starts = {0, 0, 1, 1};
        parts.kinds[2].edges[0].part = Part::kFirst;
        parts.traits.parts.present |= bit_of(Part::kFirst);
      },
      [&](ModelParts& parts) {
        add_backer(parts.kinds[0], {0, -1, 3});
      },
      // It fits the body, but not the tail.
      [&](ModelParts& parts) {
        add_backer(parts.kinds[1], {1, 1, 3});
      },
      [&](ModelParts& parts) {
        add_backer(parts.kinds[1], {0, 0, 1});
      },
      [&](ModelParts& parts) {
        add_backer(parts.kinds[2], {0, -2, 3});
      },
      [&](ModelParts& parts) {
        // It fits the body of a long shot, but is the tail's in the shortest.
        add_backer(parts.kinds[0], {1, 2, 3});
        parts.traits.backer_reach = 2;
      },
      [](ModelParts& parts) { parts.header.source_length = 2; },
      [](ModelParts& parts) {
        parts.header.windowing = {1, 1};
      },
      [](ModelParts& parts) {
        // The body's edge fits the tail, but not the body itself.
        parts.kinds[1].edges[1].to = 1;
        KindArrays& tail = parts.kinds[2];
        tail.detector_of = tail.vertex_of = {0, 1};
        tail.part_starts.back() = 2;
        tail.vertex_edges.push_back(1);
        tail.layers.resize(2);
        tail.points.resize(2);
        tail.defect_chances.resize(2);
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
  future.header.version = 9;
  EXPECT_THAT([&] { Model{store_model(future)}; },
              ThrowsMessage<Error>(AllOf(HasSubstr("version 9"), HasSubstr("versions 1 to 8"))));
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
