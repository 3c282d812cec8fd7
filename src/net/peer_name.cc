#include "net/peer_name.h"

#include <algorithm>
#include <array>

namespace seamgrid {

std::string verified_peer_name(const SSL* session) {
  X509* const certificate = SSL_get0_peer_certificate(session);
  if (certificate == nullptr || SSL_get_verify_result(session) != X509_V_OK) return {};
  std::array<char, 256> name{};
  const int size =
      X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  return {name.data(), static_cast<size_t>(std::max(size, 0))};
}

}  // namespace seamgrid
