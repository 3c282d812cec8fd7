#include "sim/faults.testing.h"

#include "base/log.h"
#include "control/etcd/membership_rules.h"
#include "sim/grey.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr Duration kForGood = Duration::max();
/// A copy that is younger may pass for the present disk. See docs/internals/log.md.
constexpr Duration kLeastAgeOfCopy = 1100ms;

}  // namespace

size_t Faults::minority() const {
  const ClusterFile& file = cluster_.file;
  const size_t copies = file.replicas == 0 ? file.nodes.size() : file.replicas;
  return (std::min(copies, kMaxVoters) - 1) / 2;
}

Server& Faults::any_server() {
  return cluster_.server(cluster_.file.nodes[world_.below(cluster_.file.nodes.size())].id);
}

void Faults::note(std::string_view what, HostId host) {
  log_info("the next fault is on {}", host < kFirstClient ? fmt::format("node {}", host)
                                                          : fmt::format("client {}", host - kFirstClient));
  world_.count(what);
}

void Faults::restart_after(Duration span, Server& server) {
  world_.after(span, [&server] { server.start(); });
}

void Faults::allow_data_loss() {
  for (images_.clear(); images_.size() < minority();) {
    const Server& server = any_server();
    images_[server.id()] = server.image();
  }
  world_.run_for(kLeastAgeOfCopy);
}

void Faults::strike() {
  const Duration span = world_.between(1ms, world_.chance(0.4) ? 200ms : world_.chance(0.8) ? 2s : 6s);
  calm_at_ = std::max(calm_at_, world_.now() + span);
  log_info("a fault for {:.4f} s", to_seconds(span));
  const uint64_t kind = world_.below(23);
  if (kind < 5) {
    strike_process(any_server(), span);
  } else if (kind < 10) {
    strike_network(any_server(), span);
  } else if (kind < 13) {
    strike_disk(any_server(), span);
  } else if (kind < 16) {
    strike_client(clients_[world_.below(clients_.size())], span);
  } else if (kind < 17) {
    lose_all_power(span);
  } else if (kind < 20) {
    strike_grey(any_server(), span);
  } else if (!images_.empty()) {
    lose_data(cluster_.server(std::next(images_.begin(), world_.below(images_.size()))->first), span);
  }
}

void Faults::strike_slowly() {
  const Duration span = world_.between(300ms, 4s);
  calm_at_ = std::max(calm_at_, world_.now() + span);
  world_.chance(0.6) ? strike_grey(any_server(), span) : strike_process(any_server(), span);
}

void Faults::strike_process(Server& server, Duration span) {
  if (!server.is_up()) return;
  switch (world_.below(8)) {
    case 0:
      note("kill", server.id());
      server.kill();
      return restart_after(span, server);
    case 1:
      note("power loss", server.id());
      server.lose_power();
      return restart_after(span, server);
    case 2:
    case 3:
      note("pause", server.id());
      return cluster_.hold(span, server.pause());
    case 4:
      note("slow machine", server.id());
      return cluster_.hold(span, server.slow_down(double(2 + world_.below(30))));
    case 5:
      note("etcd killed", server.id());
      return server.etcd().stop();
    case 6:
      note("unit crashed or killed", server.id());
      return server.units().end_one(world_.chance(0.5) ? pool::Mishap::kCrashed : pool::Mishap::kKilled);
    default:
      note("unit stalled", server.id());
      return server.units().stall_one(span);
  }
}

void Faults::strike_network(Server& server, Duration span) {
  switch (world_.below(6)) {
    case 0:
      note("cut off", server.id());
      return cluster_.hold(span, server.cut_off());
    case 1: {
      note("cut off one way", server.id());
      const bool outgoing = world_.chance(0.5);
      return cluster_.hold(span, server.cut_off(outgoing, !outgoing));
    }
    case 2:
      return cut_link(server.id(), any_server().id(), span);
    case 3:
      return cut_link(server.id(), clients_[world_.below(clients_.size())].host(), span);
    case 4:
      return partition(span);
    default:
      note("connections reset", server.id());
      return cluster_.wires.reset_connections(server.id());
  }
}

void Faults::cut_link(HostId one, HostId other, Duration span) {
  note(span == kForGood ? "link cut for good" : "link cut", one);
  const uint64_t ways = 1 + world_.below(3);
  log_info("to host {}, ways {}", other, ways);
  cluster_.hold(span, cluster_.wires.cut([=](HostId from, HostId to) {
    return ((ways & 1) != 0 && from == one && to == other) || ((ways & 2) != 0 && from == other && to == one);
  }));
}

void Faults::partition(Duration span) {
  std::set<HostId> side;
  for (const NodeId id : cluster_.nodes()) {
    if (!world_.chance(0.4)) continue;
    side.insert(id);
    cluster_.hold(span, cluster_.server(id).put_etcd_on_side(-1));
  }
  if (world_.chance(0.5)) side.insert(clients_.front().host());
  for (const HostId host : side) note("partition", host);
  cluster_.hold(span, cluster_.wires.cut([side](HostId from, HostId to) {
    return side.contains(from) != side.contains(to);
  }));
}

void Faults::strike_disk(Server& server, Duration span) {
  if (!server.is_up()) return;
  switch (world_.below(4)) {
    case 0:
      note("stuck disk", server.id());
      return server.stall_disk_for(span, /*full=*/false);
    case 1:
      note("full disk", server.id());
      return server.stall_disk_for(span, /*full=*/true);
    case 2:
      note("failed sync", server.id());
      server.journal().fails_next_sync = true;
      return;
    default:
      note("unreadable disk", server.id());
      server.journal().unreadable_until = world_.now() + span;
  }
}

void Faults::strike_grey(Server& server, Duration span) {
  const NodeId id = server.id();
  const auto strike = [&](std::string_view what, std::shared_ptr<void> fault) {
    note(fmt::format("{}{}", what, span == kForGood ? " for good" : ""), id);
    cluster_.hold(span, std::move(fault));
  };
  const Duration period = world_.between(10ms, world_.chance(0.5) ? 200ms : 4s);
  const Duration part = world_.between(period / 10, period * 9 / 10);
  switch (world_.below(5)) {
    case 0:
      return strike("slow CPU", stutter(cluster_, id, part, period));
    case 1:
      return strike("flapping", flap(cluster_, id, part, period));
    case 2:
      return strike("slow disk", slow_disk(cluster_, id, world_.between(5ms, 500ms)));
    case 3:
      return strike("slow link", slow_link(cluster_, id, uint64_t{10'000} << world_.below(8)));
    default:
      std::set<NodeId> others;
      for (const NodeId other : cluster_.nodes()) {
        if (world_.chance(0.6)) others.insert(other);
      }
      return strike("half cut off", half_cut(cluster_, id, std::move(others)));
  }
}

void Faults::strike_client(Client& client, Duration span) {
  const uint64_t kind = world_.below(4);
  if (kind == 0) {
    note("client paused", client.host());
    cluster_.hold(span, client.pause());
  } else if (kind == 1) {
    if (client.leave_zombie(span)) note("client taken for dead", client.host());
  } else {
    note("client died", client.host());
    kind == 2 ? client.kill() : client.lose_power();
    world_.after(span, [&client] { client.start(); });
  }
}

void Faults::lose_data(Server& server, Duration span) {
  server.lose_power();
  const bool is_old = world_.chance(0.6);
  DiskImage other = is_old ? images_.at(server.id()) : DiskImage();
  DiskImage disk = server.image();
  const uint64_t part = world_.below(8);
  if (part == 0) {
    note(is_old ? "old journal" : "empty journal", server.id());
    disk.journal = std::move(other.journal);
  } else if (part == 1) {
    note(is_old ? "old control folder" : "empty control folder", server.id());
    disk.control = std::move(other.control);
    disk.etcd = std::move(other.etcd);
  } else if (part == 2) {
    note("models lost", server.id());
    disk.models.clear();
  } else if (part < 6 && server.id() < foreign_disks_.size()) {
    note("foreign disk", server.id());
    disk = foreign_disks_[server.id()];
  } else {
    note(is_old ? "old disk" : "empty disk", server.id());
    disk = std::move(other);
  }
  server.put_disk(std::move(disk));
  restart_after(span, server);
}

void Faults::lose_all_power(Duration span) {
  world_.count("power loss everywhere");
  for (const NodeId id : cluster_.nodes()) {
    cluster_.server(id).lose_power();
    restart_after(world_.between(1ms, span), cluster_.server(id));
  }
  for (Client& client : clients_) {
    if (world_.chance(0.5)) continue;
    client.lose_power();
    world_.after(world_.between(1ms, span), [&client] { client.start(); });
  }
}

void Faults::strike_for_good() {
  if (world_.chance(0.15)) {
    const NodeId one = any_server().id();
    return cut_link(one, world_.chance(0.5) || clients_.empty() ? any_server().id() : clients_.front().host(),
                    kForGood);
  }
  std::set<NodeId> harmed;
  while (harmed.size() < minority()) {
    if (Server& server = any_server(); harmed.insert(server.id()).second) harm_for_good(server);
  }
}

void Faults::harm_for_good(Server& server) {
  if (world_.chance(0.4)) return strike_grey(server, kForGood);
  switch (world_.below(8)) {
    case 0:
      note("killed for good", server.id());
      return server.kill();
    case 1:
      note("powered off for good", server.id());
      return server.lose_power();
    case 2:
      note("paused for good", server.id());
      return cluster_.hold(kForGood, server.pause());
    case 3: {
      note("cut off for good", server.id());
      const uint64_t ways = 1 + world_.below(3);
      return cluster_.hold(kForGood, server.cut_off((ways & 1) != 0, (ways & 2) != 0));
    }
    case 4:
      note("disk stuck or full for good", server.id());
      return server.stall_disk_for(kForGood, world_.chance(0.5));
    case 5:
      note("units crash for good", server.id());
      server.units().all_crash = true;
      return;
    case 6:
      note("etcd out of reach for good", server.id());
      return cluster_.hold(kForGood, server.put_etcd_on_side(int(server.id()) + 1));
    default:
      note("slow for good", server.id());
      return cluster_.hold(kForGood, server.slow_down(100));
  }
}

void Faults::heal() {
  world_.count("all healed");
  cluster_.release_faults();
  for (const NodeId id : cluster_.nodes()) {
    Server& server = cluster_.server(id);
    if (server.is_up() && (server.journal().stalled_until == Time::max() || server.units().all_crash))
      server.kill();
    server.stall_disk_for({}, /*full=*/false);
    server.start();
  }
}

}  // namespace seamgrid::simulator
