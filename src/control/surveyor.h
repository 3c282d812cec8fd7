#pragma once

#include <mutex>

#include "control/control_client.h"

namespace seamgrid {

/// As `ControlClient::survey`, on connections that it keeps. Without a quorum the nodes ask each other
/// several times a second, and handshakes would take the cores that etcd needs. See
/// journal/decisions/handshakes.md. Any number of threads may use it.
class Surveyor {
 public:
  explicit Surveyor(const ControlClient& client, Duration timeout = std::chrono::seconds(1))
      : client_(client), timeout_(timeout) {}

  std::map<NodeId, EtcdReport> survey(const std::map<NodeId, Member>& nodes);

 private:
  struct Kept {
    std::unique_ptr<ControlClient::Link> link;  ///< It dials again when it must, and keeps its credentials.
    uint64_t refusals = 0;                      ///< The `refusals_version` when it was made.
    bool has_answered = false;                  ///< The last time.
  };

  std::optional<EtcdReport> ask(const Member& node);

  const ControlClient& client_;
  const Duration timeout_;
  std::mutex mutex_;
  std::map<Address, Kept> idle_;
};

}  // namespace seamgrid
