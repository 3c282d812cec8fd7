#pragma once

#include "client/core/held_corrections.h"
#include "client/core/route.h"
#include "client/core/stream_end.h"
#include "log/cursor_writer.h"

namespace seamgrid {

/// A consumer on a loop: corrections from whichever replica its `Route` chooses, and the writer of the
/// cursor.
class ConsumerCore final : public StreamEnd {
 public:
  /// The `wire::cost_of` unread corrections at which the nodes stop decoding the stream.
  static constexpr int64_t kRoom = int64_t{4} << 20;

  struct Options {
    Windowing windowing;
    std::optional<GridShape> grid;
    /// Gets the corrections from the saved cursor on, in order. It must not destroy anything.
    std::function<void(CorrectionBatch)> on_corrections;
    std::function<void()> on_change;
    bool waits = false;        ///< It asks for no corrections until `read_from`.
    bool needs_leave = false;  ///< See `Proposer::wanted_leave`.
  };

  struct Status {
    /// The cursor that it found. Set once earlier consumers are fenced.
    std::optional<Position> start;
    uint32_t wanted_leave = 0;
    bool served = false;      ///< A node that it subscribed at has been ready.
    bool ended = false;       ///< The stream is closed, and all its corrections have come.
    std::string undecodable;  ///< Why no more will come, if no replica can decode the next window.
    /// Empty, or why a node that has been asked for the next window can't decode just now.
    std::string obstacle;
    roundlog::SavedCursor saved;
    uint64_t confirmed = 0;  ///< The calls of `confirm` that `saved` covers.
  };

  ConsumerCore(ClientCore& core, StreamRecord record, Options options);
  ~ConsumerCore() override;  // NOLINT(bugprone-exception-escape)

  const Status& status() const { return status_; }

  void give_leave(uint32_t generation);
  /// For one that `waits`, once `start` is set. An earlier consumer must have read up to there, from `start`
  /// or before.
  void read_from(const Position& position);
  /// Corrections of this `wire::cost_of` have been read.
  void make_room(int64_t cost);
  /// Only after `start` is set, and never before the last cursor.
  void confirm(roundlog::SavedCursor cursor);

  // For `ConsumerSet`.

  void on_corrections(NodeId from, wire::Corrections& corrections, Time now);
  void on_written(std::span<const roundlog::Writer::Committed> entries, Time now);
  void on_declined(NodeId from, const wire::Declined& declined, Time now);
  void on_saved(NodeId from, const wire::Saved::Stream& saved, Time now);
  void on_acknowledged(const Position& saved, Time now);
  void review(Time now);
  std::vector<NodeId> replicas() const { return cursor_writer_.placement().members(); }

  /// Adds the stream to the report for each of its replicas, and lets it follow their loads.
  void report(std::map<NodeId, wire::Reading>& reports, Time now);
  /// Its next report may wait, since the replicas' picture of it is nearly right.
  bool is_quiet() const;
  /// It awaits no correction from its one node, so only a call can give it a deadline.
  bool is_calm() const;
  Route& route() { return *route_; }

  bool is_watched = false;

 private:
  roundlog::Proposer& proposer() override { return cursor_writer_; }
  bool advance(Time now) override;

  /// Keeps a piece, or gives the last one all the edges. Returns whether the batch is whole.
  bool join(NodeId from, wire::Corrections& corrections);
  /// Delivers all that `held_` lets go, and asks again for what it would hold in vain.
  void release(Time now);
  void deliver(NodeId from, wire::Corrections& corrections, Time now);
  void follow_route();
  void set_obstacle(std::string obstacle);
  bool all_received() const { return end_ && route_->next() >= *end_; }
  bool wants_more() const { return !all_received() && failure().empty() && status_.undecodable.empty(); }
  wire::Reading::Stream progress();

  const Options options_;
  roundlog::CursorWriter cursor_writer_;
  std::optional<Route> route_;  ///< Made once it reads. Only then is this in the `ConsumerSet`.
  std::map<NodeId, std::pair<uint32_t, Bytes>> pieces_;  ///< Of a batch's edges, with their subscription.
  HeldCorrections held_;
  uint64_t placement_ = 0;       ///< The version that the route has.
  int64_t credit_ = kRoom;       ///< What the serving node has, once all that it has sent is delivered.
  int64_t unreported_ = 0;       ///< Received since the replicas were told of the progress.
  Position saved_until_;         ///< By anyone's word.
  std::optional<Position> end_;  ///< Of a closed stream.
  double fresh_work_ = 0;        ///< Since the last report.
  Time reported_at_;
  double work_per_s_ = 0;  ///< Smoothed as a node's is.
  std::optional<roundlog::SavedCursor>
      next_cursor_;  ///< The latest, until the cursor writer has saved the one before.
  uint64_t confirms_ = 0;
  uint64_t saving_ = 0;  ///< The calls of `confirm` that the cursor writer has been given.
  Status status_;
};

}  // namespace seamgrid
