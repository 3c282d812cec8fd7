#include "net/lookup.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <asio/io_context.hpp>
#include <latch>
#include <map>
#include <mutex>
#include <semaphore>
#include <thread>

#include "base/process.h"
#include "net/connection.h"

static std::mutex resolver;
static std::latch has_locked(1);
static std::latch may_unlock(1);
static std::atomic<int> slow_searches = 0;
static std::counting_semaphore<> slow_answers(0);
static std::atomic<const char*> slow_address = nullptr;

/// This program's name service: "hangs" never answers, "unknown" fails, and "here" is the loopback. "locks"
/// keeps a lock that all need, until `may_unlock`. "slow" waits for one of `slow_answers`, and is then
/// `slow_address`, or fails.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  const std::string_view name = host == nullptr ? "" : host;
  while (name == "hangs") pause();
  if (name == "slow") {
    ++slow_searches;
    slow_answers.acquire();
    host = slow_address;
    if (host == nullptr) return EAI_AGAIN;
  }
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

TEST(Lookup, OnlyANamesFirstUseWaits) {
  asio::io_context io;
  const auto found = [&] {
    std::optional<std::string> address;
    const Lookup lookup(io, {"slow", 7}, [&](std::error_code error, const Lookup::Endpoints& endpoints) {
      address = error ? error.message() : endpoints.at(0).address().to_string();
    });
    io.restart();
    while (!address && io.run_one_for(std::chrono::seconds(20)) != 0) continue;
    return address.value_or("nothing");
  };
  const auto answer = [](const char* address) {
    slow_address = address;
    slow_answers.release();
  };
  const auto use_until_search = [&](int number) {
    for (; slow_searches < number; std::this_thread::sleep_for(std::chrono::milliseconds(20)))
      ASSERT_EQ(found(), "127.0.0.1");
    ASSERT_EQ(found(), "127.0.0.1");
  };

  for (int gives_up = 0; gives_up < 5; ++gives_up) const Lookup lookup(io, {"slow", 7}, [](auto...) {});
  answer("127.0.0.1");
  ASSERT_EQ(found(), "127.0.0.1");
  use_until_search(2);
  EXPECT_EQ(look_up({"slow", 7}, std::chrono::hours(1)).size(), 1);
  EXPECT_EQ(slow_searches, 2);

  answer(nullptr);
  use_until_search(3);
  answer("127.0.0.2");
  while (found() == "127.0.0.1") std::this_thread::yield();
  EXPECT_EQ(found(), "127.0.0.2");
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
