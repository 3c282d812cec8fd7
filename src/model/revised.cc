#include "model/revised.h"

#include <cstring>

#include "model/hubs.h"
#include "model/stored_form.h"

namespace seamgrid {

Model revised(const Model& model) {
  Bytes bytes(model.bytes().view().begin(), model.bytes().view().end());
  ModelHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  header.version = kRevisedVersion;
  header.is_matched = half_passes_match(model) ? 1 : 0;
  std::memcpy(bytes.data(), &header, sizeof header);
  return Model::trusted(Blob(std::move(bytes))).with_former(model);
}

}  // namespace seamgrid
