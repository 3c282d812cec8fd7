#pragma once

#include "base/pack.h"
#include "client/client.h"
#include "sweep/check/shot_span.h"
#include "sweep/check/tally.h"

namespace seamgrid {

/// What a stream has counted so far.
struct StreamCount : Tally {
  /// Where some of the shots with logical errors start. The first is that of error number `first_failed`.
  std::vector<Position> failed_shots;
  uint64_t first_failed = 0;
  std::vector<ShotSpan> spans;  ///< Where its last shots lie, so that other errors' shots can be found again.
  SG_FIELDS(shots, errors, discards, seconds, observable_errors, failed_shots, first_failed, by_gap, spans)

  // Bytes in a cursor.
  static constexpr size_t kPackedPosition = 20;
  static constexpr size_t kPackedBin = 19;
  static constexpr size_t kPackedSpan = 29;
  static constexpr size_t kFree = kMaxStripedCursorState - 100 - 9 * kMaxCountedObservables;
  static_assert(kFree > kPackedBin * kGapBins);
  /// A cursor has room for at least so many of the last `spans`.
  static constexpr size_t kSpansInCursor = (kFree - kPackedBin * kGapBins) / kPackedSpan;

  static StreamCount in(const Cursor& cursor) {
    return cursor.state.empty() ? StreamCount{} : unpack<StreamCount>(cursor.state);
  }

  /// It holds the latest failed shots that fit, since the earlier ones are likelier to have been saved.
  Cursor cursor_at(const Position& position) const {
    const size_t free = kFree - kPackedBin * by_gap.size();
    const std::span last = std::span(spans).last(std::min(spans.size(), free / kPackedSpan));
    const size_t room = (free - kPackedSpan * last.size()) / kPackedPosition;
    const size_t dropped = failed_shots.size() - std::min(failed_shots.size(), room);
    const std::span kept = std::span(failed_shots).subspan(dropped);
    return {
        position,
        pack(StreamCount{
            Tally(*this), {kept.begin(), kept.end()}, first_failed + dropped, {last.begin(), last.end()}})};
  }
};

}  // namespace seamgrid
