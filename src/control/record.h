#pragma once

// How the control plane stores a value, in etcd or in a file: with a format version and a checksum.

#include "base/hash.h"
#include "base/pack.h"

namespace seamgrid {

constexpr uint32_t kCatalogFormat = 1;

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

template <class T>
std::string write_record(const T& value) {
  const Blob body(pack(value));
  return std::string(
      text_of(pack(RecordEnvelope{kCatalogFormat, checksum(body.view(), kCatalogFormat), body})));
}

/// Throws `Error` if the record is damaged.
template <class T>
T read_record(std::string_view record) {
  const auto envelope = unpack<RecordEnvelope>(bytes_of(record));
  if (checksum(envelope.body.view(), envelope.format) != envelope.checksum) {
    throw Error("a record's checksum is wrong");
  }
  if (envelope.format != kCatalogFormat) {
    throw UnreadableFormat("the catalog has format {}, but this program reads format {}", envelope.format,
                           kCatalogFormat);
  }
  return unpack<T>(envelope.body.view());
}

}  // namespace seamgrid
