#include "device/soft_readout.h"

#include <bit>
#include <cstring>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "decode/leaks.h"
#include "decode/schedule.h"
#include "model/graph/guidance.h"
#include "model/probability.h"
#include "model/revised.h"
#include "rounds/steering.h"

namespace seamgrid::device {
namespace {

double chance_at(uint32_t level) {
  return std::min(
      std::bit_cast<float>((2 * (level + SoftReadout::kLowestBits) + 1) << (SoftReadout::kLevelShift - 1)),
      0.5F);
}

/// Undoes `either`.
double without(double all, double own) { return all > own ? (all - own) / (1 - 2 * own) : 0; }

/// `Four` is a vector of that many.
template <class Four, class Number>
void copy_checked(std::span<const Number> given, float* out) {
  using Floats = float __attribute__((vector_size(16)));
  auto are_valid = Floats{} == 0;
  size_t i = 0;
  for (; i + 4 <= given.size(); i += 4) {
    constexpr uintptr_t kAhead =
        4096;  // Into the next shot too: the processor's own prefetching stops at each page.
    __builtin_prefetch(std::bit_cast<const void*>(std::bit_cast<uintptr_t>(&given[i]) + kAhead), 0, 1);
    Four four;
    std::memcpy(&four, &given[i], sizeof four);
    const auto floats = __builtin_convertvector(four, Floats);
    are_valid &= (floats >= 0) & (floats <= 0.5F);
    std::memcpy(out + i, &floats, sizeof floats);
  }
  if ((are_valid[0] & are_valid[1] & are_valid[2] & are_valid[3]) == 0) i = 0;
  for (; i < given.size(); i++) {
    out[i] = static_cast<float>(given[i]);
    if (out[i] >= 0 && out[i] <= 0.5F) continue;
    throw Error(
        "flip probability {} is {}, but must be from 0 to 0.5: report each measurement's likelier result", i,
        given[i]);
  }
}

/// The first, with the others as its formers, so that a stream which has any of them opens.
Model chained(std::vector<Model> all) {
  const auto repeats = std::ranges::unique(all, {}, &Model::bytes);
  all.erase(repeats.begin(), repeats.end());
  for (size_t i = all.size() - 1; i-- > 0;) all[i] = all[i].with_former(all[i + 1]);
  return all.front();
}

}  // namespace

Model SoftReadout::steer(const Model& model, Rule rule, bool keeps_windows) const {
  if (!has_rule(kSteeredVersion, rule))
    throw Error(R"(the rule "{}" takes no soft readout; use "accurate")", rule_name(rule));
  std::vector<Model> all;
  const bool widens = !keeps_windows && model.windowing().core != 0;
  if (shifts_offers_ || widens || model.source_length() > kLongLeak || model.folding().period != 0) {
    const Model steered = model.steered(Steering::kWeights);
    for (uint32_t doublings = 0; doublings <= (widens ? kMostDoublings : 0); doublings++)
      all.push_back(revised(steered, {shifts_offers_, widens, doublings}));
    // Only a window that holds the whole shot outlasts every leak, so a stream with shorter ones won't do.
    const auto whole = std::ranges::find_if(all, [&](const Model& each) {
      return segment_at(each.windowing(), shot_length_, 0).end == shot_length_;
    });
    if (whole != all.end()) all.erase(all.begin(), whole);
  }
  for (const Model* each = &model; each != nullptr; each = each->former())
    all.push_back(each->steered(Steering::kWeights));
  return chained(std::move(all));
}

void SoftReadout::check_heeded(std::span<const float> chances, Round round, Round shot_length,
                               uint64_t lookahead) const {
  constexpr float kNegligible = 1e-9F;  // A model leaves out such errors too.
  while (has_edgeless_ && !chances.empty() && chances.size() >= lookahead) {
    for (const uint32_t result : plans_[folding_.slot(round, shot_length)].edgeless) {
      if (result >= chances.size() || chances[result] <= kNegligible) continue;
      throw Error(
          "measurement {} of the shot has the flip probability {}, but the circuit reads it without noise, "
          "so "
          "the model has no edge for it. Give the circuit its mean readout noise, or give 0 if the result is "
          "certain",
          steps_.measurements_before(round, shot_length) + result, chances[result]);
    }
    chances = chances.subspan(std::min<size_t>(chances.size(), steps_.at(round, shot_length).measurements));
    if (++round == shot_length) round = 0;
  }
}

void copy_flip_chances(std::span<const float> given, float* out) {
  copy_checked<float __attribute__((vector_size(16)))>(given, out);
}

void copy_flip_chances(std::span<const double> given, float* out) {
  copy_checked<double __attribute__((vector_size(32)))>(given, out);
}

/// Makes the plans of whole shots, and adds what they share to the readout.
class SoftReadout::Planner {
 public:
  Planner(const Model& model, const EdgeChances& chances, SoftReadout& readout)
      : model_(model), chances_(chances), readout_(readout) {}

  /// By round.
  std::vector<RoundPlan> plan_shot(std::vector<Misreading> results, Round length) {
    results_ = std::move(results);
    length_ = length;
    const ResultEdges finder(model_, chances_, length);
    std::map<SlabEdge, Sources> by_edge;
    std::map<std::pair<Round, uint32_t>, Sources> by_backer;
    std::map<std::pair<SlabEdge, uint32_t>, Words> rivals;  // By edge and measurement: its `flips`.
    std::vector<RoundPlan> plans(length);
    for (uint32_t measurement = 0; measurement < results_.size(); measurement++) {
      const auto [edges, flips] = edges_of(measurement, finder);
      if (edges.empty()) note_edgeless(measurement, plans);
      if (!edges.empty() && !std::ranges::equal(flips, model_.observables(0)))
        rivals[{edges[0], measurement}] = flips;
      for (const SlabEdge edge : edges) {
        const PartSet backing = backing_parts(edge, edges);
        if (backing != bit_of(Part::kHeralds))
          add(measurement, backing != 0 ? 1 - kTrustInGuide : 1, by_edge[edge]);
        for (const SlabEdge other : edges) {
          const std::optional<uint32_t> backer = find_backer(edge, other);
          if (backer && (backing & bit_of(part_of(other))) != 0)
            add(measurement, 1, by_backer[{edge.round, *backer}]);
        }
        readout_.shifts_offers_ |=
            backing != 0 || (part_of(edge) == Part::kHeralds && results_[measurement].chance != 0);
      }
    }
    for (const auto& [edge, sources] : by_edge) {
      EdgeChoice choice = finder.choice_of(edge);
      for (const uint32_t measurement : sources.measurements) {
        const auto rival = rivals.find({edge, measurement});
        add(measurement, edge.round, rival == rivals.end() ? choice.options[0].flips : rival->second, choice);
      }
      if (choice.options.size() == 1) continue;
      Words& chosen = readout_.chosen_observables_;
      chosen.resize(model_.observables(0).size());
      for (const EdgeChoice::Option& option : choice.options)
        std::ranges::transform(chosen, option.flips, chosen.begin(), std::bit_or());
      plans[edge.round].choices.push_back(std::move(choice));
    }
    for (const auto& [edge, sources] : by_edge) {
      const StartChances& chances = finder.chances(edge.round).of_edges[edge.edge];
      plans[edge.round].items.emplace_back(source_for(edge.round, sources, chances),
                                           shift_item(edge.edge, {kLeastShift, kLeastShift}));
    }
    for (const auto& [place, sources] : by_backer) {
      const auto [round, backer] = place;
      const uint64_t item = offer_item(model_.kind(round, length), backer, kLeastShift);
      if (item > UINT32_MAX) throw Error("a round has more edges and backers than soft readout allows");
      plans[round].items.emplace_back(
          source_for(round, sources, {finder.chances(round).of_backers[backer], kNoChance}), item);
    }
    return plans;
  }

 private:
  /// In place of the guided chance, for an item that has only one shift.
  static constexpr double kNoChance = -1;

  /// The measurements that one item depends on.
  struct Sources {
    std::vector<uint32_t> measurements;
    double sum = 0;     ///< Of their own chances,
    double guided = 0;  ///< and of what a guided weight counts of each.
  };

  void add(uint32_t measurement, double guided_share, Sources& sources) const {
    sources.measurements.push_back(measurement);
    sources.sum += results_[measurement].chance;
    sources.guided += guided_share * results_[measurement].chance;
  }

  void add(uint32_t measurement, Round round, const Words& flips, EdgeChoice& choice) const {
    auto option = std::ranges::find(choice.options, flips, &EdgeChoice::Option::flips);
    if (option == choice.options.end()) option = choice.options.insert(option, {flips});
    option->rest = without(option->rest, results_[measurement].chance);
    option->measurements.push_back(
        static_cast<int32_t>(measurement - readout_.steps_.measurements_before(round + 1, length_)));
  }

  Part part_of(SlabEdge edge) const { return model_.kind(edge.round, length_).edges[edge.edge].part; }

  /// Of one of an error's edges.
  PartSet backing_parts(SlabEdge edge, std::span<const SlabEdge> all) const {
    if (part_of(edge) == Part::kHeralds) return 0;
    PartSet others = 0;
    for (const SlabEdge other : all) others |= other == edge ? 0 : bit_of(part_of(other));
    return backing_among(others, ~bit_of(part_of(edge)) | model_.parts().tangled);
  }

  /// Its place in `RoundKind::backers`.
  std::optional<uint32_t> find_backer(SlabEdge edge, SlabEdge by) const {
    const RoundKind& kind = model_.kind(edge.round, length_);
    for (const Backer& backer : kind.backers_of(edge.edge)) {
      if (SlabEdge{edge.round + backer.round_offset, backer.edge} == by) return &backer - kind.backers.data();
    }
    return std::nullopt;
  }

  void note_flaw(uint32_t measurement, std::string_view what) {
    if (!readout_.flaw_)
      readout_.flaw_ =
          fmt::format("line {}: a result can't be soft, since {}", results_[measurement].line, what);
  }

  void note_edgeless(uint32_t measurement, std::vector<RoundPlan>& plans) {
    // The first can mislead no decoder, and the second can't be wrong.
    if (results_[measurement].detectors.empty() || results_[measurement].is_padding) return;
    const auto start_of = [&](Round round) { return readout_.steps_.measurements_before(round, length_); };
    const Round round = *std::ranges::partition_point(
        std::views::iota(Round{0}, length_), [&](Round each) { return start_of(each + 1) <= measurement; });
    plans[round].edgeless.push_back(measurement - start_of(round));
    readout_.has_edgeless_ = true;
  }

  ResultEdges::Found edges_of(uint32_t measurement, const ResultEdges& finder) {
    const Misreading& result = results_[measurement];
    if (result.detectors.empty()) return {};
    ResultEdges::Found found = finder.find(result);
    const std::vector<SlabEdge>& edges = found.edges;
    const bool is_soft = result.chance != 0 || std::ranges::all_of(edges, [&](SlabEdge edge) {
                           return backing_parts(edge, edges) == 0;
                         });
    if (result.chance > 0.5) {
      note_flaw(measurement, "it is likelier wrong than right. Invert it");
    } else if (result.is_ambiguous) {
      note_flaw(
          measurement,
          "either of two flips before it may be its readout noise. Write that as its argument, as in M(p)");
    } else if (result.chance != 0 && edges.empty()) {
      note_flaw(
          measurement,
          "the error model has no edges with just its detectors and observables. It needs the circuit's "
          "readout errors, at 1e-9 or more");
    } else if (is_soft) {
      return found;
    }
    return {};
  }

  /// For an item of this round. `chances` include those that the circuit gives these measurements.
  Source source_for(Round round, const Sources& sources, const StartChances& chances) {
    const std::vector<uint32_t>& measurements = sources.measurements;
    // Stim approximates the chances of exclusive errors.
    constexpr double kClearlyLess = 0.8;
    double own = 0;
    float as_given = 0;
    for (const uint32_t each : measurements) {
      own = either(own, results_[each].chance);
      as_given = static_cast<float>(either(as_given, static_cast<float>(results_[each].chance)));
    }
    if (chances[0] < kClearlyLess * own)
      note_flaw(measurements[0], "the error model has less noise on it than the circuit. Give both the same");
    const int64_t first = measurements[0];
    const int64_t end = readout_.steps_.measurements_before(round + 1, length_);
    SG_CHECK(measurements.back() < end);
    readout_.lookback_ =
        std::max<int64_t>(readout_.lookback_, end - readout_.steps_.at(round, length_).measurements - first);
    return {static_cast<int32_t>(first - end), place_others(measurements),
            table_for(chances, own, level_of(as_given), sources.sum == 0 ? 1 : sources.guided / sources.sum)};
  }

  uint32_t place_others(std::span<const uint32_t> measurements) {
    if (measurements.size() == 1) return 0;
    std::vector<uint32_t> offsets;
    for (const uint32_t each : measurements.subspan(1)) offsets.push_back(each - measurements[0]);
    offsets.push_back(0);
    std::vector<uint32_t>& others = readout_.others_;
    const auto [known, is_new] = others_places_.try_emplace(offsets, others.size());
    if (is_new) others.insert(others.end(), offsets.begin(), offsets.end());
    return known->second;
  }

  /// For chances that include `own` for wrong readout, which has this level. The guided one has a share of
  /// it.
  uint32_t table_for(const StartChances& chances, double own, uint32_t own_level, double guided_share) {
    std::vector<uint16_t>& tables = readout_.tables_;
    const auto [known, is_new] = table_places_.try_emplace({chances, own, guided_share}, tables.size());
    const auto weight_of = [&](double chance) {
      return chance > 0 ? static_cast<int>(std::min<uint32_t>(chances_.scale.weight(chance), kMaxWeight))
                        : kMaxWeight;
    };
    for (uint32_t level = 0; is_new && level < kLevels; level++) {
      const auto shift_from = [&](double all, double share) {
        const double rest = without(all, share * own);
        return level == own_level ? 0 : weight_of(either(rest, share * chance_at(level))) - weight_of(all);
      };
      const int guided = chances[1] == kNoChance ? kLeastShift : shift_from(chances[1], guided_share);
      tables.push_back(shift_item(0, {shift_from(chances[0], 1), guided}) - kFirstShiftItem);
    }
    return known->second;
  }

  const Model& model_;
  const EdgeChances& chances_;
  SoftReadout& readout_;
  std::map<std::vector<uint32_t>, uint32_t> others_places_;
  std::map<std::tuple<StartChances, double, double>, uint32_t> table_places_;

  // Of the shot.
  std::vector<Misreading> results_;
  Round length_ = 0;
};

SoftReadout::SoftReadout(const circuit::Circuit& circuit, std::string_view dem, const Model& model,
                         Round shot_length)
    : steps_(circuit, model, shot_length), shot_length_(shot_length) {
  for (const RoundKind& kind : model.kinds()) {
    if (kind.first_absent() > kShiftableEdges)
      throw Error("a round has {} edges, and soft readout allows {}", kind.first_absent(), kShiftableEdges);
  }
  const EdgeChances chances = compile_chances(dem);
  const Folding& noise = chances.folding;
  const bool is_endless = shot_length == kEndless;
  const Round own = model.source_length();
  const auto refuse_length = [&] {
    throw Error("its noise doesn't repeat, so soft readout needs shots of {} rounds",
                noise.period == 0 ? noise.head : own);
  };
  if (noise.period == 0 && shot_length != noise.head) refuse_length();

  // Ever longer samples, until one shows how the plans repeat or is the whole shot.
  constexpr int kMostEndlessSamples = 3;
  const Round period = std::lcm<Round>(steps_.folding().period, noise.period);
  Planner planner(model, chances, *this);
  Round least = std::max(steps_.sampled(), 2 * (noise.slots() + 2 * period));
  for (int samples = 0; !is_endless || samples < kMostEndlessSamples; samples++, least *= 3) {
    Round length =
        period == 0 ? shot_length : (least / period + 1) * period + (is_endless ? own : shot_length) % period;
    if (!is_endless) length = std::min(length, shot_length);
    const auto [shot, middle] = unroll_shot(circuit, model, length);
    plans_ = planner.plan_shot(find_misreadings(circuit, shot), length);
    folding_ = {.head = static_cast<uint32_t>(length)};
    if (length == shot_length) return;
    if (middle < noise.head || middle + period + noise.tail > length) continue;
    if (const std::optional<Folding> folding = fold_rounds(plans_, middle, period)) {
      folding_ = *folding;
      if (is_endless) steps_.make_room_for(folding_);
      return;
    }
  }
  refuse_length();
}

}  // namespace seamgrid::device
