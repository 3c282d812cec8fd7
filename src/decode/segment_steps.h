#pragma once

// The one path from a window's defects to a segment's checked corrections:
//
//   assume likely edges -> half-passes, by the kernel or a grid -> keep the core -> close the junction ->
//   check
//
// Only the junction needs the window before, and only one round of it.

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "decode/kernel.h"
#include "decode/schedule.h"

namespace seamgrid {

namespace ratios {
class Clusters;
}

/// Whether each of the slab's rounds names only detectors that the model has.
bool fits_model(const Model& model, const Slab& slab, RoundsView defects);

bool has_likely_edges(const Model& model);

/// Appends a round's defects, toggled by edges of the round before and of its own.
void append_toggled(const Model& model, Round shot_length, Round round,
                    std::span<const DetectorIndex> defects, std::span<const EdgeIndex> before,
                    std::span<const EdgeIndex> own, RoundLists& out);

/// The slab's defects as they would be without the model's likely edges: `defects` itself for most models,
/// otherwise a view of `scratch`.
RoundsView assume_likely_edges(const Model& model, const Slab& slab, RoundsView defects, RoundLists& scratch);

/// Of a round's correction, the edges that end in the next round.
std::vector<EdgeIndex> carried_edges(const RoundKind& kind, std::span<const EdgeIndex> correction);

/// The result of the half-passes over one window, whoever ran them.
class WindowEdges {
 public:
  virtual ~WindowEdges() = default;
  /// Appends rounds `begin` up to `end` of the shot, each sorted.
  virtual void append(Round begin, Round end, RoundLists& edges) = 0;
};

/// A result that is a list of distinct edges in any order.
class ListedEdges final : public WindowEdges {
 public:
  ListedEdges(const Slab& window, std::span<const SlabEdge> edges);
  void append(Round begin, Round end, RoundLists& edges) override {
    edges.add_rounds(RoundsView(rounds_).slice(begin - first_, end - begin));
  }

 private:
  Round first_;
  RoundLists rounds_;
};

/// A junction that was reached before the segment before it was decoded.
struct OpenJunction {
  Segment segment;
  std::vector<DetectorIndex> defects;
  std::vector<EdgeIndex> edges;  ///< Those that the later window leaves in its round, likely ones toggled.
  std::vector<EdgeIndex> carried_in;  ///< To be filled in before it is closed.
  uint32_t slot = 0;                  ///< Of its round.
  SG_FIELDS(segment, defects, edges, carried_in, slot)
};

/// The checked corrections of consecutive rounds, so far.
struct Corrections {
  RoundLists rounds;
  /// What the last round carries into the next. If it is unset at a junction, that round goes to `open`.
  std::optional<std::vector<EdgeIndex>> carried;
  std::optional<OpenJunction> open;
};

struct SegmentInput {
  /// If it starts at round 0, it may go on past its shot's end, for several shots that are one segment each.
  /// Those get no last resort, and fail together.
  Segment segment;
  RoundsView window_defects;  ///< As they were measured. They may name detectors that the model lacks.

  RoundsView own_defects() const {
    return window_defects.slice(segment.begin - segment.window.begin, segment.end - segment.begin);
  }
};

/// One for each thread. It stops the process rather than give edges that don't cancel their defects.
class SegmentSteps {
 public:
  SegmentSteps();
  ~SegmentSteps();

  /// Decodes consecutive segments on this thread, and calls `done` after each with its place in `segments`.
  /// One that fails adds no rounds, and carries nothing on. A model of version 1 goes to the reference, and
  /// one of kRatiosVersion to `ratios::Clusters`. Throws `Error` at a window that is past the kernel's
  /// limits.
  void decode(const KernelModel& model, Rule rule, std::span<const SegmentInput> segments, Corrections& out,
              const std::function<void(size_t segment, bool is_corrected)>& done);

  /// The steps after the half-passes, for `defects.rounds()` rounds of a segment from round `first` of the
  /// shot. `edges` has those rounds, and the one before unless `first` starts the segment. False if the
  /// junction fails.
  bool finish(const KernelModel& model, const Segment& segment, Round first, RoundsView defects,
              WindowEdges& edges, Corrections& out);

  /// Appends the junction's round. False if no correction explains it.
  bool close(const KernelModel& model, const OpenJunction& junction, RoundLists& rounds);

  Kernel& kernel();
  /// As the last shot of a model of kRatiosVersion left it.
  const ratios::Clusters& clusters() const;

 private:
  /// `decode`, for rounds that have nothing but defects.
  void decode_defects(const KernelModel& model, Rule rule, std::span<const SegmentInput> segments,
                      Corrections& out, const std::function<void(size_t segment, bool is_corrected)>& done);
  /// For one segment of a model of kSteeredVersion. Returns whether it is corrected.
  bool decode_steered(const KernelModel& model, Rule rule, const SegmentInput& input, Corrections& out);

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
