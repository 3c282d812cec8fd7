#include "model/fixtures.testing.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <random>

#include "model/windowing.h"

namespace seamgrid {
namespace {

/// The lines of one layer, whose first detector is D0. They may name detectors of the next.
struct Layer {
  uint32_t detectors = 0;
  std::string errors;
  std::string declarations;

  void error(double p, const std::string& targets) { errors += fmt::format("error({}) {}\n", p, targets); }
  void declare(uint32_t x, uint32_t y) {
    declarations += fmt::format("detector({}, {}, 0) D{}\n", x, y, detectors++);
  }
};

/// `make` is given the number of each layer, up to `rounds`. It must treat 1 to `rounds` - 2 alike.
std::string spell(uint32_t rounds, Spelling spelling, const std::function<Layer(uint32_t)>& make) {
  std::string text;
  for (uint32_t time = 0; time <= rounds; time++) {
    const Layer layer = make(time);
    const std::string declarations =
        spelling == Spelling::kBare ? fmt::format("detector D{}\n", layer.detectors - 1) : layer.declarations;
    const std::string lines =
        fmt::format("{}{}shift_detectors(0, 0, 1) {}\n", layer.errors, declarations, layer.detectors);
    if (spelling == Spelling::kLooped && time == 1 && rounds > 3) {
      text += fmt::format("repeat {} {{\n{}}}\n", rounds - 2, lines);
      time = rounds - 2;
    } else {
      text += lines;
    }
  }
  return text;
}

std::string pair(uint32_t a, uint32_t b) { return fmt::format("D{} D{}", a, b); }

/// A square lattice with a boundary before its first row and after its last.
struct Sheet {
  uint32_t rows;
  uint32_t columns;
  uint32_t first;  ///< Its first detector.

  uint32_t at(uint32_t row, uint32_t column) const { return first + row * columns + column; }
  /// The edge that enters `row`, which may be `rows`, from before it.
  std::string crossing(uint32_t row, uint32_t column, const char* observable) const {
    if (row == 0) return fmt::format("D{}{}", at(0, column), observable);
    if (row == rows) return fmt::format("D{}", at(row - 1, column));
    return pair(at(row - 1, column), at(row, column));
  }
};

void add_sheet_errors(Layer& layer, const Sheet& now, const Sheet* next, const char* observable,
                      const std::function<double(uint32_t, uint32_t)>& p_at) {
  for (uint32_t column = 0; column < now.columns; column++) {
    for (uint32_t row = 0; row <= now.rows; row++) {
      const double p = p_at(row, column);
      layer.error(2 * p, now.crossing(row, column, observable));
      if (row == now.rows) continue;
      const uint32_t here = now.at(row, column);
      const bool has_right = column + 1 < now.columns;
      const bool has_below = row + 1 < now.rows;
      if (has_right) layer.error(1.5 * p_at(0, 0), pair(here, here + 1));
      if (next == nullptr) continue;
      layer.error(3 * p, pair(here, next->at(row, column)));
      if (has_below) layer.error(p, pair(here, next->at(row + 1, column)));
      if (has_right) layer.error(p_at(0, 0), pair(here + 1, next->at(row, column)));
      if (has_right && has_below) layer.error(p_at(0, 0) / 2, pair(here + 1, next->at(row + 1, column)));
    }
  }
}

}  // namespace

std::string surface_code_dem(const LatticeOptions& options) {
  const uint32_t d = options.distance;
  const uint32_t sheet_size = d * (d - 1);
  const auto p_near = [&](uint32_t place) {
    return place == d / 2 ? std::max(options.p_seam / 5, options.p_bulk) : options.p_bulk;
  };
  return spell(options.rounds, options.spelling, [&](uint32_t time) {
    // The first and last layers have only the Z sheet. The X sheet lies across it.
    const bool has_x = time != 0 && time != options.rounds;
    Layer layer;
    for (uint32_t at = 0; at < sheet_size; at++) layer.declare(2 * (at % d), 2 * (at / d) + 1);
    for (uint32_t at = 0; has_x && at < sheet_size; at++) layer.declare(2 * (at / d) + 1, 2 * (at % d));
    const Sheet z{d - 1, d, 0};
    const Sheet x{d - 1, d, sheet_size};
    const Sheet next_z{d - 1, d, layer.detectors};
    const Sheet next_x{d - 1, d, layer.detectors + sheet_size};
    add_sheet_errors(layer, z, time < options.rounds ? &next_z : nullptr, " L0",
                     [&](uint32_t, uint32_t column) { return p_near(column); });
    if (!has_x) return layer;
    add_sheet_errors(layer, x, time + 1 < options.rounds ? &next_x : nullptr, "",
                     [&](uint32_t row, uint32_t) { return p_near(row); });
    for (uint32_t row = 0; row < d; row++) {
      for (uint32_t column = 0; column < d; column++) {
        layer.error(p_near(column), z.crossing(row, column, " L0") + " ^ " + x.crossing(column, row, ""));
        if (row + 1 == d || column + 1 == d) continue;
        layer.error(p_near(column),
                    pair(z.at(row, column), next_z.at(row, column)) + " ^ " + x.crossing(column, row, ""));
        if (time + 1 == options.rounds) continue;
        layer.error(p_near(column) / 2,
                    z.crossing(row, column, " L0") + " ^ " + next_x.crossing(column, row, ""));
      }
    }
    return layer;
  });
}

std::string repetition_code_dem(uint32_t distance, uint32_t rounds, double p) {
  return spell(rounds, Spelling::kLooped, [&](uint32_t time) {
    Layer layer;
    const Sheet line{distance - 1, 1, 0};
    for (uint32_t at = 0; at < line.rows; at++) layer.declare(at, 0);
    for (uint32_t at = 0; at < distance; at++) layer.error(p, line.crossing(at, 0, " L0"));
    for (uint32_t at = 0; time < rounds && at < line.rows; at++) layer.error(p, pair(at, at + line.rows));
    return layer;
  });
}

std::string toric_code_dem(uint32_t distance, uint32_t rounds, double p) {
  return spell(rounds, Spelling::kLooped, [&](uint32_t time) {
    Layer layer;
    for (uint32_t at = 0; at < distance * distance; at++) {
      const uint32_t x = at % distance;
      const uint32_t y = at / distance;
      layer.declare(x, y);
      layer.error(p, pair(at, y * distance + (x + 1) % distance) + (x == 0 ? " L0" : ""));
      layer.error(p, pair(at, (y + 1) % distance * distance + x) + (y == 0 ? " L1" : ""));
      if (time < rounds) layer.error(p, pair(at, at + distance * distance));
    }
    return layer;
  });
}

std::string random_graph_dem(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto below = [&](uint32_t bound) { return static_cast<uint32_t>(random() % bound); };
  const auto spelling = static_cast<Spelling>(below(3));
  const uint32_t rounds = 1 + below(below(2) == 0 ? 6 : 90);
  const uint32_t size = 2 + below(30);
  const uint32_t connected = below(5) == 0 ? size - 1 : size;
  const bool has_boundary = below(5) != 0;
  const bool has_likely = below(4) == 0;
  const bool varies_in_time = spelling != Spelling::kLooped && below(2) == 0;
  const uint64_t layer_seed = random();

  return spell(rounds, spelling, [&](uint32_t time) {
    random.seed(layer_seed + (varies_in_time ? time : 0));
    const auto chance = [&] {
      const double p = 0.15 / (1 + below(below(2) == 0 ? 8 : 300));
      if (!has_likely || below(6) != 0) return p;
      return below(4) == 0 ? 1 : 1 - p;
    };
    const auto observable = [&] { return below(4) == 0 ? fmt::format(" L{}", below(3)) : ""; };
    const auto any_edge = [&] {
      const uint32_t from = below(connected);
      const uint32_t to = below(connected);
      const bool in_time = below(2) == 0;
      if (has_boundary && below(8) == 0) return fmt::format("D{}{}", from, observable());
      if (in_time && time < rounds) return pair(from, size + to) + observable();
      return pair(from, to) + (from == to ? "" : observable());
    };
    Layer layer;
    for (uint32_t at = 0; at < size; at++) layer.declare(below(8), below(8));
    if (has_boundary) layer.error(chance(), "D0 L0");
    for (uint32_t at = 1; at < connected; at++) layer.error(chance(), pair(below(at), at));
    for (uint32_t count = size + below(2 * size); count > 0; count--) {
      std::string targets = any_edge();
      while (below(3) == 0) targets += " ^ " + any_edge();
      layer.error(chance(), targets);
    }
    return layer;
  });
}

Model with_short_windows(const Model& model) {
  return can_be_windowed(model) ? model.with_windowing({.core = 12, .buffer = 2}) : model;
}

}  // namespace seamgrid
