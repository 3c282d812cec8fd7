#pragma once

#include <map>

#include "model/fixtures.testing.h"
#include "sweep/run/run.h"

namespace seamgrid {

/// A stream of a small surface code.
StreamPlan small_plan(Round shot_length, std::optional<double> rate, const LatticeOptions& lattice = {});

/// A cluster in memory that saves at once and decodes with the reference. Set its faults before using it.
class FakeCluster {
 public:
  struct Stream;

  /// Sees each correction, with the number of those before it, and returns what to deliver in its place.
  std::function<std::vector<CorrectionBatch>(CorrectionBatch, size_t)> tamper;
  /// Offers are refused while this many rounds are after the cursor.
  Round unread_bound = UINT64_MAX;

  /// The offer that would pass this round seals the stream there instead, as nodes do after a silence.
  std::optional<Round> seal_at;
  /// After each such seal, the next comes so many rounds later, unless this is 0.
  Round seal_every = 0;

  std::set<std::string> clients;  ///< Those that are said to be connected.

  StreamService service();

  size_t stream_count() const;
  /// The defects of every round that a stream saved, deleted or not.
  RoundLists saved_rounds(const std::string& name) const;
  /// Makes a stream that has only a cursor.
  void plant(const std::string& name, const Model& model, const Cursor& cursor);
  Cursor cursor_of(const std::string& name) const;
  /// As `Client::take_over`, but the consumer gets only so many corrections.
  Client::Ends take_over(const std::string& name, std::function<void()> on_readable, size_t reads);
  /// Whether that consumer has had them all, and has saved its cursor after the last.
  bool has_stopped_at_cursor(const std::string& name) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Stream>> streams_;
};

}  // namespace seamgrid
