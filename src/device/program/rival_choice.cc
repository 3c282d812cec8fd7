#include "device/program/rival_choice.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <tuple>
#include <utility>

namespace seamgrid::device {

std::vector<uint32_t> choose_options(uint32_t edges, std::span<const PiecedError> errors) {
  std::vector<uint32_t> chosen(edges);
  std::vector<uint32_t> options(edges);
  std::vector<std::vector<const PiecedError*>> by_edge(edges);
  std::set<std::pair<uint32_t, uint32_t>> moves;  // An edge that changes alone is named twice.
  for (const PiecedError& error : errors) {
    for (const PiecedError::Piece& piece : error.pieces) {
      options[piece.edge] = piece.flips.size();
      by_edge[piece.edge].push_back(&error);
      for (const PiecedError::Piece& other : error.pieces) moves.emplace(std::minmax(piece.edge, other.edge));
    }
  }
  std::vector<const PiecedError*> near;
  const auto chance_of_wrong = [&] {
    double sum = 0;
    for (const PiecedError* error : near) {
      Observables left = error->flips;
      for (const PiecedError::Piece& piece : error->pieces) left ^= piece.flips[chosen[piece.edge]];
      sum += left.none() ? 0 : error->chance;
    }
    return sum;
  };
  constexpr double kClearlyLess = 0.999;  // Rounding must break no tie.
  for (std::vector<uint32_t> before; std::exchange(before, chosen) != chosen;) {
    for (const auto& [a, b] : moves) {
      near.clear();
      std::ranges::set_union(by_edge[a], by_edge[b], std::back_inserter(near));
      std::pair best(chosen[a], chosen[b]);
      double least = chance_of_wrong();
      for (uint32_t both = 0; both < options[a] * options[b]; both++) {
        chosen[a] = both % options[a];
        chosen[b] = both / options[a];
        const double chance = chance_of_wrong();
        if (chance >= kClearlyLess * least) continue;
        least = chance;
        best = {chosen[a], chosen[b]};
      }
      std::tie(chosen[a], chosen[b]) = best;
    }
  }
  return chosen;
}

}  // namespace seamgrid::device
