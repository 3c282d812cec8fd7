#include "client/core/simulated_cluster.testing.h"

#include "base/overloaded.h"
#include "net/frame_queue.testing.h"

namespace seamgrid {
namespace {

std::vector<Member> members_up_to(NodeId count) {
  std::vector<Member> members(count);
  for (NodeId id = 0; id < count; id++) members[id] = {.id = id, .host = "node", .port = uint16_t(id)};
  return members;
}

/// What an empty, healthy replica says.
std::optional<roundlog::Reply> reply_to(const roundlog::Request& request) {
  using namespace roundlog;
  using Body = std::optional<decltype(Reply::body)>;
  const Body body = std::visit(
      Overloaded{
          [](const Prepare& prepare) -> Body { return Promise{prepare.epoch}; },
          [](const Append& append) -> Body {
            return Appended{append.epoch, append.pass, append.after.index + append.entries.size(), true};
          },
          [](const ClaimCursor& claim) -> Body { return CursorClaimed{claim.epoch}; },
          [](const SaveCursor& save) -> Body { return CursorSaved{save.version}; },
          [](const auto&) -> Body { return std::nullopt; }},
      request.body);
  return body ? std::optional(Reply{.stream = request.stream, .body = *body}) : std::nullopt;
}

}  // namespace

class SimulatedCluster::Wire final : public Connection, public std::enable_shared_from_this<Wire> {
 public:
  Wire(SimulatedCluster& cluster, NodeId node) : node(node), cluster_(cluster) {}

  void start(Handlers handlers) override { handlers_ = std::move(handlers); }
  void send(ByteView frame) override {
    queued_.push(frame);
    write_soon();
  }
  void send(FrameQueue& frames) override {
    queued_.splice(frames);
    write_soon();
  }
  size_t queued_bytes() const override { return queued_.size(); }
  void when_written(std::function<void()> action) override { waiting_.push_back(std::move(action)); }
  const std::string& peer_name() const override { return peer_name_; }

  void write_soon() {
    soon([this] {
      if (choked) return;
      for (const Bytes& frame : take_frames(queued_)) {
        wire::read_frame_to_node(
            frame, [this](const wire::ToNode& message, size_t) { cluster_.on_message(*this, message); });
      }
      for (const auto& action : std::exchange(waiting_, {})) action();
    });
  }
  void deliver(const wire::FromNode& message) {
    soon([this, frame = pack(message)] { handlers_.on_frame(frame); }, cluster_.delay);
  }

  const NodeId node;
  bool choked = false;

 private:
  void soon(const Loop::Task& task, Duration delay = {}) {
    cluster_.loop.post_after(delay, [weak = weak_from_this(), task] {
      if (const auto alive = weak.lock()) task();
    });
  }

  SimulatedCluster& cluster_;
  Handlers handlers_;
  FrameQueue queued_;
  std::vector<std::function<void()>> waiting_;
  const std::string peer_name_;
};

SimulatedCluster::SimulatedCluster(NodeId nodes, HomeCells home, Duration delay)
    : delay(delay), members_(members_up_to(nodes)), core(loop, *this, members_, {}, home) {
  loop.run_for(std::chrono::milliseconds(1));
}

std::shared_ptr<Connection> SimulatedCluster::connect(const Address& address) {
  dials++;
  auto wire = std::make_shared<Wire>(*this, address.port);
  wires_.push_back(wire);
  return wire;
}

void SimulatedCluster::send(NodeId from, const wire::FromNode& message) {
  for (const auto& weak : wires_) {
    if (const auto wire = weak.lock(); wire && wire->node == from) return wire->deliver(message);
  }
}

void SimulatedCluster::choke(NodeId node, bool choked) {
  for (const auto& weak : wires_) {
    const auto wire = weak.lock();
    if (!wire || wire->node != node) continue;
    wire->choked = choked;
    wire->write_soon();
  }
}

void SimulatedCluster::on_message(Wire& wire, const wire::ToNode& message) {
  received.push_back({loop.now(), wire.node, message});
  if (!hears(wire.node, message)) return;
  if (rejects.contains(wire.node)) return wire.deliver(wire::Rejected{rejects.at(wire.node)});
  if (std::holds_alternative<wire::Hello>(message))
    wire.deliver(wire::Welcome{members_, kProgramVersion, kProgramVersion});
  if (std::holds_alternative<wire::Ping>(message)) wire.deliver(wire::Ping{});
  if (const auto* request = std::get_if<roundlog::Request>(&message)) {
    if (const auto reply = reply_to(*request)) wire.deliver(*reply);
  }
}

}  // namespace seamgrid
