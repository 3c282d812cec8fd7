#pragma once

// What a pool that borrows units says to the pool that lends them, and back. Each frame is a list of
// messages, taken in one go. A lent unit speaks as a local one does, in the borrower's attempt ids.

#include "net/connection.h"
#include "pool/link.h"
#include "pool/messages.h"

namespace seamgrid::pool {

/// Stays first and unchanged, so that pools of any two versions can tell that they differ.
struct Offer {
  uint32_t pool_version = kPoolVersion;
  uint32_t rule_version = kRuleVersion;
  uint32_t units = 0;
  SG_FIELDS(pool_version, rule_version, units)
};

/// Models are known by the borrower's `ModelPlace::offset`.
struct ShareModel {
  uint64_t key = 0;
  Blob bytes;
  std::optional<uint64_t> replaces;
  SG_FIELDS(key, bytes, replaces)
};

struct ModelReady {
  uint64_t key = 0;
  SG_FIELDS(key)
};

/// The most models that a lender keeps for one borrower.
constexpr size_t kMaxSharedModels = 8;

template <class Message>
struct OfUnit {
  uint32_t unit = 0;  ///< The lender's number for it.
  Message message;
  SG_FIELDS(unit, message)
};

using ToLender = std::variant<ShareModel, OfUnit<ToWorker>>;
using ToBorrower = std::variant<Offer, ModelReady, OfUnit<FromWorker>>;

class TcpLink final : public Link {
 public:
  explicit TcpLink(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}
  void send(ByteView frame) override { connection_->send(frame); }

 private:
  std::shared_ptr<Connection> connection_;
};

}  // namespace seamgrid::pool
