#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/fields.h"
#include "model/model.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// The place of a round in its stream.
struct Position {
  Round round = 0;  ///< Counted over the whole stream.
  uint64_t shot = 0;
  Round round_in_shot = 0;
  SG_FIELDS(round, shot, round_in_shot)
  auto operator<=>(const Position&) const = default;
};

/// Consecutive rounds of a stream. They may span many shots of one length.
struct Extent {
  Position first;
  uint32_t rounds = 0;  ///< May be 0 in a seal.
  /// Of every shot that the extent touches. An endless shot declares its length, once, in the batch with the
  /// first round of its tail or before; the length must then leave room for the whole tail.
  Round shot_length = kEndless;
  /// After these rounds, an unfinished shot ends with an open time boundary.
  bool sealed = false;
  /// A producer that restarts can send the rest of the shot in which these rounds end. So the nodes don't
  /// seal it, however long they wait. It is only advice, and no mark's hash covers it.
  bool resumable = false;
  SG_FIELDS(first, rounds, shot_length, sealed, resumable)
  bool operator==(const Extent&) const = default;

  /// The position `offset` rounds in, ignoring the seal.
  Position at(Round offset) const {
    const Round in_shot = first.round_in_shot + offset;
    if (shot_length == kEndless) return {first.round + offset, first.shot, in_shot};
    return {first.round + offset, first.shot + in_shot / shot_length, in_shot % shot_length};
  }
  /// Where the next extent starts.
  Position end() const {
    const Position next = at(rounds);
    return sealed && next.round_in_shot != 0 ? Position{next.round, next.shot + 1, 0} : next;
  }
};

constexpr uint32_t kMaxBatchRounds = 1 << 16;
constexpr size_t kMaxBatchBytes = size_t{4} << 20;

/// What a producer appends. It is encoded once, and then stored and forwarded as it is.
struct RoundBatch {
  Extent extent;
  Blob defects;  ///< `encode_rounds` of each round's defects.
  SG_FIELDS(extent, defects)
  bool operator==(const RoundBatch&) const = default;
};

/// What a consumer reads: whole segments (decode/schedule.h). Each round's edges are the same whoever
/// computes them; how segments are grouped into batches is not.
struct CorrectionBatch {
  Extent extent;
  /// No correction explains these rounds, or they were malformed. They have no edges, and their shot fails.
  bool failed = false;
  Blob edges;  ///< `encode_rounds` of each round's edges.
  /// The edges of the round before `extent.first` that end in it. Empty at the start of a shot.
  std::vector<EdgeIndex> carried_in;
  /// The position after the last round that these corrections depend on. Lag counts from that round.
  Round depends_until = 0;
  uint64_t defects = 0;
  uint64_t multi_unit_defects = 0;  ///< Of `defects`, those decoded on a grid of several units.
  /// It `failed` because a window is past the decoder's limit. That is an error, and no result.
  bool is_too_large = false;
  SG_FIELDS(extent, failed, edges, carried_in, depends_until, defects, multi_unit_defects, is_too_large)
};

/// What to tell the user of a batch that `is_too_large`.
std::string describe_too_large(const CorrectionBatch& batch);

/// Throws `Error` unless `next` may follow `previous` in a stream of this model. Constant time.
void check_follows(const Model& model, const std::optional<Extent>& previous, const Extent& next);

}  // namespace seamgrid
