#include "client/core/balance.h"

#include <algorithm>
#include <map>

namespace seamgrid {
namespace {

constexpr size_t kMostMoves = 8;
/// A node keeps its streams unless it has this many times the work of another.
constexpr double kTolerated = 1.1;

}  // namespace

std::vector<Move> balance(std::span<const StreamLoad> streams) {
  std::map<NodeId, double> work;
  std::vector<const StreamLoad*> heaviest_first;
  for (const StreamLoad& stream : streams) {
    work[stream.node] += stream.work;
    if (stream.work > 0 && !stream.alternatives.empty()) heaviest_first.push_back(&stream);
  }
  std::ranges::stable_sort(heaviest_first, std::greater(), &StreamLoad::work);

  std::vector<Move> moves;
  for (const StreamLoad* stream : heaviest_first) {
    const NodeId idlest = std::ranges::min(stream->alternatives, {}, [&](NodeId node) { return work[node]; });
    double& from = work[stream->node];
    double& to = work[idlest];
    // The margin keeps a stream whose work wavers from going back and forth.
    if (from <= kTolerated * to || from - to < 1.5 * stream->work) continue;
    from -= stream->work;
    to += stream->work;
    moves.push_back({stream->stream, idlest});
    if (moves.size() == kMostMoves) break;
  }
  return moves;
}

}  // namespace seamgrid
