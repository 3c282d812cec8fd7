#pragma once

#include "log/storage/store.h"

namespace seamgrid::roundlog {

/// Writers that were told of a lack of room. Each is told when there is room again, so that it needn't find
/// out by sending batches.
class WaitingWriters {
 public:
  using Respond = std::function<void(const Reply&)>;

  WaitingWriters(Store& store, Host& host) : store_(store), host_(host) {}

  /// For each `Appended` that says `refused` or `full`.
  void add(StreamId stream, const Appended& told, Respond respond);
  void tick();

 private:
  struct Waiting {
    Epoch epoch;
    Time due;
    Respond respond;
  };

  /// False while it must wait.
  bool tell(const Replica& replica, const Waiting& writer);

  Store& store_;
  Host& host_;
  std::map<StreamId, Waiting> waiting_;
  StreamId last_told_ = 0;  ///< They take turns.
};

}  // namespace seamgrid::roundlog
