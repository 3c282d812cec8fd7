#include "catalog/first_release.h"

#include "base/hash.h"
#include "base/pack.h"

namespace seamgrid {

void convert_stored(ClusterMetadata& metadata) {
  if (metadata.identity == 0) metadata.identity = checksum(bytes_of(metadata.founding)) | 1;
  metadata.version = std::max(metadata.version, kOldestProgram);
  metadata.last_deleted.clear();
}

void convert_stored(StreamRecord& stream, uint64_t cluster_identity) {
  if (stream.token != 0) return;
  const Bytes stored = pack(std::tie(stream.id, stream.user, stream.name, stream.model_id, stream.rule));
  stream.token = checksum(stored, cluster_identity) | 1;
}

void convert_stored(Catalog& catalog) {
  ClusterMetadata metadata = ClusterMetadata::of(catalog);
  convert_stored(metadata);
  metadata.put_in(catalog);
  for (auto& [id, stream] : catalog.streams) convert_stored(stream, catalog.identity);
}

}  // namespace seamgrid
