#include "protocol/node_link.h"

#include "base/backoff.h"
#include "net/delivery.h"
#include "net/tls_session.h"
#include "protocol/envelope.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kRedial{10ms, 200ms};
constexpr Duration kSilentAfter = 1s;
/// How long a ping may go unanswered before another follows it.
constexpr Duration kPingAgainAfter = 200ms;
/// If a ping needed retries, its answer probably does too. TCP's second comes within this time.
constexpr Duration kAnswerStuckAfter = 700ms;
/// A new connection costs a handshake, and all that was under way. So a younger one that sticks is left to
/// TCP, and heavy loss can't keep a link redialling.
constexpr Duration kLeastAgeToReplace = 2s;

}  // namespace

NodeLink::NodeLink(Network& network, Address address, wire::Hello hello, Handlers handlers)
    : network_(network),
      address_(std::move(address)),
      hello_(std::move(hello)),
      handlers_(std::move(handlers)) {
  dial(handlers_.now());
}

void NodeLink::send(ByteView frame) {
  if (connection_) connection_->send(frame);
}

void NodeLink::when_written(std::function<void()> action) {
  if (connection_) connection_->when_written(std::move(action));
}

void NodeLink::tick(Time now, Duration ping_after) {
  if (!connection_) {
    if (now - dialled_ >= redial_wait_) dial(now);
    return;
  }
  const auto ping = [&] {
    note_ping(now);
    send(wire::encode<wire::ToNode>(wire::Ping{}));
  };
  const Delivery delivery =
      now - last_heard_ >= kPingAgainAfter ? delivery_of(*connection_) : Delivery::kUnderWay;
  const bool is_answer_stuck =
      delivery == Delivery::kDoneLate && !pings_.empty() && now - pings_.front() >= kAnswerStuckAfter;
  if ((delivery == Delivery::kStuck || is_answer_stuck) && now - dialled_ >= kLeastAgeToReplace) {
    hang_up("no answer");
  } else if (pinged_ > last_heard_) {
    // The answer may be behind a long frame.
    if (std::exchange(received_bytes_, connection_->received_bytes()) != connection_->received_bytes())
      pinged_ = now;
    // The node is busy, or its answer was lost. Only in the second case can another ping stick.
    if (delivery == Delivery::kDone && !pings_.empty() &&
        now - std::max(pinged_, pings_.back()) >= kPingAgainAfter)
      ping();
    if (now - pinged_ >= kHangUpAfter)
      hang_up(delivery == Delivery::kAwaitsName ? "the name server hasn't answered" : "no answer");
  } else if (now - last_heard_ >= ping_after) {
    pinged_ = now;
    received_bytes_ = connection_->received_bytes();
    ping();
  }
}

void NodeLink::redial_if_silent(Time now) {
  if (connection_ && pinged_ > last_heard_ && now - pinged_ >= kSilentAfter) hang_up("no answer");
}

void NodeLink::dial(Time now) {
  dialled_ = pinged_ = now;
  received_bytes_ = 0;
  pings_.clear();
  redial_wait_ = kRedial.after(redial_wait_);
  connection_ = network_.connect(address_);
  connection_->start({.on_frame = [this](ByteView frame) { on_frame(frame); },
                      .on_closed = [this](const std::string& reason) { hang_up(reason); }});
  send(wire::encode<wire::ToNode>(hello_.as_sent()));
}

void NodeLink::on_frame(ByteView frame) {
  wire::read_frame_from_node(frame, [this](wire::FromNode& message) { receive(message); });
}

void NodeLink::receive(wire::FromNode& message) {
  last_heard_ = handlers_.now();
  if (const auto* welcome = std::get_if<wire::Welcome>(&message);
      welcome && welcome->program < kOldestProgram)
    message = wire::Rejected{std::string(kNodeIsTooOld)};
  if (const auto* rejected = std::get_if<wire::Rejected>(&message)) {
    note_rejection(rejected->reason);
    return hang_up(rejected->reason);
  }
  if (std::holds_alternative<wire::Welcome>(message)) {
    redial_wait_ = {};
    trouble_.clear();
    rejections_.reset();
  }
  if (const auto* ping = std::get_if<wire::Ping>(&message); ping && !ping->unasked && !pings_.empty()) {
    last_round_trip_ = last_heard_ - pings_.front();
    round_trip_ = std::min(round_trip_.value_or(Duration::max()), last_round_trip_);
    pings_.pop_front();
  }
  if (handlers_.on_message) handlers_.on_message(message);
}

void NodeLink::note_rejection(const std::string& reason) {
  const Time now = handlers_.now();
  const bool is_misdirected = reason.starts_with(wire::Rejected::kMisdirected);
  const bool goes_on = rejections_ && rejections_->is_misdirected == is_misdirected;
  rejections_ = Rejections{goes_on ? rejections_->first : now, now, reason, is_misdirected};
}

void NodeLink::hang_up(const std::string& reason) {
  if (reason.starts_with(kCertificateRefused)) note_rejection(reason);
  trouble_ = reason;
  connection_.reset();
  if (handlers_.on_lost) handlers_.on_lost();
}

}  // namespace seamgrid
