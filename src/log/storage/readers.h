#pragma once

#include "log/storage/store.h"

namespace seamgrid::roundlog {

/// Gives decoders their batches, and has the disk bring back those that have left memory.
class Readers {
 public:
  Readers(Store& store, Host& host) : store_(store), host_(host) {}

  /// See `Service::read`.
  std::optional<RoundBatch> read(Replica& replica, ReadPoint& point);

 private:
  Store& store_;
  Host& host_;
  std::set<std::pair<StreamId, Index>> loading_;
};

}  // namespace seamgrid::roundlog
