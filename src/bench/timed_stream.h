#pragma once

#include <asio/io_context.hpp>
#include <span>
#include <vector>

#include "pool/pool.h"

namespace seamgrid {

/// What the windows of one `TimedStream::decode` took and gave, in order.
struct TimedWindows {
  Duration elapsed{};
  std::vector<Duration> times;     ///< From feeding a window's last rounds to the delivery of its correction.
  std::vector<GridCounts> counts;  ///< Of those that a grid of several units decoded.
  uint64_t boxes = 0;              ///< Of all the parcels.
  std::vector<CorrectionBatch> corrections;  ///< Each has one window or more.
};

enum class InFlight : uint8_t { kOne, kMany };

/// An endless stream on a pool, timed from the calling thread.
class TimedStream {
 public:
  TimedStream(asio::io_context& io, Pool& pool, std::shared_ptr<const PoolModel> model, DecodeOptions options,
              InFlight in_flight);

  /// Decodes the stream's next batches, each of which completes one window.
  TimedWindows decode(std::span<const RoundBatch> batches);

 private:
  void deliver(CorrectionBatch batch);

  asio::io_context& io_;
  InFlight in_flight_;
  std::span<const RoundBatch> batches_;
  std::vector<Time> fed_at_;
  TimedWindows result_;
  std::unique_ptr<StreamDecoder> decoder_;
};

}  // namespace seamgrid
