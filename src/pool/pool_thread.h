#pragma once

#include "pool/pool.h"

namespace seamgrid {

/// A `Pool` on a thread of its own, used from another loop. The two talk through their mailboxes and share no
/// lock. Its figures may be a tenth of a second old.
///
/// A pool's work is about half of a node's when the node decodes all that it saves, and grows with its units.
/// See journal/decisions/node-loop.md.
class PoolThread final : public Decoders {
 public:
  /// With fewer, one loop has time for both, and a second thread would only add wake-ups and lag.
  static constexpr uint32_t kLeastUnits = 13;

  /// Call it, and all but `prepare`, on `home`. What the pool's loop throws is thrown again there.
  PoolThread(Loop& home, const PoolOptions& options);
  ~PoolThread() override;

  /// See `AsioLoop::set_least_period`.
  void set_least_period(Duration period);

  std::shared_ptr<const PoolModel> prepare(const Model& model) override;
  std::unique_ptr<StreamDecoder> open(std::shared_ptr<const PoolModel> model, const DecodeOptions& options,
                                      Deliver deliver) override;
  void set_share(uint64_t owner, const CpuShare& share) override;
  void borrow_from(const std::vector<LenderAddress>& lenders) override;
  std::unique_ptr<Loan> lend_to(Loan::Send send) override;
  std::vector<pid_t> unit_pids() const override { return figures_->unit_pids; }
  double unit_cpu_seconds() const override { return figures_->unit_cpu_seconds; }
  PoolStats stats() const override { return figures_->stats; }
  PoolDemand load(Time /*now*/) const override { return figures_->load; }

 private:
  struct Figures {
    std::vector<pid_t> unit_pids;
    double unit_cpu_seconds = 0;
    PoolStats stats;
    PoolDemand load;
  };
  class Away;
  class Decoder;
  class Lending;

  const std::shared_ptr<Figures> figures_ = std::make_shared<Figures>();
  const std::unique_ptr<Away> away_;
};

}  // namespace seamgrid
