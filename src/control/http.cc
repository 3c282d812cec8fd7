#include "control/http.h"

#include <httplib.h>

#include <csignal>

#include "net/dial.h"

namespace seamgrid {
namespace {

/// httplib would look the name up for each connection, and give each of its addresses the whole timeout.
void set_address(httplib::ClientImpl& client, const Address& server, Duration timeout) {
  client.set_connection_timeout(timeout);
  if (client.is_socket_open() == 0)
    client.set_hostname_addr_map({{server.host, choose_address(server, timeout)}});
}

}  // namespace

HttpClient::HttpClient(const Address& server, const TlsIdentity& tls) : server_(server) {
  static std::once_flag once;
  std::call_once(once, [] { std::signal(SIGPIPE, SIG_IGN); });  // httplib writes without MSG_NOSIGNAL.
  if (tls.enabled()) {
    auto client = std::make_unique<httplib::SSLClient>(server.host, server.port);
    tls.configure(*client->ssl_context());
    client->set_ca_cert_path(tls.servers_authority);  // Or it would trust the system's authorities too.
    client_ = std::move(client);
  } else {
    client_ = std::make_unique<httplib::ClientImpl>(server.host, server.port);
  }
  client_->set_keep_alive(true);
  client_->set_tcp_nodelay(true);
}

HttpClient::~HttpClient() = default;

HttpReply HttpClient::exchange(Duration timeout, const auto& request) {
  set_address(*client_, server_, timeout);
  client_->set_write_timeout(timeout);
  client_->set_read_timeout(timeout);
  httplib::Result result = request();
  if (const auto* const tls = dynamic_cast<const httplib::SSLClient*>(client_.get());
      tls != nullptr && result.error() == httplib::Error::SSLServerVerification) {
    const long verdict = tls->get_openssl_verify_result();
    throw Unavailable(
        "the certificate at {} is refused: {}", to_string(server_),
        verdict == X509_V_OK ? "it is for another address" : X509_verify_cert_error_string(verdict));
  }
  if (!result) {
    throw Unavailable("no answer from {} ({} error)", to_string(server_), httplib::to_string(result.error()));
  }
  return {result->status, std::move(result->body)};
}

HttpReply HttpClient::post(const std::string& path, const std::string& body, const char* content_type,
                           Duration timeout) {
  return exchange(timeout, [&] { return client_->Post(path, body, content_type); });
}

HttpReply HttpClient::get(const std::string& path, Duration timeout) {
  return exchange(timeout, [&] { return client_->Get(path); });
}

void HttpClient::post_for_lines(const std::string& path, const std::string& body,
                                const std::function<bool(std::string_view)>& on_line) {
  try {
    set_address(*client_, server_, std::chrono::seconds(1));
  } catch (const Unavailable&) {
    return;
  }
  client_->set_read_timeout(std::chrono::hours(1));
  httplib::Request request;
  request.method = "POST";
  request.path = path;
  request.body = body;
  request.set_header("Content-Type", "application/json");
  std::string line;
  request.content_receiver = [&](const char* data, size_t size, uint64_t, uint64_t) {
    for (const char c : std::string_view(data, size)) {
      if (c != '\n') {
        line += c;
      } else if (!on_line(std::exchange(line, {}))) {
        return false;
      }
    }
    return true;
  };
  client_->send(request);
}

void HttpClient::interrupt() { client_->stop(); }

}  // namespace seamgrid
