#include "pool/remote/borrower.h"

#include <spdlog/spdlog.h>

#include "base/pack.h"

namespace seamgrid::pool {
namespace {

constexpr Duration kReconnectDelay = std::chrono::seconds(1);
/// When many streams want to borrow, their models must not take turns on the network.
constexpr Duration kReplacementGap = std::chrono::seconds(2);

constexpr size_t kMaxSharedModelBytes = kMaxFrameBytes / 2;

}  // namespace

Borrower::Borrower(asio::io_context& io, LenderAddress lender, Scheduler& scheduler, Handlers handlers)
    : io_(io),
      lender_(std::move(lender)),
      scheduler_(scheduler),
      handlers_(std::move(handlers)),
      reconnect_(io) {}

void Borrower::connect() {
  const std::shared_ptr<Connection> connection = connect_to(io_, lender_.address, lender_.tls);
  link_ = std::make_unique<TcpLink>(connection);
  const auto on_frame = [this](ByteView frame) {
    const std::shared_ptr<Borrower> self = shared_from_this();
    for (ToBorrower& message : unpack<std::vector<ToBorrower>>(frame)) {
      if (link_) std::visit([&](auto& held) { on_message(std::move(held)); }, message);
    }
    handlers_.on_quiet();
  };
  const auto on_closed = [this](const std::string& reason) {
    spdlog::debug("can't borrow units from {}: {}", to_string(lender_.address), reason);
    reconnect_.expires_after(kReconnectDelay);
    reconnect_.async_wait([weak = weak_from_this()](auto) {
      if (const std::shared_ptr<Borrower> self = weak.lock()) self->connect();
    });
    disconnect();
    handlers_.on_quiet();
  };
  connection->start({.on_frame = on_frame, .on_closed = on_closed});
  link_->send(lender_.greeting);
}

void Borrower::disconnect() {
  link_ = nullptr;
  for (const WorkerId worker : workers_) scheduler_.retire_worker(worker, Clock::now());
  workers_.clear();
  models_.clear();
  outgoing_.clear();
}

void Borrower::on_message(const Offer& offer) {
  if (offer.pool_version != kPoolVersion || offer.rule_version != kRuleVersion) {
    throw Error("its units have version {} and rule version {}, and ours have {} and {}", offer.pool_version,
                offer.rule_version, kPoolVersion, kRuleVersion);
  }
  if (!workers_.empty() || offer.units > kMaxGridUnits) throw Error("it made a malformed offer of units");
  while (workers_.size() < offer.units) {
    workers_.push_back(scheduler_.add_worker(WorkerKind::kBorrowed));
    scheduler_.heard(workers_.back(), Clock::now());
  }
}

void Borrower::on_message(const ModelReady& ready) {
  if (const auto model = models_.find(ready.key); model != models_.end()) model->second.ready = true;
}

void Borrower::on_message(OfUnit<FromWorker> report) {
  if (report.unit >= workers_.size())
    throw Error("it spoke for unit {}, which it never offered", report.unit);
  handlers_.on_message(workers_[report.unit], std::move(report.message));
}

bool Borrower::offer_model(const PoolModel& model, Time now) {
  const uint64_t key = model.place().offset;
  if (const auto shared = models_.find(key); shared != models_.end()) {
    shared->second.used = now;
    return shared->second.ready;
  }
  const bool is_sending = std::ranges::any_of(models_, [](const auto& entry) { return !entry.second.ready; });
  if (is_sending || model.model().bytes().size() > kMaxSharedModelBytes) return false;
  ShareModel share{key, model.model().bytes()};
  if (models_.size() == kMaxSharedModels) {
    if (now < next_replacement_) return false;
    next_replacement_ = now + kReplacementGap;
    share.replaces =
        std::ranges::min_element(models_, {}, [](const auto& entry) { return entry.second.used; })->first;
    models_.erase(*share.replaces);
  }
  models_[key].used = now;
  outgoing_.emplace_back(std::move(share));
  return false;
}

void Borrower::send(WorkerId worker, ToWorker message) {
  const auto unit_of = [&](WorkerId id) {
    const auto found = std::ranges::find(workers_, id);
    return found == workers_.end() ? kElsewhere : static_cast<uint32_t>(found - workers_.begin());
  };
  Order* order = std::get_if<Order>(&message);
  if (BoxJob* box = order != nullptr ? std::get_if<BoxJob>(&order->work) : nullptr) {
    std::ranges::transform(box->units, box->units.begin(), unit_of);
  }
  outgoing_.emplace_back(OfUnit<ToWorker>{unit_of(worker), std::move(message)});
}

void Borrower::flush() {
  if (outgoing_.empty() || !link_) return;
  link_->send(pack(outgoing_));
  outgoing_.clear();
}

}  // namespace seamgrid::pool
