#pragma once

// A round's graph and step depend only on the blocks near it: its *context*. A *cover* is a few shots of a
// program that between them have every context. It is compiled once, and each round of a run then names the
// round of the cover that has its context.

#include <span>
#include <string>
#include <vector>

namespace seamgrid::device {

using BlockId = uint8_t;
/// Successive blocks. A string, for its searches.
using BlockPath = std::u8string;
using BlockPathView = std::u8string_view;

constexpr size_t kMaxBlocks = 64;
constexpr size_t kMaxContextPaths = 2048;

/// Block 0 starts each shot, and one that nothing may follow ends it.
struct BlockGraph {
  std::vector<std::string> names;
  std::vector<BlockPath> next;   ///< By block: those that may follow it.
  std::vector<uint32_t> rounds;  ///< By block. One without detectors has none.

  bool ends_shot(BlockId block) const { return next[block].empty(); }
  uint64_t rounds_in(BlockPathView path) const;
  std::string describe(BlockPathView path) const;
  /// Throws `Error` unless every block is in some shot, and every shot and every cycle has a round.
  void check() const;
};

/// How many rounds of a context lie on either side of its own.
struct Reach {
  uint32_t before = 0;
  uint32_t after = 0;
};

struct Context {
  BlockPath path;  ///< The fewest blocks that hold those rounds, or that show where the shot starts or ends.
  uint32_t round = 0;  ///< Its own, from the path's start. It is below the reach only at the start of a shot.
  auto operator<=>(const Context&) const = default;
};

/// Of a round of `path`, which holds its context. Also gives the place there of the context's first block.
std::pair<Context, size_t> context_in(const BlockGraph& graph, Reach reach, BlockPathView path,
                                      uint64_t round);

/// Each once. Throws `Error` if they have over kMaxContextPaths paths.
std::vector<Context> all_contexts(const BlockGraph& graph, Reach reach);

/// The cover's shots.
std::vector<BlockPath> plan_cover(const BlockGraph& graph, Reach reach);

}  // namespace seamgrid::device
