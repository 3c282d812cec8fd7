#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/file.h"
#include "decode/rule.h"
#include "grid/shape.h"
#include "rounds/batch.h"

namespace asio {
class io_context;
}

namespace seamgrid {

struct PoolOptions {
  uint32_t units = 1;
  Path program;  ///< The `seamgrid` program, which runs each unit.
};

/// A model made ready for the units of a pool. They share one copy, which goes with the last reference.
class PoolModel;

struct DecodeOptions {
  Rule rule = Rule::kPlain;
  /// The first round to correct. It starts a segment.
  Position from;
  /// Yields to the streams that have a clock to keep up with.
  bool background = false;
  /// Unset, the planner chooses.
  std::optional<GridShape> grid;
  std::optional<GridProtocol> protocol;
};

/// Turns one stream's batches into checked corrections, in order. Destroying it cancels its work.
class StreamDecoder {
 public:
  virtual ~StreamDecoder() = default;

  /// The first batch holds `first_needed_round` of `DecodeOptions::from`, or starts there. Each later one has
  /// passed `check_follows`. Their payloads may be malformed.
  virtual void feed(const RoundBatch& batch) = 0;
  /// False while it holds enough complete windows to keep its units busy. Ask again after each delivery.
  virtual bool wants_more() const = 0;
};

/// The unit processes of one machine, and the scheduling of windows on them. It restarts units that die and
/// works around those that stall. Use it from the thread that runs `io`, which does no work for each defect.
class Pool {
 public:
  /// Called on `io`'s thread, never from inside `feed`. It may feed or destroy the decoder.
  using Deliver = std::function<void(CorrectionBatch)>;

  Pool(asio::io_context& io, const PoolOptions& options);
  ~Pool();

  /// Builds the kernel's tables. Slow, so it may be called from any thread.
  std::shared_ptr<const PoolModel> prepare(const Model& model);
  std::unique_ptr<StreamDecoder> open(std::shared_ptr<const PoolModel> model, const DecodeOptions& options,
                                      Deliver deliver);

  std::vector<pid_t> unit_pids() const;
  /// Of all units, those that have ended included.
  double unit_cpu_seconds() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
