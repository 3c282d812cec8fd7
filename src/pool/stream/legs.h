#pragma once

// A long window whose rounds come slowly is decoded in legs (grid/window_part.h), so that little is left to
// do after its last round. journal/decisions/legs.md has the gains.

#include "grid/window_part.h"
#include "pool/parcel.h"
#include "pool/planner.h"

namespace seamgrid::pool {

/// Of a leg that isn't the last. Rounds count from the window's start.
struct LegEnds {
  uint32_t own = 0;
  uint32_t scout = 0;
};

/// The legs of one window that have ended so far.
class Legs {
 public:
  bool empty() const { return ends_.empty(); }
  /// Where the next one begins.
  uint32_t end() const { return empty() ? 0 : ends_.back(); }
  /// The furthest end of any that was started, refuted ones and the last included. A retry goes at
  /// least so far, so refutations end.
  uint32_t furthest() const { return furthest_; }

  /// Drops those that a declared length has outdated: it may stretch the segment over rounds whose edges they
  /// didn't keep.
  void fit(const Segment& segment);
  /// The next one, for a parcel of the window's rounds so far, whose input it trims.
  Leg next(const Model& model, Parcel& parcel, std::optional<LegEnds> ends);
  void add(uint32_t end, Outcome outcome);
  /// The next one has refuted its transcript.
  void drop_last();
  /// One has failed, so the window must go whole.
  void give_up();
  bool has_given_up() const { return has_given_up_; }
  /// The outcome of the whole parcel.
  Outcome finish(const Parcel& parcel, Outcome last);

 private:
  std::vector<uint32_t> ends_;
  std::vector<Outcome> outcomes_;  ///< Invariant: as many as `ends_`.
  uint32_t furthest_ = 0;
  bool has_given_up_ = false;
  Round segment_end_ = 0;  ///< Of the shot.
};

/// Says when one stream's legs start, and where they end.
class LegPacer {
 public:
  LegPacer(const Model& model, const WindowSize& window);

  /// `cost` is that of decoding them.
  void on_rounds(Round rounds, Duration cost, Time now);
  /// The latest rounds have completed one.
  void on_window(Time now);
  /// Scouts get as long as the stream's clusters need.
  void on_transcript(bool has_held);

  /// For a window of `rounds`, of which so many have come. Nothing, if it had better wait.
  std::optional<LegEnds> next(const Legs& legs, Round present, Round rounds, uint32_t units, Time now) const;

  /// The same once all have come. Nothing, if the rest is short enough for one leg.
  std::optional<LegEnds> next_of_backlog(const Legs& legs, Round rounds, uint32_t units) const;

 private:
  double rounds_in(Duration cost) const { return to_seconds(cost) / round_seconds_; }
  double full_length(const Legs& legs, uint32_t units) const;

  const double shortest_scout_;
  const double longest_scout_;
  double scout_;
  Round batch_rounds_ = 0;               ///< Of the latest.
  std::optional<Round> closing_rounds_;  ///< Of the batch that completed the last window.
  double round_seconds_ = 0;
  std::optional<Time> since_;  ///< That batch, or the first,
  Round arrived_ = 0;          ///< so many rounds have come.
};

}  // namespace seamgrid::pool
