#include "base/random.h"

#include <sys/random.h>

#include <cerrno>
#include <utility>

#include "base/error.h"

namespace seamgrid {
namespace {

thread_local const std::function<uint64_t()>* seeded_source = nullptr;

}  // namespace

SeededIds::SeededIds(std::function<uint64_t()> source)
    : source_(std::move(source)), earlier_(std::exchange(seeded_source, &source_)) {}

SeededIds::~SeededIds() { seeded_source = earlier_; }

uint64_t random_id() {
  uint64_t id = 0;
  while (id == 0) {
    if (seeded_source != nullptr) {
      id = (*seeded_source)();
    } else if (getrandom(&id, sizeof id, 0) < 0 && errno != EINTR) {
      throw_errno("can't draw random bytes");
    }
  }
  return id;
}

std::string random_name() { return fmt::format("{:016x}", random_id()); }

}  // namespace seamgrid
