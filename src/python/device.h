#pragma once

#include "device/device.h"
#include "python/streams.h"

namespace seamgrid {

void bind_device(nb::module_& module);
void bind_program(nb::module_& module);
void bind_soft_decoder(nb::module_& module);

/// A byte for each bit, in any shape.
using BitArray = nb::ndarray<const uint8_t, nb::c_contig, nb::device::cpu>;
/// A `DevicePosition`.
using Place = std::pair<uint64_t, uint64_t>;

inline Measurements piece_of(const BitArray& bits, const std::optional<BitArray>& sweep_bits,
                             const std::optional<Place>& at) {
  Measurements piece{.bits = {bits.data(), bits.size()}};
  if (sweep_bits) piece.sweep_bits = {sweep_bits->data(), sweep_bits->size()};
  if (at) piece.at = {at->first, at->second};
  return piece;
}

/// Calls `append(timeout)`. A small piece is converted with the GIL held, in less time than handing it over
/// could take.
template <class Append>
std::optional<Refusal> append_piece(const Measurements& piece, bool blocks, const Append& append) {
  constexpr size_t kLargePiece = 1 << 20;
  if (piece.bits.size() < kLargePiece) {
    std::optional<Refusal> refusal = append(Duration::zero());
    if (!refusal || !blocks) return refusal;
  }
  const GilReleased released;
  return append(blocks ? kNoTimeout : Duration::zero());
}

}  // namespace seamgrid
