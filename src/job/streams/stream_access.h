#pragma once

#include "job/streams/held_stream.h"

namespace seamgrid {

/// A generator's way to its streams' replicas. local_generator.cc has the real one, which is a `Client`, and
/// sim/stream_access the other. For any threads.
class StreamAccess {
 public:
  /// As for `Client::take_over`.
  struct Wanted {
    StreamRecord stream;
    std::shared_ptr<const Model> model;
    Duration timeout{};
    bool waits = false;
    double load = 0;
  };

  virtual ~StreamAccess() = default;

  /// Gives the attempts of one bid.
  virtual HeldStream::Open opener(Wanted wanted) = 0;
  /// As `Client::approach`.
  virtual bool approach(const StreamRecord& stream, double load) = 0;
  /// What a node lets one stream hold.
  virtual Bounds stream_bounds() const = 0;
};

}  // namespace seamgrid
