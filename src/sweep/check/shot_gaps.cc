#include "sweep/check/shot_gaps.h"

#include <algorithm>

namespace seamgrid {

std::shared_ptr<const GapGraph> SharedGapGraph::kept(const Model& model, Rule rule, Round shot_length,
                                                     GapRoom* room) {
  const std::lock_guard lock(mutex_);
  if (room != nullptr && !claim_) claim_ = room->claim(model.first_detector(shot_length, shot_length));
  if (!graph_ && (room == nullptr || claim_))
    graph_ = std::make_shared<GapGraph>(KernelModel(model), rule, shot_length);
  return graph_;
}

std::shared_ptr<const GapGraph> SharedGapGraph::of(const Model& model, Rule rule, Round shot_length,
                                                   GapRoom* room) {
  if (auto graph = kept(model, rule, shot_length, room)) return graph;
  return std::make_shared<GapGraph>(KernelModel(model), rule, shot_length);
}

ShotGaps::ShotGaps(SharedGapGraph& graph, const SimulatedDevice& device, Rule rule, Round shot_length,
                   const NoiseKey& key, GapRoom* room)
    : graph_(graph),
      device_(device),
      rule_(rule),
      shot_length_(shot_length),
      room_(room),
      key_(key),
      gaps_(device.model.observable_count()) {
  graph.kept(device.model, rule, shot_length, room);  // Before the clock starts.
}

void ShotGaps::rest() {
  if (room_ == nullptr || claim_ || !decoder_) return;
  if (graph_.kept(device_.model, rule_, shot_length_, room_))
    claim_ = room_->claim(device_.model.first_detector(shot_length_, shot_length_));
  if (!claim_) decoder_.reset();
}

Gap ShotGaps::least_gap(const Position& start, std::span<const uint64_t> mistakes) {
  const Round length = shot_length_;
  if (!decoder_) decoder_.emplace(graph_.of(device_.model, rule_, length, room_));
  sampler_.generate(device_, key_, {start, static_cast<uint32_t>(length), length}, sample_);
  predicted_.assign(mistakes.begin(), mistakes.end());
  for (size_t i = 0; i < sample_.observables.size(); ++i)
    predicted_[i % predicted_.size()] ^= sample_.observables[i];
  decoder_->find(sample_.defects, predicted_, gaps_);
  return std::ranges::min(gaps_);
}

}  // namespace seamgrid
