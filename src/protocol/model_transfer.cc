#include "protocol/model_transfer.h"

#include "protocol/frames.h"

namespace seamgrid {
namespace {

constexpr Duration kPingEvery = std::chrono::milliseconds(100);

}  // namespace

ModelTransfer::ModelTransfer(Loop& loop, Network& network, const Options& options,
                             wire::Request::Body request, Done done)
    : loop_(loop),
      deadline_(loop.now() + options.timeout),
      silence_(options.silence),
      heard_(loop.now()),
      done_(std::move(done)),
      timer_(loop.make_timer([this] { ping(); })),
      connection_(network.connect(options.address)) {
  connection_->start({.on_frame = [this](ByteView frame) { on_frame(frame); },
                      .on_closed = [this](const std::string& reason) { fail(reason); }});
  FrameQueue frames;  // It shares the model's bytes, so the loop copies none.
  wire::encode<wire::ToNode>(options.hello, frames);
  if (auto* const put = std::get_if<wire::PutModel>(&request)) {
    while (put->bytes.size() > wire::kModelPieceBytes) {
      const Blob piece = wire::take_piece(put->bytes);
      wire::encode<wire::ToNode>(wire::Request{.body = wire::PutModel{put->id, piece, put->bytes.size()}},
                                 frames);
    }
  }
  wire::encode<wire::ToNode>(wire::Request{.body = std::move(request)}, frames);
  connection_->send(frames);
  timer_->set(std::min(heard_ + kPingEvery, deadline_));
}

void ModelTransfer::on_frame(ByteView frame) {
  heard_ = loop_.now();
  auto message = wire::decode<wire::FromNode>(frame);
  if (const auto* rejected = std::get_if<wire::Rejected>(&message)) return fail(rejected->reason);
  auto* const response = std::get_if<wire::Response>(&message);
  if (response == nullptr) return;
  if (const std::optional<Blob> model = pieces_.add(response->model, response->to_come)) {
    response->model = *model;
    finish(std::move(*response));
  }
}

void ModelTransfer::ping() {
  const Time now = loop_.now();
  if (now >= deadline_ || now - heard_ >= silence_) return fail("no answer");
  connection_->send(wire::encode<wire::ToNode>(wire::Ping{}));
  timer_->set(std::min(now + kPingEvery, deadline_));
}

void ModelTransfer::fail(const std::string& reason) {
  finish({.outcome = wire::Response::Outcome::kUnavailable, .reason = reason});
}

void ModelTransfer::finish(wire::Response response) {
  timer_.reset();
  connection_.reset();
  std::exchange(done_, nullptr)(std::move(response));
}

}  // namespace seamgrid
