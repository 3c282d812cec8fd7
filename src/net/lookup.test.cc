#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <asio/io_context.hpp>
#include <map>

#include "net/connection.h"

/// This program's name service: "hangs" never answers, "unknown" fails, and "here" is the loopback.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  const std::string_view name = host == nullptr ? "" : host;
  while (name == "hangs") pause();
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

}  // namespace
}  // namespace seamgrid
