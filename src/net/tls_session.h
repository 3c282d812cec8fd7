#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "base/bytes.h"

namespace seamgrid {

/// How the reason for a connection's end starts, if the peer says that this end's certificate won't do.
constexpr std::string_view kCertificateRefused = "TLS failed, since the peer refuses the certificate";

/// One end of TLS, in memory. Its owner moves the encrypted bytes, and so can move many records of 16 KiB in
/// one system call, where Asio's stream makes a call and a turn of the event loop for each.
class TlsSession {
 public:
  enum class Role : uint8_t { kCaller, kListener };

  TlsSession(SSL_CTX& context, Role role);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  /// The bytes must stay until the handshake lacks more, or `decrypt` has left some of `plain` unfilled.
  void receive(ByteView encrypted) { input_ = encrypted; }
  /// Carries on the handshake, as far as it can. Throws `Error`.
  void shake_hands();
  /// Only once it is established. Returns how much of `plain` it filled. Throws `Error`.
  size_t decrypt(std::span<uint8_t> plain);
  /// Only once it is established. Throws `Error`.
  void encrypt(std::span<const ByteView> parts);
  /// What is to be sent. It is valid until the next call of this.
  ByteView take_output();

  bool has_output() const { return !output_.empty(); }
  bool established() const { return SSL_is_init_finished(ssl_.get()) == 1; }
  const SSL* handle() const { return ssl_.get(); }

 private:
  static const BIO_METHOD* in_memory();
  void write(ByteView plain);
  /// Throws `Error` unless a call that gave `result` only lacked input.
  void check_lacks_input(int result) const;

  ByteView input_;
  Bytes joined_;  ///< One record of small parts, which stays in the cache. Empty between calls.
  Bytes output_;
  Bytes taken_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{nullptr, SSL_free};
};

}  // namespace seamgrid
