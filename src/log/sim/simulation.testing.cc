#include "log/sim/simulation.testing.h"

#include <fmt/ranges.h>

#include <list>
#include <numeric>

#include "log/sim/clients.testing.h"
#include "log/sim/faults.testing.h"
#include "log/sim/majority.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

constexpr Duration kFaultsLast = 10s;
constexpr Duration kRecoveryLimit = 20s;

struct Shape {
  uint32_t nodes;
  uint32_t replicas;
};
constexpr std::array<Shape, 8> kShapes{{{3, 3}, {3, 3}, {3, 3}, {5, 5}, {5, 5}, {5, 3}, {6, 4}, {2, 1}}};

constexpr std::array kReaches{Faults::Reach::kMinority, Faults::Reach::kMinority, Faults::Reach::kEverywhere,
                              Faults::Reach::kEverywhere, Faults::Reach::kBatches};

/// One stream's clients. The last of each list is the newest; the others don't know that they are fenced.
struct Load {
  std::list<Producer> producers;
  std::list<Consumer> consumers;
  double offer_chance = 0;
  double confirm_chance = 0;
  double restart_chance = 0;
  Round shot_length = 0;
  uint32_t most_rounds = 0;
};

class Simulation {
 public:
  Simulation(Cluster& cluster, uint32_t replicas, const SimulationOptions& options)
      : cluster_(cluster),
        world_(cluster.world),
        replicas_(replicas),
        options_(options),
        faults_(cluster, options.rollbacks != Rollbacks::kNone ? Faults::Reach::kRollbacks : pick_reach(),
                (replicas - 1) / 2) {}

  void run() {
    world_.mishap = std::array{0.0, 0.002, 0.02, 0.06}[world_.below(4)];
    const double fault_chance = std::array{0.003, 0.01, 0.03}[world_.below(3)];
    for (int i = 0; i < 3; ++i) add_stream();
    if (options_.checks_disks)
      cluster_.after_move = [this] { require_bytes_on_majority(cluster_, faults_.forgetful()); };
    // A reader fetches the bytes that its replica lacks, and so would hide their absence.
    for (Node& node : cluster_.nodes) node.reads = !options_.sends_thin || world_.chance(0.2);
    for (const Time end = world_.now() + kFaultsLast; world_.now() < end;
         world_.run_for(world_.between(0s, 10ms))) {
      if (world_.chance(fault_chance)) faults_.strike();
      change_streams();
      for (auto& [stream, load] : loads_) drive(stream, load);
      if (options_.checks_disks && world_.chance(0.02))
        require_bytes_on_majority(cluster_, faults_.forgetful());
    }
    world_.mishap = 0;
    await("the nodes to recover", [&] { return faults_.are_over(); });
    if (options_.checks_disks) require_bytes_on_majority(cluster_);
    for (Node& node : cluster_.nodes) node.reads = true;
    finish_clients();
    cluster_.after_move = [] {};
    outlast_faults();
    close_streams();
    check_rest();
    if (world_.chance(0.25)) remove_all_journals();
  }

 private:
  /// The planted bugs show soonest when a majority can fail.
  Faults::Reach pick_reach() {
    return cluster_.options.bug != Bug::kNone ? Faults::Reach::kEverywhere
                                              : kReaches[world_.below(kReaches.size())];
  }

  std::vector<NodeId> pick_nodes() {
    std::vector<NodeId> nodes(cluster_.nodes.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    while (nodes.size() > replicas_) nodes.erase(nodes.begin() + world_.below(nodes.size()));
    return nodes;
  }

  void add_stream() {
    const StreamId stream = cluster_.create_stream(pick_nodes());
    Load& load = loads_[stream];
    load.offer_chance = std::array{0.02, 0.3, 0.6}[world_.below(3)];
    load.confirm_chance = std::array{0.0, 0.01, 0.1}[world_.below(3)];
    load.restart_chance = world_.chance(0.5) ? 0.003 : 0.0002;
    load.shot_length = std::array<Round, 3>{kEndless, 1, 7}[world_.below(3)];
    load.most_rounds = world_.chance(0.5) ? 5 : kMaxBatchRounds;
  }

  void change_streams() {
    const StreamId stream = std::next(loads_.begin(), world_.below(loads_.size()))->first;
    if (world_.chance(0.001)) add_stream();
    if (world_.chance(cluster_.nodes.size() > replicas_ ? 0.004 : 0.0005))
      cluster_.move_stream(stream, pick_nodes());
    if (world_.chance(0.0005) && loads_.size() > 1) {
      loads_.erase(stream);
      cluster_.delete_stream(stream);
    }
    if (world_.chance(0.002)) {
      const Time until = world_.now() + world_.between(0s, 500ms);
      for (Node& node : cluster_.nodes) node.refusing_until = world_.chance(0.6) ? until : Time{};
    }
  }

  template <class Kind>
  void churn(StreamId stream, std::list<Kind>& clients, double restart_chance) {
    if (world_.chance(clients.empty() ? 0.02 : restart_chance)) clients.emplace_back(cluster_, stream);
    if (clients.empty()) return;
    if (world_.chance(0.001) && clients.back().paused_until < world_.now()) {
      clients.back().paused_until =
          world_.now() + (world_.chance(0.5) ? world_.between(0s, 1s) : world_.between(3s, 5s));
    }
    if (clients.size() > 3 || world_.chance(restart_chance)) clients.pop_front();
  }

  void drive(StreamId stream, Load& load) {
    churn(stream, load.producers, load.restart_chance);
    churn(stream, load.consumers, load.restart_chance);
    for (Producer& producer : load.producers) {
      require(!producer.writer.found_loss(), "a producer is told of a loss that never was");
      if (producer.paused_until > world_.now()) continue;
      producer.shot_length = load.shot_length;
      if (options_.sends_thin) producer.writer.send_thin_entries(producer.punctuality);
      const bool interrupted = producer.writer.state() == Writer::State::kInterrupted;
      if (interrupted) world_.count("writer interrupted");
      if (interrupted || world_.chance(0.002)) producer.seal();
      if (world_.chance(0.00005)) producer.close();
      if (producer.writer.state() != Writer::State::kOpen || !world_.chance(load.offer_chance)) continue;
      if (options_.commits_wait && world_.chance(0.1))
        producer.writer.share_commits({static_cast<NodeId>(world_.below(cluster_.nodes.size()))},
                                      world_.now());
      const uint32_t rounds = 1 + world_.below(load.most_rounds);
      if (producer.offer(rounds, world_.below(world_.chance(0.05) ? 6000 : 300)))
        world_.count("offer refused");
    }
    for (Consumer& consumer : load.consumers) {
      require(!consumer.cursor_writer.found_loss(), "a consumer is told of a loss that never was");
      if (consumer.paused_until > world_.now() || !consumer.cursor_writer.open()) continue;
      if (world_.chance(load.confirm_chance)) consumer.confirm();
    }
  }

  void await(std::string_view what, const std::function<bool()>& done) {
    require(world_.run_until(kRecoveryLimit, done), "waited in vain for {}", what);
  }

  /// Live clients get all saved. Then they vanish, and the nodes seal what they leave.
  void finish_clients() {
    for (auto& [stream, load] : loads_) {
      for (const Producer& producer : load.producers) {
        await("a producer",
              [&] { return producer.writer.all_acknowledged() || producer.writer.superseded(); });
        if (producer.writer.superseded()) world_.count("producer superseded");
      }
      for (const Consumer& consumer : load.consumers) {
        await("a consumer",
              [&] { return consumer.cursor_writer.all_saved() || consumer.cursor_writer.superseded(); });
        if (consumer.cursor_writer.superseded()) world_.count("consumer superseded");
      }
    }
    for (auto& [stream, load] : loads_) {
      for (Producer& producer : load.producers) {
        if (producer.writer.state() == Writer::State::kOpen) std::ignore = producer.offer(1);
      }
      load = {};
    }
    for (Node& node : cluster_.nodes) node.reread();
    for (const auto& load : loads_) {
      const StreamId stream = load.first;
      await("the replicas to agree on a sealed log", [&] {
        return cluster_.catalog.at(stream).moving_to.empty() && is_level(cluster_, stream) &&
               cluster_.nodes[cluster_.catalog.at(stream).replicas[0]]
                       .service->view(stream)
                       ->end.round_in_shot == 0;
      });
    }
  }

  /// Under faults that don't end, the healthy majority must serve every stream, and a new one.
  void outlast_faults() {
    faults_.strike_for_good();
    add_stream();
    for (const auto& [stream, load] : loads_) {
      Producer producer(cluster_, stream);
      Consumer consumer(cluster_, stream);
      const Writer& writer = producer.writer;
      await("a majority to open a stream", [&] { return writer.state() != Writer::State::kOpening; });
      if (writer.state() == Writer::State::kOpen) std::ignore = producer.offer(producer.shot_length);
      await("a majority to save",
            [&] { return writer.all_acknowledged() && consumer.cursor_writer.all_saved(); });
    }
    faults_.heal();
    for (const auto& [stream, load] : loads_)
      await("the minority to catch up", [&] { return faults_.are_over() && is_level(cluster_, stream); });
  }

  void close_streams() {
    for (const auto& [stream, load] : loads_) {
      Producer producer(cluster_, stream);
      Consumer consumer(cluster_, stream);
      producer.close();
      require(producer.reaches(Writer::State::kClosed, kRecoveryLimit), "a stream can't be closed");
      require(consumer.saves(kRecoveryLimit), "a cursor can't be opened");
      consumer.confirm();
      require(consumer.saves(kRecoveryLimit), "a cursor can't be saved");
    }
  }

  void check_rest() {
    await("the nodes to fall quiet", [&] {
      const uint64_t before = cluster_.peer_messages;
      world_.run_for(500ms);
      return cluster_.peer_messages == before;
    });
    for (const auto& [stream, placement] : cluster_.catalog) {
      require(is_level(cluster_, stream), "the replicas differ at rest");
      for (const NodeId node : placement.replicas) {
        const StreamView view = *cluster_.nodes[node].service->view(stream);
        require(view.closed && view.first_round == view.committed.round,
                "confirmed rounds weren't discarded");
      }
    }
    for (const Node& node : cluster_.nodes) {
      require(node.service->status().given_up.listed.empty(), "a node reports a loss that never was");
      size_t bytes = 0;
      for (const auto& [number, segment] : node.platter) bytes += segment.size();
      require(bytes < 8 * cluster_.options.service.segment_bytes, "a journal at rest has {} bytes", bytes);
    }
  }

  /// No promise covers this, but one: a stream must not pass for an empty one. Its checker would see that.
  void remove_all_journals() {
    world_.count("all journals removed");
    for (Node& node : cluster_.nodes) node.crash();
    for (Node& node : cluster_.nodes) {
      node.platter.clear();
      node.start();
    }
    const Producer producer(cluster_, cluster_.catalog.begin()->first);
    world_.run_for(2s);
  }

  Cluster& cluster_;
  World& world_;
  const uint32_t replicas_;
  const SimulationOptions options_;
  Faults faults_;
  std::map<StreamId, Load> loads_;
};

}  // namespace

void print_disks(Cluster& cluster) {
  for (NodeId id = 0; id < cluster.nodes.size(); ++id) {
    for (const auto& [stream, replica] : replay_copy(cluster.world, cluster.nodes[id].platter).replicas) {
      const auto& [placement, incarnations, promised, accepted, cursor, released, missed_by, checked_after,
                   resumption, gone_back, earlier_replicas, committed_under, kept_from, copied, opened_under,
                   claimed_under, leapt_owners, resumed_tails] = replica.votes;
      const auto view = cluster.nodes[id].is_up() ? cluster.nodes[id].service->view(stream) : std::nullopt;
      fmt::print(
          "node {} stream {}: placement {}, incarnations {}, promised {}, accepted {}, entries "
          "{}..{}..{} (hash {:x}), cursor at {}{}{}\n",
          id, stream, placement.fields(), incarnations.counts, promised.fields(), accepted.fields(),
          replica.first(), replica.commit(), replica.end(), replica.mark_at(replica.end()).hash,
          cursor.cursor.progress.position.round, replica.standing == Standing::kLost ? ", lost" : "",
          view && view->catching_up ? ", catching up" : "");
    }
  }
}

bool is_level(Cluster& cluster, StreamId stream) {
  const std::vector<NodeId>& replicas = cluster.catalog.at(stream).replicas;
  const auto view_of = [&](NodeId id) {
    return cluster.nodes[id].is_up() ? cluster.nodes[id].service->view(stream) : std::nullopt;
  };
  return std::ranges::all_of(replicas, [&](NodeId id) {
    const std::optional<StreamView> view = view_of(id);
    return view && !view->catching_up && view->committed == view->end &&
           view->end == view_of(replicas[0])->end && view->end >= cluster.checkers.at(stream).end() &&
           cluster.nodes[id].has_read_all(stream);
  });
}

Outcome simulate(uint64_t seed, const SimulationOptions& options) {
  const Shape shape = kShapes[seed % kShapes.size()];
  const Duration catalog_delay = seed / kShapes.size() % 2 == 0 ? 5ms : 700ms;
  ClusterOptions settings{.nodes = shape.nodes, .longest_catalog_delay = catalog_delay, .bug = options.bug};
  settings.service.resumes_with_all = options.rollbacks == Rollbacks::kResumingWithAll;
  Cluster cluster(seed, settings);
  for (Node& node : cluster.nodes) node.crashes_reboot = options.rollbacks != Rollbacks::kWithoutReboots;
  cluster.world.tracing = options.trace;
  Outcome outcome;
  try {
    Simulation(cluster, shape.replicas, options).run();
  } catch (const Violation& violation) {
    outcome.violation = violation.what();
    if (options.trace) print_disks(cluster);
  }
  outcome.counters = cluster.world.counters;
  return outcome;
}

}  // namespace seamgrid::roundlog::sim
