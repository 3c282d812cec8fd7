#pragma once

// How the control plane stores a value, in etcd or in a file: with a format version and a checksum.

#include "base/hash.h"
#include "base/pack.h"
#include "catalog/cluster_version.h"

namespace seamgrid {

struct RecordEnvelope {
  uint32_t format = 0;
  uint64_t checksum = 0;  ///< Of the body, seeded with the format.
  Blob body;
  SG_FIELDS(format, checksum, body)
};

/// The record is intact, but another version of the program wrote it.
class UnreadableFormat : public Error {
 public:
  using Error::Error;
};

/// Programs older than `needs` refuse the record, where they would otherwise drop the fields that they lack.
template <class T>
std::string write_record(const T& value, ClusterVersion needs = ClusterVersion::k1) {
  const auto format = static_cast<uint32_t>(needs);
  const Blob body(pack(value));
  return std::string(text_of(pack(RecordEnvelope{format, checksum(body.view(), format), body})));
}

/// Throws `Error` if the record is damaged.
template <class T>
T read_record(std::string_view record) {
  const auto envelope = unpack<RecordEnvelope>(bytes_of(record));
  if (checksum(envelope.body.view(), envelope.format) != envelope.checksum) {
    throw Error("a record's checksum is wrong");
  }
  if (constexpr auto kNewest = static_cast<uint32_t>(kProgramVersion); envelope.format > kNewest) {
    throw UnreadableFormat("the catalog has format {}, but this program reads up to format {}",
                           envelope.format, kNewest);
  }
  return unpack<T>(envelope.body.view());
}

}  // namespace seamgrid
