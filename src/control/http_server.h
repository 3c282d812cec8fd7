#pragma once

#include <functional>
#include <memory>

#include "control/http.h"
#include "control/http_head.h"

namespace seamgrid {

struct HttpRequest {
  HttpHead head;
  /// The common name in the client's verified certificate. Without TLS, its `local_peer_name`.
  std::string peer_name;
  std::string body;
};

/// Serves on threads of its own until it is destroyed. Anyone may connect, so it bounds the length of a
/// request, its time, and the number of connections, and a request takes a thread only once it is whole.
/// httplib's server can do none of that.
class HttpServer {
 public:
  struct Options {
    TlsContext tls;
    /// Further ones wait in the kernel, where they cost the process nothing.
    size_t most_connections = 128;
    /// While they wait, a stranger who has taken this long to ask gives way.
    Duration strangers_grace = std::chrono::milliseconds(200);
    /// Only those may send a long body, take their time, and ask again on one connection.
    std::function<bool(const std::string& peer_name)> knows;
    std::function<size_t(const std::string& peer_name)> longest_body;  ///< For a caller whom it `knows`.
    std::string reply_headers;                                         ///< Whole lines.
  };

  /// Throws `Error` if the address can't be had. `answer` may block. What it throws is answered with 503.
  HttpServer(const Address& address, Options options, std::function<HttpReply(const HttpRequest&)> answer);
  ~HttpServer();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
