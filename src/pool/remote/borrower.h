#pragma once

#include <asio/steady_timer.hpp>

#include "pool/remote/peer_messages.h"
#include "pool/schedule/scheduler.h"

namespace seamgrid::pool {

/// Makes the units of another machine's pool appear as workers of this one. It reconnects for as long as it
/// lives, and while it can't, those workers are silent.
class Borrower final : public std::enable_shared_from_this<Borrower> {
 public:
  struct Handlers {
    std::function<void(WorkerId, FromWorker)> on_message;
    /// After each run of messages or losses.
    std::function<void()> on_quiet;
  };

  Borrower(asio::io_context& io, LenderAddress lender, Scheduler& scheduler, Handlers handlers);

  void connect();
  /// Gives the workers back.
  void disconnect();

  const Address& address() const { return lender_.address; }
  bool has(WorkerId worker) const { return std::ranges::count(workers_, worker) != 0; }
  /// Whether the lender has the model. If not, this may start to send it.
  bool offer_model(const PoolModel& model, Time now);
  /// Messages leave in `flush`, so that all of a grid's orders arrive together.
  void send(WorkerId worker, ToWorker message);
  void flush();

 private:
  struct Shared {
    bool ready = false;
    Time used;
  };

  void on_message(const Offer& offer);
  void on_message(const ModelReady& ready);
  void on_message(OfUnit<FromWorker> report);

  asio::io_context& io_;
  LenderAddress lender_;
  Scheduler& scheduler_;
  Handlers handlers_;
  asio::steady_timer reconnect_;
  std::unique_ptr<Link> link_;
  std::vector<WorkerId> workers_;  ///< By the lender's unit.
  std::map<uint64_t, Shared> models_;
  Time next_replacement_;
  std::vector<ToLender> outgoing_;
};

}  // namespace seamgrid::pool
