#pragma once

#include <deque>

#include "stripes/parts.h"

namespace seamgrid {

/// Turns the corrections of one set of substreams into the whole stream's. Call `next`. If it has nothing and
/// the set isn't over, give it more of the `awaited` substream.
class StripeMerger {
 public:
  /// `model` must outlive this. `from` starts a segment of the set. Each substream is then read from its
  /// `trim_point` for that, or from any earlier segment.
  StripeMerger(const Model& model, const Striping& striping, const Position& from);

  /// Throws `Error` if two stripes disagree on the edges that cross from one to the other.
  std::optional<CorrectionBatch> next();
  uint32_t awaited() const { return striping_.substream_of(stripe_); }
  /// The next batch of the awaited substream.
  void add(const CorrectionBatch& batch);
  /// The awaited substream is closed, and has no more. So the set ends here.
  void add_end() { has_ended_ = true; }

  /// After the last batch that `next` gave.
  const Position& position() const { return position_; }
  bool is_over() const { return has_ended_ && stub_.empty(); }

 private:
  CorrectionBatch deliver(CorrectionBatch batch);

  const Model& model_;
  const Striping striping_;
  const Round from_;
  Position position_;
  uint64_t stripe_;
  /// By substream. One batch of finite shots may reach into its later stripes.
  std::vector<std::deque<StripePart>> parts_;
  /// From `position_` on, the corrections that hold if no later round comes.
  std::deque<CorrectionBatch> stub_;
  bool has_ended_ = false;
};

}  // namespace seamgrid
