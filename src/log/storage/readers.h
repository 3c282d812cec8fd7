#pragma once

#include "log/storage/store.h"

namespace seamgrid::roundlog {

/// Gives decoders their batches, and has the disk bring back those that have left memory.
class Readers {
 public:
  /// Asks for the bytes of a thin entry, and of those after it.
  using WantBytes = std::function<void(const Replica&, Index)>;

  Readers(Store& store, Host& host, WantBytes want_bytes)
      : store_(store), host_(host), want_bytes_(std::move(want_bytes)) {}

  /// See `Service::read`.
  std::optional<RoundBatch> read(Replica& replica, ReadPoint& point);

 private:
  Store& store_;
  Host& host_;
  WantBytes want_bytes_;
  std::set<std::pair<StreamId, Index>> loading_;
};

}  // namespace seamgrid::roundlog
