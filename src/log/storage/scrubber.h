#pragma once

#include "log/storage/store.h"

namespace seamgrid::roundlog {

/// Reads all stored entries back, slowly and over and over, so that damage is found while other copies are
/// still good. A pass leaves out what is written during it, most of which is discarded within seconds.
class Scrubber {
 public:
  Scrubber(const ServiceOptions& options, Store& store, Time now)
      : options_(options), store_(store), due_(now + options.scrub_rest) {}

  void tick(Time now);

 private:
  const ServiceOptions& options_;
  Store& store_;
  Time due_;
  bool reading_ = false;
  // Where the pass has got to.
  StreamId stream_ = 0;
  Index next_ = 0;
  std::optional<uint64_t> last_frame_;  ///< That was synced when it began.
};

}  // namespace seamgrid::roundlog
