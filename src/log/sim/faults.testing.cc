#include "log/sim/faults.testing.h"

#include "log/sim/clients.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

using PlacedFrame = std::pair<uint64_t, Frame>;  ///< With its segment.

/// With `spare_last`, only those before the last sound one.
std::vector<PlacedFrame> frames_before_last(const Platter& platter, bool spare_last) {
  std::vector<PlacedFrame> frames;
  for (const auto& [number, bytes] : platter) {
    for (Frame& frame : find_frames(number, Blob(nullptr, bytes)))
      frames.emplace_back(number, std::move(frame));
  }
  for (bool is_spared = !spare_last; !is_spared && !frames.empty(); frames.pop_back())
    is_spared = frames.back().second.condition == Frame::Condition::kSound;
  return frames;
}

}  // namespace

void Faults::note_recoveries() {
  std::erase_if(troubled_, [&](const auto& trouble) {
    const bool over = world_.now() > trouble.second && cluster_.nodes[trouble.first].is_whole();
    if (over) forgetful_.erase(trouble.first);
    if (over) cluster_.nodes[trouble.first].service->forget_old_disk();  // As its control plane would.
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
  if (world_.chance(0.15)) fail_reads(id, span);
  for (int i = 0; reach_ == Reach::kBatches && i < 4; ++i) damage_batch(id);
  if (reach_ == Reach::kMinority && !troubled_.contains(id) && troubled_.size() >= minority_) return;

  if (reach_ != Reach::kMinority && world_.chance(0.08)) {
    world_.count("power loss everywhere");
    for (NodeId each = 0; each < cluster_.nodes.size(); ++each) restart(each, world_.between(1ms, 2 * span));
  } else if (reach_ != Reach::kMinority && world_.chance(0.15)) {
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
  if (reach_ == Reach::kRollbacks) {
    const NodeId survivor = (first + laggards) % count;
    copies_[survivor] = cluster_.nodes[survivor].platter;
  }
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
  if (reach_ == Reach::kRollbacks) {
    restart(id, span);
    world_.count(all_peers_would_expose(id, copies_[id]) ? "old disk"
                                                         : "old disk that some peer can't expose");
    node.platter = copies_[id];
    return;
  }
  const uint64_t kind = world_.below(8);
  if (kind == 0) {
    world_.count("frame damaged while running");
    damage_frame(node.platter);
    trouble(id, span);
    return world_.after(span, [this, id] { restart(id, 1ms); });
  }
  restart(id, span);
  if (kind == 1) {
    world_.count("frame damaged");
    damage_frame(node.platter);
  } else if (kind == 6 && node.platter.size() > 2) {
    world_.count("file removed");
    node.platter.erase(std::next(node.platter.begin(), world_.below(node.platter.size() - 2)));
  } else if (kind == 7) {
    give_foreign_disk(id);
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
    if (world_.chance(0.5)) node.saved_cluster = {};
  }
}

/// On one node, or on all at once.
void Faults::fail_reads(NodeId id, Duration span) {
  const bool everywhere = world_.chance(0.5);
  for (NodeId each = 0; each < cluster_.nodes.size(); ++each) {
    Node& node = cluster_.nodes[each];
    if ((each == id || everywhere) && node.is_up()) node.disk->unreadable_until = world_.now() + span;
  }
}

/// Flips a bit, or loses blocks. To lose the last frame with another counts as an old disk that nobody has
/// seen.
void Faults::damage_frame(Platter& platter) {
  std::vector<PlacedFrame> frames = frames_before_last(platter, reach_ != Reach::kMinority);
  if (frames.empty()) return;
  const auto next = frames.begin() + world_.below(frames.size()) + 1;
  const auto& [segment, frame] = next[-1];
  const size_t at = frame.offset + world_.below(frame.bytes.size());
  if (world_.chance(0.5)) {
    platter[segment][at] ^= 1U << world_.below(8);
  } else {
    // Up to the end of the next frame, which takes the copy of the trailer too.
    const Frame& last =
        next != frames.end() && next->first == segment && world_.chance(0.7) ? next->second : frame;
    const size_t end = last.offset + (last.bytes.size() + kDiskBlock - 1) / kDiskBlock * kDiskBlock;
    Bytes& bytes = platter[segment];
    std::fill(bytes.begin() + at / kDiskBlock * kDiskBlock, bytes.begin() + std::min(end, bytes.size()), 0);
  }
}

/// One committed batch of this node's, on as many nodes as leaves a good copy, and a frame's header too.
void Faults::damage_batch(NodeId id) {
  const Replayed here = replay_copy(world_, cluster_.nodes[id].platter);
  if (here.replicas.empty() || minority_ == 0) return;
  const auto& [stream, replica] = *std::next(here.replicas.begin(), world_.below(here.replicas.size()));
  if (replica.first() == replica.commit()) return;
  const Index index = replica.first() + world_.below(replica.commit() - replica.first());
  if (replica.slot(index).omitted || !damaged_batches_.emplace(stream, index).second) return;

  // A move may drop any one copy, so only a stream that is on every node can spare all the others.
  const bool spares_one = replica.votes.placement.replicas.size() == cluster_.nodes.size();
  for (NodeId each = 0; each < cluster_.nodes.size(); ++each) {
    if ((each == id) == spares_one) continue;
    Platter& platter = cluster_.nodes[each].platter;
    const Replayed there = replay_copy(world_, platter);
    const auto copy = there.replicas.find(stream);
    if (copy == there.replicas.end() || index < copy->second.first() || index >= copy->second.commit())
      continue;
    const Location location = copy->second.slot(index).location;
    for (const auto& [segment, frame] : frames_before_last(platter, true)) {
      if (segment != location.segment || location.offset - frame.offset >= frame.bytes.size()) continue;
      if (location.size == 0) continue;
      world_.count("batch damaged");
      platter[segment][location.offset + world_.below(location.size)] ^= 1U << world_.below(8);
      if (world_.chance(0.3)) platter[segment][frame.offset + world_.below(40)] ^= 1;
    }
  }
}

/// That of another cluster, whose streams have the same ids, and greater epochs.
void Faults::give_foreign_disk(NodeId id) {
  world_.count("foreign disk");
  Cluster other(world_.below(UINT64_MAX), {.nodes = static_cast<uint32_t>(cluster_.nodes.size())});
  other.world.run_for(300ms);
  const StreamId stream = other.create_stream(other.info.members);
  for (int i = 0; i < 5; ++i) {
    Producer producer(other, stream);
    Consumer consumer(other, stream);
    require(producer.reaches(Writer::State::kOpen) && !producer.offer(1) &&
                producer.reaches(Writer::State::kOpen) && consumer.saves(),
            "a calm cluster doesn't serve");
    consumer.confirm();
    consumer.saves();
  }
  cluster_.nodes[id].platter = other.nodes[id].platter;
  cluster_.nodes[id].saved_cluster = world_.chance(0.7) ? other.info : cluster_.info;
}

void Faults::strike_for_good() {
  const size_t count = cluster_.nodes.size();
  const NodeId first = world_.below(count);
  const bool restarts_all = world_.chance(0.7) && !cluster_.options.service.resumes_with_all;
  for (NodeId id = 0; restarts_all && id < count; ++id) restart(id, world_.between(1ms, 300ms));
  if (minority_ > 0 && world_.chance(0.3)) {
    world_.count("link cut for good");
    world_.cuts.emplace(first, (first + 1) % count);
    if (world_.chance(0.5)) world_.cuts.emplace((first + 1) % count, first);
    return;
  }
  for (size_t i = 0; i < minority_; ++i) harm_for_good((first + i) % count);
}

void Faults::harm_for_good(NodeId id) {
  Node& node = cluster_.nodes[id];
  const uint64_t kind = world_.below(4);
  if (kind == 0) {
    world_.count("disk full for good");
    node.disk_is_full = true;
    if (node.is_up()) node.disk->stalled_until = Time::max();
  } else if (kind == 1) {
    world_.count("catalog out of reach for good");
    node.reaches_catalog = false;
    restart(id, 1ms);
    if (world_.chance(0.5)) node.platter.clear();
  } else {
    world_.count("cut off for good");
    for (NodeId other = 0; other < cluster_.nodes.size(); ++other) {
      const Endpoint end = other == id ? kFirstClient : other;
      if (kind == 2 || world_.chance(0.5)) world_.cuts.emplace(end, id);
      if (world_.chance(0.5)) world_.cuts.emplace(id, end);
    }
  }
}

void Faults::heal() {
  world_.cuts.clear();
  for (NodeId id = 0; id < cluster_.nodes.size(); ++id) {
    Node& node = cluster_.nodes[id];
    const bool was_full = std::exchange(node.disk_is_full, false);
    if (!std::exchange(node.reaches_catalog, true) || was_full) restart(id, 1ms);
  }
}

bool Faults::all_peers_would_expose(NodeId id, Platter copy) {
  const Replayed old = replay_copy(world_, std::move(copy));
  const auto exposes = [&](const auto& stamp) {
    return stamp.first == id && stamp.second.count > old.node.stamp;
  };
  return std::ranges::all_of(cluster_.nodes, [&](const Node& peer) {
    return &peer == &cluster_.nodes[id] ||
           std::ranges::any_of(replay_copy(world_, peer.platter).node.witnessed, exposes);
  });
}

}  // namespace seamgrid::roundlog::sim
