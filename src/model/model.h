#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace seamgrid {

using Round = uint64_t;  ///< A round's number or a count of rounds. Numbers start at 0.
/// A detector's place within its round, as the user numbered it. Defects are always given so.
using DetectorIndex = uint32_t;
using VertexIndex = uint32_t;  ///< A detector's place within its round in the rule's order.
using EdgeIndex = uint32_t;    ///< An edge's place in `RoundKind::edges` of its earlier end's round.
using Weight = uint8_t;

/// The format of compiled models. A model of version n is decoded by version n of the rules.
constexpr uint32_t kModelVersion = 2;
/// That of a graph whose weights have no unit and lie far apart (model/ratios.h). It has the arrays of
/// version 2, for one round whose edges are all absent, and has a rule of its own.
constexpr uint32_t kRatiosVersion = 3;
/// That of a graph with many hubs (model/hubs.h). It is version 2, but its half-passes match exactly.
constexpr uint32_t kMatchedVersion = 4;
/// That of a model whose rounds may say more than their defects (rounds/steering.h). It has the arrays and
/// the rules of version 2.
constexpr uint32_t kSteeredVersion = 5;
/// That of a model whose backers the earlier versions neglect (model/revised.h). It has the arrays of version
/// 2. Its half-passes may match, and its rounds may give other weights.
constexpr uint32_t kRevisedVersion = 6;
/// kRatiosVersion, for a graph that has rivals.
constexpr uint32_t kRatiosWithRivalsVersion = 7;
/// That of a model with hubs, or with heralds that back edges (model/erasures.h). It has the arrays of
/// version 2, and all that kRevisedVersion means for a model that isn't steered. Its hubs pair, and its
/// heralds erase edges.
constexpr uint32_t kErasureVersion = 8;
constexpr uint32_t kHighestModelVersion = kErasureVersion;

/// What a model's rounds say besides their defects.
enum class Steering : uint32_t {
  kNone,
  kWeights,  ///< Other weights for some of their edges.
  /// Those, and which of the model's slots describes them. See `Model::along`.
  kWeightsAndSlot,
};

constexpr Weight kMinWeight = 2;    ///< Of an edge that costs nothing.
constexpr Weight kMaxWeight = 100;  ///< An edge that would weigh more is absent.
/// The length of a shot whose end is not yet declared.
constexpr Round kEndless = 0;

/// The parts of the graph, which are decoded apart. Only absent edges join two of them.
enum class Part : uint8_t {
  kHeralds,  ///< Detectors whose only edge ends in the boundary. If one fired, that edge is its result.
  kFirst,    ///< A of docs/rule.md: in a memory experiment, the basis without the observable.
  kSecond,   ///< B.
};
constexpr size_t kPartCount = 3;
constexpr size_t index_of(Part part) { return static_cast<size_t>(part); }

/// A set of parts, with a `bit_of` each.
using PartSet = uint8_t;
constexpr PartSet bit_of(Part part) { return 1U << index_of(part); }

/// What decides which half-passes a rule takes (decode/rule.h).
struct PartTraits {
  PartSet present = 0;   ///< They have detectors.
  PartSet observed = 0;  ///< They have edges that flip observables.
  PartSet tangled = 0;   ///< Many of their errors have several pieces in them, so they guide themselves.
  bool operator==(const PartTraits&) const = default;
};

/// Where an edge's second end lies.
enum class Far : uint8_t { kBoundary, kSameRound, kNextRound };

struct Edge {
  DetectorIndex from;    ///< The end that is first in the rule's order, which may have the higher number.
  DetectorIndex to;      ///< 0 for kBoundary.
  uint32_t observables;  ///< For `Model::observables`. 0 is the empty set.
  Far far;
  /// Unguided: kMinWeight to kMaxWeight. It is 0 for an absent edge, which only the last resort may take.
  Weight weight;
  Part part = Part::kHeralds;  ///< Of `from`, and of `to` as well unless the edge is absent.
  uint8_t padding = 0;
};

/// An edge's weights before any backer lowers them, for each set of guides. Use `RoundKind::start_weight`.
using GuidedWeights = std::array<Weight, 4>;
/// Heralds guide whenever anything does, so they don't count here.
constexpr size_t guided_index(PartSet guides) { return guides >> 1; }

/// Another edge that shares errors with this one, and is not absent. While it is in the result of a part that
/// guides the half-pass, this edge weighs at most `offer`.
struct Backer {
  EdgeIndex edge;
  int32_t round_offset : 24;  ///< The backer's round minus this edge's. See `Model::backer_reach`.
  uint32_t offer : 8;         ///< At least kMinWeight. In some half-passes the edge may start lower still.
};

/// Errors with the detectors of an edge that is not absent, but other observables. No correction takes them,
/// and only gaps count them.
struct Rival {
  EdgeIndex edge;
  uint32_t observables;
  /// kMinWeight to kMaxWeight. In a model of ratios it is a stored ratio, and its edge is absent.
  uint32_t weight;
};

/// Version 1: if an edge is in the first pass's correction, the second pass lowers this one to `weight`.
struct Partner {
  EdgeIndex edge;
  int8_t round_offset;  ///< The partner's round minus the edge's: -1, 0 or 1.
  Weight weight;        ///< At least 1, and below the partner's own weight.
  uint16_t padding = 0;
};

/// A detector's place in space, from its coordinates or else from the graph. It only guides layouts and where
/// a grid cuts, and never changes a correction.
struct Point {
  float x;
  float y;
};

/// All that rounds of one kind have in common. A round is a run of consecutive detectors.
struct RoundKind {
  uint32_t detectors = 0;
  /// The edges whose earlier end is in this round, in edge order: by the vertex of `from`, then by `far`,
  /// then by the vertex of `to`. The absent ones follow all others, in the same order among themselves.
  std::span<const Edge> edges;
  /// Edges likelier than not, sorted. They are assumed to have happened; growing one takes that back.
  std::span<const EdgeIndex> likely_edges;
  std::span<const Point> points;          ///< By detector.
  std::span<const float> defect_chances;  ///< By detector.

  // The rest is empty in a model of version 1.

  /// By vertex. The rule's order is by part, and then by layer, x, y and number if a coordinate is time, or
  /// else by number.
  std::span<const DetectorIndex> detector_of;
  std::span<const VertexIndex> vertex_of;  ///< By detector: the inverse of `detector_of`.
  /// Part p has vertices part_starts[p] up to part_starts[p + 1].
  std::span<const VertexIndex> part_starts;
  /// By detector: 1 in the later of the last round's two layers if a coordinate is time, and otherwise 0.
  std::span<const uint8_t> layers;
  /// Vertex v is `from` of edges vertex_edges[v] up to vertex_edges[v + 1], apart from absent ones.
  std::span<const EdgeIndex> vertex_edges;
  std::span<const GuidedWeights> guided_weights;  ///< By edge that is not absent.
  /// Edge e, if it is not absent, has backers first_backer[e] up to first_backer[e + 1].
  std::span<const uint32_t> first_backer;
  std::span<const Backer> backers;  ///< Each edge's are sorted by round and edge.
  /// By absent edge, from `first_absent`: its weight in the last resort, or 0 if it is certain and never
  /// grows.
  std::span<const uint32_t> absent_weights;
  std::span<const Rival> rivals;  ///< By their edges.

  /// What a model of version 1 has instead. Its edges are sorted by (from, far, to), and weigh 1 to 32, or 0.
  struct Version1 {
    /// Detector d is `from` of edges first_edge[d] up to first_edge[d + 1].
    std::span<const EdgeIndex> first_edge;
    /// Edge e has partners first_partner[e] up to first_partner[e + 1].
    std::span<const uint32_t> first_partner;
    std::span<const Partner> partners;
  } version1;

  EdgeIndex first_absent() const { return guided_weights.size(); }
  Part part_of(DetectorIndex detector) const {
    const VertexIndex vertex = vertex_of[detector];
    return vertex < part_starts[1] ? Part::kHeralds : vertex < part_starts[2] ? Part::kFirst : Part::kSecond;
  }
  /// Of an edge that is not absent, in a half-pass that these parts guide: kMinWeight to kMaxWeight.
  Weight start_weight(EdgeIndex edge, PartSet guides) const {
    return guides == 0 ? edges[edge].weight : guided_weights[edge][guided_index(guides)];
  }
  std::span<const Backer> backers_of(EdgeIndex edge) const {
    return backers.subspan(first_backer[edge], first_backer[edge + 1] - first_backer[edge]);
  }
};

/// How many defects a round of this kind has on average.
double expected_defects(const RoundKind& kind);

/// How a shot is cut into windows (decode/schedule.h).
struct Windowing {
  uint32_t core = 0;  ///< Rounds from one junction to the next, at least 2; or 0 if shots are decoded whole.
  uint32_t buffer = 0;  ///< Rounds on each side of a core. At least 1 if `core` is not 0.
  bool operator==(const Windowing&) const = default;
};

/// A shot is `head` rounds, then a body of `period` rounds repeated, then `tail` rounds.
struct Folding {
  uint32_t head = 0;
  uint32_t period = 0;  ///< 0 if nothing repeats: all rounds are in the head, and there is one shot length.
  uint32_t tail = 0;
  bool operator==(const Folding&) const = default;

  uint32_t slots() const { return head + period + tail; }
  /// Which of the head + period + tail stored rounds describes this one.
  uint32_t slot(Round round, Round shot_length) const {
    if (round < head) return round;
    if (shot_length != kEndless && round + tail >= shot_length)
      return head + period + (round + tail - shot_length);
    return head + (period == 1 ? 0 : (round - head) % period);
  }
};

/// A folded decoding graph: an immutable view of its own stored form, so that processes can share one
/// mapping of it. One model serves every shot length that its folding allows.
class Model {
 public:
  /// Checks all of `bytes`, which may come from anyone, and throws `Error` if they aren't a model.
  explicit Model(Blob bytes);
  /// For bytes that the constructor has accepted before, perhaps in another process. Takes microseconds.
  static Model trusted(Blob bytes);

  const Blob& bytes() const { return bytes_; }
  /// `content_id` of the bytes, computed on each call.
  std::string id() const;
  /// The same without the rivals, which change no correction.
  std::string id_without_rivals() const;

  /// What revision 1 of the compiler made of the same text and options, if that differs: the model of a
  /// stream that it stored. It is no part of the bytes, so only a model that comes from the compiler has one.
  const Model* former() const { return former_.get(); }
  Model with_former(const Model& former) const;

  /// One of those above, or 1 for a model that release 1 compiled, which only the reference decodes.
  uint32_t version() const { return version_; }
  bool has_ratios() const { return version_ == kRatiosVersion || version_ == kRatiosWithRivalsVersion; }
  bool suits_kernel() const { return version_ != 1 && !has_ratios(); }
  bool is_revised() const { return version_ == kRevisedVersion || version_ == kErasureVersion; }
  /// Whether it has kMatchedVersion, or is revised from a model whose half-passes match.
  bool is_matched() const { return is_matched_; }
  /// Whether several units can share one of its windows.
  bool suits_grids() const { return suits_kernel() && !is_matched_ && steering_ == Steering::kNone; }
  /// kNone below kSteeredVersion.
  Steering steering() const { return steering_; }
  /// The same graph, which must suit the kernel and not be steered yet, with kSteeredVersion.
  Model steered(Steering steering) const;
  const PartTraits& parts() const { return parts_; }
  /// The most rounds between an edge and a backer. Backers lie within the shot at every allowed length.
  uint32_t backer_reach() const { return backer_reach_; }

  const Folding& folding() const { return folding_; }
  /// The distinct kinds of round.
  std::span<const RoundKind> kinds() const { return kinds_; }
  /// Which of the stored rounds describes this one.
  uint32_t slot(Round round, Round shot_length) const {
    return route_.empty() ? folding_.slot(round, shot_length) : slot_on_route(round);
  }
  /// A view in which a shot's rounds from `first` have these slots, which must outlive it. Those just outside
  /// have the slots beside the first and the last. It has no `first_detector`.
  Model along(Round first, std::span<const uint32_t> slots) const;
  uint32_t kind_index(Round round, Round shot_length) const { return slot_kinds_[slot(round, shot_length)]; }
  const RoundKind& kind(Round round, Round shot_length) const {
    return kinds_[kind_index(round, shot_length)];
  }

  /// By `Folding::slot`: the index of its kind.
  std::span<const uint32_t> slot_kinds() const { return slot_kinds_; }

  /// The shot length of the text that this was compiled from.
  Round source_length() const { return source_length_; }
  /// Whether shots may have this length. One that repeats allows the head, one or more whole periods and
  /// the tail, and also kEndless if it is windowed. One whose rounds name their slots allows any.
  bool allows_length(Round shot_length) const;
  /// The shot-wide number of a round's first detector. `round` may be `shot_length`, for the total.
  uint64_t first_detector(Round round, Round shot_length) const;

  const Windowing& windowing() const { return windowing_; }
  /// The same graph with other windows. Throws `Error` if it can't be windowed so.
  Model with_windowing(Windowing windowing) const;

  uint32_t observable_count() const { return observable_count_; }
  uint32_t observable_set_count() const { return observable_set_count_; }
  /// A set of observables, as (observable_count + 63) / 64 words of bits.
  std::span<const uint64_t> observables(uint32_t set) const {
    const size_t words = (observable_count_ + 63) / 64;
    return observable_sets_.subspan(set * words, words);
  }
  /// The set that likely errors without detectors flip in every shot.
  uint32_t constant_observables() const { return constant_observables_; }

 private:
  Model() = default;
  void validate() const;
  [[gnu::pure]] uint32_t slot_on_route(Round round) const;

  Blob bytes_;
  size_t size_without_rivals_ = 0;
  std::shared_ptr<const Model> former_;
  uint32_t version_ = kModelVersion;
  Steering steering_ = Steering::kNone;
  PartTraits parts_;
  uint32_t backer_reach_ = 0;
  Folding folding_;
  Windowing windowing_;
  Round source_length_ = 0;
  bool has_one_length_ = false;
  bool is_matched_ = false;
  uint32_t observable_count_ = 0;
  uint32_t observable_set_count_ = 0;
  uint32_t constant_observables_ = 0;
  std::vector<RoundKind> kinds_;
  std::span<const uint32_t> slot_kinds_;
  std::span<const uint64_t> slot_starts_;  ///< The detectors in all earlier slots, and last the total.
  std::span<const uint64_t> observable_sets_;
  Round route_start_ = 0;
  std::span<const uint32_t> route_;  ///< See `along`.
};

}  // namespace seamgrid
