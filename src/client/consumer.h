#pragma once

#include <deque>

#include "client/balance.h"
#include "client/client.h"
#include "client/hub.h"
#include "client/route.h"
#include "log/cursor_keeper.h"

namespace seamgrid {

/// A queue of corrections, filled from whichever replica its `Route` chooses, and the keeper of the cursor.
class StreamConsumer final : public Consumer, public StreamEnd {
 public:
  /// The `cost_of` unread corrections at which the nodes stop decoding the stream.
  static constexpr int64_t kRoom = int64_t{4} << 20;

  StreamConsumer(std::shared_ptr<Hub> hub, const StreamRecord& record, std::shared_ptr<const Model> model,
                 std::function<void()> on_readable, std::optional<GridShape> grid);
  ~StreamConsumer() override;

  /// Waits until it has fenced earlier consumers and found the cursor, and starts to read there. False on a
  /// timeout.
  bool wait_until_open(Duration timeout);

  const Model& model() const override { return *model_; }
  Cursor saved() const override;
  std::optional<CorrectionBatch> read(Duration timeout) override;
  bool finished() const override;
  void confirm(Cursor cursor) override;
  bool flush(Duration timeout) override;

  // For the client's thread.

  void on_corrections(NodeId from, wire::Corrections& corrections, Health& health, Time now);
  void on_declined(NodeId from, const wire::Declined& declined, Health& health, Time now);
  void on_saved(NodeId from, const wire::Saved::Stream& saved, Time now);
  void on_lost(NodeId node);
  void review(Health& health, Time now);
  /// The node that is late with this stream, if one is.
  std::optional<NodeId> late_node(Time now) const;
  /// Adds the stream to the report for each of its replicas.
  void report(std::map<NodeId, wire::Reading>& reports);
  /// Call it at even intervals. Nothing while no node serves the stream.
  std::optional<StreamLoad> measure_load(const Health& health, Time now);
  void move_soon(NodeId node);

 private:
  roundlog::Session& session() override { return *keeper_; }
  std::string_view role() const override { return "consumer"; }
  void on_failed() override { announce(); }

  void announce();
  void follow_route();
  bool all_received() const { return end_ && route_->next() >= *end_; }
  wire::Reading::Stream progress();

  const std::shared_ptr<Hub> hub_;
  const std::shared_ptr<const Model> model_;
  const std::function<void()> on_readable_;
  const std::optional<GridShape> grid_;
  std::optional<roundlog::CursorKeeper> keeper_;  ///< Made once its replies can reach it.
  std::optional<Route> route_;                    ///< Made once the cursor is known.
  uint64_t placement_ = 0;                        ///< The version that the route has.
  bool served_ = false;                           ///< A node that it subscribed at has been ready.
  std::deque<CorrectionBatch> unread_;
  int64_t credit_ = kRoom;       ///< What the serving node has, once all in flight has arrived.
  int64_t freed_ = 0;            ///< By reading, and not yet added to the credit.
  int64_t unreported_ = 0;       ///< Received since the replicas were told of the progress.
  Position read_until_;          ///< The end of the last batch that the user read.
  std::optional<Position> end_;  ///< Of a closed stream.
  double fresh_work_ = 0;        ///< Since the load was last measured.
  double work_ = 0;              ///< For each interval, smoothed.
};

}  // namespace seamgrid
