#include "rounds/named_model.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "rounds/notes.h"

namespace seamgrid {
namespace {

/// The side's digit and the model's id follow it.
constexpr std::string_view kPrefix = "model/1 ";
static_assert(kSideStreams <= 10);

}  // namespace

std::string side_stream_name(std::string_view stream, uint32_t side) {
  return fmt::format("{}#noise-{}", stream, side);
}

std::optional<std::string> stream_beside(std::string_view side_stream) {
  const std::string_view stream = side_stream.substr(0, side_stream.rfind('#'));
  for (uint32_t side = 0; side < kSideStreams && stream.size() != side_stream.size(); side++) {
    if (side_stream_name(stream, side) == side_stream) return std::string(stream);
  }
  return std::nullopt;
}

Bytes note_of(const NamedModel& named) {
  const std::string text = fmt::format("{}{}{}", kPrefix, named.side, named.id);
  return {text.begin(), text.end()};
}

std::optional<NamedModel> named_model(ByteView note) {
  const std::string_view text = text_of(note);
  if (!text.starts_with(kPrefix) || text == kPrefix) return std::nullopt;
  return NamedModel{(text[kPrefix.size()] - '0') % kSideStreams,
                    std::string(text.substr(kPrefix.size() + 1))};
}

std::optional<NamedModel> named_model(const RoundBatch& batch) {
  if (batch.extent.rounds == 0) return std::nullopt;
  std::vector<Blob> notes;
  try {
    find_notes(batch.defects, notes);
  } catch (const Error&) {  // The windows with the damage will fail.
  }
  for (const Blob& note : notes) {
    if (std::optional<NamedModel> named = named_model(note.view())) return named;
  }
  return std::nullopt;
}

bool has_same_edges(const Model& model, const Model& other) {
  if (other.steering() != model.steering() || other.folding() != model.folding() ||
      other.windowing() != model.windowing())
    return false;
  const auto ends = [](const Edge& edge) { return std::tuple(edge.from, edge.far, edge.to); };
  std::set<std::pair<uint32_t, uint32_t>> compared;
  for (uint32_t slot = 0; slot < model.folding().slots(); slot++) {
    if (!compared.emplace(model.slot_kinds()[slot], other.slot_kinds()[slot]).second) continue;
    const RoundKind& a = model.kinds()[model.slot_kinds()[slot]];
    const RoundKind& b = other.kinds()[other.slot_kinds()[slot]];
    // The bound keeps a node's thread from comparing for long. Real kinds pair off nearly one to one.
    if (compared.size() > 4 * (model.kinds().size() + other.kinds().size()) || a.detectors != b.detectors ||
        !std::ranges::equal(a.edges, b.edges, {}, ends, ends))
      return false;
  }
  return true;
}

}  // namespace seamgrid
