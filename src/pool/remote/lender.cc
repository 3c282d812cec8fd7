#include "pool/remote/lender.h"

#include <spdlog/spdlog.h>

#include "base/pack.h"
#include "pool/schedule/policy.h"

namespace seamgrid::pool {

class Lender::OpenLoan final : public Loan {
 public:
  OpenLoan(Lender& lender, SessionPtr session) : lender_(lender), session_(std::move(session)) {
    lender_.sessions_.insert(session_);
    session_->tell(Offer{.units = lender_.units_.count()});
  }
  ~OpenLoan() override {
    for (const auto& [theirs, ours] : session_->attempts) lender_.units_.cancel(ours, lender_.loop_.now());
    lender_.sessions_.erase(session_);
  }

  void receive(ByteView frame) override {
    for (ToLender& message : unpack<std::vector<ToLender>>(frame)) {
      std::visit([&](auto& held) { lender_.on_message(session_, std::move(held)); }, message);
    }
    lender_.hooks_.on_quiet();
  }

 private:
  Lender& lender_;
  SessionPtr session_;
};

void Lender::Session::tell(ToBorrower message) const {
  connection->send(pack(std::tuple(std::move(message))));
}

Lender::Lender(Loop& loop, Scheduler& scheduler, Units& units, Hooks hooks)
    : loop_(loop), scheduler_(scheduler), units_(units), hooks_(std::move(hooks)) {}

std::unique_ptr<Loan> Lender::lend(std::shared_ptr<Connection> borrower) {
  return std::make_unique<OpenLoan>(*this,
                                    std::make_shared<Session>(Session{.connection = std::move(borrower)}));
}

void Lender::on_message(const SessionPtr& session, const ShareModel& share) {
  if (share.replaces) session->models.erase(*share.replaces);
  if (session->models.size() >= kMaxSharedModels || !session->models.emplace(share.key, nullptr).second) {
    throw Error("a borrower of units sent a model twice, or more than {}", kMaxSharedModels);
  }
  const auto model = std::make_shared<std::shared_ptr<const PoolModel>>();
  const auto prepare = [model, bytes = share.bytes, prepare = hooks_.prepare] {
    try {
      *model = prepare(Model(bytes));
    } catch (const Error& error) {
      spdlog::warn("can't lend units for a model: {}", error.what());
    }
  };
  loop_.offload(prepare, [model, key = share.key, weak = std::weak_ptr(session)] {
    const SessionPtr open = weak.lock();
    if (!*model || !open || !open->models.contains(key)) return;
    open->models[key] = *model;
    open->tell(ModelReady{key});
  });
}

void Lender::on_message(const SessionPtr& session, Gang gang) {
  std::vector<Order>& orders = gang.orders;
  if (orders.empty() || session->attempts.contains(orders.front().attempt))
    throw Error("a borrower of units sent an attempt twice, or one without orders");
  const Time now = loop_.now();
  const AttemptId theirs = orders.front().attempt;
  const auto model = session->models.find(orders.front().model.offset);
  const uint32_t units = units_.responsive();
  if (model == session->models.end() || !model->second || orders.size() > units ||
      scheduler_.load(now) > policy::kMostLoadToLend ||
      units_.backlog(Priority::kPrompt) > 2 * policy::kBorrowedPerUnit * units) {
    for (const Order& order : orders)
      session->tell(Answer{.attempt = theirs, .box = order.box(), .mishap = Mishap::kDeclined});
    return;
  }
  const AttemptId ours = session->attempts[theirs] = scheduler_.new_attempt_id();
  guests_[ours] = {session, theirs, model->second, orders.size()};
  for (Order& order : orders) {
    order.attempt = ours;
    order.model = model->second->place();
  }
  units_.start(std::move(orders), Priority::kPrompt, now);
}

void Lender::on_message(const SessionPtr& session, const Cancel& cancel) {
  const auto ours = session->attempts.find(cancel.attempt);
  if (ours != session->attempts.end()) units_.cancel(ours->second, loop_.now());
}

void Lender::on_message(const SessionPtr& session, Relay relay) {
  const auto ours = session->attempts.find(relay.header.attempt);
  if (ours == session->attempts.end()) return;
  relay.header.attempt = ours->second;
  units_.relay(std::move(relay));
}

bool Lender::take(Answer& answer) {
  const auto found = guests_.find(answer.attempt);
  if (found == guests_.end()) return false;
  Guest& guest = found->second;
  const bool is_last = --guest.unanswered == 0;
  if (const SessionPtr session = guest.session.lock()) {
    answer.attempt = guest.theirs;
    session->tell(std::move(answer));
    if (is_last) session->attempts.erase(guest.theirs);
  }
  if (is_last) guests_.erase(found);
  return true;
}

bool Lender::take(Relay& relay) {
  const auto guest = guests_.find(relay.header.attempt);
  if (guest == guests_.end()) return false;
  relay.header.attempt = guest->second.theirs;
  if (const SessionPtr session = guest->second.session.lock()) session->tell(std::move(relay));
  return true;
}

}  // namespace seamgrid::pool
