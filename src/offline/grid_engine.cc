#include <asio/io_context.hpp>

#include "offline/stream_engine.h"
#include "pool/pool.h"

namespace seamgrid {
namespace {

class GridEngine final : public StreamEngine {
 public:
  GridEngine(const Model& model, const EngineOptions& options)
      : StreamEngine(model, options),
        pool_(io_, {.units = options.grid->units(), .program = options.program}),
        decoder_(pool_.open(pool_.prepare(model),
                            {.rule = options.rule, .grid = options.grid, .protocol = options.protocol},
                            [this](CorrectionBatch batch) { delivered_.push_back(std::move(batch)); })) {
    // Starting the units is no part of decoding. A slow start only costs time, so it is no error.
    const Time deadline = Clock::now() + std::chrono::seconds(30);
    while (pool_.stats().responsive_units < options.grid->units() && Clock::now() < deadline)
      io_.run_one_for(kWait);
  }

 private:
  static constexpr Duration kWait = std::chrono::milliseconds(50);

  bool offer(const RoundBatch& batch) override {
    if (!decoder_->wants_more()) return false;
    decoder_->feed(batch);
    io_.poll();
    return true;
  }

  std::optional<CorrectionBatch> receive() override {
    if (delivered_.empty()) io_.run_one_for(kWait);
    if (delivered_.empty()) return std::nullopt;
    CorrectionBatch batch = std::move(delivered_.front());
    delivered_.pop_front();
    return batch;
  }

  asio::io_context io_;
  Pool pool_;
  std::deque<CorrectionBatch> delivered_;  ///< At most those of one call to `decode`.
  std::unique_ptr<StreamDecoder> decoder_;
};

}  // namespace

std::unique_ptr<Engine> make_grid_engine(const Model& model, const EngineOptions& options) {
  return std::make_unique<GridEngine>(model, options);
}

}  // namespace seamgrid
