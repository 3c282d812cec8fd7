#include "net/doorbell.h"

#include <sys/eventfd.h>

#include "base/error.h"

namespace seamgrid {

Doorbell::Doorbell() : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (event_ < 0) throw_errno("can't make an eventfd");
}

Doorbell::~Doorbell() { close(event_); }

void Doorbell::ring() const { eventfd_write(event_, 1); }

Doorbell::Watch::Watch(asio::io_context& io, const Doorbell& doorbell) : descriptor_(io, doorbell.event_) {}

Doorbell::Watch::~Watch() { descriptor_.release(); }

void Doorbell::Watch::wait(std::function<void()> action) {
  descriptor_.async_read_some(asio::buffer(&rings_, sizeof rings_),
                              [action = std::move(action)](std::error_code error, size_t) {
                                if (!error) action();
                              });
}

}  // namespace seamgrid
