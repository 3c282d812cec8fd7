#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "decode/rule.h"
#include "grid/window_part.h"
#include "net/connection.h"
#include "rounds/batch.h"
#include "runtime/loop.h"

namespace asio {
class io_context;
}

namespace seamgrid {

namespace pool {
struct PoolSeams;
}

/// What becomes of a window whose unit is silent.
enum class LateWindows : uint8_t {
  kRepeat,  ///< Other units get it too, and the first answer wins.
  /// Saves the work of retries, and lets a benchmark time a grid's own tail. It is off because one stopped
  /// unit then stops its streams. Turn it on only to measure. See journal/decisions/stragglers.md.
  kWait,
};

struct PoolOptions {
  uint32_t units = 1;
  /// The `seamgrid` program, which runs each unit. The default is this process's, even after an upgrade.
  Path program = "/proc/self/exe";
  /// How long a unit with nothing to do polls before it sleeps, and the pool's thread likewise. It saves a
  /// wake-up of 10 to 40 µs on each window. It is off because it fills every core at any load. Turn it on to
  /// time single windows, with a core for each unit. See journal/measurements/flat-time.md.
  Duration spin{};
  LateWindows late_windows = LateWindows::kRepeat;
};

/// An owner's claim on a pool's CPU time.
struct CpuShare {
  uint32_t weight = 1;  ///< Owners who all want more get time in proportion to this. At least 1.
  double cores = 0;     ///< The most that it may use, or 0 for no limit.
};

struct PoolStats {
  uint32_t responsive_units = 0;  ///< Started, and not found to have stopped.
  uint32_t borrowed_units = 0;    ///< Offered by other pools.
  uint64_t borrowed_orders = 0;   ///< Parcels and boxes sent to those.
  uint64_t restarts = 0;          ///< Of units that died.
  uint64_t repeated_windows = 0;  ///< Given out again, because a unit was late or died, or a grid failed.
  std::string trouble;            ///< Why the units can't do their work. Empty if they can.
};

/// What streams with a clock ask of the local units just now.
struct PoolDemand {
  double busy = 0;   ///< The share of their time, over about 0.1 s.
  Duration queue{};  ///< For each.
};

/// A model made ready for the units of a pool. They share one copy, which goes with the last reference.
class PoolModel;

struct DecodeOptions {
  Rule rule = Rule::kPlain;
  /// The first round to correct. It starts a segment.
  Position from;
  /// Yields to the streams that have a clock to keep up with.
  bool background = false;
  /// While such a stream is open, the pool wakes units readily.
  bool low_latency = false;
  /// Units are shared among owners, and then equally among each owner's streams.
  uint64_t owner = 0;
  /// Unset, the planner chooses. A grid larger than the pool takes borrowed units too. If it finds too few
  /// for ten seconds, its windows go to one unit.
  std::optional<GridShape> grid;
  /// Without a `grid`: the chain that the planner takes at any load, unless its units lack cores. It gives a
  /// window's least time, for more CPU time than a service should spend. Only a benchmark sets it.
  std::optional<GridShape> quickest_chain;
  std::optional<GridProtocol> protocol;
  Cuts cuts = Cuts::kBalanced;
  /// A grid that gives up leaves its window to one unit.
  Effort effort = Effort::kBounded;
  /// Units keep crashing on the next window, so nothing more is delivered. That says nothing of the window:
  /// another machine may decode it. It may destroy the decoder. Unset, an `Error` leaves the event loop.
  std::function<void(const std::string& reason)> on_crash;
  /// `wants_more` may have become true without a delivery. Only a `PoolThread` calls it, and needs it.
  std::function<void()> on_room;
  /// Optional: told what each parcel cost, before it is delivered. The counts are 0 on one unit.
  std::function<void(uint32_t units, const GridCounts&)> on_window;
};

/// Turns one stream's batches into checked corrections, in order. Destroying it cancels its work.
class StreamDecoder {
 public:
  virtual ~StreamDecoder() = default;

  /// The first batch holds `first_needed_round` of `DecodeOptions::from`, or starts there. Each later one has
  /// passed `check_follows`. Their payloads may be malformed.
  void feed(const RoundBatch& batch) { feed_under(batch, nullptr); }
  /// From this batch on, the windows that become whole get `model`, unless that is null. It `has_same_edges`.
  virtual void feed_under(const RoundBatch& batch, std::shared_ptr<const PoolModel> model) = 0;
  /// A hint that it is about to be fed.
  virtual void prefetch() const {}
  /// False while it holds enough complete windows to keep its units busy. Ask again after each delivery.
  virtual bool wants_more() const = 0;
  /// The units that it has kept busy over the last few seconds.
  virtual double cores() const = 0;
};

/// Another machine's pool.
struct LenderAddress {
  Address address;
  TlsContext tls;
  /// The connection's first frame, which tells whoever listens there to call `Pool::lend_to`.
  Bytes greeting;
};

/// Lets another machine's pool use this one's spare units, until it is destroyed.
class Loan {
 public:
  /// Takes each frame for the borrower.
  using Send = std::function<void(ByteView frame)>;

  virtual ~Loan() = default;

  /// Takes each frame of the connection after the greeting. Throws `Error` if it is malformed.
  virtual void receive(ByteView frame) = 0;
};

/// A machine's pool of units, as its users see it from one loop.
class Decoders {
 public:
  /// Called on the loop, never from inside `feed`. It may feed or destroy the decoder.
  using Deliver = std::function<void(CorrectionBatch)>;

  /// Its decoders and loans must be destroyed before it is.
  virtual ~Decoders() = default;

  /// Builds the kernel's tables. Slow, so it may be called from any thread.
  virtual std::shared_ptr<const PoolModel> prepare(const Model& model) = 0;
  /// Cheap. Throws `Error` if the protocol can't run on the grid.
  virtual std::unique_ptr<StreamDecoder> open(std::shared_ptr<const PoolModel> model,
                                              const DecodeOptions& options, Deliver deliver) = 0;

  /// It reaches running streams.
  virtual void set_share(uint64_t owner, const CpuShare& share) = 0;

  /// Sets the pools whose units get the windows of a stream that outgrows this one. It keeps a
  /// connection to each. Repeating an address costs nothing.
  virtual void borrow_from(const std::vector<LenderAddress>& lenders) = 0;
  /// The borrower must be trusted, as another node of the cluster is.
  virtual std::unique_ptr<Loan> lend_to(Loan::Send borrower) = 0;

  virtual std::vector<pid_t> unit_pids() const = 0;
  /// Of all units, those that have ended included.
  virtual double unit_cpu_seconds() const = 0;
  virtual PoolStats stats() const = 0;
  virtual PoolDemand load(Time now) const = 0;
};

/// The unit processes of one machine, and the scheduling of windows on them. It restarts units that die and
/// works around those that stall. Use it from the thread that runs `io`, which does no work for each defect.
class Pool final : public Decoders {
 public:
  /// Units die with the thread that makes the pool.
  Pool(asio::io_context& io, const PoolOptions& options);
  /// On units, a loop and a network that may be simulated.
  Pool(pool::PoolSeams seams, LateWindows late_windows);
  ~Pool() override;

  std::shared_ptr<const PoolModel> prepare(const Model& model) override;
  std::unique_ptr<StreamDecoder> open(std::shared_ptr<const PoolModel> model, const DecodeOptions& options,
                                      Deliver deliver) override;
  void set_share(uint64_t owner, const CpuShare& share) override;
  void borrow_from(const std::vector<LenderAddress>& lenders) override;
  std::unique_ptr<Loan> lend_to(Loan::Send borrower) override;
  std::vector<pid_t> unit_pids() const override;
  double unit_cpu_seconds() const override;
  PoolStats stats() const override;
  PoolDemand load(Time now) const override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
