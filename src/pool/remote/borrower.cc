#include "pool/remote/borrower.h"

#include "base/log.h"
#include "base/pack.h"
#include "pool/pool_model.h"
#include "pool/schedule/policy.h"

namespace seamgrid::pool {
namespace {

constexpr Duration kReconnectDelay = std::chrono::seconds(1);
/// When many streams want to borrow, their models must not take turns on the network.
constexpr Duration kReplacementGap = std::chrono::seconds(2);

constexpr size_t kMaxSharedModelBytes = kMaxFrameBytes / 2;

}  // namespace

Borrower::Borrower(Loop& loop, Connect connect, LenderAddress lender, Handlers handlers)
    : loop_(loop), connect_(std::move(connect)), lender_(std::move(lender)), handlers_(std::move(handlers)) {}

void Borrower::connect() {
  connection_ = connect_(lender_);
  const auto on_frame = [this](ByteView frame) {
    const std::shared_ptr<Borrower> self = shared_from_this();
    owes_a_word_ = false;
    for (ToBorrower& message : unpack<std::vector<ToBorrower>>(frame)) {
      if (connection_) std::visit([&](auto& held) { on_message(std::move(held)); }, message);
    }
    handlers_.on_quiet();
  };
  const auto on_closed = [this](const std::string& reason) {
    log_debug("can't borrow units from {}: {}", to_string(lender_.address), reason);
    reconnect_->set(loop_.now() + kReconnectDelay);
    disconnect();
    handlers_.on_quiet();
  };
  connection_->start({.on_frame = on_frame, .on_closed = on_closed});
  connection_->send(lender_.greeting);
}

void Borrower::disconnect() {
  connection_ = nullptr;
  units_ = 0;
  models_.clear();
  while (!unanswered_.empty()) {
    const auto [attempt, box] = unanswered_.begin()->first;
    on_message(Answer{.attempt = attempt, .box = box, .mishap = Mishap::kDeclined});
  }
  outgoing_.clear();
}

void Borrower::on_message(const Offer& offer) {
  if (offer.pool_version != kPoolVersion || offer.rule_version != kRuleVersion) {
    throw Error("its units have version {} and rule version {}, and ours have {} and {}", offer.pool_version,
                offer.rule_version, kPoolVersion, kRuleVersion);
  }
  if (units_ != 0 || offer.units > kMaxGridUnits) throw Error("it made a malformed offer of units");
  units_ = offer.units;
}

void Borrower::on_message(const ModelReady& ready) {
  const auto model = models_.find(ready.key);
  if (model == models_.end()) return;
  model->second.is_answered = true;
  if (ready.is_refused) model->second.refused = loop_.now();
}

void Borrower::on_message(Answer answer) {
  const auto sent = unanswered_.extract({answer.attempt, answer.box});
  if (!sent) throw Error("it answered attempt {}, which it never got", answer.attempt);
  backlogs_[static_cast<size_t>(sent.mapped().priority)] -= sent.mapped().cost;
  const Duration silence = loop_.now() - std::max(sent.mapped().at, last_outcome_);
  if (sent.mapped().priority != Priority::kBulk && silence > 2 * sent.mapped().cost + policy::kLongestBox)
    slow_until_ = loop_.now() + policy::kRestAfterSilence;
  if (answer.outcome) last_outcome_ = loop_.now();
  if (!answer.outcome && answer.mishap != Mishap::kGaveUp && answer.mishap != Mishap::kRefuted) {
    answer.mishap = Mishap::kDeclined;  // Its units' deaths say nothing of the task.
    rests_until_ = loop_.now() + policy::kRestAfterDecline;
  }
  answer.starved_ns = 0;  // Its cores are not ours.
  handlers_.on_answer(std::move(answer));
}

bool Borrower::accept(const PoolModel& model, Time now) {
  if (units_ == 0 || owes_a_word_ || now < rests_until_) return false;
  const uint64_t key = model.place().key;
  const auto shared = models_.find(key);
  if (shared != models_.end()) {
    Shared& known = shared->second;
    known.used = now;
    if (!known.refused) return known.is_answered;
    if (known.has_sent_bytes && now - *known.refused < policy::kRestAfterRefusal) return false;
  }
  const bool is_sending =
      std::ranges::any_of(models_, [](const auto& entry) { return !entry.second.is_answered; });
  if (is_sending || model.model().bytes().size() > kMaxSharedModelBytes) return false;
  ShareModel share{.key = key, .id = model.id()};
  if (shared != models_.end()) {
    share = {.key = key, .bytes = model.model().bytes(), .replaces = key};
  } else if (models_.size() == kMaxSharedModels) {
    if (now < next_replacement_) return false;
    next_replacement_ = now + kReplacementGap;
    share.replaces =
        std::ranges::min_element(models_, {}, [](const auto& entry) { return entry.second.used; })->first;
    models_.erase(*share.replaces);
  }
  models_[key] = {.has_sent_bytes = share.id.empty(), .used = now};
  outgoing_.emplace_back(std::move(share));
  return false;
}

void Borrower::start(std::vector<Order> orders, Priority priority, Time now) {
  for (const Order& order : orders) {
    const Duration cost = std::chrono::nanoseconds(order.expected_ns);
    unanswered_[{order.attempt, order.box()}] = {now, cost, priority};
    backlogs_[static_cast<size_t>(priority)] += cost;
  }
  outgoing_orders_ += orders.size();
  outgoing_.emplace_back(Gang{std::move(orders)});
}

std::vector<Units::Running> Borrower::running() const {
  std::vector<Running> running;
  for (const auto& [order, sent] : unanswered_) {
    if (running.empty() || running.back().attempt != order.first)
      running.push_back({order.first, std::max(sent.at, last_outcome_)});
  }
  return running;
}

void Borrower::cancel(AttemptId attempt, Time) {
  const auto sent = unanswered_.lower_bound({attempt, 0});
  if (sent == unanswered_.end() || sent->first.first != attempt) return;
  outgoing_.emplace_back(Cancel{attempt});
  owes_a_word_ = true;
}

size_t Borrower::flush() {
  if (!outgoing_.empty() && connection_) {
    if (const Bytes all = pack(outgoing_); all.size() <= kMaxPeerMessageBytes) {
      connection_->send(all);
    } else {
      for (ToLender& message : outgoing_) connection_->send(pack(std::tuple(std::move(message))));
    }
  }
  outgoing_.clear();
  return std::exchange(outgoing_orders_, 0);
}

}  // namespace seamgrid::pool
