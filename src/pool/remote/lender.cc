#include "pool/remote/lender.h"

#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "base/pack.h"

namespace seamgrid::pool {

class Lender::OpenLoan final : public Loan {
 public:
  OpenLoan(Lender& lender, SessionPtr session) : lender_(lender), session_(std::move(session)) {
    lender_.sessions_.insert(session_);
    session_->tell(Offer{.units = lender_.units_});
  }
  ~OpenLoan() override {
    for (const auto& [theirs, ours] : session_->attempts) lender_.cancel(ours);
    lender_.sessions_.erase(session_);
  }

  void receive(ByteView frame) override {
    for (ToLender& message : unpack<std::vector<ToLender>>(frame)) {
      std::visit([&](auto& held) { lender_.on_message(session_, std::move(held)); }, message);
    }
  }

 private:
  Lender& lender_;
  SessionPtr session_;
};

void Lender::Session::tell(ToBorrower message) const { link->send(pack(std::tuple(std::move(message)))); }

Lender::Lender(asio::io_context& io, Scheduler& scheduler, uint32_t units, Hooks hooks)
    : io_(io), scheduler_(scheduler), units_(units), hooks_(std::move(hooks)) {}

std::unique_ptr<Loan> Lender::lend(std::unique_ptr<Link> borrower) {
  return std::make_unique<OpenLoan>(*this, std::make_shared<Session>(Session{.link = std::move(borrower)}));
}

void Lender::on_message(const SessionPtr& session, const ShareModel& share) {
  if (share.replaces) session->models.erase(*share.replaces);
  if (session->models.size() >= kMaxSharedModels || !session->models.emplace(share.key, nullptr).second) {
    throw Error("a borrower of units sent a model twice, or more than {}", kMaxSharedModels);
  }
  if (!preparer_) preparer_.emplace(1);
  asio::post(*preparer_, [this, share, weak = std::weak_ptr(session)] {
    try {
      asio::post(io_, [key = share.key, weak, model = hooks_.prepare(Model(share.bytes))] {
        const SessionPtr open = weak.lock();
        if (!open || !open->models.contains(key)) return;
        open->models[key] = model;
        open->tell(ModelReady{key});
      });
    } catch (const Error& error) {
      spdlog::warn("can't lend units for a model: {}", error.what());
    }
  });
}

void Lender::on_message(const SessionPtr& session, OfUnit<ToWorker> request) {
  const WorkerId worker = request.unit;
  if (worker >= units_) throw Error("a borrower named unit {}, but there are {}", worker, units_);
  if (Order* order = std::get_if<Order>(&request.message)) return host(session, worker, std::move(*order));
  if (std::holds_alternative<Ping>(request.message)) {
    // A silent unit will be heard from anyway, once it runs.
    session->pinged.insert(worker);
    if (!scheduler_.roster()[worker].silent) hooks_.send(worker, Ping{});
    return;
  }
  Relay* relay = std::get_if<Relay>(&request.message);
  AttemptId& attempt = relay != nullptr ? relay->header.attempt : std::get<Cancel>(request.message).attempt;
  const auto ours = session->attempts.find(attempt);
  if (ours == session->attempts.end() || !guests_.at(ours->second).unanswered.contains(worker)) return;
  attempt = ours->second;
  hooks_.send(worker, std::move(request.message));
}

void Lender::host(const SessionPtr& session, WorkerId worker, Order order) {
  const auto model = session->models.find(order.model.offset);
  const Duration cost = std::chrono::nanoseconds(order.expected_ns);
  if (model == session->models.end() || !model->second || !scheduler_.reserve(worker, cost, Clock::now())) {
    return session->tell(OfUnit<FromWorker>{worker, Answer{.attempt = order.attempt}});
  }
  const auto [ours, is_new] = session->attempts.try_emplace(order.attempt);
  if (is_new) {
    ours->second = scheduler_.new_attempt_id();
    guests_[ours->second] = {session, order.attempt, model->second};
  }
  Guest& guest = guests_.at(ours->second);
  if (!guest.workers.insert(worker).second) {
    scheduler_.unreserve(worker, cost);
    throw Error("a borrower sent unit {} two orders for one attempt", worker);
  }
  guest.unanswered[worker] = cost;
  order.attempt = ours->second;
  order.model = guest.model->place();
  hooks_.send(worker, std::move(order));
}

bool Lender::take(WorkerId worker, FromWorker& message) {
  for (const SessionPtr& session : sessions_) {
    if (session->pinged.erase(worker) != 0) session->tell(OfUnit<FromWorker>{worker, Ping{}});
  }
  if (Answer* held = std::get_if<Answer>(&message); held != nullptr && guests_.contains(held->attempt)) {
    answer(worker, std::move(*held));
    return true;
  }
  Relay* relay = std::get_if<Relay>(&message);
  const auto guest = relay != nullptr ? guests_.find(relay->header.attempt) : guests_.end();
  if (guest == guests_.end()) return false;
  relay->header.attempt = guest->second.theirs;
  if (const SessionPtr session = guest->second.session.lock()) {
    session->tell(OfUnit<FromWorker>{worker, std::move(*relay)});
  }
  return true;
}

void Lender::answer(WorkerId worker, Answer answer) {
  const AttemptId ours = answer.attempt;
  Guest& guest = guests_.at(ours);
  scheduler_.unreserve(worker, guest.unanswered.extract(worker).mapped());
  if (const SessionPtr session = guest.session.lock()) {
    answer.attempt = guest.theirs;
    session->tell(OfUnit<FromWorker>{worker, std::move(answer)});
    if (guest.unanswered.empty()) session->attempts.erase(guest.theirs);
  }
  if (guest.unanswered.empty()) guests_.erase(ours);
}

void Lender::cancel(AttemptId ours) {
  for (const auto& [worker, cost] : guests_.at(ours).unanswered) hooks_.send(worker, Cancel{ours});
}

void Lender::lost(WorkerId worker) {
  for (auto next = guests_.begin(); next != guests_.end();) {
    const auto& [ours, guest] = *next++;
    if (!guest.workers.contains(worker)) continue;
    cancel(ours);
    if (guest.unanswered.contains(worker)) answer(worker, {.attempt = ours});
  }
}

}  // namespace seamgrid::pool
