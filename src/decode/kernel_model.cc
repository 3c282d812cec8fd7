#include "decode/kernel_model.h"

#include <algorithm>

#include "base/error.h"
#include "decode/junction.h"
#include "decode/kernel/tables.h"
#include "decode/syndrome_check.h"

namespace seamgrid {
namespace {

constexpr size_t kAlignment = 64;

/// The sections follow it, each at a multiple of kAlignment.
struct alignas(kAlignment) Contents {
  std::array<uint64_t, 3> sizes;
  InstructionSet instructions;
};

size_t aligned(size_t size) { return (size + kAlignment - 1) / kAlignment * kAlignment; }

Blob build_sections(const Model& model, InstructionSet instructions) {
  std::array<Bytes, 3> sections;
  if (model.has_ratios()) sections = {ratios::build_tables(model), build_check_tables(model)};
  if (model.suits_kernel())
    sections = {kernel::build_tables(model, instructions), build_check_tables(model),
                build_junction_tables(model)};
  size_t size = sizeof(Contents);
  for (const Bytes& section : sections) size += aligned(section.size());
  const auto memory = std::make_shared<std::vector<Contents>>(size / sizeof(Contents));
  Contents& contents = memory->front();
  contents.instructions = instructions;
  auto* const start = reinterpret_cast<uint8_t*>(&contents);
  for (size_t i = 0, at = sizeof(Contents); i < sections.size(); at += aligned(sections[i++].size())) {
    contents.sizes[i] = sections[i].size();
    std::copy_n(sections[i].data(), sections[i].size(), start + at);
  }
  return {memory, {start, size}};
}

}  // namespace

KernelModel::KernelModel(const Model& model, InstructionSet instructions)
    : KernelModel(model, build_sections(model, instructions)) {}

KernelModel::KernelModel(Model model, Blob tables) : model_(std::move(model)), tables_(std::move(tables)) {
  const ByteView bytes = tables_.view();
  SG_CHECK(reinterpret_cast<uintptr_t>(bytes.data()) % kAlignment == 0);
  const auto& contents = *reinterpret_cast<const Contents*>(bytes.data());
  instructions_ = contents.instructions;
  for (size_t i = 0, at = sizeof(Contents); i < sections_.size(); at += aligned(contents.sizes[i++]))
    sections_[i] = bytes.subspan(at, contents.sizes[i]);
  for (const Rule rule : kRules)
    passes_[static_cast<size_t>(rule)] = seamgrid::half_passes(model_.parts(), rule);
}

}  // namespace seamgrid
