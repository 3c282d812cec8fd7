#pragma once

#include "circuit/circuit.h"
#include "device/program.h"
#include "device/program/plan.h"
#include "model/graph/kinds.h"

namespace seamgrid::device {

/// Where a block's rounds start, before any are joined.
enum class Cuts {
  kAfterMeasurements,  ///< At each detector that follows one.
  kAfterRepeats,       ///< Only if that one has come before in the round, and is no herald.
};

struct ParsedBlock {
  /// Throws `Error`, naming the block and the line.
  ParsedBlock(const std::string& name, std::string_view text, Cuts where = Cuts::kAfterMeasurements);

  circuit::Circuit circuit;
  circuit::Unrolled unrolled;
  /// Without its observables, which Stim would refuse if they are random.
  std::string text_for_stim;
  /// Its round r has detectors cuts[r] up to cuts[r + 1].
  std::vector<uint32_t> cuts;
};

/// A program's cover (plan.h), as one flat model. Detectors and rounds are numbered through all its shots.
struct Cover {
  struct Shot {
    BlockPath path;
    uint32_t first_round = 0;
    uint32_t first_slot = 0;  ///< In the model, which has empty rounds between the shots.
  };

  /// One of its rounds.
  struct Place {
    const Shot* shot;
    uint32_t use;    ///< Its block's place in the shot's path.
    uint32_t round;  ///< In the shot.
    uint32_t round_in_block;

    BlockId block() const { return shot->path[use]; }
    uint32_t slot() const { return shot->first_slot + round; }
  };

  std::vector<Place> places() const;
  /// The place in the graph of an edge of that round's kind.
  uint32_t number_of(const Edge& edge, const Place& at, const Graph& graph) const;
  /// Blocks in which some slot can come after another, but may not follow it in this model of the cover.
  std::optional<BlockPath> find_bad_join(const Model& model) const;

  std::vector<std::shared_ptr<ParsedBlock>> blocks;
  BlockGraph order;
  uint32_t qubits = 0;
  Reach reach;
  std::vector<Shot> shots;
  Layers layers;
  /// By detector: the same one in its block's first use. Empty unless the parts need that to fit together.
  std::vector<uint32_t> twins;
  std::vector<bool> is_split;  ///< By edge of its graph, under the program's own noise.
};

/// The errors of a cover.
struct CoverErrors {
  FlatDem dem;
  Graph graph;
};
CoverErrors find_errors(const Cover& cover, const ErrorModelOf& error_model_of);

/// With no observables or windows, and with rounds that don't yet name their slots.
Model model_of(const Cover& cover, Kinds kinds);

struct CompiledCover {
  Cover cover;
  CoverErrors errors;
  Model model;
};
/// Throws `Error` if the blocks can't be a program.
CompiledCover compile_cover(std::span<const Block> blocks, Cuts where, const ErrorModelOf& error_model_of);
/// Whether it matters for these blocks.
bool depends_on_cuts(std::span<const Block> blocks);

}  // namespace seamgrid::device
