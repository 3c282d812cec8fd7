#pragma once

#include "log/replication/peers.h"

namespace seamgrid::roundlog {

/// Gets back the payloads that the disk didn't give: from the disk, if its error has passed, or else from any
/// peer. The replica keeps its vote meanwhile, and everything else that it holds.
class Mender {
 public:
  Mender(const ServiceOptions& options, Store& store, Peers& peers)
      : options_(options), store_(store), peers_(peers) {}

  void tick(Time now);
  void on_copy(NodeId from, Replica& replica, const Copy& copy);
  /// A stream whose rounds the disk has failed to give many times, mended or not, if there is one.
  std::optional<StreamId> stuck_stream() const;

 private:
  /// Tries the disk, and for as long as it gives good bytes goes on to the stream's next unreadable entry.
  void read_again(StreamId stream, Index from);
  void fetch(const Replica& replica, Index index, NodeId source);

  const ServiceOptions& options_;
  Store& store_;
  Peers& peers_;
  Time due_;
  StreamId last_stream_ = 0;
  std::set<StreamId> reading_;
  bool reading_back_ = false;
};

}  // namespace seamgrid::roundlog
