#pragma once

#include <functional>

#include "offline/batch_cutter.h"
#include "rounds/samples/splitter.h"

namespace seamgrid {

/// Turns detection events, in pieces of any size, into a stream's batches. It keeps no place of its own: each
/// call is told how the stream ends, and returns what follows. So a call that fails changes nothing.
///
/// Events are a byte each, 0 or 1. Every call throws `Error` if they don't fit the shot.
class EventCutter {
 public:
  /// The stream's last batch, if it has any.
  using Last = std::optional<Extent>;
  /// Gives the packed bits of a row of shots. They last until its next call.
  using Rows = std::function<ByteView(size_t row)>;

  struct Cut {
    std::deque<RoundBatch> batches;
    /// The events after those, which can't be sent yet: part of a round, or what may be an endless shot's
    /// tail.
    Bytes held;
  };

  /// `shot_length` is that of the shots that start from now on.
  EventCutter(Model model, Round shot_length);

  const Model& model() const { return model_; }
  Round shot_length() const { return shot_length_; }
  /// The most rounds that must follow a round before it can be corrected.
  Round lookahead() const;
  /// The round in which the event after the `held` ones lies, and that event's number in its shot.
  std::pair<Position, uint64_t> next(const Last& last, size_t held) const;

  /// The events may run on into later shots.
  Cut cut_events(const Last& last, ByteView events);
  /// All the whole rounds among events that were held, since the shot is to be sealed.
  Cut cut_before_seal(const Last& last, ByteView held);
  /// The events are the rest of the shot. They fix an endless shot's length.
  Cut cut_end_of_shot(const Last& last, ByteView events);
  /// Whole shots, of which the first may be under way. A producer that restarts can give them again, so the
  /// nodes are told to leave them unsealed.
  Cut cut_shots(const Last& last, size_t count, const Rows& rows);

 private:
  /// The length of the shot in which the stream ends, or of the next.
  Round length_after(const Last& last) const;
  uint64_t detectors(Round first, Round count, Round length) const;
  /// How many rounds from `first`, within the shot, have at most so many detectors.
  Round whole_rounds(Round first, Round length, uint64_t events) const;
  /// Adds the next `count` rounds, and takes their events off the front.
  void add(BatchCutter& cutter, Round count, Round length, ByteView& events);

  const Model model_;
  const Round shot_length_;
  /// A shot's last rounds have graphs of their own. So an endless shot sends a round only once this many
  /// events follow it.
  const uint64_t tail_events_;
  RoundSplitter splitter_;
  Bytes packed_;
};

}  // namespace seamgrid
