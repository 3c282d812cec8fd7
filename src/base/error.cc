#include "base/error.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace seamgrid {

void throw_errno(std::string_view action) {
  throw Error("{}: {}", action, std::generic_category().message(errno));
}

void invariant_broken(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "seamgrid: bug: %s is false at %s:%d\n", condition, file, line);
  std::abort();
}

}  // namespace seamgrid
