#include "offline/stream_gaps.h"

#include "base/error.h"

namespace seamgrid {

void StreamGaps::check_model(const Model& model) {
  if (model.steering() != Steering::kNone) throw Error("the stream has soft input, which gives no gaps");
}

std::optional<std::vector<Gap>> StreamGaps::add(const ShotPart& part) {
  const Round length = part.extent.shot_length;
  if (!decoder_ || decoder_->shot_length() != length)
    decoder_.emplace(std::make_shared<GapGraph>(kernel_model_, rule_, length));
  if (part.extent.first.round_in_shot == 0) edges_.clear();
  edges_.add_rounds(part.edges);
  if (edges_.rounds() != length || part.total.failed || part.extent.sealed) return std::nullopt;
  std::vector<Gap> gaps(kernel_model_.model().observable_count());
  decoder_->find_for_correction(edges_, gaps);
  return gaps;
}

}  // namespace seamgrid
