#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "model/compile.h"
#include "noise/edge_ends.h"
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

/// What building a device showed of its circuit or error model.
struct SourceFacts {
  /// `count_unmatched_errors` of the circuit's own errors and the decomposed ones that the decoder gets.
  uint64_t unmatched_errors = 0;
  /// Each `noise_id` that an earlier release may have given it: with the decomposed errors where it is wrong
  /// to draw those, or folded as a former model is.
  std::vector<std::string> former_noise_ids;
  std::vector<Axis> axes;  ///< As in `NoisyModel`.
  /// Of a circuit: the coordinates that rise as its measurements go on.
  std::optional<std::vector<uint32_t>> rising_axes;
  uint64_t measurement_repeats = 0;  ///< Of a circuit, or 0.
  bool has_one_layer_of_noise = false;
  uint64_t measurement_layers = 0;  ///< Of a circuit, or 0.
  SG_FIELDS(unmatched_errors, former_noise_ids, axes, rising_axes, measurement_repeats,
            has_one_layer_of_noise, measurement_layers)
};

/// A simulated device: the graph that nodes decode, and the noise that a `NoiseSampler` draws.
struct SimulatedDevice {
  explicit SimulatedDevice(const NoisyModel& compiled);
  SimulatedDevice(const Model& model, const CircuitNoise& noise);
  /// From its `stored_form`.
  explicit SimulatedDevice(ByteView stored);

  /// The same, for bytes that may come from anyone. Throws `Error` unless shots of these lengths can be
  /// drawn. If there is an `own_model`, the stored one is ignored.
  static SimulatedDevice checked(ByteView stored, const std::set<Round>& shot_lengths,
                                 const std::optional<Blob>& own_model = {});

  /// Only this build reads it. It has nothing of the former model, nor `facts`.
  Bytes stored_form(bool with_model = true) const;
  void share_tables(SharedTables& tables);

  const NoiseTable& noise_of(Round round, Round shot_length) const {
    return noise[slot_tables[folding.slot(round, shot_length)]];
  }
  /// A set of observables that errors flip.
  std::span<const uint64_t> observables(uint32_t set) const {
    const size_t words = (model.observable_count() + 63) / 64;
    return std::span(observable_sets).subspan(set * words, words);
  }

  Model model;
  std::string noise_id;  ///< Differs for any two devices whose errors do.
  SourceFacts facts;
  Folding folding;  ///< Of the noise.
  std::vector<uint64_t> observable_sets;
  std::vector<NoiseTable> noise;      ///< The distinct ones.
  std::vector<uint32_t> slot_tables;  ///< By `Folding::slot`: the index of its `noise`.
  EdgeEnds edge_ends;
  uint32_t target_span = 0;  ///< Above every target and every round's detector count.
  Round reach = 0;           ///< No mechanism flips a detector more rounds than this after its own.
  double peak_defects = 0;   ///< Expected in the busiest round.

 private:
  struct Stored;
  static Stored build(const Model& model, const CircuitNoise& noise);
  explicit SimulatedDevice(Stored stored);
};

}  // namespace seamgrid
