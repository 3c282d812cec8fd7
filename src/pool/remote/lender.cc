#include "pool/remote/lender.h"

#include "base/log.h"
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
    for (const auto& [theirs, task] : session_->tasks) lender_.scheduler_.cancel(*task, lender_.loop_.now());
    lender_.sessions_.erase(session_);
  }

  void receive(ByteView frame) override {
    session_->last_heard = lender_.loop_.now();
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
  std::tuple frame(std::move(message));
  const Bytes packed = pack(frame);
  const Answer* const answer = std::get_if<Answer>(&std::get<0>(frame));
  if (packed.size() <= kMaxPeerMessageBytes || answer == nullptr) return send(packed);
  std::get<0>(frame) = Answer{.attempt = answer->attempt, .box = answer->box, .mishap = Mishap::kDeclined};
  send(pack(frame));
}

Lender::Lender(Loop& loop, Scheduler& scheduler, Units& units, Hooks hooks)
    : loop_(loop), scheduler_(scheduler), units_(units), hooks_(std::move(hooks)) {}

std::unique_ptr<Loan> Lender::lend(Loan::Send borrower) {
  return std::make_unique<OpenLoan>(*this, std::make_shared<Session>(Session{.send = std::move(borrower)}));
}

void Lender::on_message(const SessionPtr& session, const ShareModel& share) {
  if (share.replaces) session->models.erase(*share.replaces);
  if (session->models.size() >= kMaxSharedModels || !session->models.emplace(share.key, nullptr).second) {
    throw Error("a borrower of units sent a model twice, or more than {}", kMaxSharedModels);
  }
  if (!share.id.empty()) {
    const auto& found = session->models[share.key] = hooks_.prepared->find(share.id);
    return session->tell(ModelReady{share.key, found == nullptr});
  }
  const auto model = std::make_shared<std::shared_ptr<const PoolModel>>();
  const auto prepare = [model, bytes = share.bytes, prepare = hooks_.prepare] {
    try {
      *model = prepare(Model(bytes));
    } catch (const std::exception& error) {
      log_warning("can't lend units for a model: {}", error.what());
    }
  };
  loop_.offload(prepare, [model, key = share.key, weak = std::weak_ptr(session)] {
    const SessionPtr open = weak.lock();
    if (!open || !open->models.contains(key)) return;
    open->models[key] = *model;
    open->tell(ModelReady{key, *model == nullptr});
  });
}

void Lender::on_message(const SessionPtr& session, Gang gang) {
  std::vector<Order>& orders = gang.orders;
  if (orders.empty() || session->attempts.contains(orders.front().attempt) ||
      session->tasks.contains(orders.front().attempt))
    throw Error("a borrower of units sent an attempt twice, or one without orders");
  const Time now = loop_.now();
  const AttemptId theirs = orders.front().attempt;
  const auto model = session->models.find(orders.front().model.key);
  const uint32_t units = units_.responsive();
  const bool has_model = model != session->models.end() && model->second;
  if (has_model && !std::holds_alternative<BoxParcel>(orders.front().work))
    return submit(session, model->second, std::move(orders.front()));
  if (!has_model || orders.size() > units || scheduler_.load(now) > policy::kMostLoadToLend ||
      units_.backlog(Priority::kPrompt) > 2 * policy::kBorrowedPerUnit * units || has_others_grid(session)) {
    for (const Order& order : orders)
      session->tell(Answer{.attempt = theirs, .box = order.box(), .mishap = Mishap::kDeclined});
    return;
  }
  const AttemptId ours = session->attempts[theirs] = scheduler_.new_attempt_id();
  guests_[ours] = {session,
                   theirs,
                   model->second,
                   orders.size(),
                   std::chrono::nanoseconds(orders.front().expected_ns),
                   orders.front().is_background};
  for (Order& order : orders) {
    order.attempt = ours;
    order.model = model->second->place();
  }
  units_.start(std::move(orders), Priority::kPrompt, now);
}

bool Lender::has_others_grid(const SessionPtr& session) const {
  return scheduler_.has_spanning_grid() || std::ranges::any_of(sessions_, [&](const SessionPtr& other) {
           return other != session && !other->attempts.empty();
         });
}

void Lender::submit(const SessionPtr& session, std::shared_ptr<const PoolModel> model, Order order) {
  const DecodeOptions options{
      .rule = order.rule, .background = order.is_background, .owner = order.owner, .grid = GridShape{}};
  // The loan cancels its tasks before its session goes.
  const auto on_result = [&session = *session, attempt = order.attempt](TaskResult result) {
    const auto cpu_ns = static_cast<uint64_t>(std::chrono::nanoseconds(result.cpu).count());
    session.tell(Answer{.attempt = attempt,
                        .outcome = std::move(result.outcome),
                        .cpu_ns = cpu_ns,
                        .mishap = Mishap::kDeclined});
    session.tasks.erase(attempt);
  };
  Parcel* const parcel = std::get_if<Parcel>(&order.work);
  const TaskPtr task = session->tasks[order.attempt] = std::make_shared<Task>(
      Task{.source = std::make_shared<TaskSource>(
               TaskSource{.model = std::move(model), .options = options, .is_guest = true}),
           .work = parcel != nullptr ? Work(std::move(*parcel)) : std::get<Junction>(order.work),
           .cost = std::chrono::nanoseconds(order.expected_ns),
           .on_result = on_result});
  scheduler_.submit(task, loop_.now());
}

void Lender::on_message(const SessionPtr& session, const Cancel& cancel) {
  if (const auto task = session->tasks.extract(cancel.attempt)) {
    scheduler_.cancel(*task.mapped(), loop_.now());
    return session->tell(Answer{.attempt = cancel.attempt, .mishap = Mishap::kGaveUp});
  }
  const auto ours = session->attempts.find(cancel.attempt);
  if (ours != session->attempts.end()) units_.cancel(ours->second, loop_.now());
}

void Lender::on_message(const SessionPtr& session, Relay relay) {
  const auto ours = session->attempts.find(relay.header.attempt);
  if (ours == session->attempts.end()) return;
  relay.header.attempt = ours->second;
  units_.relay(std::move(relay));
}

void Lender::tick(Time now) {
  const auto is_background = [](const auto& entry) { return entry.second.is_background; };
  const bool must_make_way = std::ranges::any_of(guests_, is_background) && scheduler_.has_waiting_clock(now);
  for (const auto& [ours, guest] : guests_) {
    const SessionPtr session = guest.session.lock();
    const bool is_silent = session && now - session->last_heard > policy::kSilentBorrower + 2 * guest.cost;
    if (is_silent || (must_make_way && guest.is_background)) units_.cancel(ours, now);
  }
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
