#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "control/credentials.h"

namespace httplib {
class ClientImpl;
}  // namespace httplib

namespace seamgrid {

struct HttpReply {
  int status = 0;
  std::string body;
  std::string type = "text/plain";  ///< For a server to set.
};

/// One connection, kept open between requests. For one thread at a time.
class HttpClient {
 public:
  HttpClient(const Address& server, const TlsIdentity& tls);
  ~HttpClient();

  /// Throws `Unavailable`. The timeout holds for each of connecting, writing and reading.
  HttpReply post(const std::string& path, const std::string& body, const char* content_type,
                 Duration timeout);
  HttpReply get(const std::string& path, Duration timeout);
  /// Gives `on_line` each line of a JSON request's endless reply, until that returns false, the connection
  /// fails, or another thread calls `interrupt`.
  void post_for_lines(const std::string& path, const std::string& body,
                      const std::function<bool(std::string_view)>& on_line);
  void interrupt();

 private:
  HttpReply exchange(Duration timeout, const auto& request);

  Address server_;
  std::unique_ptr<httplib::ClientImpl> client_;
};

}  // namespace seamgrid
