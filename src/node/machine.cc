#include "node/machine.h"

#include <sys/resource.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>

namespace seamgrid {

size_t most_connections() {
  constexpr rlim_t kMost = 4096;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min(kMost, limit.rlim_cur / 2);
}

void DiskGauge::measure() {
  if (std::exchange(measuring_, true)) return;
  asio::post(thread_, [this] {
    std::error_code error;
    const uint64_t available = std::filesystem::space(directory_, error).available;
    asio::post(io_, [this, error, available] {
      measuring_ = false;
      if (!error) on_free_(available - std::min(available, kReserveBytes));
    });
  });
}

}  // namespace seamgrid
