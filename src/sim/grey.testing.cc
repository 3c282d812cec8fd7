#include "sim/grey.testing.h"

namespace seamgrid::simulator {
namespace {

struct Recurrence {
  World& world;
  std::function<std::shared_ptr<void>()> strike;
  Duration span;
  Duration period;
  std::shared_ptr<void> fault;
};

void recur(const std::weak_ptr<Recurrence>& weak) {
  const std::shared_ptr<Recurrence> self = weak.lock();
  if (!self) return;
  self->fault = self->strike();
  self->world.after(self->span, [weak] {
    if (!weak.expired()) weak.lock()->fault.reset();
  });
  self->world.after(self->period, [weak] { recur(weak); });
}

std::shared_ptr<void> start(Recurrence recurrence) {
  const auto kept = std::make_shared<Recurrence>(std::move(recurrence));
  recur(kept);
  return kept;
}

}  // namespace

std::shared_ptr<void> stutter(Cluster& cluster, NodeId node, Duration stopped, Duration period) {
  return start({cluster.world, [&server = cluster.server(node)] { return server.pause(); }, stopped, period});
}

std::shared_ptr<void> flap(Cluster& cluster, NodeId node, Duration cut, Duration period) {
  return start({cluster.world, [&server = cluster.server(node)] { return server.cut_off(); }, cut, period});
}

std::shared_ptr<void> slow_disk(Cluster& cluster, NodeId node, Duration delay) {
  const auto set = [&server = cluster.server(node)](Duration slowness) {
    if (server.is_up()) server.journal().slowness = slowness;
  };
  set(delay);
  return {nullptr, [set](void*) { set({}); }};
}

std::shared_ptr<void> slow_link(Cluster& cluster, NodeId node, uint64_t bytes_per_s) {
  Wires::Host& host = cluster.wires.host(node);
  host.shared_bytes_per_s = bytes_per_s;
  return {nullptr, [&host](void*) { host.shared_bytes_per_s = 0; }};
}

std::shared_ptr<void> half_cut(Cluster& cluster, NodeId node, std::set<NodeId> others) {
  return cluster.wires.cut([node, others = std::move(others)](HostId from, HostId to) {
    return (from == node && others.contains(to)) || (to == node && others.contains(from));
  });
}

}  // namespace seamgrid::simulator
