// A shot's correction from the passes of reference.cc.

#include <algorithm>
#include <set>

#include "decode/narrow_segments.h"
#include "decode/reference.h"
#include "decode/reference/junction.h"
#include "decode/schedule.h"

namespace seamgrid {
namespace {

using Set = std::set<uint32_t>;

void toggle(Set& set, uint32_t item) {
  if (!set.insert(item).second) set.erase(item);
}

void add_round(RoundLists& lists, const Set& round) {
  lists.items.insert(lists.items.end(), round.begin(), round.end());
  lists.end_round();
}

struct Shot {
  const Model& model;
  Rule rule;
  Round length;
  Round first_round;
  RoundsView defects;
  CheckIn check_in;
  Shifts shifts;  ///< Empty, or for the rounds of `defects`.

  const RoundKind& kind(Round round) const { return model.kind(round, length); }
  Set likely(Round round) const { return {kind(round).likely_edges.begin(), kind(round).likely_edges.end()}; }
  Segment segment(Round begin) const {
    return cut_short(segment_at(model.windowing(), length, begin), first_round + defects.rounds());
  }

  /// The round's defects, toggled by edges of the round before and of its own.
  Set left_after(Round round, const Set& before, const Set& own) const {
    Set left(defects[round - first_round].begin(), defects[round - first_round].end());
    for (const EdgeIndex e : before) {
      const Edge& edge = kind(round - 1).edges[e];
      if (edge.far == Far::kNextRound) toggle(left, edge.to);
    }
    for (const EdgeIndex e : own) {
      const Edge& edge = kind(round).edges[e];
      toggle(left, edge.from);
      if (edge.far == Far::kSameRound) toggle(left, edge.to);
    }
    return left;
  }

  /// The likely edges of each of the segment's rounds, toggled by the window's edges that it keeps.
  std::optional<std::vector<Set>> decode_window(const Segment& segment) const {
    RoundLists window;
    for (Round round = segment.window.begin; round < segment.window.end; round++) {
      add_round(window, left_after(round, round == 0 ? Set{} : likely(round - 1), likely(round)));
    }
    const auto edges =
        reference_slab(model, rule, segment.window, window, check_in,
                       shifts.subspan(shifts.empty() ? 0 : segment.window.begin - first_round));
    if (!edges) return std::nullopt;
    std::vector<Set> kept;
    for (Round round = segment.begin; round < segment.end; round++) kept.push_back(likely(round));
    const auto in_core = [&](Round round) { return round >= segment.core_begin() && round < segment.end; };
    for (const SlabEdge& edge : *edges) {
      const Round round = segment.window.begin + edge.round;
      const bool enters_core = kind(round).edges[edge.edge].far == Far::kNextRound && in_core(round + 1);
      if (in_core(round) || enters_core || (round == segment.begin && model.version() != 1)) {
        toggle(kept[round - segment.begin], edge.edge);
      }
    }
    return kept;
  }

  /// Decodes the segment, given the correction of the round before it.
  std::optional<std::vector<Set>> decode_segment(const Segment& segment, const Set& before) const {
    auto kept = decode_window(segment);
    if (!kept || !segment.has_junction()) return kept;
    const Set defects_left = left_after(segment.begin, before, kept->front());
    if (model.version() != 1) {
      for (const EdgeIndex edge : reference::junction_edges(kind(segment.begin), defects_left))
        toggle(kept->front(), edge);
      return kept;
    }
    RoundLists left;
    add_round(left, defects_left);
    const auto edges = reference_slab(model, Rule::kPlain, segment.junction(), left);
    if (!edges) return std::nullopt;
    for (const SlabEdge& edge : *edges) toggle(kept->front(), edge.edge);
    return kept;
  }

  std::vector<Segment> parts_of(const Segment& wide) const {
    return narrow_segments(
        model, wide,
        shifts.empty() ? shifts : shifts.subspan(wide.window.begin - first_round, wide.window.rounds()));
  }

  /// Appends the corrections of the segment that starts at `begin`, and makes `before` the last of them.
  bool append_segment(Round begin, Set& before, RoundLists& corrections) const {
    for (const Segment& part : parts_of(segment(begin))) {
      const auto rounds = decode_segment(part, before);
      if (!rounds) return false;
      for (const Set& round : *rounds) add_round(corrections, round);
      before = rounds->back();
    }
    return true;
  }
};

/// Returns what `decode` makes of the shot, once any steering is taken out of its defects.
std::optional<RoundLists> steer(const Shot& given, const auto& decode) {
  if (given.model.steering() == Steering::kNone) return decode(given);
  SteeredRounds rounds;
  if (!SteeringCode(given.model).read(given.defects, given.first_round, given.length, rounds))
    return std::nullopt;
  return decode(Shot{given.model.along(given.first_round, rounds.slots), given.rule, given.length,
                     given.first_round, rounds.defects, given.check_in, rounds.shifts});
}

}  // namespace

std::optional<RoundLists> reference_segment(const Model& model, Rule rule, Round shot_length, Round begin,
                                            Round first_round, RoundsView defects, const CheckIn& check_in) {
  const auto decode = [&](const Shot& shot) -> std::optional<RoundLists> {
    const auto kept =
        begin == 0 ? std::nullopt
                   : shot.decode_window(shot.parts_of(shot.segment(begin - model.windowing().core)).back());
    Set before = kept ? kept->back() : Set{};
    RoundLists corrections;
    if (!shot.append_segment(begin, before, corrections)) return std::nullopt;
    return corrections;
  };
  return steer({model, rule, shot_length, first_round, defects, check_in}, decode);
}

std::optional<RoundLists> reference_shot(const Model& model, Rule rule, Round shot_length,
                                         RoundsView defects) {
  const auto decode = [&](const Shot& shot) -> std::optional<RoundLists> {
    RoundLists corrections;
    for (Set before; corrections.rounds() < defects.rounds();) {
      if (!shot.append_segment(corrections.rounds(), before, corrections)) return std::nullopt;
    }
    return corrections;
  };
  return steer({model, rule, shot_length, 0, defects}, decode);
}

}  // namespace seamgrid
