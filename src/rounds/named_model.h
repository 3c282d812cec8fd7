#pragma once

// A batch of a program may name another model than its stream's, with the same edges and other weights. That
// decodes each window whose last round is in the batch, and its junction. A *side stream*, which has no
// rounds, brings the model to the cluster. The program's own replicas keep it.

#include <optional>

#include "model/model.h"
#include "rounds/batch.h"

namespace seamgrid {

constexpr uint32_t kSideStreams = 8;
std::string side_stream_name(std::string_view stream, uint32_t side);
/// The name of the stream whose side stream has this one, if any.
std::optional<std::string> stream_beside(std::string_view side_stream);

struct NamedModel {
  uint32_t side = 0;  ///< Below kSideStreams.
  std::string id;
  bool operator==(const NamedModel&) const = default;
};

/// For `append_note`.
Bytes note_of(const NamedModel& named);
/// Nothing for any other note.
std::optional<NamedModel> named_model(ByteView note);
/// The first that its notes name, before any damage. Nothing if it has no rounds.
std::optional<NamedModel> named_model(const RoundBatch& batch);

/// Whether `other` can stand in for `model`: every slot has the same edges, and the windows are the same.
bool has_same_edges(const Model& model, const Model& other);

/// Whether a program's stream, or a side stream, may have a model of this version.
constexpr bool suits_programs(uint32_t version) {
  return version == kSteeredVersion || version == kRevisedVersion;
}

}  // namespace seamgrid
