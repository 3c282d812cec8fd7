#pragma once

#include "log/cursor_writer.h"
#include "log/sim/cluster.testing.h"
#include "log/writer.h"

namespace seamgrid::roundlog::sim {

/// A process with one real proposer, which tells the stream's checker all that it sees. Destroying it kills
/// it.
class Client {
 public:
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  virtual ~Client() { cluster_.clients.erase(endpoint_); }

  Time paused_until;  ///< It hears nothing meanwhile.

 protected:
  Client(Cluster& cluster, StreamId stream);

  virtual Proposer& proposer() = 0;
  virtual void observe() = 0;

  Cluster& cluster_;
  const StreamId stream_;
  const Endpoint endpoint_;
  Checker& checker_;
  const Checker::Known known_at_start_;
  bool opened_ = false;

 private:
  void tick_later();
};

class Producer final : public Client {
 public:
  Producer(Cluster& cluster, StreamId stream)
      : Client(cluster, stream), writer(cluster.proposer_options(endpoint_, stream), cluster.world.now()) {}

  /// Only when the writer is open.
  std::optional<Refused> offer(uint32_t rounds, size_t bytes = 100);
  void seal();
  void close();
  /// Runs the cluster until the writer is in this state with all acknowledged. False after `limit`.
  bool reaches(Writer::State state, Duration limit = 1s);

  Punctuality punctuality;
  Writer writer;
  Round shot_length = 7;

 private:
  Proposer& proposer() override { return writer; }
  void observe() override;

  std::deque<RoundBatch> unacknowledged_;
  bool sealing_ = false;
};

class Consumer final : public Client {
 public:
  Consumer(Cluster& cluster, StreamId stream)
      : Client(cluster, stream),
        cursor_writer(cluster.proposer_options(endpoint_, stream), cluster.world.now()) {}

  /// Saves a cursor at the end of what is known to be saved. Only when the cursor writer is open.
  void confirm();
  /// Runs the cluster until all is saved. False after `limit`.
  bool saves(Duration limit = 1s);

  CursorWriter cursor_writer;

 private:
  Proposer& proposer() override { return cursor_writer; }
  void observe() override;

  SavedCursor latest_;
};

}  // namespace seamgrid::roundlog::sim
