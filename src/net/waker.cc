#include "net/waker.h"

#include <sys/eventfd.h>

#include "base/error.h"

namespace seamgrid {

Waker::Waker() : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (event_ < 0) throw_errno("can't make an eventfd");
}

Waker::~Waker() { close(event_); }

void Waker::wake() const { eventfd_write(event_, 1); }

Waker::Watch::Watch(asio::io_context& io, const Waker& waker) : descriptor_(io, waker.event_) {}

Waker::Watch::~Watch() { descriptor_.release(); }

void Waker::Watch::wait(std::function<void()> action) {
  descriptor_.async_read_some(asio::buffer(&wakes_, sizeof wakes_),
                              [action = std::move(action)](std::error_code error, size_t) {
                                if (!error) action();
                              });
}

}  // namespace seamgrid
