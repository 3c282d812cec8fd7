#include "grid/simulator.testing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "decode/kernel/state.h"
#include "grid/chain/chain.h"
#include "grid/scratch.h"
#include "grid/settle_alone/finishers.h"
#include "grid/settle_alone/settle_tree.h"

namespace seamgrid {
namespace {

class Simulator final : public Outbox {
 public:
  Simulator(const GridWindow& window, RoundsView defects, std::mt19937_64& random)
      : window_(window), random_(random), longest_delay_(uint64_t{1} << random() % 8) {
    for (BoxIndex box = 0; box < window.shape.units(); box++) {
      const RoundRange rounds = input_rounds(window.model->model(), window, box);
      const auto state = borrow_scratch<kernel::State>();
      units_.push_back({state, start_part(window, box, defects.slice(rounds.begin, rounds.size()), *state)});
      wake(box);
    }
  }

  void send(BoxIndex to, ByteView message) override {
    EXPECT_TRUE(may_write(moving_, to, message)) << moving_ << " wrote to " << to;
    schedule({to, moving_, Bytes(message.begin(), message.end()), ++sent_});
  }

  SimulatedWindow run() {
    while (!events_.empty()) {
      const auto next = events_.extract(events_.begin());
      now_ = next.key();
      handle(next.mapped());
    }
    if (units_[0].part->refutes_transcript()) return {.transcripts_refuted = 1};
    const auto has_rounds = [](const Unit& unit) { return unit.part->result_rounds().size() != 0; };
    const bool failed = std::ranges::find_if(units_, has_rounds)->part->failed();
    if (!failed) result_.edges.emplace();
    for (const Unit& unit : units_) {
      EXPECT_TRUE(unit.part->finished());
      result_.counts.add(unit.part->counts());
      if (!has_rounds(unit)) continue;
      EXPECT_EQ(unit.part->failed(), failed);
      if (!failed && unit.part->finished()) take_edges(*unit.part);
    }
    const Leg& leg = window_.leg;
    EXPECT_EQ(rounds_.rounds(), failed ? leg.begin : leg.has_scout() ? leg.end : window_.slab.rounds());
    return result_;
  }

  /// What the legs so far leave.
  struct Handed {
    RoundLists rounds;
    Blob transcript;
  };
  void follow(const Handed& before) { rounds_ = before.rounds; }
  Handed handed() const { return {rounds_, transcript_}; }

 private:
  struct Unit {
    std::shared_ptr<kernel::State> state;
    std::unique_ptr<WindowPart> part;
    bool will_move = false;
    std::map<BoxIndex, uint64_t> latest_from;
  };
  /// A message's arrival, or a unit's move if its number is 0.
  struct Event {
    BoxIndex box;
    BoxIndex from = 0;
    Bytes message;
    uint64_t number = 0;
  };

  bool may_write(BoxIndex from, BoxIndex to, ByteView message) const {
    if (window_.protocol == GridProtocol::kChain) {
      const uint32_t tree_kinds = MessageReader(message.subspan(4)).get<uint32_t>() - 4;
      return tree_kinds < 2 || std::max(from, to) - std::min(from, to) <= window_.shape.x;
    }
    if (SettleTree::is_tree_message(message))
      return to < from ? to == tree_parent(from) : from == tree_parent(to);
    const bool is_result = MessageReader(message.subspan(4)).get<uint32_t>() == UINT32_MAX;
    return is_result ? Finishers(window_.shape, window_.slab).feeds(from, to)
                     : window_.layout->adjoin(from, to);
  }

  void take_edges(WindowPart& part) {
    const auto [begin, end] = part.result_rounds();
    ASSERT_EQ(begin, rounds_.rounds());
    transcript_ = Blob(part.take_transcript());
    const uint32_t first = begin - (begin == 0 ? 0 : 1);
    RoundLists edges;
    part.append(window_.slab.begin + first, window_.slab.begin + end, edges);
    if (first != begin) {
      EXPECT_TRUE(std::ranges::equal(edges[0], rounds_[first])) << "the round before " << begin;
    }
    for (uint32_t round = begin; round < end; round++) {
      rounds_.add_round(edges[round - first]);
      for (const EdgeIndex edge : edges[round - first]) result_.edges->push_back({round, edge});
    }
  }

  void schedule(Event event) {
    const uint64_t stall = random_() % 64 == 0 ? 50 : 1;
    events_.emplace(now_ + 1 + random_() % (longest_delay_ * stall), std::move(event));
  }

  void wake(BoxIndex box) {
    if (!std::exchange(units_[box].will_move, true)) schedule({box});
  }

  void handle(const Event& event) {
    Unit& unit = units_[event.box];
    if (event.number != 0) {
      uint64_t& latest = unit.latest_from[event.from];
      result_.overtaken += event.number < latest;
      latest = std::max(latest, event.number);
      unit.part->receive(event.from, event.message);
      return wake(event.box);
    }
    moving_ = event.box;
    unit.will_move = false;
    if (unit.part->advance(*this)) wake(event.box);
  }

  const GridWindow& window_;
  std::mt19937_64& random_;
  uint64_t longest_delay_;
  std::vector<Unit> units_;
  std::multimap<uint64_t, Event> events_;
  uint64_t now_ = 0;
  uint64_t sent_ = 0;
  BoxIndex moving_ = 0;
  SimulatedWindow result_;
  RoundLists rounds_;
  Blob transcript_;
};

}  // namespace

SimulatedWindow simulate_window(const GridWindow& window, RoundsView defects, std::mt19937_64& random) {
  return Simulator(window, defects, random).run();
}

SimulatedWindow simulate_legs(const GridWindow& window, RoundsView defects, std::mt19937_64& random) {
  const uint32_t least = least_leg_rounds(window.model->model());
  const uint32_t rounds = window.slab.rounds();
  SimulatedWindow all;
  std::vector<Simulator::Handed> legs(1);
  while (legs.back().rounds.rounds() != rounds) {
    GridWindow leg = window;
    leg.leg = {static_cast<uint32_t>(legs.back().rounds.rounds()), 0, legs.back().transcript};
    const uint32_t end = leg.leg.begin + least + random() % (rounds / 4 + 1);
    const uint32_t scout_end = end + least + random() % (rounds / 4 + 1) + all.transcripts_refuted;
    if (scout_end <= rounds) {
      leg.leg.end = end;
      leg.slab.end = leg.slab.begin + scout_end;
    }
    Simulator simulator(leg, defects, random);
    simulator.follow(legs.back());
    const SimulatedWindow result = simulator.run();
    if (result.transcripts_refuted != 0) {
      all.transcripts_refuted++;
      legs.pop_back();
    } else if (result.edges) {
      all.transcripts_held += leg.leg.begin != 0;
      legs.push_back(simulator.handed());
    } else {
      return simulate_window(window, defects, random);
    }
  }
  all.edges.emplace();
  for (uint32_t round = 0; round < rounds; round++) {
    for (const EdgeIndex edge : legs.back().rounds[round]) all.edges->push_back({round, edge});
  }
  return all;
}

}  // namespace seamgrid
