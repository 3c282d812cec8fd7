#include "protocol/node_link.h"

#include <gtest/gtest.h>

#include "net/delivery.h"
#include "protocol/frames.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// One link, whose node answers only when the test says so.
class SilentLink : public testing::Test, public Network {
 protected:
  struct Line final : Connection, KnowsDelivery {
    explicit Line(SilentLink& test) : test(test) {}

    void start(Handlers handlers) override { test.on_frame_ = std::move(handlers.on_frame); }
    void send(ByteView frame) override {
      test.pings_ += std::holds_alternative<wire::Ping>(wire::decode<wire::ToNode>(frame)) ? 1 : 0;
    }
    void send(FrameQueue& /*frames*/) override {}
    size_t queued_bytes() const override { return 0; }
    void when_written(std::function<void()> /*action*/) override {}
    const std::string& peer_name() const override { return name; }
    Delivery delivery() override { return test.delivery_; }

    SilentLink& test;
    std::string name;
  };

  std::shared_ptr<Connection> connect(const Address& /*address*/) override {
    ++dials_;
    return std::make_shared<Line>(*this);
  }

  void pass(Duration time, Delivery delivery) {
    delivery_ = delivery;
    for (const Time end = now_ + time; now_ < end;) link_.tick(now_ += 10ms);
  }

  void work_for_a_while() {
    now_ += 10s;
    on_frame_(wire::encode<wire::FromNode>(wire::Ping{.unasked = true}));
  }

  Time now_ = Time() + 1h;
  Delivery delivery_ = Delivery::kUnderWay;
  int dials_ = 0;
  int pings_ = 0;
  std::function<void(ByteView)> on_frame_;
  NodeLink link_{*this, {"node", 1}, {}, {.now = [this] { return now_; }}};
};

TEST_F(SilentLink, IsDialledAgainAsSoonAsItSticks) {
  work_for_a_while();
  pass(700ms, Delivery::kUnderWay);
  EXPECT_EQ(dials_, 1);
  EXPECT_EQ(pings_, 1);  // More would only add to a congested link.
  pass(20ms, Delivery::kStuck);
  EXPECT_EQ(dials_, 2);
}

TEST_F(SilentLink, IsDialledAgainIfOnlyItsOwnBytesGetThroughAfterAnOutage) {
  work_for_a_while();
  pass(800ms, Delivery::kDoneLate);
  EXPECT_EQ(dials_, 1);
  pass(200ms, Delivery::kDoneLate);
  EXPECT_EQ(dials_, 2);
}

TEST_F(SilentLink, ToABusyNodeIsKeptAndPingedAtALowRate) {
  work_for_a_while();
  pass(kHangUpAfter, Delivery::kDone);
  EXPECT_EQ(dials_, 1);
  EXPECT_EQ(pings_, 15);
  pass(300ms, Delivery::kDone);
  EXPECT_EQ(dials_, 2);
}

TEST_F(SilentLink, ThatAlwaysSticksIsSeldomDialled) {
  pass(60s, Delivery::kStuck);
  EXPECT_LE(dials_, 31);
}

TEST_F(SilentLink, SaysThatItWaitsForAName) {
  pass(kHangUpAfter + 100ms, Delivery::kAwaitsName);
  EXPECT_EQ(link_.trouble(), "the name server hasn't answered");
}

}  // namespace
}  // namespace seamgrid
