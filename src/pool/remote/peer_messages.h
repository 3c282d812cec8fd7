#pragma once

// What a pool that borrows units says to the pool that lends them, and back. Each frame is a list of
// messages, taken in one go. Attempts have the borrower's ids.

#include "net/connection.h"
#include "pool/messages.h"

namespace seamgrid::pool {

/// Stays first and unchanged, so that pools of any two versions can tell that they differ.
struct Offer {
  uint32_t pool_version = kPoolVersion;
  uint32_t rule_version = kRuleVersion;
  uint32_t units = 0;
  SG_FIELDS(pool_version, rule_version, units)
};

/// Models are known by the borrower's `ModelPlace::key`. It first sends only the id, since a lender is
/// usually a replica of the stream, and has the model ready. If that is refused, it sends only the bytes.
struct ShareModel {
  uint64_t key = 0;
  Blob bytes;
  std::optional<uint64_t> replaces;
  std::string id;
  SG_FIELDS(key, bytes, replaces, id)
};

struct ModelReady {
  uint64_t key = 0;
  bool is_refused = false;  ///< The lender lacks it or couldn't prepare it, and declines its orders.
  SG_FIELDS(key, is_refused)
};

/// A frame's messages leave room for its checksum.
constexpr size_t kMaxPeerMessageBytes = kMaxFrameBytes - sizeof(uint64_t);

/// The most models that a lender keeps for one borrower.
constexpr size_t kMaxSharedModels = 8;

/// As for `Units::start`.
struct Gang {
  std::vector<Order> orders;
  SG_FIELDS(orders)
};

using ToLender = std::variant<ShareModel, Gang, Cancel, Relay>;
using ToBorrower = std::variant<Offer, ModelReady, Answer, Relay>;

}  // namespace seamgrid::pool
