#pragma once

#include "pool/job.h"

namespace seamgrid::pool {

/// Cuts one stream's batches into jobs, without looking at their defects.
class JobCutter {
 public:
  /// If `from` is a junction, the first job is the segment before it, which finds the edges carried in.
  JobCutter(const Windowing& windowing, const Position& from);

  /// Call `next` until it gives nothing before feeding again.
  void feed(const RoundBatch& batch);
  /// The next complete segments: as many as fit in `rounds`, and at least one.
  std::optional<Job> next(Round rounds);

  /// The segment that `next` waits for.
  struct Awaited {
    Segment segment;
    Round present = 0;  ///< Of its window's rounds.
  };
  /// Nothing if none of its own rounds has come.
  std::optional<Awaited> awaited() const;
  /// Its job, as if its window ended with those.
  Job preview() const;

 private:
  /// Sets what follows from the job's extent and `input_end`.
  void add_input(Job& job) const;
  void drop_input_before(Round round);

  Windowing windowing_;
  Position from_;
  Position next_;  ///< Starts the first segment that is in no job yet.
  Extent latest_;
  std::vector<CodePiece> input_;  ///< Consecutive, from the window of `next_` or earlier.
};

}  // namespace seamgrid::pool
