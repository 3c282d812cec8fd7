#pragma once

#include <deque>

#include "job/host/messages.h"
#include "job/lead/setbacks.h"
#include "runtime/loop.h"
#include "runtime/threads.h"

namespace seamgrid {

/// A lead's changes to the catalog. Each *errand* is a row of them, which the lead's node makes in order. One
/// that fails is given up, and a later step decides afresh. Use it on the lead's loop.
class Errands {
 public:
  /// At most one errand is under way for each.
  struct Subject {
    enum class Kind : uint8_t { kRun, kQueue, kOrphans, kRevoked, kSign } kind = Kind::kRun;
    RunTag run = 0;
    auto operator<=>(const Subject&) const = default;
  };
  /// Makes the change that follows a refusal, from its reason.
  using OnRefused = std::function<CatalogChange(const std::string&)>;

  /// `pool` and `setbacks` must outlive this.
  Errands(Loop& loop, ThreadPool& pool, Setbacks& setbacks, std::function<void(const ChangeOrder&)> send)
      : loop_(loop), pool_(pool), setbacks_(setbacks), send_(std::move(send)) {}

  /// An errand lasts until the lead's catalog shows its effect, or for a rest after its failure.
  bool is_under_way(Subject subject) const { return errands_.contains(subject); }
  size_t runs_under_way() const;
  /// Whether one has lately met `NodesAreAway`.
  bool awaits_nodes() const { return loop_.now() < awaits_nodes_until_; }

  // Only for a subject that has none under way.
  void start(Subject subject, std::deque<CatalogChange> changes, OnRefused on_refused = nullptr);
  /// `prepare` may block and throw. It must own what it uses.
  void start_after(Subject subject, std::function<CatalogChange()> prepare);

  void on_end(const ChangeEnd& end);
  /// Call it at each step, with the revision of the lead's catalog.
  void follow(uint64_t revision);

 private:
  struct Errand {
    enum class Stage : uint8_t { kPreparing, kSent, kMade, kFailed } stage = Stage::kPreparing;
    Time began;
    Time until = Time::max();           ///< The stage's end, at the latest.
    std::deque<CatalogChange> changes;  ///< Those that have yet to be sent.
    OnRefused on_refused;
    uint64_t number = 0;    ///< Of the one that is sent.
    uint64_t revision = 0;  ///< That shows them all, once they are made.
  };

  Errand& add(Subject subject);
  void send_next(Errand& errand);
  void fail(Errand& errand, const std::string& reason, bool is_setback = true);

  Loop& loop_;
  ThreadPool& pool_;
  Setbacks& setbacks_;
  const std::function<void(const ChangeOrder&)> send_;
  std::map<Subject, Errand> errands_;  ///< Invariant: one that is `kPreparing` stays until that has ended.
  std::string complaint_;              ///< The last that was logged.
  Time awaits_nodes_until_ = Time::min();
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

}  // namespace seamgrid
