#pragma once

#include "pool/parcel.h"

namespace seamgrid::pool {

/// Cuts one stream's batches into parcels, without looking at their defects.
class ParcelCutter {
 public:
  /// If `from` is a junction, the first parcel is the segment before it, which finds the edges carried in.
  ParcelCutter(const Windowing& windowing, const Position& from);

  /// Call `next` until it gives nothing before feeding again.
  void feed(const RoundBatch& batch);
  /// The next complete segments: as many as fit in `rounds`, and at least one.
  std::optional<Parcel> next(Round rounds);

  /// The segment that `next` waits for.
  struct Awaited {
    Segment segment;
    Round present = 0;  ///< Of its window's rounds.
  };
  /// Nothing if none of its own rounds has come.
  std::optional<Awaited> awaited() const;
  /// Its parcel, as if its window ended with those.
  Parcel preview() const;

 private:
  /// Sets what follows from the parcel's extent and `input_end`.
  void add_input(Parcel& parcel) const;
  void drop_input_before(Round round);

  Windowing windowing_;
  Position from_;
  Position next_;  ///< Starts the first segment that is in no parcel yet.
  Extent latest_;
  std::vector<CodePiece> input_;  ///< Consecutive, from the window of `next_` or earlier.
};

}  // namespace seamgrid::pool
