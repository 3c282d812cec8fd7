#include "base/random.h"

#include <sys/random.h>

#include <cerrno>

#include "base/error.h"

namespace seamgrid {

uint64_t random_id() {
  uint64_t id = 0;
  while (id == 0) {
    if (getrandom(&id, sizeof id, 0) < 0 && errno != EINTR) throw_errno("can't draw random bytes");
  }
  return id;
}

std::string random_name() { return fmt::format("{:016x}", random_id()); }

}  // namespace seamgrid
