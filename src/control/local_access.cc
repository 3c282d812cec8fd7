#include "control/local_access.h"

#include "net/peer_name.h"

namespace seamgrid {

bool LocalAccess::admits(const std::string& peer_name) const {
  const auto is = [&](uid_t user) { return peer_name == unix_user_name(user); };
  return shared || is(owner) || is(0) || is(geteuid());
}

}  // namespace seamgrid
