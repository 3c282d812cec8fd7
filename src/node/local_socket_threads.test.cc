#include "node/local_socket_threads.h"

#include <gmock/gmock.h>

#include <asio/ssl/context.hpp>
#include <future>

#include "protocol/frames.h"
#include "system/loop_thread.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

TlsContext self_signed_tls() {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  auto tls = std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13);
  SSL_CTX_use_cert_and_key(tls->native_handle(), certificate.get(), key.get(), nullptr, 1);
  return tls;
}

/// The server echoes each letter's number. Its connection moves after the first.
struct MovedConnection : testing::TestWithParam<bool> {
  MovedConnection() {
    client->start({.on_frame = [this](ByteView frame) { EXPECT_EQ(unpack<NodeId>(frame), echoes++); },
                   .on_closed = [this](const std::string&) { client_closed = true; }});
    while (!has_moved && sent < 100) {
      send(0);
      run_until([&] { return echoes == sent; });
    }
    EXPECT_TRUE(has_moved);
  }

  void accept(std::shared_ptr<Connection> accepted) {
    server = std::move(accepted);
    server->start({.on_frame = [this](ByteView frame) {
      echo(wire::decode<wire::ToNode>(frame));
      dynamic_cast<MovableConnection&>(*server).leave(std::bind_front(&MovedConnection::adopt, this));
    }});
  }
  void adopt(MovableConnection::Reopen reopen) {
    has_moved = true;
    server = threads.adopt(std::move(reopen), "peer",
                           {.on_arrivals =
                                [this](std::span<Arrival> arrivals) {
                                  ASSERT_TRUE(server);
                                  for (const Arrival& arrival : arrivals) echo(arrival.message);
                                  if (drops) server.reset();
                                },
                            .on_closed = [this](const std::string& reason) { server_closed = reason; }});
  }
  void echo(const wire::ToNode& message) {
    EXPECT_EQ(std::get<wire::JobMail>(message).from, received);
    server->send(pack(received++));
  }
  void send(size_t bytes) {
    client->send(wire::encode<wire::ToNode>(wire::JobMail{.body = Blob(Bytes(bytes)), .from = sent++}));
  }
  void run_until(const std::function<bool()>& done) {
    const Time deadline = Clock::now() + 20s;
    const std::unique_ptr<Timer> timer = loop.make_timer(
        [&] { done() || loop.now() > deadline ? loop.stop() : timer->set(loop.now() + 1ms); });
    timer->set(loop.now());
    loop.run();
    ASSERT_TRUE(done());
  }

  const TlsContext tls = GetParam() ? self_signed_tls() : nullptr;
  AsioLoop loop;
  LocalSocketThreads threads{loop, 2, nullptr};
  std::shared_ptr<Connection> server;
  Listener listener{loop.io(), {"127.0.0.1", 0}, tls, std::bind_front(&MovedConnection::accept, this)};
  std::shared_ptr<Connection> client = connect_to(loop.io(), {"127.0.0.1", listener.port()}, tls);
  NodeId sent = 0;
  NodeId received = 0;
  NodeId echoes = 0;
  std::string server_closed;
  bool client_closed = false;
  bool has_moved = false;
  bool drops = false;
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, MovedConnection, testing::Bool());

TEST_P(MovedConnection, KeepsMessagesInOrderBothWaysPastItsBound) {
  for (size_t index = 0; index < 3000; index++)
    send(index % 500 == 7 ? 3 * SocketThreads::Policy::kMostUnhandledBytes : index);
  run_until([&] { return echoes == sent && server->queued_bytes() == 0; });
  EXPECT_GT(server->received_bytes(), 18 * SocketThreads::Policy::kMostUnhandledBytes);
}

TEST_P(MovedConnection, ReadsOnlySoFarAheadOfTheLoop) {
  LoopThread sender(loop, "sender");
  std::shared_ptr<Connection> flood;
  has_moved = false;
  sender.send([&] {
    flood = connect_to(sender.loop().io(), {"127.0.0.1", listener.port()}, tls);
    const auto send_more = [&](int count) {
      for (; count != 0 && sent < 3000; count--)
        flood->send(wire::encode<wire::ToNode>(wire::JobMail{.body = Blob(Bytes(10'000)), .from = sent++}));
    };
    flood->start({.on_frame = [=](ByteView) { send_more(3000); }});
    send_more(1);
  });
  run_until([&] { return has_moved; });
  std::this_thread::sleep_for(100ms);  // The loop stands still.
  EXPECT_LT(server->received_bytes(),
            size_t{10'100} * received + 3 * SocketThreads::Policy::kMostUnhandledBytes);
  run_until([&] { return received == 3000; });
  std::promise<void> dropped;
  sender.loop().post([&] { flood.reset(), dropped.set_value(); });
  dropped.get_future().wait();
}

TEST_P(MovedConnection, SaysInOrderWhenFramesAreWritten) {
  std::vector<int> order;
  client->skip_frames_over(100);
  for (const int number : {1, 2}) {
    server->send(Bytes(5'000'000));
    server->when_written([&, number] { order.push_back(number); });
  }
  EXPECT_GT(server->queued_bytes(), 10'000'000);
  run_until([&] { return order.size() == 2; });
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
  EXPECT_EQ(server->queued_bytes(), 0);
}

TEST_P(MovedConnection, AMalformedMessageClosesItAfterTheEarlierOnes) {
  send(10);
  client->send(bytes_of("bad"));
  run_until([&] { return client_closed && !server_closed.empty(); });
  EXPECT_THAT(server_closed, testing::HasSubstr("malformed"));
  EXPECT_EQ(received, sent);
}

TEST_P(MovedConnection, DroppingItInAHandlerEndsAllCalls) {
  drops = true;
  for (int index = 0; index < 500; index++) send(10'000);
  run_until([&] { return client_closed; });
  EXPECT_EQ(server_closed, "");
}

}  // namespace
}  // namespace seamgrid
