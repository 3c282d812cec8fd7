#pragma once

#include <memory>

#include "base/file.h"

struct x509_st;

namespace seamgrid {

/// What a certificate says. Nothing here checks its signature.
class CertificateFacts {
 public:
  explicit CertificateFacts(std::shared_ptr<x509_st> certificate) : certificate_(std::move(certificate)) {}

  std::string common_name() const;
  std::string serial() const;
  /// In Unix seconds.
  int64_t expiry() const;
  /// A host's name or numeric address.
  bool is_for(const std::string& host) const;

 private:
  std::shared_ptr<x509_st> certificate_;
};

/// In hex.
std::string serial_of(const x509_st* certificate);

/// The first in a PEM file. Throws `Error` if there is none.
CertificateFacts read_certificate(const Path& file);

/// Such as "2037-01-04", in UTC.
std::string date_text(int64_t unix_seconds);

}  // namespace seamgrid
