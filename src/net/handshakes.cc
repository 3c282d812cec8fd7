#include "net/handshakes.h"

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <optional>

#include "base/error.h"

namespace seamgrid {
namespace {

class Handshakes final : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit Handshakes(asio::io_context& io) : service(io), thread_(1) {
    asio::post(*thread_, [] { pthread_setname_np(pthread_self(), "seamgrid-tls"); });
  }

  asio::thread_pool& thread() { return *thread_; }

 private:
  void shutdown() override { thread_.reset(); }

  std::optional<asio::thread_pool> thread_;
};

}  // namespace

void run_handshake_step(asio::io_context& io, std::function<void()> step, std::function<void()> then) try {
  asio::post(asio::use_service<Handshakes>(io).thread(),
             [work = asio::make_work_guard(io), step = std::move(step), then = std::move(then)]() mutable {
               step();
               asio::post(work.get_executor(), [step = std::move(step), then = std::move(then)] { then(); });
             });
} catch (const std::system_error& error) {
  throw Error("can't start a thread for TLS: {}", error.code().message());
}

}  // namespace seamgrid
