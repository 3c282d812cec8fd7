#include "sim/grey.testing.h"

#include <random>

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

struct BusyHost {
  Cluster& cluster;
  NodeId node;
  std::mt19937_64 dice;
  Time spell_ends;
  double lost_share = 0;

  double between(double least, double most) { return std::uniform_real_distribution(least, most)(dice); }
};

void stall_later(const std::shared_ptr<BusyHost>& host) {
  World& world = host->cluster.world;
  const Duration stall = from_seconds(host->between(0.03, 0.1));
  Duration wait{};
  if (world.now() >= host->spell_ends) {
    wait = from_seconds(host->between(0, 90));
    host->spell_ends = world.now() + wait + from_seconds(host->between(5, 25));
    host->lost_share = host->between(0.05, 0.26);
  }
  wait += from_seconds(to_seconds(stall) * host->between(0, 2) / host->lost_share);
  world.after(wait, [weak = std::weak_ptr(host), stall] {
    const std::shared_ptr<BusyHost> self = weak.lock();
    if (!self) return;
    self->cluster.hold(stall, self->cluster.server(self->node).pause());
    stall_later(self);
  });
}

void stop_later(const std::shared_ptr<BusyHost>& host, const std::function<bool()>& has_work) {
  const bool is_long = has_work() && host->between(0, 1) < 0.05;
  const Duration stop = from_seconds(is_long ? host->between(0.02, 0.08) : host->between(0.001, 0.01));
  host->cluster.hold(stop, host->cluster.server(host->node).pause());
  const double running = host->between(0, 2) * (1 / host->lost_share - 1);
  host->cluster.world.after(from_seconds(to_seconds(stop) * (1 + running)),
                            [weak = std::weak_ptr(host), has_work] {
                              if (!weak.expired()) stop_later(weak.lock(), has_work);
                            });
}

}  // namespace

std::shared_ptr<void> crowded_host(Cluster& cluster, NodeId node, double lost_share,
                                   const std::function<bool()>& has_work) {
  const auto host = std::make_shared<BusyHost>(
      BusyHost{cluster, node, std::mt19937_64(cluster.world.below(UINT32_MAX)), {}, lost_share});
  stop_later(host, has_work);
  return host;
}

std::shared_ptr<void> stutter(Cluster& cluster, NodeId node, Duration stopped, Duration period) {
  return start({cluster.world, [&server = cluster.server(node)] { return server.pause(); }, stopped, period});
}

std::shared_ptr<void> busy_host(Cluster& cluster, NodeId node, uint64_t seed) {
  const auto host = std::make_shared<BusyHost>(BusyHost{cluster, node, std::mt19937_64(seed)});
  stall_later(host);
  return host;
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
