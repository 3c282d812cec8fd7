#pragma once

#include <map>
#include <mutex>

#include "model/compile.h"
#include "model/limits.h"
#include "noise/noise_table.h"

namespace seamgrid {

/// Keeps one copy of equal tables. Devices of one size and different noise then read the same memory, and a
/// sweep over a hundred of them still runs from cache. Safe for any threads.
class SharedTables {
 public:
  Blob share(const Blob& table);

 private:
  /// They are read at random, and on small pages each read would wait for the page table.
  Blob copy_to_huge_pages(ByteView table);

  std::mutex mutex_;
  std::shared_ptr<const void> block_;
  std::span<uint8_t> free_;  ///< The rest of `block_`.
  std::map<uint64_t, Blob> by_checksum_;
};

/// What checking a correction needs of an `Edge`: nothing that changes with the noise.
struct EdgeEnds {
  uint64_t from : 22;
  uint64_t to : 22;
  uint64_t to_this_round : 1;
  uint64_t to_next_round : 1;
  uint64_t observables : 18;
};
static_assert(kMaxRoundDetectors <= 1 << 22 && kMaxObservableSets <= 1 << 18);

/// A simulated device: the graph that nodes decode, and the noise that a `Generator` draws.
struct Device {
  explicit Device(const NoisyModel& compiled);
  Device(const Model& model, const CircuitNoise& noise);
  /// From its `stored_form`.
  explicit Device(ByteView stored);

  /// For a cache that only this build reads.
  Bytes stored_form() const;

  void share_tables(SharedTables& tables);
  /// By edge, for a `Model::kind_index`.
  std::span<const EdgeEnds> edge_ends(uint32_t kind) const {
    const ByteView table = edge_tables[kind].view();
    return {reinterpret_cast<const EdgeEnds*>(table.data()), table.size() / sizeof(EdgeEnds)};
  }

  /// A set of observables that errors flip.
  std::span<const uint64_t> observables(uint32_t set) const {
    const size_t words = (model.observable_count() + 63) / 64;
    return std::span(observable_sets).subspan(set * words, words);
  }

  Model model;
  std::string noise_id;  ///< Differs for any two devices whose errors do.
  Folding folding;       ///< Of the noise.
  std::vector<uint64_t> observable_sets;
  std::vector<NoiseTable> noise;  ///< By `Folding::slot`.
  std::vector<Blob> edge_tables;
  uint32_t target_span = 0;  ///< Above every target and every round's detector count.
  Round reach = 0;           ///< No mechanism flips a detector more rounds than this after its own.
  double peak_defects = 0;   ///< Expected in the busiest round.

 private:
  struct Stored;
  explicit Device(Stored stored);
};

}  // namespace seamgrid
