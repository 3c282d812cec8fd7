#include "net/lookup.h"

#include <asio/post.hpp>
#include <atomic>
#include <optional>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "base/fork_guard.h"
#include "base/memory_file.h"
#include "base/process.h"
#include "net/waker.h"

namespace seamgrid {
namespace {

using asio::ip::tcp;

struct Result {
  std::error_code error;
  Lookup::Endpoints found;
};

Result resolve_here(const Address& address) try {
  const ForkGuard guard(ForkGuard::Kind::kMayBlock);
  asio::io_context io;
  Result result;
  const std::string port = std::to_string(address.port);
  for (const auto& entry : tcp::resolver(io).resolve(address.host, port, tcp::resolver::flags()))
    result.found.push_back(entry.endpoint());
  return result;
} catch (const std::system_error& failure) {
  return {failure.code()};
}

Result resolve_in_new_process(const Address& address) try {
  const MemoryFile output("addresses", {});
  const int file = output.descriptor();
  reap_child(spawn({.program = "getent",
                    .arguments = {"ahosts", "--", address.host},
                    .descriptors = {file, file, file}}),
             0);
  std::istringstream words{std::string(text_of(read_file(fmt::format("/proc/self/fd/{}", file))))};
  Result result;
  for (std::string last, word; words >> word; last = word) {
    if (word == "STREAM") result.found.emplace_back(asio::ip::make_address(last), address.port);
  }
  if (result.found.empty()) result.error = asio::error::host_not_found;
  return result;
} catch (const std::runtime_error&) {
  return {asio::error::host_not_found_try_again};
}

/// What the thread shares with the waiter.
struct Search {
  void run(const Address& address) {
    result = ForkGuard::was_overrun() ? resolve_in_new_process(address) : resolve_here(address);
    finished = true;
    waker.wake();
  }

  Waker waker;
  Result result;  ///< The thread's, until `finished`.
  std::atomic<bool> finished = false;
};

}  // namespace

struct Lookup::Waiter {
  Done done;
  std::shared_ptr<Search> search;
  std::optional<Waker::Watch> watch;
};

Lookup::Lookup(asio::io_context& io, const Address& address, Done done)
    : waiter_(std::make_shared<Waiter>()) {
  waiter_->done = std::move(done);
  const auto finish = [weak = std::weak_ptr(waiter_)](const Result& result) {
    if (const auto waiter = weak.lock()) waiter->done(result.error, result.found);
  };
  std::error_code not_numeric;
  if (const auto numeric = asio::ip::make_address(address.host, not_numeric); !not_numeric) {
    asio::post(io, std::bind_front(finish, Result{.found = {{numeric, address.port}}}));
    return;
  }
  try {
    const auto search = waiter_->search = std::make_shared<Search>();
    std::thread([search, address] { search->run(address); }).detach();
    waiter_->watch.emplace(io, search->waker).wait([search, finish] {
      if (search->finished) finish(search->result);
    });
  } catch (const std::runtime_error&) {  // Out of descriptors or threads.
    asio::post(io,
               std::bind_front(finish, Result{make_error_code(std::errc::resource_unavailable_try_again)}));
  }
}

Lookup::~Lookup() = default;

}  // namespace seamgrid
