#pragma once

#include <asio/thread_pool.hpp>
#include <set>

#include "pool/remote/peer_messages.h"
#include "pool/schedule/scheduler.h"

namespace seamgrid::pool {

/// Runs other machines' orders on this pool's units, when its own streams leave room. An order that it
/// declines, or whose unit dies, is answered without an outcome, so the borrower needn't wait.
class Lender {
 public:
  struct Hooks {
    Scheduler::Send send;
    /// Called on another thread.
    std::function<std::shared_ptr<const PoolModel>(const Model&)> prepare;
  };

  Lender(asio::io_context& io, Scheduler& scheduler, uint32_t units, Hooks hooks);

  /// The loan must be destroyed before this is.
  std::unique_ptr<Loan> lend(std::unique_ptr<Link> borrower);

  /// Returns whether the message was for a borrower alone, and is dealt with.
  bool take(WorkerId worker, FromWorker& message);
  void lost(WorkerId worker);

 private:
  class OpenLoan;

  struct Session {
    std::unique_ptr<Link> link;
    std::map<uint64_t, std::shared_ptr<const PoolModel>> models;  ///< Null while being prepared.
    std::map<AttemptId, AttemptId> attempts;                      ///< Ours, by the borrower's.
    std::set<WorkerId> pinged;

    void tell(ToBorrower message) const;
  };
  /// The orders of one of a borrower's attempts. It lasts until all are answered, even if the borrower goes.
  struct Guest {
    std::weak_ptr<Session> session;
    AttemptId theirs = 0;
    std::shared_ptr<const PoolModel> model;
    std::set<WorkerId> workers;               ///< All that got an order.
    std::map<WorkerId, Duration> unanswered;  ///< With what is reserved on each.
  };
  using SessionPtr = std::shared_ptr<Session>;

  void on_message(const SessionPtr& session, const ShareModel& share);
  void on_message(const SessionPtr& session, OfUnit<ToWorker> request);
  void host(const SessionPtr& session, WorkerId worker, Order order);
  void answer(WorkerId worker, Answer answer);
  void cancel(AttemptId ours);

  asio::io_context& io_;
  Scheduler& scheduler_;
  uint32_t units_;
  Hooks hooks_;
  std::set<SessionPtr> sessions_;
  std::map<AttemptId, Guest> guests_;  ///< By our id.
  std::optional<asio::thread_pool> preparer_;
};

}  // namespace seamgrid::pool
