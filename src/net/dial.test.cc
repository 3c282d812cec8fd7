#include "net/dial.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <optional>

#include "net/lossy_socket.testing.h"

namespace seamgrid {
namespace {

using asio::ip::tcp;

class Dialling : public testing::Test {
 protected:
  tcp::acceptor listen() { return {io_, {asio::ip::address_v4::loopback(), 0}}; }

  void dial(const Lookup::Endpoints& endpoints, const std::string& host = "127.0.0.1") {
    dial_.emplace(io_, host, endpoints, [this](std::error_code error, tcp::socket socket) {
      error_ = error;
      if (!error) reached_ = socket.remote_endpoint();
    });
  }

  void run_until(const std::function<bool()>& holds) {
    while (!holds()) ASSERT_EQ(io_.run_one_for(std::chrono::seconds(60)), 1);
  }
  void finish() {
    run_until([&] { return error_.has_value(); });
  }

  /// The local ports of this process's attempts that are under way.
  static std::vector<uint16_t> attempts() {
    std::vector<uint16_t> ports;
    for (int socket = 0; socket < 1024; ++socket) {
      tcp_info info{};
      socklen_t size = sizeof info;
      if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_state != TCP_SYN_SENT)
        continue;
      tcp::endpoint own;
      size = own.capacity();
      getsockname(socket, own.data(), &size);
      ports.push_back(own.port());
    }
    return ports;
  }

  asio::io_context io_;
  std::optional<Dial> dial_;
  std::optional<std::error_code> error_;
  tcp::endpoint reached_;
};

TEST_F(Dialling, PassesOverSilentAndRefusingAddresses) {
  tcp::acceptor silent = listen();
  lose_packets(silent.native_handle());
  const tcp::acceptor working = listen();
  dial({silent.local_endpoint(), listen().local_endpoint(), working.local_endpoint()});
  finish();
  EXPECT_EQ(reached_, working.local_endpoint());
  EXPECT_TRUE(attempts().empty());
}

TEST_F(Dialling, FailsOnceAllHaveRefused) {
  dial({listen().local_endpoint(), listen().local_endpoint()});
  finish();
  EXPECT_EQ(error_, std::error_code(asio::error::connection_refused));
}

TEST_F(Dialling, FindsANodeThatReturnsBesideASilentAddress) {
  tcp::acceptor silent = listen();
  lose_packets(silent.native_handle());
  tcp::acceptor returning(io_, tcp::v4());
  returning.bind({asio::ip::address_v4::loopback(), 0});
  dial({returning.local_endpoint(), silent.local_endpoint()});
  run_until([] { return !attempts().empty(); });
  returning.listen();
  finish();
  EXPECT_EQ(reached_, returning.local_endpoint());
}

TEST_F(Dialling, FollowsAHostThatHasMoved) {
  tcp::acceptor before = listen();
  lose_packets(before.native_handle());
  const tcp::acceptor now(io_, {asio::ip::make_address("127.0.0.2"), before.local_endpoint().port()});
  dial({before.local_endpoint()}, "127.0.0.2");
  for (int step = 0; step < 20 && !error_; ++step) io_.run_one();
  EXPECT_EQ(reached_, now.local_endpoint());
}

TEST_F(Dialling, NeedsNoRetryOfTcpsOnceTheLinkHeals) {
  tcp::acceptor node = listen();
  lose_packets(node.native_handle());
  dial({node.local_endpoint()});
  lose_packets(node.native_handle(), attempts().at(0));
  finish();
  EXPECT_EQ(reached_, node.local_endpoint());
}

TEST_F(Dialling, KeepsItsFirstAttemptAndOneMore) {
  tcp::acceptor node = listen();
  lose_packets(node.native_handle());
  dial({node.local_endpoint()});
  const uint16_t first = attempts().at(0);
  for (int step = 0; step < 8; ++step) {
    io_.run_one();
    EXPECT_LE(attempts().size(), 2);
    EXPECT_EQ(std::ranges::count(attempts(), first), 1);
  }
  dial_.reset();
  EXPECT_TRUE(attempts().empty());
}

}  // namespace
}  // namespace seamgrid
