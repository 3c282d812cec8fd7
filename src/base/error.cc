#include "base/error.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/log_queue.h"

namespace seamgrid {

void throw_errno(std::string_view action) {
  throw Error("{}: {}", action, std::generic_category().message(errno));
}

void invariant_broken(const char* condition, const char* file, int line) {
  queue_for_log(fmt::format("seamgrid: bug: {} is false at {}:{}\n", condition, file, line));
  flush_log(kLogPatience);
  std::abort();
}

}  // namespace seamgrid
