#include "node/model_search.h"

#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <set>
#include <thread>

#include "protocol/frames.h"
#include "system/asio_loop.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// A node that has one model, of two pieces.
class FakeHolder {
 public:
  enum class Habit : uint8_t {
    kStopsAfterOnePiece,
    kIgnoresOneRequest,
    kAnswersAfterManyPings,  ///< So its model comes later than a silent node is given up.
  };

  FakeHolder(NodeId id, Habit habit) : id_(id), habit_(habit), thread_([this] { io_.run(); }) {}
  ~FakeHolder() { io_.stop(); }

  ModelSearch::Holder holder() const { return {{"127.0.0.1", listener_.port()}, {"cluster", id_}}; }

  std::atomic<int> requests = 0;
  std::atomic<int> pings = 0;

 private:
  static constexpr int kManyPings = 22;

  void on_frame(Connection& connection, ByteView frame) {
    const auto send = [&](const auto& message) { connection.send(wire::encode<wire::FromNode>(message)); };
    const auto message = wire::decode<wire::ToNode>(frame);
    if (std::holds_alternative<wire::Request>(message)) {
      requests++;
      send(wire::Response{.model = Blob(Bytes{1}), .to_come = 1});
      if (habit_ == Habit::kIgnoresOneRequest && requests > 1) send(wire::Response{.model = Blob(Bytes{2})});
    }
    if (!std::holds_alternative<wire::Ping>(message)) return;
    const bool answers = ++pings % kManyPings == 0;
    if (habit_ != Habit::kAnswersAfterManyPings) return;
    answers ? send(wire::Response{.model = Blob(Bytes{2})}) : send(wire::Ping{});
  }

  void accept(std::shared_ptr<Connection> accepted) {
    Connection& connection = *connections_.emplace_back(std::move(accepted));
    connection.start({.on_frame = [this, &connection](ByteView frame) { on_frame(connection, frame); },
                      .on_closed = [](const std::string&) {}});
  }

  NodeId id_;
  Habit habit_;
  asio::io_context io_;
  std::vector<std::shared_ptr<Connection>> connections_;
  Listener listener_{io_, {"127.0.0.1", 0}, nullptr, std::bind_front(&FakeHolder::accept, this)};
  std::jthread thread_;
};

struct Searcher {
  explicit Searcher(Duration timeout)
      : search(loop, network, timeout, [this](NodeId node) { return lively.contains(node); }) {}

  std::optional<Blob> fetch(const std::vector<ModelSearch::Holder>& holders) {
    std::optional<Blob> result;
    search.fetch({1}, holders, [&](std::optional<Blob> model) {
      result = std::move(model);
      loop.post([&] { loop.stop(); });
    });
    loop.run();
    return result;
  }

  AsioLoop loop;
  TcpNetwork network{loop.io(), nullptr};
  std::set<NodeId> lively;
  ModelSearch search;
};

TEST(ModelSearch, LeavesANodeThatStopsInMidAnswerAndSkipsOneThatIsNotLively) {
  FakeHolder stopping(0, FakeHolder::Habit::kStopsAfterOnePiece);
  FakeHolder slow(1, FakeHolder::Habit::kAnswersAfterManyPings);
  Searcher search(2s);
  search.lively = {0, 1};
  const auto fetches = [&] {
    const Blob model = search.fetch({stopping.holder(), slow.holder()}).value_or(Blob());
    return std::ranges::equal(model.view(), Bytes{1, 2});
  };
  ASSERT_TRUE(fetches());
  EXPECT_EQ(stopping.requests, 1);
  EXPECT_LT(stopping.pings, 100) << "it waited for the whole transfer's timeout";
  search.lively = {1};
  ASSERT_TRUE(fetches());
  EXPECT_EQ(stopping.requests, 1);
  EXPECT_EQ(slow.requests, 2);
}

TEST(ModelSearch, AsksALivelyNodeAgainIfItWasSilent) {
  FakeHolder poor(0, FakeHolder::Habit::kIgnoresOneRequest);
  Searcher search(kBriefTimeout);
  search.lively = {0};
  EXPECT_TRUE(search.fetch({poor.holder()}));
  EXPECT_EQ(poor.requests, 2);
}

}  // namespace
}  // namespace seamgrid
