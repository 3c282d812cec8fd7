#include "rounds/batch.h"

#include "base/error.h"

namespace seamgrid {

std::string describe_too_large(const CorrectionBatch& batch) {
  return fmt::format(
      "a window among the {} rounds from round {} is too large to decode at once: use shorter shots or "
      "windows",
      batch.extent.rounds, batch.extent.first.round);
}

void check_follows(const Model& model, const std::optional<Extent>& previous, const Extent& next) {
  const Position start = previous ? previous->end() : Position{};
  if (next.first != start) {
    throw Error(
        "a batch starts at round {} (shot {}, its round {}), but the stream is at round {} (shot {}, its "
        "round {})",
        next.first.round, next.first.shot, next.first.round_in_shot, start.round, start.shot,
        start.round_in_shot);
  }
  if (next.rounds > kMaxBatchRounds || (next.rounds == 0 && !next.sealed)) {
    throw Error("a batch has {} rounds, but must have 1 to {}", next.rounds, kMaxBatchRounds);
  }
  if (!model.allows_length(next.shot_length)) {
    if (next.shot_length == kEndless) {
      throw Error("this model has no repeating rounds that can be windowed, so its shots can't be endless");
    }
    throw Error("this model has no shots of {} rounds; it was made for {}", next.shot_length,
                model.source_length());
  }
  if (start.round_in_shot == 0 || next.shot_length == previous->shot_length) return;
  if (previous->shot_length != kEndless) {
    throw Error("shot {} has {} rounds, and can't change its length; seal it first", start.shot,
                previous->shot_length);
  }
  const Round least = start.round_in_shot + std::max(model.folding().tail, 1U);
  if (next.shot_length < least) {
    throw Error("shot {} can't end after {} rounds: its last rounds need a length of {} or more", start.shot,
                next.shot_length, least);
  }
}

}  // namespace seamgrid
