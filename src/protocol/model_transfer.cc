#include "protocol/model_transfer.h"

#include "protocol/frames.h"

namespace seamgrid {
namespace {

constexpr Duration kPingEvery = std::chrono::milliseconds(100);
/// Far more than the pings of a whole timeout take.
constexpr size_t kStepBytes = size_t{64} << 10;

}  // namespace

ModelTransfer::ModelTransfer(Loop& loop, Network& network, const Options& options,
                             wire::Request::Body request, Done done)
    : loop_(loop),
      timeout_(options.timeout),
      silence_(options.silence),
      deadline_(loop.now() + timeout_),
      heard_(loop.now()),
      done_(std::move(done)),
      timer_(loop.make_timer([this] { ping(); })),
      connection_(network.connect(options.address)) {
  connection_->start({.on_frame = [this](ByteView frame) { on_frame(frame); },
                      .on_closed = [this](const std::string& reason) { fail(reason); }});
  FrameQueue frames;  // It shares the model's bytes, so the loop copies none.
  wire::encode<wire::ToNode>(options.hello.as_sent(), frames);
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
  // A node pings unasked while it gets bytes that need no answer, so the upload is moving.
  if (const auto* ping = std::get_if<wire::Ping>(&message); ping && ping->unasked)
    deadline_ = heard_ + timeout_;
  auto* const response = std::get_if<wire::Response>(&message);
  if (response == nullptr) return;
  if (const std::optional<Blob> model = pieces_.add(response->model, response->to_come)) {
    response->model = *model;
    finish(std::move(*response));
  }
}

void ModelTransfer::note_progress(Time now) {
  if (std::exchange(received_, connection_->received_bytes()) != connection_->received_bytes()) heard_ = now;
  if (received_ < received_at_step_ + kStepBytes) return;
  received_at_step_ = received_;
  deadline_ = now + timeout_;
}

void ModelTransfer::ping() {
  const Time now = loop_.now();
  note_progress(now);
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
