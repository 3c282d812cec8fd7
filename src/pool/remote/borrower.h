#pragma once

#include <array>
#include <map>

#include "pool/pool.h"
#include "pool/remote/peer_messages.h"
#include "pool/units.h"

namespace seamgrid::pool {

/// The units of another machine's pool. It reconnects for as long as it lives.
class Borrower final : public Units, public std::enable_shared_from_this<Borrower> {
 public:
  using Connect = std::function<std::shared_ptr<Connection>(const LenderAddress&)>;

  Borrower(Loop& loop, Connect connect, LenderAddress lender, Handlers handlers);

  void connect();
  /// Declines all orders under way.
  void disconnect();
  const Address& address() const { return lender_.address; }

  uint32_t count() const override { return units_; }
  uint32_t responsive() const override { return units_; }
  /// All of that priority that is unanswered, since the other's queue can't be seen.
  Duration backlog(Priority priority) const override { return backlogs_[static_cast<size_t>(priority)]; }
  bool is_quick(Time now) const override { return now >= slow_until_; }
  bool accept(const PoolModel& model, Time now) override;
  void start(std::vector<Order> orders, Priority priority, Time now) override;
  std::vector<Running> running() const override;
  void cancel(AttemptId attempt, Time now) override;
  void relay(Relay relay) override { outgoing_.emplace_back(std::move(relay)); }
  /// Sends what the others have queued, and returns how many orders that was.
  size_t flush();

 private:
  struct Shared {
    bool has_sent_bytes = false;
    bool is_answered = false;
    std::optional<Time> refused;
    Time used;
  };
  struct Sent {
    Time at;
    Duration cost{};
    Priority priority{};
  };
  using Unanswered = std::map<std::pair<AttemptId, BoxIndex>, Sent>;

  void on_message(const Offer& offer);
  void on_message(const ModelReady& ready);
  void on_message(Answer answer);
  void on_message(Relay relay) const { handlers_.on_relay(std::move(relay)); }

  Loop& loop_;
  const Connect connect_;
  const LenderAddress lender_;
  const Handlers handlers_;
  const std::unique_ptr<Timer> reconnect_ = loop_.make_timer([this] { connect(); });
  std::shared_ptr<Connection> connection_;
  uint32_t units_ = 0;  ///< 0 without a connection.
  std::map<uint64_t, Shared> models_;
  Time next_replacement_;
  /// An order may wait long for its turn there, and the lender retries for its own units. So none is late
  /// while it gives results.
  Time last_outcome_;
  Time rests_until_;
  Time slow_until_;
  bool owes_a_word_ = false;  ///< It has said nothing since an attempt was cancelled, and may be paused.
  Unanswered unanswered_;
  std::array<Duration, kPriorities.size()> backlogs_{};  ///< Of `unanswered_`.
  std::vector<ToLender> outgoing_;
  size_t outgoing_orders_ = 0;
};

}  // namespace seamgrid::pool
