#include "log/sim/faults.testing.h"

namespace seamgrid::roundlog::sim {

void Faults::note_recoveries() {
  std::erase_if(troubled_, [&](const auto& trouble) {
    const bool over = world_.now() > trouble.second && cluster_.nodes[trouble.first].is_whole();
    if (over) forgetful_.erase(trouble.first);
    return over;
  });
}

bool Faults::are_over() {
  note_recoveries();
  return troubled_.empty() && world_.now() > trap_springs_;
}

void Faults::strike() {
  // Every node starts with an empty disk, which is a fault like any other until it has caught up.
  founded_ = founded_ || std::ranges::all_of(cluster_.nodes, &Node::is_whole);
  if (!founded_) return;
  note_recoveries();
  const NodeId id = world_.below(cluster_.nodes.size());
  const Duration span = world_.between(1ms, world_.chance(0.5) ? 100ms : 2500ms);
  if (world_.chance(0.3) || copies_[id].empty()) copies_[id] = cluster_.nodes[id].platter;
  if (reach_ == Reach::kMinority && !troubled_.contains(id) && troubled_.size() >= minority_) return;

  if (reach_ == Reach::kEverywhere && world_.chance(0.08)) {
    world_.count("power loss everywhere");
    for (NodeId each = 0; each < cluster_.nodes.size(); ++each) restart(each, world_.between(1ms, 2 * span));
  } else if (reach_ == Reach::kEverywhere && world_.chance(0.15)) {
    set_trap(id);
  } else if (world_.chance(0.35) && may_lose_data(id)) {
    lose_data(id, span);
  } else {
    disturb(id, span);
  }
}

/// Lets a minority fall behind. Then the rest crash, and just one of them comes back soon, with what luck it
/// has.
void Faults::set_trap(NodeId first) {
  world_.count("laggards left with one survivor");
  const size_t count = cluster_.nodes.size();
  const size_t laggards = (count - 1) / 2;
  const Duration lag = world_.between(20ms, 600ms);
  for (size_t i = 0; i < laggards; ++i) {
    trouble((first + i) % count, lag);
    cut((first + i) % count, lag, 1);
  }
  trap_springs_ = std::max(trap_springs_, world_.now() + lag);
  world_.after(lag, [this, first, count, laggards] {
    for (size_t i = laggards; i < count; ++i) {
      const NodeId id = (first + i) % count;
      if (i > laggards) {
        restart(id, world_.between(1500ms, 3s));
      } else if (may_lose_data(id) && world_.chance(0.5)) {
        lose_data(id, 1ms);
      } else {
        restart(id, 1ms);
      }
    }
  });
}

void Faults::trouble(NodeId id, Duration span) {
  if (world_.tracing) fmt::print("trouble on node {} for {:.4f} s\n", id, to_seconds(span));
  troubled_[id] = std::max(troubled_[id], world_.now() + span + 150ms);
}

void Faults::restart(NodeId id, Duration span) {
  Node& node = cluster_.nodes[id];
  node.crash();
  world_.after(span, [&node] { node.start(); });
  trouble(id, span);
}

void Faults::disturb(NodeId id, Duration span) {
  Node& node = cluster_.nodes[id];
  trouble(id, span);
  if (!node.is_up()) return;
  switch (world_.below(7)) {
    case 0:
      world_.count("pause");
      node.paused_until = std::max(node.paused_until, world_.now() + span);
      break;
    case 1:
      world_.count("slow disk");
      node.disk->stalled_until = world_.now() + span;
      break;
    case 2:
      node.disk->fails_next_sync = true;
      world_.after(span, [this, id] { restart(id, 1ms); });
      break;
    case 3:
    case 4:
      cut(id, span, world_.chance(0.5) ? 1 : 0.5);
      break;
    default:
      world_.count("crash");
      restart(id, span);
  }
}

void Faults::cut(NodeId id, Duration span, double share) {
  world_.count("cut");
  const auto sever = [&](Endpoint from, Endpoint to) {
    if (!world_.chance(share)) return;
    world_.after(span, [this, cut = world_.cuts.emplace(from, to)] { world_.cuts.erase(cut); });
  };
  for (NodeId other = 0; other < cluster_.nodes.size(); ++other) {
    const Endpoint end = other == id ? kFirstClient : other;
    sever(id, end);
    sever(end, id);
  }
}

void Faults::lose_data(NodeId id, Duration span) {
  Node& node = cluster_.nodes[id];
  forgetful_.insert(id);
  const uint64_t kind = world_.below(6);
  if (kind == 0) {
    world_.count("bit flipped while running");
    flip_bit(node.platter);
    trouble(id, span);
    return world_.after(span, [this, id] { restart(id, 1ms); });
  }
  restart(id, span);
  if (kind == 1) {
    world_.count("bit flipped");
    flip_bit(node.platter);
  } else if (kind == 2 && reach_ == Reach::kMinority && !node.platter.empty()) {
    world_.count("truncated disk");
    Bytes& segment =
        std::next(node.platter.rbegin(), world_.below(std::min<size_t>(2, node.platter.size())))->second;
    segment.resize(world_.below(segment.size() + 1));
  } else if (kind >= 3 && (reach_ == Reach::kMinority || all_peers_would_expose(id, copies_[id]))) {
    world_.count(reach_ == Reach::kMinority ? "old disk" : "old disk among other faults");
    node.platter = copies_[id];
  } else {
    world_.count("wiped disk");
    node.platter.clear();
  }
}

/// Damage to the last frame looks like a torn write, so it counts as an old disk that nobody has seen.
void Faults::flip_bit(Platter& platter) {
  std::vector<ByteView> frames;
  for (const auto& [number, bytes] : platter) {
    for (const Frame& frame : find_frames(number, bytes)) frames.push_back(frame.records);
  }
  if (reach_ == Reach::kEverywhere && !frames.empty()) frames.pop_back();
  if (frames.empty()) return;
  const ByteView frame = frames[world_.below(frames.size())];
  const_cast<uint8_t&>(frame[world_.below(frame.size())]) ^= 1U << world_.below(8);
}

bool Faults::all_peers_would_expose(NodeId id, Platter copy) {
  const Replayed old = replay_copy(world_, std::move(copy));
  const auto exposes = [&](const auto& stamp) {
    return stamp.first == id && stamp.second.count > old.node.stamp_offset + old.extent.last_frame;
  };
  return std::ranges::all_of(cluster_.nodes, [&](const Node& peer) {
    return &peer == &cluster_.nodes[id] ||
           std::ranges::any_of(replay_copy(world_, peer.platter).node.witnessed, exposes);
  });
}

}  // namespace seamgrid::roundlog::sim
