#include "net/delivery.h"

#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <thread>

#include "base/clock.h"
#include "net/lossy_socket.testing.h"

namespace seamgrid {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

/// The peer's program never reads, as if it were paused.
class Deliveries : public testing::Test {
 protected:
  void SetUp() override {
    connection_->start({.on_frame = [](ByteView) {}});
    while (delivery_of(*connection_) != Delivery::kDone) io_.run_one_for(10ms);
    peer_ = acceptor_.accept();
  }

  asio::io_context io_;
  tcp::acceptor acceptor_{io_, {asio::ip::address_v4::loopback(), 0}};
  tcp::socket peer_{io_};
  std::shared_ptr<Connection> connection_ =
      connect_to(io_, {"127.0.0.1", acceptor_.local_endpoint().port()}, nullptr);
};

TEST_F(Deliveries, StickWhenPacketsAreLost) {
  lose_packets(peer_.native_handle());
  connection_->send(Bytes(10));
  io_.poll();
  for (const Time end = Clock::now() + 60s;
       delivery_of(*connection_) == Delivery::kUnderWay && Clock::now() < end;)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(delivery_of(*connection_), Delivery::kStuck);
}

TEST_F(Deliveries, NeverStickForAPeerThatOnlyTakesNoMore) {
  connection_->send(Bytes(size_t{32} << 20));
  for (int look = 0; look < 60; ++look) {
    io_.run_for(20ms);
    ASSERT_NE(delivery_of(*connection_), Delivery::kStuck);
  }
}

}  // namespace
}  // namespace seamgrid
