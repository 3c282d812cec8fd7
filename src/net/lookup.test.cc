#include "net/lookup.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <asio/io_context.hpp>
#include <latch>
#include <map>
#include <mutex>

#include "base/process.h"
#include "net/connection.h"

static std::mutex resolver;
static std::latch has_locked(1);
static std::latch may_unlock(1);

/// This program's name service: "hangs" never answers, "unknown" fails, and "here" is the loopback. "locks"
/// keeps a lock that all need, until `may_unlock`.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  const std::string_view name = host == nullptr ? "" : host;
  while (name == "hangs") pause();
  const std::lock_guard lock(resolver);
  if (name == "locks") {
    has_locked.count_down();
    may_unlock.wait();
    return EAI_NONAME;
  }
  if (name == "unknown") return EAI_NONAME;
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return real(name == "here" ? "127.0.0.1" : host, port, hints, found);
}

namespace seamgrid {
namespace {

TEST(Lookup, ANameThatHangsHoldsUpNoOtherNorTheEnd) {
  asio::io_context io;
  bool accepted = false;
  const Listener listener(io, {"127.0.0.1", 0}, nullptr, [&](const auto&) { accepted = true; });
  std::map<std::string, std::string> closed;
  std::vector<std::shared_ptr<Connection>> connections;
  for (const char* host : {"hangs", "unknown", "here"}) {
    connections.push_back(connect_to(io, {host, listener.port()}, nullptr));
    connections.back()->start({.on_frame = [](ByteView) {},
                               .on_closed = [&, host](const std::string& why) { closed[host] = why; }});
  }
  while (!accepted || !closed.contains("unknown")) ASSERT_EQ(io.run_one_for(std::chrono::seconds(20)), 1);
  EXPECT_FALSE(closed.contains("hangs"));
}

#ifndef __SANITIZE_THREAD__  // It lets no child of several threads start one.
TEST(Lookup, AChildNeedsNoLockOfItsParentsSlowLookup) {
  asio::io_context parents;
  const Lookup slow(parents, {"locks", 1}, [](auto...) {});
  has_locked.wait();
  const pid_t child = fork();
  if (child == 0) {
    asio::io_context io;
    const Lookup lookup(io, {"localhost", 7}, [](std::error_code error, const Lookup::Endpoints& found) {
      _exit(!error && found.at(0).address().is_loopback() && found.at(0).port() == 7 ? 0 : 1);
    });
    io.run_for(std::chrono::seconds(20));
    _exit(2);
  }
  may_unlock.count_down();
  EXPECT_EQ(reap_child(child, 0).value().status, 0);
}
#endif

}  // namespace
}  // namespace seamgrid
