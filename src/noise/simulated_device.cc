#include "noise/simulated_device.h"

#include <algorithm>
#include <numeric>

#include "base/hash.h"
#include "base/huge_pages.h"
#include "base/pack.h"
#include "noise/table_check.h"

namespace seamgrid {
namespace {

/// How many rounds after its own an error can flip a detector in.
Round reach_of(const SimulatedDevice& device) {
  const Model& model = device.model;
  const auto reach_in_shot = [&](Round length) {
    Round reach = 0;
    for (Round round = 0; round < length; ++round) {
      const uint32_t span = device.noise_of(round, length).target_span;
      const uint64_t end = model.first_detector(round, length) + span;
      while (round + reach + 1 < length && model.first_detector(round + reach + 1, length) < end) ++reach;
    }
    return reach;
  };
  // The source's length may be vast. No error spans the body of this one, so longer ones add nothing new.
  const Folding& folding = device.folding;
  const Round periods = 2 + std::ranges::max(device.noise, {}, &NoiseTable::target_span).target_span /
                                std::max(folding.period, 1U);
  const Round long_enough = folding.slots() + periods * folding.period;
  return std::max(reach_in_shot(long_enough), reach_in_shot(std::min(long_enough, model.source_length())));
}

/// Work is dealt by its expected defects, and nothing ends it early.
void check_draws(const NoiseTable& table, const RoundKind& kind) {
  constexpr double kMostPerDefect = 1024;
  const uint64_t draws = most_draws(table);
  if (const double limit = kMostPerDefect * (1 + expected_defects(kind));
      !(static_cast<double>(draws) <= limit)) {
    throw Error(
        "a round may draw {} errors, and a job's limit for its few defects is {:.0f}; use `seamgrid sweep`",
        draws, limit);
  }
}

/// Each round's noise must be for as many detectors as the model's round has.
void check_shots(const SimulatedDevice& device, Round length) {
  constexpr Round kMostRounds = Round{1} << 26;
  std::set<std::pair<const NoiseTable*, const RoundKind*>> seen;
  const Folding& own = device.folding;
  const Folding& graph = device.model.folding();
  // Past so many rounds from either end, the two foldings only repeat.
  const Round ends = Round{own.slots()} + graph.slots() + std::lcm<Round>(own.period, graph.period);
  if (!device.model.allows_length(length) || (own.period == 0 && length != own.head) || ends > kMostRounds)
    throw Error("a device has no shots of {} rounds", length);
  for (Round i = 0; i < (length == kEndless ? ends : std::min(ends, length)); ++i) {
    for (const Round round : {i, length == kEndless ? i : length - 1 - i}) {
      const NoiseTable& table = device.noise_of(round, length);
      const RoundKind& kind = device.model.kind(round, length);
      if (table.detectors != kind.detectors) throw Error("a device's noise doesn't fit its model");
      if (seen.emplace(&table, &kind).second) check_draws(table, kind);
    }
  }
}

auto with_valid_model(auto stored) {
  stored.model = Model(stored.model).bytes();
  return stored;
}

}  // namespace

Blob SharedTables::share(const Blob& table) {
  const uint64_t sum = checksum(table.view());
  const std::lock_guard lock(mutex_);
  const auto [kept, is_new] = by_checksum_.try_emplace(sum);
  if (is_new) kept->second = copy_to_huge_pages(table.view());
  return kept->second == table ? kept->second : table;
}

Blob SharedTables::copy_to_huge_pages(ByteView table) {
  constexpr size_t kBlockBytes = size_t{16} << 20;
  const size_t size = (table.size() + 63) / 64 * 64;
  if (size > free_.size()) {
    const size_t block_size = std::max(size, kBlockBytes);
    const auto block = map_huge_pages(block_size);
    free_ = {block.get(), block_size};
    block_ = block;
  }
  std::ranges::copy(table, free_.begin());
  return {block_, std::exchange(free_, free_.subspan(size)).first(table.size())};
}

struct SimulatedDevice::Stored {
  Blob model;
  std::string noise_id;
  std::array<uint32_t, 3> folding{};
  std::vector<uint64_t> observable_sets;
  std::vector<NoiseTable> noise;
  std::vector<uint32_t> slot_tables;
  SG_FIELDS(model, noise_id, folding, observable_sets, noise, slot_tables)
};

SimulatedDevice::SimulatedDevice(const NoisyModel& compiled)
    : SimulatedDevice(compiled.model, independent_noise(compiled)) {
  facts.axes = compiled.axes;
  for (const NoisyModel& earlier : compiled.earlier)
    facts.former_noise_ids.push_back(seamgrid::noise_id(independent_noise(earlier)));
}

SimulatedDevice::SimulatedDevice(const Model& model_, const CircuitNoise& noise_)
    : SimulatedDevice(build(model_, noise_)) {
  if (model_.former() != nullptr) model = model.with_former(*model_.former());
}

SimulatedDevice::Stored SimulatedDevice::build(const Model& model, const CircuitNoise& noise) {
  const auto [head, period, tail] = noise.folding;
  Stored stored{model.bytes(), seamgrid::noise_id(noise), {head, period, tail}, noise.observable_sets};
  const Round length = model.source_length();
  std::map<std::pair<uint32_t, std::string>, uint32_t> by_content;
  for (uint32_t slot = 0; slot < noise.slots.size(); ++slot) {
    const Round round = slot < head + period ? slot : length - (noise.slots.size() - slot);
    const uint32_t detectors = model.kind(round, length).detectors;
    const std::pair content(detectors, errors_id(noise.slots[slot]));
    const auto [entry, is_new] = by_content.try_emplace(content, stored.noise.size());
    if (is_new) stored.noise.emplace_back(noise.slots[slot], detectors);
    stored.slot_tables.push_back(entry->second);
  }
  return stored;
}

SimulatedDevice::SimulatedDevice(ByteView stored)
    : SimulatedDevice(with_valid_model(unpack<Stored>(stored))) {}

SimulatedDevice SimulatedDevice::checked(ByteView bytes, const std::set<Round>& shot_lengths,
                                         const std::optional<Blob>& own_model) {
  auto stored = unpack<Stored>(bytes);
  stored.model = own_model.value_or(stored.model);
  const Model model(stored.model);
  const auto [head, period, tail] = stored.folding;
  const size_t words = (model.observable_count() + 63) / 64;
  const bool folds = period != 0 ? model.folding().period != 0 : tail == 0 && head == model.source_length();
  if (!folds || words == 0 || stored.slot_tables.size() != uint64_t{head} + period + tail ||
      std::ranges::max(stored.slot_tables) >= stored.noise.size())
    throw Error("a device's rounds are malformed");
  const uint32_t most_detectors = std::ranges::max(model.kinds(), {}, &RoundKind::detectors).detectors;
  for (const NoiseTable& table : stored.noise) {
    if (table.detectors > most_detectors) throw Error("a device's noise doesn't fit its model");
    check_table(table, stored.observable_sets.size() / words);
  }
  SimulatedDevice device(std::move(stored));
  for (const Round length : shot_lengths) check_shots(device, length);
  // An endless shot ends in a tail too.
  if (shot_lengths.contains(kEndless)) check_shots(device, device.model.source_length());
  return device;
}

Bytes SimulatedDevice::stored_form(bool with_model) const {
  return pack(Stored{with_model ? model.bytes() : Blob(),
                     noise_id,
                     {folding.head, folding.period, folding.tail},
                     observable_sets,
                     noise,
                     slot_tables});
}

/// Its model has been validated.
SimulatedDevice::SimulatedDevice(Stored stored)
    : model(Model::trusted(stored.model)),
      noise_id(std::move(stored.noise_id)),
      folding{stored.folding[0], stored.folding[1], stored.folding[2]},
      observable_sets(std::move(stored.observable_sets)),
      noise(std::move(stored.noise)),
      slot_tables(std::move(stored.slot_tables)),
      edge_ends(model) {
  reach = reach_of(*this);
  for (const NoiseTable& table : noise) target_span = std::max(target_span, table.target_span);
  for (const RoundKind& kind : model.kinds()) {
    target_span = std::max(target_span, kind.detectors);
    peak_defects = std::max(peak_defects, expected_defects(kind));
  }
}

void SimulatedDevice::share_tables(SharedTables& tables) {
  for (NoiseTable& table : noise) {
    for (Blob* array : {&table.classes, &table.members, &table.lane_classes, &table.lane_aliases})
      *array = tables.share(*array);
  }
  for (Blob& table : edge_ends.packed) table = tables.share(table);
}

}  // namespace seamgrid
