#include "model/model.h"

#include <algorithm>
#include <numeric>

#include "base/hash.h"
#include "model/limits.h"

namespace seamgrid {

double expected_defects(const RoundKind& kind) {
  return std::accumulate(kind.defect_chances.begin(), kind.defect_chances.end(), 0.0);
}

Model::Model(Blob bytes) : Model(trusted(std::move(bytes))) { validate(); }

std::string Model::id() const { return content_id(bytes_.view()); }

std::string Model::id_without_rivals() const { return content_id(bytes_.view().first(size_without_rivals_)); }

Model Model::with_former(const Model& former) const {
  Model model = *this;
  const bool differs = !std::ranges::equal(bytes_.view(), former.bytes_.view());
  model.former_ = differs ? std::make_shared<const Model>(former) : nullptr;
  return model;
}

Model Model::along(Round first, std::span<const uint32_t> slots) const {
  Model model = *this;
  model.route_start_ = first;
  model.route_ = slots;
  return model;
}

uint32_t Model::slot_on_route(Round round) const {
  const Round nearest = std::clamp(round, route_start_, route_start_ + route_.size() - 1);
  return route_[nearest - route_start_] + (round - nearest);
}

bool Model::allows_length(Round shot_length) const {
  if (steering_ == Steering::kWeightsAndSlot) return shot_length <= kMaxShotLength;
  if (has_one_length_) return shot_length == source_length_;
  if (shot_length == kEndless) return windowing_.core != 0;
  return shot_length >= folding_.slots() && shot_length <= kMaxShotLength &&
         (shot_length - folding_.slots()) % folding_.period == 0;
}

uint64_t Model::first_detector(Round round, Round shot_length) const {
  const auto [head, period, tail] = folding_;
  if (round <= head) return slot_starts_[round];
  const Round in_tail =
      shot_length != kEndless && round + tail > shot_length ? round + tail - shot_length : 0;
  const Round in_body = round - head - in_tail;
  const uint64_t body_end = slot_starts_[head + period];
  return in_body / period * (body_end - slot_starts_[head]) + slot_starts_[head + in_body % period] +
         (slot_starts_[head + period + in_tail] - body_end);
}

}  // namespace seamgrid
