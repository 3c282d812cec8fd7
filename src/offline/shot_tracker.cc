#include "offline/shot_tracker.h"

#include <algorithm>

#include "base/error.h"
#include "decode/syndrome_check.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace {

void check_edges(const Model& model, const Extent& extent, RoundsView edges) {
  for (size_t round = 0; round < edges.rounds(); round++) {
    const RoundKind& kind = model.kind(extent.first.round_in_shot + round, extent.shot_length);
    if (!edges[round].empty() && edges[round].back() >= kind.edges.size()) {
      throw Error("the correction of round {} names an edge that the model lacks",
                  extent.first.round + round);
    }
  }
}

}  // namespace

ShotTracker::ShotTracker(Model model, ShotTotal total) : model_(std::move(model)), total_(std::move(total)) {
  if (model_.steering() == Steering::kWeightsAndSlot)
    throw Error(
        "the stream is a program's, and only that knows its observables: open it with `open_program`");
  total_.observables.resize(model_.observables(0).size());
}

void ShotTracker::add(const CorrectionBatch& batch, const std::function<void(const ShotPart&)>& on_part) {
  if (batch.is_too_large) throw Error("{}", describe_too_large(batch));
  const Extent& whole = batch.extent;
  edges_.clear();
  if (batch.failed) {
    edges_.starts.resize(whole.rounds + 1);
  } else {
    decode_rounds(batch.edges.view(), 0, whole.rounds, edges_);
  }
  uint32_t done = 0;
  do {
    Extent extent{.first = whole.at(done), .rounds = whole.rounds - done, .shot_length = whole.shot_length};
    const Round in_shot = extent.first.round_in_shot;
    if (whole.shot_length != kEndless)
      extent.rounds = std::min<Round>(extent.rounds, whole.shot_length - in_shot);
    const RoundsView edges = RoundsView(edges_).slice(done, extent.rounds);
    done += extent.rounds;
    extent.sealed = whole.sealed && done == whole.rounds && extent.end().round_in_shot != 0;
    if (extent.rounds == 0 && !extent.sealed) return;

    if (in_shot == 0) {
      std::ranges::fill(total_.observables, 0);
      total_.failed = false;
    }
    total_.failed |= batch.failed;
    check_edges(model_, extent, edges);
    flip_observables(model_, extent.shot_length, in_shot, edges, total_.observables);
    on_part({extent, edges, total_});
  } while (done < whole.rounds);
}

}  // namespace seamgrid
