#include "noise/unmatched.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <unordered_map>
#include <vector>

#include "base/disjoint_sets.h"
#include "base/error.h"
#include "base/hash.h"
#include "model/dem/observable_sets.h"
#include "model/dem/scanner.h"
#include "model/probability.h"

namespace seamgrid {
namespace {

/// Above the rounding of a chance that was summed in another order.
constexpr double kTolerance = 1e-9;

struct Effect {
  uint64_t hash;                  ///< As in `Flips`.
  std::array<double, 2> chances;  ///< In each text.
};

uint64_t hash_of(uint64_t place, char kind, uint64_t number) {
  const std::array<uint64_t, 2> words{static_cast<uint64_t>(kind), number};
  return checksum(ByteView(reinterpret_cast<const uint8_t*>(words.data()), sizeof words), place);
}

/// An error's targets, as hashes of their names and of all loops and shifts before them.
struct Flips {
  uint64_t hash = 0;  ///< Of all. Targets that come twice cancel, so it is 0 if nothing flips.
  std::vector<uint64_t> detectors;
  std::vector<size_t> piece_ends;  ///< In `detectors`.
};

void read_flips(Scanner& scanner, uint64_t place, Flips& flips) {
  flips.hash = 0;
  flips.detectors.clear();
  flips.piece_ends.clear();
  while (scanner.next_target()) {
    if (scanner.take('^')) {
      flips.piece_ends.push_back(flips.detectors.size());
      continue;
    }
    const bool is_detector = scanner.take('d');
    if (!is_detector) scanner.take('l');
    const uint64_t hash = hash_of(place, is_detector ? 'd' : 'l', scanner.read_integer());
    flips.hash ^= hash;
    if (is_detector) flips.detectors.push_back(hash);
  }
  flips.piece_ends.push_back(flips.detectors.size());
}

/// Calls `visit(chance, flips)` for each error that flips something.
template <class Visit>
void read_errors(std::string_view text, Visit visit) {
  Scanner scanner(text);
  std::vector<double> arguments;
  Flips flips;
  uint64_t place = 0;
  const auto take = [&](std::string_view instruction) {
    if (!scanner.take_word(instruction)) return false;
    scanner.skip_tag();
    scanner.read_arguments(arguments);
    scanner.next_target();
    return true;
  };
  while (scanner.next_instruction()) {
    if (take("error") && arguments.size() == 1) {
      read_flips(scanner, place, flips);
      if (flips.hash != 0) visit(arguments[0], flips);
    } else if (take("detector") || take("logical_observable")) {
      read_flips(scanner, place, flips);
    } else if (take("shift_detectors")) {
      if (const uint64_t shift = scanner.read_integer(); shift != 0) place = hash_of(place, 's', shift);
    } else if (take("repeat")) {
      place = hash_of(place, '{', scanner.read_integer());
      scanner.next_target();
      scanner.take('{');
    } else if (scanner.take('}')) {
      place = hash_of(place, '}', 0);
    } else {
      throw Error("line {} of its error model is malformed", scanner.line());
    }
  }
}

}  // namespace

uint64_t count_unmatched_errors(std::string_view first, std::string_view second) {
  std::vector<Effect> effects;
  read_errors(first, [&](double chance, const Flips& flips) {
    effects.push_back({flips.hash, {chance, 0}});
  });
  read_errors(second, [&](double chance, const Flips& flips) {
    effects.push_back({flips.hash, {0, chance}});
  });
  std::ranges::sort(effects, {}, &Effect::hash);
  uint64_t unmatched = 0;
  for (auto effect = effects.begin(); effect != effects.end();) {
    double p = 0;
    double q = 0;
    for (const uint64_t hash = effect->hash; effect != effects.end() && effect->hash == hash; ++effect) {
      p = either(p, effect->chances[0]);
      q = either(q, effect->chances[1]);
    }
    unmatched += std::abs(p - q) > kTolerance * std::max(p, q) ? 1 : 0;
  }
  return unmatched;
}

bool has_edges_for(std::string_view decomposed, std::string_view whole) {
  constexpr uint64_t kBoundary = 0;
  std::unordered_map<uint64_t, uint32_t> numbers{{kBoundary, 0}};
  std::vector<std::pair<uint32_t, uint32_t>> edges;
  const auto number = [&](uint64_t detector) {
    return numbers.try_emplace(detector, numbers.size()).first->second;
  };
  read_errors(decomposed, [&](double, const Flips& flips) {
    size_t begin = 0;
    for (const size_t end : flips.piece_ends) {
      if (end > begin) {
        const uint32_t from = number(flips.detectors[begin]);
        edges.emplace_back(from, number(end - begin > 1 ? flips.detectors[end - 1] : kBoundary));
      }
      begin = end;
    }
  });
  read_errors(whole, [&](double, const Flips& flips) { std::ranges::for_each(flips.detectors, number); });
  DisjointSets components(numbers.size());
  for (const auto& [from, to] : edges) components.join(from, to);
  bool has_all = true;
  read_errors(whole, [&](double, const Flips& flips) {
    std::vector<uint32_t> odd;
    odd.reserve(flips.detectors.size());
    for (const uint64_t detector : flips.detectors) odd.push_back(components.root(number(detector)));
    std::erase(odd, components.root(number(kBoundary)));
    cancel_pairs(odd);
    has_all &= odd.empty();
  });
  return has_all;
}

}  // namespace seamgrid
