#pragma once

#include <array>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "decode/kernel/tables.h"

namespace seamgrid::kernel {

/// Where a round's rows and edges lie. Places and names count from the round's first position.
struct RoundLayout {
  uint32_t kind = 0;
  uint32_t layers = 1;
  std::vector<uint32_t> places;      ///< By detector: its first row's.
  std::vector<uint32_t> rows;        ///< By detector: 1, unless it is a hub.
  std::vector<uint32_t> near_names;  ///< By edge that is not absent: at `from`.
  std::vector<uint32_t> far_names;   ///< At `to`, which in the next round is past this one's layers.
  bool operator==(const RoundLayout&) const = default;
};

/// The kinds of a shot's rounds.
using ShotKinds = std::vector<uint32_t>;

/// Gives a model's vertices their rows and lanes.
///
/// It first tries to pad each round onto a grid of its coordinates. If the edges of each part then have at
/// most seven offsets, every row can have the same fourteen neighbours' offsets, and the layout is uniform.
/// Otherwise rows are packed, and each has its own neighbours in its first lanes.
class Layout {
 public:
  /// `shots` have every succession of three rounds that the model allows.
  Layout(const Model& model, std::span<const ShotKinds> shots);

  bool is_uniform() const { return is_uniform_; }
  const std::array<uint32_t, kPartCount>& pitch() const { return pitch_; }
  /// For `Shape::steps`, if the layout is uniform.
  std::array<int32_t, 16> uniform_steps(Part part) const;

  /// Equal layouts have the same address.
  const RoundLayout& round(const ShotKinds& shot, size_t round);

 private:
  static constexpr uint32_t kNoKind = UINT32_MAX;
  /// A kind of round, after another kind or kNoKind.
  using Succession = std::pair<uint32_t, uint32_t>;
  struct Placement {
    double frequency = 0;  ///< A guess, among all rounds that will be decoded.
    std::vector<uint32_t> rows;
    std::vector<uint32_t> places;
    std::array<uint32_t, kPartCount> ends{};  ///< Past each part's last place.
    uint32_t layers = 1;
  };

  void count_rows(Succession succession, Placement& placement) const;
  void pack_rows();
  uint32_t cheapest_pitch() const;
  void set_pitch(uint32_t pitch);
  bool pad_onto_grid();
  template <class PlaceOf>
  bool place_on_grid(uint32_t pitch, const PlaceOf& place_of);
  bool find_offsets();
  uint32_t far_position(const Edge& edge, const Placement& own, const Placement* next) const;
  RoundLayout name_edges(uint32_t before, uint32_t kind, uint32_t after) const;

  const Model& model_;
  std::map<Succession, Placement> placements_;
  std::array<uint32_t, kPartCount> pitch_{};
  bool is_uniform_ = false;
  std::array<std::vector<uint32_t>, kPartCount> offsets_;  ///< If uniform: sorted, from `from` to `to`.
  std::map<std::array<uint32_t, 3>, const RoundLayout*> by_kinds_;
  std::vector<std::deque<RoundLayout>> distinct_;  ///< By kind.
};

}  // namespace seamgrid::kernel
