#pragma once

#include <set>

#include "base/background_loop.h"
#include "protocol/node_link.h"

namespace seamgrid {

/// Fetches models from other nodes, for any number of threads. A replica holds back a stream's rounds until
/// it has the model, so a node that falls silent, even in mid-answer, must cost little.
class ModelSearch {
 public:
  struct Holder {
    Address address;
    wire::Hello hello;
  };

  /// A node that is silent for `timeout` is left for the next.
  ModelSearch(TlsContext tls, Duration timeout) : tls_(std::move(tls)), timeout_(timeout) {}

  /// Only these are asked from now on, by the fetches under way too.
  void set_lively(std::set<NodeId> nodes) { lively_.set(std::move(nodes)); }
  /// Asks each in turn, and then with a longer timeout those that it left. Blocks.
  std::optional<Blob> fetch(StreamId stream, std::vector<Holder> holders) const;

 private:
  const TlsContext tls_;
  const Duration timeout_;
  Guarded<std::set<NodeId>> lively_;
};

}  // namespace seamgrid
