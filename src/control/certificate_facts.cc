#include "control/certificate_facts.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/error.h"
#include "net/peer_name.h"

namespace seamgrid {

std::string CertificateFacts::common_name() const { return common_name_of(certificate_.get()); }

std::string CertificateFacts::serial() const { return serial_of(certificate_.get()); }

std::string serial_of(const X509* certificate) {
  const ASN1_INTEGER* const serial = X509_get0_serialNumber(certificate);
  return fmt::format("{:02X}",
                     fmt::join(ByteView(ASN1_STRING_get0_data(serial), ASN1_STRING_length(serial)), ""));
}

int64_t CertificateFacts::expiry() const {
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate_.get()), &end);
  return timegm(&end);
}

bool CertificateFacts::is_for(const std::string& host) const {
  return X509_check_ip_asc(certificate_.get(), host.c_str(), 0) == 1 ||
         X509_check_host(certificate_.get(), host.data(), host.size(), 0, nullptr) == 1;
}

CertificateFacts read_certificate(const Path& file) {
  const Bytes text = read_file(file);
  const std::unique_ptr<BIO, void (*)(BIO*)> in(BIO_new_mem_buf(text.data(), text.size()), BIO_free_all);
  X509* const certificate = in ? PEM_read_bio_X509(in.get(), nullptr, nullptr, nullptr) : nullptr;
  if (certificate == nullptr) throw Error("{} doesn't hold a certificate", file.string());
  return CertificateFacts({certificate, X509_free});
}

std::string date_text(int64_t unix_seconds) {
  return fmt::format("{:%F}", fmt::gmtime(std::time_t{unix_seconds}));
}

}  // namespace seamgrid
