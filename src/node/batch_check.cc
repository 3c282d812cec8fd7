#include "node/batch_check.h"

#include "base/error.h"
#include "decode/schedule.h"
#include "protocol/readiness.h"

namespace seamgrid {
namespace {

Error no_segment_at(const Position& at) {
  return Error("no segment of the stream starts at round {} (shot {}, its round {})", at.round, at.shot,
               at.round_in_shot);
}

}  // namespace

void check_batch(const Model& model, const std::optional<Extent>& previous, const Extent& next) {
  const bool adjacent = previous && previous->end() == next.first;
  check_follows(model, adjacent ? *previous : Extent{.first = next.first, .shot_length = next.shot_length},
                next);
}

ReadCheck::ReadCheck(const Model& model, const Position& from) : model_(model), from_(from) {
  if (!may_start_segment(model.windowing(), from)) throw no_segment_at(from);
  const Round first = first_needed_round(model.windowing(), from);
  first_needed_ = {first, from.shot, from.round_in_shot - (from.round - first)};
}

bool ReadCheck::wanted(const Extent& extent) {
  if (previous_) {
    check_follows(model_, previous_, extent);
  } else {
    if (extent.end() <= first_needed_) return false;
    check_batch(model_, std::nullopt, extent);
    if (extent.first.round > first_needed_.round ||
        extent.at(first_needed_.round - extent.first.round) != first_needed_) {
      throw no_segment_at(from_);
    }
  }
  if (from_.round_in_shot != 0) check_start(extent);
  previous_ = extent;
  return true;
}

void ReadCheck::check_start(const Extent& extent) const {
  // The segment before `from_` was whole, so its window, which runs a buffer past `from_`, lies in the shot.
  const Round buffer = model_.windowing().buffer;
  if (extent.first.round >= from_.round + buffer) return;
  const bool too_short = extent.shot_length != kEndless && extent.shot_length <= from_.round_in_shot + buffer;
  const bool sealed_before = extent.sealed && extent.first.round + extent.rounds <= from_.round;
  if (extent.first.shot <= from_.shot && (too_short || sealed_before)) throw no_segment_at(from_);
}

}  // namespace seamgrid
