#include "noise/device.h"

#include <algorithm>

#include "base/hash.h"
#include "decode/kernel/columns.h"

namespace seamgrid {
namespace {

/// How many rounds after its own a mechanism can flip a detector in.
Round reach_of(const Model& model, const std::vector<NoiseTable>& noise) {
  const Folding& folding = model.folding();
  Round reach = 0;
  // The source's length may be vast. This one has the same rounds on the way into the body and out of it.
  Round length = model.source_length();
  const Round long_enough = 2 * noise.size() + 16;
  if (length > long_enough) length -= (length - long_enough) / folding.period * folding.period;
  for (Round round = 0; round < length; ++round) {
    const uint64_t end = model.first_detector(round, length) + noise[folding.slot(round, length)].target_span;
    while (round + reach + 1 < length && model.first_detector(round + reach + 1, length) < end) ++reach;
  }
  return reach;
}

Blob ends_of(const RoundKind& kind) {
  std::vector<EdgeEnds> ends;
  ends.reserve(kind.edges.size());
  for (const Edge& edge : kind.edges) {
    ends.push_back(
        {edge.from, edge.to, edge.far == Far::kSameRound, edge.far == Far::kNextRound, edge.observables});
  }
  return blob_of(ends);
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
    const auto block = std::make_shared<kernel::Block>(block_size);
    free_ = {block->data(), block_size};
    block_ = block;
  }
  std::ranges::copy(table, free_.begin());
  return {block_, std::exchange(free_, free_.subspan(size)).first(table.size())};
}

Device::Device(const NoisyModel& compiled)
    : Device(compiled.model, {compiled.noise.slots.begin(), compiled.noise.slots.end()}) {}

Device::Device(Model model_, std::vector<NoiseTable> noise_)
    : model(std::move(model_)), noise(std::move(noise_)), reach(reach_of(model, noise)) {
  for (const NoiseTable& table : noise) target_span = std::max(target_span, table.target_span);
  for (const RoundKind& kind : model.kinds()) {
    target_span = std::max(target_span, kind.detectors);
    peak_defects = std::max(peak_defects, expected_defects(kind));
    edge_tables.push_back(ends_of(kind));
  }
}

void Device::share_tables(SharedTables& tables) {
  for (NoiseTable& table : noise) table.flips = tables.share(table.flips);
  for (Blob& table : edge_tables) table = tables.share(table);
}

}  // namespace seamgrid
