#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/network.h"

namespace seamgrid {

struct PageRequest {
  std::string path;       ///< Without its query.
  std::string host;       ///< The header.
  std::string peer_name;  ///< See `local_peer_name`.
};

struct PageReply {
  int status = 200;
  std::string type = "text/plain";
  std::string body;
};

/// Answers one GET or HEAD on each connection. Anyone may connect, so it reads no body, and bounds the length
/// of a request, its time, and the number of connections. httplib can bound none of those.
class PagePort {
 public:
  static constexpr size_t kMostConnections = 32;
  static constexpr size_t kLongestRequest = size_t{64} << 10;

  /// Throws `Error` if it can't listen. `answer` is called on threads of its own, and may block.
  PagePort(const Address& address, std::function<PageReply(const PageRequest&)> answer);
  ~PagePort();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
