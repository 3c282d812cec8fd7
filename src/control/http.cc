#include "control/http.h"

#include <httplib.h>

#include <csignal>

#include "control/connection_pool.h"
#include "net/peer_name.h"

namespace seamgrid {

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

HttpReply HttpClient::post(const std::string& path, const std::string& body, const char* content_type,
                           Duration timeout) {
  client_->set_connection_timeout(timeout);
  client_->set_write_timeout(timeout);
  client_->set_read_timeout(timeout);
  httplib::Result result = client_->Post(path, body, content_type);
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

void HttpClient::post_for_lines(const std::string& path, const std::string& body,
                                const std::function<bool(std::string_view)>& on_line) {
  client_->set_connection_timeout(std::chrono::seconds(1));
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

HttpServer::HttpServer(const Address& address, const TlsIdentity& tls,
                       const std::function<void(httplib::Server&)>& add_routes) {
  constexpr size_t kMaxRequestBytes = 32 << 20;  // A recovered catalog is the largest.
  if (tls.enabled()) {
    server_ = std::make_unique<httplib::SSLServer>([&](SSL_CTX& context) {
      tls.configure(context);
      ConnectionPool::watch_handshakes(context);
      return true;
    });
  } else {
    server_ = std::make_unique<httplib::Server>();
  }
  server_->new_task_queue = [] { return new ConnectionPool; };
  // An open connection holds a thread. Only a node's generator and the jobs' lead keep theirs.
  server_->set_keep_alive_max_count(SIZE_MAX);
  server_->set_keep_alive_timeout(2);
  server_->set_payload_max_length(kMaxRequestBytes);
  // That limit is only on a body's stated length.
  server_->set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
    if (request.has_header("Content-Length") && !request.has_header("Content-Encoding") &&
        !request.has_header("Transfer-Encoding"))
      return httplib::Server::HandlerResponse::Unhandled;
    response.status = 411;
    return httplib::Server::HandlerResponse::Handled;
  });
  server_->set_tcp_nodelay(true);
  // httplib's own options would let two nodes share a port, and keep only five connections waiting.
  const auto listener = std::make_shared<int>(-1);
  server_->set_socket_options([listener](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    // A caller who sends nothing is never accepted.
    const int silent_seconds = 3600;
    setsockopt(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, &silent_seconds, sizeof silent_seconds);
    *listener = socket;
  });
  add_routes(*server_);
  if (!server_->bind_to_port(address.host, address.port) || listen(*listener, SOMAXCONN) != 0) {
    throw Error("can't listen on {}: the port is taken, or the address isn't this machine's",
                to_string(address));
  }
  thread_ = std::thread([this] { server_->listen_after_bind(); });
  while (!server_->is_running()) std::this_thread::yield();  // Until then `stop` would do nothing.
}

HttpServer::~HttpServer() {
  server_->stop();
  thread_.join();
}

std::string peer_name(const httplib::Request& request) {
  return request.ssl != nullptr ? verified_peer_name(request.ssl)
                                : local_peer_name({request.local_addr, uint16_t(request.local_port)},
                                                  {request.remote_addr, uint16_t(request.remote_port)});
}

}  // namespace seamgrid
