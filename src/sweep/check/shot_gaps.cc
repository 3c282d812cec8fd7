#include "sweep/check/shot_gaps.h"

#include <algorithm>

namespace seamgrid {

std::shared_ptr<const GapGraph> SharedGapGraph::of(const Model& model, Rule rule, Round shot_length) {
  std::call_once(built_, [&] { graph_ = std::make_shared<GapGraph>(KernelModel(model), rule, shot_length); });
  return graph_;
}

Gap ShotGaps::least_gap(const Position& start, std::span<const uint64_t> mistakes) {
  const Round length = decoder_.shot_length();
  generator_.generate(device_, key_, {start, static_cast<uint32_t>(length), length}, sample_);
  predicted_.assign(mistakes.begin(), mistakes.end());
  for (size_t i = 0; i < sample_.observables.size(); ++i)
    predicted_[i % predicted_.size()] ^= sample_.observables[i];
  decoder_.find(sample_.defects, predicted_, gaps_);
  return std::ranges::min(gaps_);
}

}  // namespace seamgrid
