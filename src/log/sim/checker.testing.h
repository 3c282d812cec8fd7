#pragma once

#include "log/sim/world.testing.h"
#include "log/types.h"

namespace seamgrid::roundlog::sim {

/// Judges what one stream's clients and readers see. It knows nothing of the protocol, and throws
/// `Violation`.
class Checker {
 public:
  /// A batch that no other equals, which `producer` is about to offer.
  RoundBatch make_batch(Endpoint producer, const Extent& extent, size_t bytes);
  /// It was acknowledged to its producer, or read from a node.
  void saved(const RoundBatch& batch);
  /// Its producer was told that it is not in the stream.
  void abandoned(const RoundBatch& batch);
  /// What is known at some moment. A client that begins to open then must find at least this.
  struct Known {
    Position end;
    std::vector<Endpoint> producers;  ///< Those that have opened.
    SavedCursor cursor;
    Round discarded_until = 0;
  };
  Known known() const { return {end_, producers_, cursors_[latest_cursor_].cursor, discarded_until_}; }

  void producer_opened(Endpoint producer, const Position& at, const Known& before);
  /// The end of all that is known to be saved.
  Position end() const { return end_; }
  /// By where each starts.
  const std::map<Position, RoundBatch>& saved_batches() const { return saved_; }

  /// A cursor that follows `parent`.
  SavedCursor make_cursor(const SavedCursor& parent, const Progress& progress);
  void cursor_saved(const SavedCursor& cursor);
  void cursor_opened(const SavedCursor& found, const Known& before) const;

  void discarded(Round first_round) { discarded_until_ = std::max(discarded_until_, first_round); }

 private:
  struct Offer {
    Endpoint producer;
    RoundBatch batch;
    bool abandoned = false;
  };
  struct Cursor {
    SavedCursor cursor;
    size_t parent = 0;
  };

  size_t serial_of(const SavedCursor& cursor) const;
  bool descends(size_t cursor, size_t ancestor) const;

  std::vector<Offer> offers_;
  std::map<Position, RoundBatch> saved_;
  Position end_;
  std::vector<Endpoint> producers_;
  std::map<Endpoint, Position> fenced_at_;  ///< Where a later producer took over.
  std::vector<Cursor> cursors_{1};
  size_t latest_cursor_ = 0;
  Round discarded_until_ = 0;
};

}  // namespace seamgrid::roundlog::sim
