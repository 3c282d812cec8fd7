#include "control/sim/simulation.testing.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "catalog/plans.h"
#include "catalog/recovery.h"

namespace seamgrid::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSettleLimit = 150s;

struct Violation {
  std::string what;
};

/// A machine's whole directory at one moment.
struct Snapshot {
  Time taken;
  Disk disk;
  std::optional<EtcdData> etcd;
};

class Story {
 public:
  Story(uint64_t seed, NodeId nodes, Bug bug, uint32_t replicas = 0)
      : world_(seed, nodes, bug), next_node_(nodes) {
    world_.file.replicas = replicas;
  }

  void found() {
    if (dice_.percent(25)) {
      for (auto& [id, host] : world_.etcd.hosts) host.version += dice_.below(2);
    }
    for (const NodeId id : nodes()) {
      world_.start(id);
      pass(1s * dice_.below(2));
    }
    settle();
    pass(2s);
    identity_ = world_.running.begin()->second->catalog().identity;
  }

  /// Machines of an earlier cluster with the same file.
  void borrow_foreign_disks(Story& other) {
    for (const NodeId id : other.nodes())
      foreign_[id] = {Time(), other.world_.disks.at(id), other.etcd(id).data};
    world_.etcd.last_id = other.world_.etcd.last_id;
  }

  void suffer_a_minoritys_faults() {
    world_.crashes_in_mid_step = true;
    take_copies();
    const NodeId founders = next_node_;
    while (next_node_ < 5 && dice_.percent(40)) add_machine(std::nullopt);
    if (next_node_ == founders + 2) return_from_first_backup();
    for (size_t left = 10 + dice_.below(25); left != 0; --left) {
      strike();
      pass(dice_.percent(20) ? 25s : 100ms * dice_.below(50));
    }
    world_.crashes_in_mid_step = false;
    heal();
    serve_with_a_majority();
    settle();
    check_all_kept();
  }

  void lose_a_majority();
  void fork_by_a_restore();
  void roll_back_unseen(Guard guard, SnapshotAge age);
  void resume_with_all() { world_.file.resumes_with_all = true; }

  std::map<std::string, uint64_t> counters() const { return world_.counters; }

 private:
  std::vector<NodeId> nodes() const {
    std::vector<NodeId> ids;
    std::ranges::transform(world_.file.nodes, std::back_inserter(ids), &Member::id);
    return ids;
  }
  EtcdHost& etcd(NodeId id) { return world_.etcd.hosts.at(id); }
  Snapshot snapshot(NodeId id) { return {world_.now, world_.disks.at(id), etcd(id).data}; }

  void note(const std::string& event, NodeId id) {
    world_.count(event);
    log_info("{:.2f} s: {}, node {}", to_seconds(world_.now.time_since_epoch()), event, id);
  }

  // What users do, and what they are promised.

  void open_or_delete() {
    if (world_.running.empty()) return;
    Process& via = *world_.running.at(dice_.pick(world_.running | std::views::keys));
    if (identity_ == 0 || via.catalog().identity != identity_) return;  // A client compares identities.
    if (kept_.size() > 10 && dice_.percent(churn_percent_)) {
      const StreamId id = dice_.percent(churn_percent_) ? kept_.rbegin()->first : dice_.pick(kept_).first;
      const uint64_t token = kept_.extract(id).mapped().token;
      deleted_tokens_.insert(token);
      const auto plan = [id, token](CatalogEdit& edit) {
        const StreamRecord* const stream = edit.catalog()->stream(id);
        if (stream != nullptr && stream->token == token) edit.erase(*stream, 0);
      };
      return via.submit(plan, [](auto&&...) {});
    }
    const StreamRecord wanted{.user = "ada", .name = std::to_string(names_++), .model_id = "model"};
    open(wanted, via);
    // A client that waits asks another node too.
    if (dice_.percent(30))
      open(wanted, *dice_.pick(world_.running |
                               std::views::transform([](const auto& node) { return node.second.get(); })));
  }

  void open(const StreamRecord& wanted, Process& via) {
    via.submit(
        [this, wanted](CatalogEdit& edit) { plan_creation(wanted, kAnyRevision, {world_.file}, edit); },
        [this, wanted](const CatalogResult& result, const IndexedCatalog* catalog) {
          if (result.outcome != CatalogResult::Outcome::kDone) return;
          const StreamRecord& stream = *catalog->stream(wanted.user, wanted.name);
          if (stream.placement != stream.id) rewritten_ = stream.id;  // No story moves a stream.
          const uint64_t earlier = std::exchange(tokens_[stream.id], stream.token);
          if (earlier == stream.token) return;
          if (earlier != 0 && within_promise_) reused_ = stream.id;
          kept_[stream.id] = stream;
        });
  }

  void check_none_discarded() {
    if (rewritten_ != 0) throw Violation{fmt::format("stream {} was created twice", rewritten_)};
    if (reused_ != 0) throw Violation{fmt::format("id {} was given out twice", reused_)};
    for (const auto& [node, process] : world_.running) {
      const Catalog& copy = world_.disks.at(node).catalog;
      if (copy.identity != identity_ || !(within_promise_ || node == witness_)) continue;
      for (const auto& [id, stream] : within_promise_ ? kept_ : witnessed_) {
        const StreamRecord* const found = copy.stream(id);
        if (!deleted_tokens_.contains(stream.token) &&
            (found != nullptr ? found->token != stream.token : copy.deleted(id))) {
          throw Violation{fmt::format("node {} discards stream {}, which nobody deleted", node, id)};
        }
      }
    }
  }

  void check_all_kept() {
    pass(5s, /*busy=*/false);
    for (const auto& [node, process] : world_.running) {
      const Catalog copy = process->catalog();
      for (const auto& [id, stream] : kept_) {
        if (!copy.stream(id) || copy.stream(id)->token != stream.token) {
          throw Violation{fmt::format("node {} lacks stream {} in the end", node, id)};
        }
      }
    }
  }

  void pass(Duration time, bool busy = true) {
    for (const Time end = world_.now + time; world_.now < end;) {
      if (busy && dice_.percent(10)) open_or_delete();
      world_.tick();
      if (dice_.percent(20)) check_none_discarded();
    }
  }

  bool wait_until(Duration limit, const std::function<bool()>& done) {
    for (const Time end = world_.now + limit; !done(); pass(500ms)) {
      if (world_.now > end) return false;
    }
    return true;
  }

  std::string problems() const {
    std::string text;
    for (const auto& [id, process] : world_.running) {
      if (!process->healthy())
        text += fmt::format(" Node {}: {}.", id, process->supervisor.view().report.problem);
    }
    return text;
  }

  /// The operator's one duty is to install the etcd that a node asks for.
  bool all_healthy() {
    for (const NodeId id : nodes()) {
      world_.start(id);
      if (world_.running.at(id)->supervisor.view().report.problem.find("install etcd") == std::string::npos)
        continue;
      note("etcd upgraded on request", id);
      world_.crash(id);
      ++etcd(id).version;
    }
    return std::ranges::all_of(nodes(), [&](NodeId id) {
      return world_.running.contains(id) && world_.running.at(id)->healthy() &&
             (!etcd(id).data || etcd(id).data->store.damaged_key.empty());
    });
  }

  void settle() {
    if (!wait_until(kSettleLimit, [&] { return all_healthy(); }))
      throw Violation{"not all serve." + problems()};
    harmed_.clear();
  }

  void serve_with_a_majority() {
    for (const NodeId id : nodes()) {
      if (dice_.percent(70)) world_.crash(id);
    }
    std::set<NodeId> absent;
    for (const NodeId id : nodes()) {
      absent.insert(id);
      if (dice_.percent(40) || !can_spare(absent)) {
        absent.erase(id);
        world_.start(id);
      } else {
        note("down for good", id);
        world_.crash(id);
      }
    }
    const size_t before = tokens_.size();
    if (!wait_until(kSettleLimit, [&] { return tokens_.size() > before; })) {
      throw Violation{"a majority with intact disks opens no stream." + problems()};
    }
  }

  // Faults.

  /// Whether the intact voters would be a majority without these nodes.
  bool can_spare(const std::set<NodeId>& going) {
    std::erase_if(harmed_, [&](const auto& harm) {
      const auto& [id, member] = harm;
      return world_.running.contains(id) && world_.running.at(id)->healthy() &&
             (!etcd(id).data || etcd(id).data->id != member) && !world_.disks.at(id).known_old;
    });
    const EtcdData* newest = nullptr;
    for (const NodeId id : nodes()) {
      const std::optional<EtcdData>& data = etcd(id).data;
      if (data && !harmed_.contains(id) && (newest == nullptr || data->applied > newest->applied))
        newest = &*data;
    }
    const size_t intact = std::ranges::count_if(nodes(), [&](NodeId id) {
      return !going.contains(id) && !harmed_.contains(id) && etcd(id).is_voter() &&
             newest->store.members.contains(etcd(id).data->id);
    });
    return intact >= majority_of(std::min(nodes().size(), kUsualVoters)) &&
           size_t(std::ranges::count_if(nodes(), [&](NodeId id) {
             return !going.contains(id) && !harmed_.contains(id);
           })) >= majority_of(nodes().size());
  }

  void take_copies() {
    for (const NodeId id : nodes()) {
      if (!harmed_.contains(id)) copies_[id].push_back(snapshot(id));
    }
  }

  void put_disk(NodeId id, Snapshot snapshot) {
    world_.crash(id);
    snapshot.disk.lost.emplace_back(snapshot.taken, world_.now);
    world_.disks.at(id) = std::move(snapshot.disk);
    etcd(id).data = std::move(snapshot.etcd);
    harmed_[id] = etcd(id).data ? etcd(id).data->id : 0;
  }

  /// Outside the promise's one exception: every intact peer has heard from the node since.
  bool is_known_to_be_old(NodeId id, const Snapshot& copy) {
    return std::ranges::all_of(nodes(), [&](NodeId peer) {
      return peer == id || harmed_.contains(peer) || world_.disks.at(peer).heard[id] > copy.taken + 1s;
    });
  }

  void restore(NodeId id, const Snapshot& copy) {
    if (!can_spare({id}) || !is_known_to_be_old(id, copy)) return;
    note(copy.disk.catalog.members.size() < nodes().size() ? "disk from before growth" : "old disk", id);
    put_disk(id, copy);
  }

  void harm_disk(NodeId id) {
    if (!can_spare({id})) return;
    const size_t kind = dice_.below(8);
    if (kind < 4 && !copies_[id].empty()) {
      restore(id, dice_.pick(copies_[id]));
    } else if (kind == 4 && foreign_.contains(id)) {
      note("foreign disk", id);
      put_disk(id, foreign_.at(id));
    } else if (std::optional<EtcdData>& data = etcd(id).data;
               kind == 5 && data && !data->store.keys.empty()) {
      note("bit flipped", id);
      data->store.damaged_key = dice_.pick(data->store.keys).first;
      harmed_[id] = data->id;
    } else if (kind == 6) {
      note("empty disk", id);
      put_disk(id, {});
    }
  }

  void heal() {
    for (auto& [id, host] : world_.etcd.hosts) host.side = 0;
  }

  void change(const CatalogChange& wanted) {
    const auto done = std::make_shared<bool>();
    const bool finished = wait_until(kSettleLimit, [&] {
      world_.running.at(dice_.pick(nodes()))
          ->submit([this, wanted](CatalogEdit& edit) { plan_change(wanted, {world_.file}, edit); },
                   [done](const CatalogResult& result, const IndexedCatalog*) {
                     *done |= result.outcome == CatalogResult::Outcome::kDone;
                   });
      return *done;
    });
    if (!finished) throw Violation{"a change of machines never ends." + problems()};
    pass(5s);
  }

  /// As `seamgrid machine` does it. Streams don't move, since no log is here to move them.
  void add_machine(std::optional<NodeId> replaced) {
    heal();
    settle();
    const NodeId id = next_node_++;
    note(replaced ? "machine replaced" : "machine added", id);
    world_.etcd.hosts[id];
    world_.disks[id];
    change(RegisterNode{world_.member(id)});
    world_.add_machine(id);
    settle();
    if (!replaced) return;
    const auto remove = [node = world_.member(*replaced)](CatalogEdit& edit) {
      if (edit.catalog()->members.contains(node.id)) edit.erase(node);
    };
    const auto has_left = [&] {
      world_.running.at(id)->submit(remove, [](auto&&...) {});
      return std::ranges::all_of(nodes(), [&](NodeId node) {
        return node == *replaced || !world_.disks.at(node).catalog.members.contains(*replaced);
      });
    };
    if (!wait_until(kSettleLimit, has_left)) throw Violation{"a machine never leaves." + problems()};
    pass(5s);
    std::erase(world_.file.nodes, world_.member(*replaced));
    world_.crash(*replaced);
    settle();
  }

  void strike() {
    const NodeId id = dice_.pick(nodes());
    switch (dice_.below(12)) {
      case 0:
        note("crash", id);
        return world_.crash(id);
      case 1:
        note("etcd killed", id);
        return etcd(id).stop();
      case 2:
        note("cut off", id);
        etcd(id).side = 1;
        return;
      case 3:
        note("all back", id);
        heal();
        for (const NodeId each : nodes()) world_.start(each);
        return;
      case 4:
        return take_copies();
      case 5:
        if (next_node_ < 8) add_machine(dice_.percent(40) ? std::optional(id) : std::nullopt);
        return;
      case 6:
      case 7:
        return harm_disk(id);
      case 8:
        note("start", id);
        return world_.start(id);
      default:
        return lose_power();
    }
  }

  /// Most of the founders are a minority by now. They return alone, with disks that know no others.
  void return_from_first_backup() {
    pass(5s);
    note("power loss", 0);
    for (const NodeId id : nodes()) world_.crash(id);
    for (const NodeId id : nodes()) {
      if (!copies_[id].empty()) restore(id, copies_[id].front());
    }
    for (const auto& [id, member] : harmed_) world_.start(id);
    pass(15s);
    for (const NodeId id : nodes()) world_.start(id);
  }

  /// Disks may be harmed meanwhile, and nodes return in any order, some of them late.
  void lose_power() {
    note("power loss", 0);
    for (const NodeId id : nodes()) world_.crash(id);
    if (dice_.percent(25)) {  // As many as may be come from the first backup.
      for (const NodeId id : nodes()) {
        if (!copies_[id].empty()) restore(id, copies_[id].front());
      }
    }
    for (size_t tries = dice_.below(8); tries != 0; --tries) harm_disk(dice_.pick(nodes()));
    heal();
    if (dice_.percent(50)) {
      for (const auto& [id, member] : harmed_) world_.start(id);
    }
    for (size_t turn = 0; turn < 2 * nodes().size(); ++turn) {
      pass(dice_.percent(20) ? 12s : 100ms * dice_.below(10));
      world_.start(dice_.pick(nodes()));
    }
  }

  void recover();

  World world_;
  Dice& dice_ = world_.dice;
  NodeId next_node_;
  uint64_t identity_ = 0;
  std::map<NodeId, std::vector<Snapshot>> copies_;
  std::map<NodeId, Snapshot> foreign_;
  /// The nodes whose disks haven't been made good, each with the etcd member that was on it.
  std::map<NodeId, uint64_t> harmed_;

  size_t names_ = 0;
  size_t churn_percent_ = 50;
  std::map<StreamId, StreamRecord> kept_;  ///< Acknowledged, and nobody has asked to delete them.
  std::set<uint64_t> deleted_tokens_;
  std::map<StreamId, uint64_t> tokens_;
  StreamId reused_ = 0;
  StreamId rewritten_ = 0;
  /// Outside it, only the one intact node must keep the streams that it has seen.
  bool within_promise_ = true;
  NodeId witness_ = 0;
  std::map<StreamId, StreamRecord> witnessed_;
};

void Story::lose_a_majority() {
  std::map<NodeId, Snapshot> backup;
  for (const NodeId id : nodes()) backup[id] = snapshot(id);
  pass(5s);
  pass(1s, /*busy=*/false);
  within_promise_ = false;
  witness_ = dice_.pick(nodes());
  witnessed_ = world_.disks.at(witness_).catalog.streams;
  world_.crash(witness_);
  const bool unnoticed = dice_.percent(50);
  if (unnoticed) world_.disks.at(witness_).heard.clear();
  note(unnoticed ? "majority rolled back unnoticed" : "majority lost", witness_);
  for (const NodeId id : nodes()) {
    if (id != witness_) put_disk(id, unnoticed || dice_.percent(50) ? backup.at(id) : Snapshot{});
  }
  for (const auto& [id, member] : harmed_) world_.start(id);
  churn_percent_ = 90;
  pass(1s * dice_.below(60));  // They may go on by themselves.
  world_.start(witness_);
  if (!wait_until(40s, [&] { return all_healthy(); })) recover();
}

void Story::roll_back_unseen(Guard guard, SnapshotAge age) {
  for (size_t left = 3; left != 0; --left) {
    std::vector<NodeId> rest = nodes();
    const auto take_some = [&](size_t count) {
      std::vector<NodeId> taken;
      while (taken.size() < count) std::erase(rest, taken.emplace_back(dice_.pick(rest)));
      return taken;
    };
    const size_t minority = (nodes().size() - 1) / 2;
    const std::vector<NodeId> laggards = take_some(minority);
    std::map<NodeId, Snapshot> snapshots;
    for (const NodeId id : laggards) etcd(id).side = 1;
    for (const NodeId id : take_some(1 + dice_.below(minority))) snapshots[id] = snapshot(id);
    pass(age == SnapshotAge::kSeconds ? 2s + 100ms * dice_.below(100) : 100ms * (1 + dice_.below(9)));
    for (const NodeId id : nodes()) {
      if (std::ranges::count(laggards, id) == 0 || dice_.percent(50)) world_.crash(id);
    }
    heal();
    for (auto& [id, old] : snapshots) {
      note("rolled back unseen", id);
      old.disk.is_suspect = guard == Guard::kSuspicion;
      put_disk(id, std::move(old));
      world_.start(id);
    }
    for (const NodeId id : laggards) world_.start(id);
    for (size_t restarts = dice_.below(3); restarts != 0; --restarts) {
      pass(1s * dice_.below(15));
      const NodeId id = dice_.pick(snapshots).first;
      world_.crash(id);
      world_.start(id);
    }
    pass(1s * dice_.below(20));
    settle();
    check_all_kept();
  }
  if (guard == Guard::kSuspicion) serve_with_a_majority();
}

// Either history may be short or long, and busy or idle. Whatever was in service in one must be kept or
// named.
void Story::fork_by_a_restore() {
  within_promise_ = false;
  const auto run_on = [&](const std::vector<NodeId>& running) {
    const bool busy = dice_.percent(50);
    for (size_t starts = dice_.percent(30) ? Lineage::kTermsOfEarlierReleases + 2 : 1; starts != 0;
         --starts) {
      for (const NodeId id : running) world_.crash(id);
      for (const NodeId id : running) world_.start(id);
      const auto is_healthy = [&](NodeId id) { return world_.running.at(id)->healthy(); };
      for (const Time end = world_.now + kSettleLimit; !std::ranges::all_of(running, is_healthy);
           pass(500ms, false)) {
        if (world_.now > end) throw Violation{"they don't resume." + problems()};
      }
      pass(1s, busy);
      pass(1s, /*busy=*/false);
    }
  };
  pass(5s);
  pass(2s, /*busy=*/false);
  std::map<NodeId, Snapshot> backup;
  for (const NodeId id : nodes()) backup[id] = snapshot(id);
  DeleteStreams mistake;
  for (const auto& [id, stream] : kept_) mistake.acknowledged[id] = 0;
  change(mistake);
  run_on(nodes());

  witness_ = dice_.pick(nodes());
  world_.crash(witness_);
  std::vector<NodeId> restored = nodes();
  std::erase(restored, witness_);
  for (const NodeId id : restored) put_disk(id, backup.at(id));
  run_on(restored);

  std::vector<StreamRecord> in_service;
  for (const NodeId id : {witness_, restored.front()})
    std::ranges::copy(world_.disks.at(id).catalog.streams | std::views::values,
                      std::back_inserter(in_service));
  world_.start(witness_);
  pass(10s, /*busy=*/false);
  std::map<NodeId, Catalog> copies;
  for (const auto& [id, process] : world_.running) copies[id] = process->catalog();
  const RebuiltCatalog rebuilt = rebuild_catalog(copies, recovery_base(0));
  for (const StreamRecord& stream : in_service) {
    if (!rebuilt.ids.contains(stream.token) ||
        rebuilt.catalog.streams.at(rebuilt.ids.at(stream.token)).token != stream.token)
      throw Violation{fmt::format("stream {} isn't kept", stream.id)};
    world_.count(rebuilt.ids.at(stream.token) == stream.id ? "stream kept" : "stream renumbered");
  }
}

// As `Recovery` does it.
void Story::recover() {
  const auto report = [&](NodeId id) { return world_.running.at(id)->supervisor.view().report; };
  if (std::ranges::any_of(nodes(), [&](NodeId id) { return report(id).serving; }) &&
      std::ranges::none_of(nodes(), [&](NodeId id) { return report(id).diverged; })) {
    throw Violation{"not all serve, and `recover` would see no need." + problems()};
  }
  note("recovery", witness_);
  uint64_t newest = 0;
  for (const NodeId id : nodes()) newest = std::max(newest, report(id).revision);
  const uint64_t base = recovery_base(newest);
  for (const auto& [id, process] : world_.running) process->supervisor.stand_down(base);
  pass(10s, /*busy=*/false);
  std::map<NodeId, Catalog> copies;
  for (const auto& [id, process] : world_.running) copies[id] = process->catalog();
  const RebuiltCatalog rebuilt = rebuild_catalog(copies, base);
  kept_.clear();
  for (auto [id, stream] : witnessed_) {
    if (rebuilt.ids.contains(stream.token)) stream.id = rebuilt.ids.at(stream.token);
    if (!deleted_tokens_.contains(stream.token)) kept_[stream.id] = stream;
  }
  within_promise_ = true;
  identity_ = 0;  // Until all have the new catalog.
  world_.running.at(rebuilt.source)->supervisor.restore(rebuilt.catalog);
  settle();
  identity_ = rebuilt.catalog.identity;
  pass(5s);
  check_all_kept();
}

}  // namespace

Outcome simulate(uint64_t seed, Bug bug, uint32_t replicas) {
  const NodeId nodes = std::array{3, 3, 5, 3, 7, 4}[seed % 6];
  Story earlier(~seed, nodes, Bug::kNone, replicas);
  Story story(seed, nodes, bug, replicas);
  try {
    earlier.found();
    story.borrow_foreign_disks(earlier);
    story.found();
    story.suffer_a_minoritys_faults();
    if (seed % 5 < 2) story.lose_a_majority();
  } catch (const Violation& violation) {
    return {violation.what, story.counters()};
  }
  return {"", story.counters()};
}

Outcome simulate_rollbacks(uint64_t seed, Guard guard, SnapshotAge age) {
  Story story(seed, seed % 3 == 0 ? 5 : 3, Bug::kNone);
  if (guard == Guard::kResumingWithAll) story.resume_with_all();
  try {
    story.found();
    story.roll_back_unseen(guard, age);
  } catch (const Violation& violation) {
    return {violation.what, story.counters()};
  }
  return {"", story.counters()};
}

Outcome simulate_fork(uint64_t seed) {
  Story story(seed, seed % 3 == 0 ? 5 : 3, Bug::kNone);
  try {
    story.found();
    story.fork_by_a_restore();
  } catch (const Violation& violation) {
    return {violation.what, story.counters()};
  }
  return {"", story.counters()};
}

}  // namespace seamgrid::sim
