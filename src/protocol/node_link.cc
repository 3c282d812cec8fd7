#include "protocol/node_link.h"

#include <asio/io_context.hpp>

#include "protocol/frames.h"
#include "protocol/model_pieces.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPingAfter = 200ms;
constexpr Duration kLivelyWithin = 2 * kPingAfter;
static_assert(kLivelyWithin < kBriefPatience,
              "a transfer must not be tried again on a node that has stopped");
constexpr Duration kPingWhileAsking = 100ms;
constexpr Duration kLeastRedialWait = 10ms;
constexpr Duration kMostRedialWait = 200ms;

}  // namespace

NodeLink::NodeLink(asio::io_context& io, Address address, TlsContext tls, wire::Hello hello,
                   Handlers handlers)
    : io_(io),
      address_(std::move(address)),
      tls_(std::move(tls)),
      hello_(std::move(hello)),
      handlers_(std::move(handlers)) {
  dial(Clock::now());
}

void NodeLink::send(ByteView frame) {
  if (connection_) connection_->send(frame);
}

void NodeLink::tick(Time now) {
  if (!connection_) {
    if (now - dialled_ >= redial_wait_) dial(now);
  } else if (pinged_ > last_heard_) {
    if (now - pinged_ >= kHangUpAfter) hang_up("no answer");
  } else if (now - last_heard_ >= kPingAfter) {
    pinged_ = now;
    send(wire::encode<wire::ToNode>(wire::Ping{}));
  }
}

bool NodeLink::is_lively(Time now) const { return trouble_.empty() && now < last_heard_ + kLivelyWithin; }

void NodeLink::dial(Time now) {
  dialled_ = pinged_ = now;
  redial_wait_ = std::clamp(2 * redial_wait_, kLeastRedialWait, kMostRedialWait);
  connection_ = connect_to(io_, address_, tls_);
  connection_->start({.on_frame = [this](ByteView frame) { on_frame(frame); },
                      .on_closed = [this](const std::string& reason) { hang_up(reason); }});
  send(wire::encode<wire::ToNode>(hello_));
}

void NodeLink::on_frame(ByteView frame) {
  auto message = wire::decode<wire::FromNode>(frame);
  last_heard_ = Clock::now();
  if (const auto* rejected = std::get_if<wire::Rejected>(&message)) {
    rejected_since_ = rejected_since_.value_or(last_heard_);
    return hang_up(rejected->reason);
  }
  if (std::holds_alternative<wire::Welcome>(message)) {
    redial_wait_ = {};
    trouble_.clear();
    rejected_since_.reset();
  }
  if (handlers_.on_message) handlers_.on_message(message);
}

void NodeLink::hang_up(const std::string& reason) {
  trouble_ = reason;
  connection_.reset();
  if (handlers_.on_lost) handlers_.on_lost();
}

wire::Answer ask_once(const Address& address, const TlsContext& tls, const wire::Hello& hello,
                      wire::Question::Body question, Duration timeout, Duration patience) {
  asio::io_context io(1);
  wire::Answer answer{.outcome = wire::Answer::Outcome::kUnavailable, .reason = "no answer"};
  const auto fail = [&](const std::string& reason) {
    answer.reason = reason;
    io.stop();
  };
  wire::ModelPieces pieces;
  const Time start = Clock::now();
  Time heard = start;
  const auto on_frame = [&](ByteView frame) {
    heard = Clock::now();
    auto message = wire::decode<wire::FromNode>(frame);
    if (const auto* rejected = std::get_if<wire::Rejected>(&message)) return fail(rejected->reason);
    if (auto* answered = std::get_if<wire::Answer>(&message)) {
      const std::optional<Blob> model = pieces.add(answered->model, answered->to_come);
      if (!model) return;
      answer = std::move(*answered);
      answer.model = *model;
      io.stop();
    }
  };
  const std::shared_ptr<Connection> connection = connect_to(io, address, tls);
  connection->start({.on_frame = on_frame, .on_closed = fail});
  connection->send(wire::encode<wire::ToNode>(hello));
  if (auto* const get = std::get_if<wire::GetModel>(&question)) get->in_pieces = true;
  if (auto* const put = std::get_if<wire::PutModel>(&question)) {
    while (put->bytes.size() > wire::kModelPieceBytes) {
      const Blob piece = wire::take_piece(put->bytes);
      connection->send(wire::encode<wire::ToNode>(
          wire::Question{.body = wire::PutModel{put->id, piece, put->bytes.size()}}));
    }
  }
  connection->send(wire::encode<wire::ToNode>(wire::Question{.body = std::move(question)}));
  for (Time now = start; now - start < timeout && now - heard < patience; now = Clock::now()) {
    io.run_for(std::min(kPingWhileAsking, timeout - (now - start)));
    if (io.stopped()) break;
    connection->send(wire::encode<wire::ToNode>(wire::Ping{}));
  }
  return answer;
}

}  // namespace seamgrid
