#include "bench/timed_stream.h"

#include <thread>

namespace seamgrid {

TimedStream::TimedStream(asio::io_context& io, Pool& pool, std::shared_ptr<const PoolModel> model,
                         DecodeOptions options, InFlight in_flight)
    : io_(io), in_flight_(in_flight) {
  options.on_window = [this](uint32_t units, const GridCounts& counts) {
    result_.boxes += units;
    if (units > 1) result_.counts.push_back(counts);
  };
  decoder_ =
      pool.open(std::move(model), options, [this](CorrectionBatch batch) { deliver(std::move(batch)); });
}

void TimedStream::deliver(CorrectionBatch batch) {
  const Time now = Clock::now();
  for (size_t next = result_.times.size();
       next < fed_at_.size() && batches_[next].extent.end().round <= batch.depends_until; next++) {
    result_.times.push_back(now - fed_at_[next]);
  }
  result_.corrections.push_back(std::move(batch));
}

TimedWindows TimedStream::decode(std::span<const RoundBatch> batches) {
  batches_ = batches;
  fed_at_.clear();
  result_ = {};
  const auto has_room = [&] {
    return in_flight_ == InFlight::kOne ? fed_at_.size() == result_.times.size() : decoder_->wants_more();
  };
  const Time start = Clock::now();
  while (result_.times.size() < batches.size()) {
    while (fed_at_.size() < batches.size() && has_room()) {
      fed_at_.push_back(Clock::now());
      decoder_->feed(batches[fed_at_.size() - 1]);
    }
    // Sleeping would add this thread's wake-up to every time.
    if (io_.poll_one() == 0) std::this_thread::yield();
  }
  result_.elapsed = Clock::now() - start;
  return std::move(result_);
}

}  // namespace seamgrid
