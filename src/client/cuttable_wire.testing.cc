#include "client/cuttable_wire.testing.h"

#include <algorithm>
#include <asio/post.hpp>

#include "protocol/envelope.h"

namespace seamgrid {

CuttableWire::CuttableWire(const Path& real_file, NodeId node)
    : listener_(io_, {"127.0.0.1", 0}, nullptr, std::bind_front(&CuttableWire::accept, this)) {
  ClusterFile cluster = read_cluster_file(real_file);
  Member& member = *std::ranges::find(cluster.nodes, node, &Member::id);
  node_ = member.address();
  member.host = "127.0.0.1";
  member.port = listener_.port();
  write_cluster_file(cluster_file(), cluster);
  thread_ = std::thread([this] { io_.run(); });
}

CuttableWire::~CuttableWire() {
  io_.stop();
  thread_.join();
}

void CuttableWire::throttle() {
  throttled_ = true;
  asio::post(io_, [this] { chatter(); });
}

bool CuttableWire::hold(Ends& ends, ByteView frame) {
  if (wire::is_envelope(frame)) return true;
  const auto message = wire::decode<wire::ToNode>(frame);
  if (const auto* request = std::get_if<roundlog::Request>(&message)) {
    return std::holds_alternative<roundlog::Append>(request->body);
  }
  if (!std::holds_alternative<wire::Ping>(message)) return false;
  const auto timer = std::make_shared<asio::steady_timer>(io_, std::chrono::seconds(1));
  timer->async_wait([timer, &node = ends.at(size_t(Way::kToNode))](std::error_code) {
    if (node) node->send(wire::encode<wire::ToNode>(wire::Ping{}));
  });
  return true;
}

void CuttableWire::chatter() {
  for (const Ends& ends : relays_) {
    if (const auto& client = ends.at(size_t(Way::kToClient)))
      client->send(wire::encode<wire::FromNode>(wire::Saved{}));
  }
  chatter_timer_.expires_after(std::chrono::milliseconds(2));
  chatter_timer_.async_wait([this](std::error_code) { chatter(); });
}

void CuttableWire::accept(std::shared_ptr<Connection> client) {
  Ends& ends = relays_.emplace_back(Ends{connect_to(io_, node_, nullptr), std::move(client)});
  for (const size_t way : {0, 1}) {
    const auto pass_on = [this, &ends, way](ByteView frame) {
      if (throttled_ && way == size_t(Way::kToNode) && hold(ends, frame)) return;
      cut_.at(way) ? void(frames_lost_++) : ends.at(way)->send(frame);
    };
    ends.at(1 - way)->start({.on_frame = pass_on, .on_closed = [&ends](const std::string&) { ends = {}; }});
  }
}

}  // namespace seamgrid
