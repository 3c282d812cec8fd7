#pragma once

#include <set>

#include "pool/remote/peer_messages.h"
#include "pool/remote/prepared_models.h"
#include "pool/schedule/scheduler.h"

namespace seamgrid::pool {

/// Runs other machines' orders on this pool's units. A whole task takes its turn in the scheduler, in its
/// owner's share, so a user with one stream gets as much of a cluster as one with many. A grid's boxes start
/// at once if this pool's own streams leave room. An order that it declines is answered without an outcome,
/// so the borrower needn't wait.
class Lender {
 public:
  struct Hooks {
    /// After each frame from a borrower.
    std::function<void()> on_quiet;
    /// Called on another thread, perhaps after the lender has gone.
    std::function<std::shared_ptr<const PoolModel>(const Model&)> prepare;
    std::shared_ptr<const PreparedModels> prepared = std::make_shared<PreparedModels>();
  };

  Lender(Loop& loop, Scheduler& scheduler, Units& units, Hooks hooks);

  /// The loan must be destroyed before this is.
  std::unique_ptr<Loan> lend(Loan::Send borrower);

  /// Each returns whether the message was for a borrower, and is dealt with.
  bool take(Answer& answer);
  bool take(Relay& relay);
  /// Takes units back from silent borrowers, and from background grids that hold up a clock. Call it every
  /// few milliseconds while the units have work.
  void tick(Time now);

 private:
  class OpenLoan;

  struct Session {
    Loan::Send send;
    std::map<uint64_t, std::shared_ptr<const PoolModel>> models;  ///< Null until prepared.
    std::map<AttemptId, AttemptId> attempts;                      ///< Of boxes: ours, by the borrower's.
    Time last_heard;
    std::map<AttemptId, TaskPtr> tasks;  ///< By the borrower's attempt.

    void tell(ToBorrower message) const;
  };
  /// The boxes of one of a borrower's attempts. It lasts until all are answered, even if the borrower goes.
  struct Guest {
    std::weak_ptr<Session> session;
    AttemptId theirs = 0;
    std::shared_ptr<const PoolModel> model;
    size_t unanswered = 0;
    Duration cost{};  ///< Expected, of one box.
    bool is_background = false;
  };
  using SessionPtr = std::shared_ptr<Session>;

  void on_message(const SessionPtr& session, const ShareModel& share);
  void on_message(const SessionPtr& session, Gang gang);
  /// Whether a grid of another pool than this borrower has boxes both here and elsewhere. Boxes that waited
  /// behind it might be waited for on another machine. As it is, any grid waits only for older ones.
  bool has_others_grid(const SessionPtr& session) const;
  void submit(const SessionPtr& session, std::shared_ptr<const PoolModel> model, Order order);
  void on_message(const SessionPtr& session, const Cancel& cancel);
  void on_message(const SessionPtr& session, Relay relay);

  Loop& loop_;
  Scheduler& scheduler_;
  Units& units_;
  Hooks hooks_;
  std::set<SessionPtr> sessions_;
  std::map<AttemptId, Guest> guests_;  ///< By our id.
};

}  // namespace seamgrid::pool
