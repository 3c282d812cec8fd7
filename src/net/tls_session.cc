#include "net/tls_session.h"

#include <openssl/err.h>

#include <algorithm>

#include "base/error.h"
#include "base/fork_guard.h"

namespace seamgrid {

const BIO_METHOD* TlsSession::in_memory() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "seamgrid");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* to, size_t most, size_t* count) {
      ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *count = text_of(input).copy(to, most);
      input = input.subspan(*count);
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* from, size_t size, size_t* count) {
      Bytes& output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
      const ByteView bytes = bytes_of({from, size});
      output.insert(output.end(), bytes.begin(), bytes.end());
      *count = size;
      return 1;
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

TlsSession::TlsSession(SSL_CTX& context, Role role) {
  const ForkGuard guard;
  ssl_.reset(SSL_new(&context));
  BIO* const bio = BIO_new(in_memory());
  SG_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  role == Role::kCaller ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

TlsSession::~TlsSession() {
  const ForkGuard guard;
  ssl_.reset();
}

void TlsSession::shake_hands() {
  const ForkGuard guard;
  ERR_clear_error();
  if (const int result = SSL_do_handshake(ssl_.get()); result != 1) check_lacks_input(result);
}

size_t TlsSession::decrypt(std::span<uint8_t> plain) {
  const ForkGuard guard;
  ERR_clear_error();
  size_t filled = 0;
  while (filled < plain.size()) {
    size_t count = 0;
    const int result = SSL_read_ex(ssl_.get(), &plain[filled], plain.size() - filled, &count);
    if (result != 1) {
      check_lacks_input(result);
      break;
    }
    filled += count;
  }
  return filled;
}

void TlsSession::encrypt(std::span<const ByteView> parts) {
  constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
  const ForkGuard guard;
  ERR_clear_error();
  for (ByteView part : parts) {
    while (!part.empty()) {
      const ByteView piece = part.first(std::min(part.size(), kRecordBytes - joined_.size()));
      part = part.subspan(piece.size());
      if (piece.size() != kRecordBytes) {
        joined_.insert(joined_.end(), piece.begin(), piece.end());
        if (joined_.size() != kRecordBytes) break;
      }
      write(joined_.empty() ? piece : joined_);
      joined_.clear();
    }
  }
  write(joined_);
  joined_.clear();
}

void TlsSession::write(ByteView plain) {
  while (!plain.empty()) {
    size_t count = 0;
    const int result = SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &count);
    if (result != 1) {
      check_lacks_input(result);
      throw Error("the peer began another TLS handshake");
    }
    plain = plain.subspan(count);
  }
}

ByteView TlsSession::take_output() {
  taken_.clear();
  taken_.swap(output_);
  return taken_;
}

void TlsSession::check_lacks_input(int result) const {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return;
  if (error == SSL_ERROR_ZERO_RETURN) throw Error("closed by the peer");
  const unsigned long code = ERR_get_error();
  const char* const reason = ERR_reason_error_string(code);
  for (const int alert :
       {SSL_AD_CERTIFICATE_EXPIRED, SSL_AD_CERTIFICATE_REVOKED, SSL_AD_BAD_CERTIFICATE, SSL_AD_UNKNOWN_CA}) {
    if (ERR_GET_LIB(code) == ERR_LIB_SSL && ERR_GET_REASON(code) == SSL_AD_REASON_OFFSET + alert)
      throw Error("{}: {}", kCertificateRefused, reason);
  }
  throw Error("TLS failed: {}", reason != nullptr ? reason : "no reason was given");
}

}  // namespace seamgrid
