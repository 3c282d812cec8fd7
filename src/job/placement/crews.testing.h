#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <random>

#include "job/placement/takeover.h"
#include "runtime/simulated_loop.testing.h"

namespace seamgrid::toy {

using namespace std::chrono_literals;
using Policy = TakeoverPolicy;

constexpr RunTag kRun = 7;

/// Generators with the real rule, and a log in which the last bid of one that reaches a majority wins. The
/// cluster's simulator has the real log, and far fewer streams.
class Crews {
 public:
  struct Machine final : Share {
    Machine(Crews& crews, NodeId id) : crews(crews), id(id) {}

    void serve(NodeId, std::function<void()>) override {}
    void prepare(const StreamRecord& stream) override { untold.prepared.insert(stream.job_stream); }
    void bid(const StreamRecord& stream, std::optional<Time> last_progress) override {
      EXPECT_TRUE(held.emplace(stream.job_stream, crews.loop.now()).second);
      ++(last_progress ? crews.takeovers : crews.hand_overs);
      if (!last_progress) awaited.insert(stream.job_stream);
      if (crews.has_majority(id)) crews.owners[stream.job_stream] = id;
    }
    void pass(uint32_t stream, Blob baton) override {
      awaited.erase(stream);
      crews.spares_used += baton.size();
    }
    void release(uint32_t stream) override {
      if (held.erase(stream) != 0) untold.batons[stream];
    }
    Look look() override {
      const Time now = crews.loop.now();
      const bool has_majority = crews.has_majority(id);
      if (has_majority) {
        served_at = now;
        std::erase_if(held, [&](const auto& each) { return crews.owners[each.first] != id; });
      }
      Look look = std::exchange(untold, {});
      for (const auto& [stream, since] : held) {
        const Duration behind = std::min(delay + now - served_at, now - since);
        look.spells[stream] =
            awaited.contains(stream) ? Spell() : Spell{Spell::Stage::kFeeding, behind, behind};
        if (stuck_since)
          look.spells[stream] = {Spell::Stage::kHolding, {}, now - std::max(since, *stuck_since)};
      }
      return look;
    }
    void start(Time) override {}
    void let_go() override {}
    void on_progress(const JobProgress&) override {}
    bool lacks_counts(Time) const override { return false; }
    double least_age(uint32_t, Round) const override { return 0; }
    std::map<uint32_t, std::string> failures() const override { return {}; }
    uint32_t open_streams() const override { return 0; }

    Crews& crews;
    const NodeId id;
    std::optional<Takeover> takeover;  ///< Nothing while it is dead.
    std::map<uint32_t, Time> held;     ///< Each since then.
    std::set<uint32_t> awaited;
    Look untold;
    Time served_at;
    Duration delay{};                 ///< Of its streams' commit points.
    std::optional<Time> stuck_since;  ///< The last rounds of its streams have awaited a majority since then.
    bool is_loading = false;
    bool misses_ticks = false;
    Duration stopped_in_100_ms{};
  };

  /// The streams' work differs a hundredfold.
  Crews(NodeId count, uint32_t stream_count, uint64_t seed = 1) : dice(seed), owners(stream_count, count) {
    for (uint32_t index = 0; index < stream_count; ++index) {
      StreamRecord& record =
          streams.emplace_back(StreamRecord{.id = 100 + index, .job_run = kRun, .job_stream = index});
      for (NodeId place = 0; place < count; ++place) record.replicas.push_back((index + place) % count);
      works.push_back(std::pow(100, std::uniform_real_distribution()(dice)));
      record.expected_microcores = uint32_t(1e6 * works.back());
    }
    for (NodeId id = 0; id < count; ++id) machines.emplace_back(*this, id);
    for (NodeId id = 0; id < count; ++id) start(id);
  }

  void start(NodeId id) {
    Machine& machine = machines[id];
    machine.takeover.emplace(id, std::bind_front(&Crews::send, this, id),
                             std::bind_front(&Crews::move_replica, this), loop.now());
    if (cells) machine.takeover->set_cells(*cells);
    follow(id);
    for (const StreamRecord& stream : streams)
      machine.takeover->on_replica(stream.id, {.unused = 1h}, loop.now());
  }
  void follow(NodeId id) {
    Machine& machine = machines[id];
    std::vector<StreamRecord> own;
    std::ranges::copy_if(streams, std::back_inserter(own),
                         [&](const StreamRecord& stream) { return stream.is_on(id); });
    machine.takeover->follow(own, {{kRun, {machine.is_loading ? nullptr : &machine, has_started}}},
                             loop.now());
  }
  void kill(NodeId id, bool closes_links = true) {
    machines[id].takeover.reset();
    machines[id].held.clear();
    machines[id].awaited.clear();
    for (Machine& other : machines) {
      if (closes_links && other.takeover) other.takeover->on_down(id, loop.now());
    }
  }
  void cut(NodeId id, const std::vector<NodeId>& others) {
    for (const NodeId other : others) cuts.insert(std::minmax(id, other));
  }
  bool reaches(NodeId from, NodeId to) const {
    return machines[from].takeover && machines[to].takeover && !cuts.contains(std::minmax(from, to));
  }
  bool has_majority(NodeId id) const {
    return 2 * std::ranges::count_if(machines, [&](const Machine& to) { return reaches(id, to.id); }) >
           std::ssize(machines);
  }

  void run_for(Duration time) {
    for (const Time end = loop.now() + time; loop.now() < end; loop.run_for(Policy::kTick)) {
      for (Machine& machine : machines) {
        const bool is_stopped = loop.now().time_since_epoch() % 100ms < machine.stopped_in_100_ms;
        if (machine.takeover && !is_stopped && !(machine.misses_ticks && dice() % 10 == 0))
          machine.takeover->tick(loop.now());
      }
    }
  }
  /// Returns the number of moves meanwhile.
  size_t moves_in(Duration time) {
    const size_t before = takeovers + hand_overs;
    run_for(time);
    return takeovers + hand_overs - before;
  }

  /// Of the mean machine's.
  double work_on(NodeId id) const {
    double own = 0;
    for (size_t stream = 0; stream < owners.size(); ++stream) own += owners[stream] == id ? works[stream] : 0;
    return own / std::reduce(works.begin(), works.end()) * double(machines.size());
  }
  size_t streams_on(NodeId id) const { return std::ranges::count(owners, id); }
  bool are_all_served() const {
    return std::ranges::all_of(streams, [&](const StreamRecord& stream) {
      const NodeId id = owners[stream.job_stream];
      return id < machines.size() && has_majority(id) && machines[id].held.contains(stream.job_stream) &&
             !machines[id].awaited.contains(stream.job_stream);
    });
  }
  size_t count(Health health) const {
    return std::ranges::count_if(
        machines, [&](const Machine& each) { return each.takeover && each.takeover->health() == health; });
  }

  SimulatedLoop loop;
  std::mt19937_64 dice;
  std::vector<StreamRecord> streams;
  std::optional<Cells> cells;
  std::vector<double> works;
  std::vector<NodeId> owners;
  std::deque<Machine> machines;
  std::set<std::pair<NodeId, NodeId>> cuts;
  std::set<NodeId> deaf;  ///< They get no mail.
  double loss = 0;        ///< Of the steps of hand-overs.
  bool has_started = true;
  size_t takeovers = 0;
  size_t hand_overs = 0;
  size_t replicas_moved = 0;
  size_t spares_used = 0;
  size_t streams_named = 0;  ///< In beats.

 private:
  void move_replica(const ReplaceReplica& move) {
    loop.post_after(1s, [this, move] {
      StreamRecord& stream = *std::ranges::find(streams, move.stream, &StreamRecord::id);
      if (stream.placement != move.placement) return;
      ++stream.placement;
      ++replicas_moved;
      std::vector<NodeId> told =
          std::exchange(stream.replicas, swapped(stream.replicas, move.leaving, move.spare));
      told.push_back(move.spare);
      for (const NodeId id : told) {
        if (!machines[id].takeover) continue;
        follow(id);
        machines[id].takeover->on_replica(stream.id, {}, loop.now());
      }
    });
  }

  void send(NodeId from, NodeId to, const TakeoverMail& mail) {
    if (const Beat* const beat = std::get_if<Beat>(&mail))
      streams_named += (beat->claims ? beat->claims->size() : 0) + beat->hold_ups.size() + beat->votes.size();
    if (!std::holds_alternative<Beat>(mail) && std::bernoulli_distribution(loss)(dice)) return;
    loop.post_after(1ms, [this, from, to, mail] {
      if (reaches(from, to) && !deaf.contains(to)) machines[to].takeover->on_mail(from, mail, loop.now());
    });
  }
};

}  // namespace seamgrid::toy
