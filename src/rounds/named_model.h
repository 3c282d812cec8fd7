#pragma once

// A batch of a program may name another model than its stream's, with the same edges and other weights. That
// decodes each window whose last round is in the batch, and its junction. A *side stream*, which has no
// rounds, keeps the model on the cluster's disks.

#include <optional>

#include "model/model.h"

namespace seamgrid {

constexpr uint32_t kSideStreams = 8;
std::string side_stream_name(std::string_view stream, uint32_t side);

struct NamedModel {
  uint32_t side = 0;  ///< Below kSideStreams.
  std::string id;
  bool operator==(const NamedModel&) const = default;
};

/// For `append_note`.
Bytes note_of(const NamedModel& named);
/// Nothing for any other note.
std::optional<NamedModel> named_model(ByteView note);

/// Whether `other` can stand in for `model`: every slot has the same edges, and the windows are the same.
bool has_same_edges(const Model& model, const Model& other);

}  // namespace seamgrid
