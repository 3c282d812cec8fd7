#include <gmock/gmock.h>

#include "base/error.h"
#include "base/hash.h"
#include "client/live_cluster.testing.h"
#include "control/administration.h"
#include "control/certificates.h"
#include "protocol/ask_once.testing.h"
#include "protocol/frames.h"
#include "protocol/node_link.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Outcome = wire::Response::Outcome;

/// A cluster with credentials, in which ada has a stream and bob has none.
struct Access : testing::Test {
  static void add_credentials(ClusterFile& cluster, const Path& directory) {
    cluster.credentials = directory / "credentials";
    make_credentials(cluster);
  }

  Path add_user(const std::string& name) const {
    const User user{.name = name, .key_id = "key"};
    administration.change(AddUser{user.name, user.key_id});
    std::filesystem::create_directory(bundles.path() / name);
    const ClusterFile& file = administration.cluster();
    return write_user_bundle(file, issue_user_certificate(file, user), bundles.path() / name);
  }

  wire::Response bob_asks(const wire::Request::Body& request) const {
    wire::Response response;
    eventually([&] {
      response = ask_once(bob.node(0).address(), client_tls(bob), {bob.name, 0}, request, kAges, kAges);
      return response.outcome != Outcome::kUnavailable;
    });
    return response;
  }

  /// Why node 0 rejects bob, when he sends it these frames.
  std::string rejection_of_frames(const std::vector<Bytes>& frames) const {
    bob_asks(wire::HasModel{id});  // The node now knows bob and the stream.
    asio::io_context io;
    std::string reason;
    const auto connection = connect_to(io, bob.node(0).address(), client_tls(bob));
    connection->start({.on_frame = [&](ByteView frame) {
      const auto message = wire::decode<wire::FromNode>(frame);
      if (const auto* rejected = std::get_if<wire::Rejected>(&message)) reason = rejected->reason;
    }});
    for (const Bytes& frame : frames) connection->send(frame);
    run_until(io, [&] { return !reason.empty(); });
    return reason;
  }
  std::string rejection_of(const wire::ToNode& message) const {
    return rejection_of_frames({pack(wire::ToNode(wire::Hello{bob.name, 0}.as_sent())), pack(message)});
  }

  void expect_ada_unharmed() {
    append(*producer, stream);
    EXPECT_EQ(read_and_check(*ada.open_consumer({"", "mine"}), stream), stream.end());
  }

  const LiveCluster cluster{add_credentials};
  const Administration administration{cluster.file()};
  const TemporaryDirectory bundles;
  Client ada{add_user("ada")};
  const Path bob_file = add_user("bob");
  const ClusterFile bob = read_cluster_file(bob_file);
  const TestStream stream = mixed_stream(1);
  const std::unique_ptr<Producer> producer = ada.open_producer({"", "mine"}, stream.model(), {});
  const StreamId id = administration.change(NoChange{}).streams.begin()->first;
};

TEST_F(Access, OnlyTheOwnerAndTheAdministratorTouchAStream) {
  Client client(bob_file);
  const auto forbidden = ThrowsMessage<Error>(HasSubstr("only an administrator"));
  EXPECT_THAT([&] { client.open_producer({"ada", "mine"}, stream.model(), {}); }, forbidden);
  EXPECT_THAT([&] { client.open_consumer({"ada", "mine"}); }, forbidden);
  EXPECT_THAT([&] { client.delete_stream({"ada", "mine"}); }, forbidden);
  EXPECT_EQ(bob_asks(wire::Delete{id}).outcome, Outcome::kRefused);
  EXPECT_EQ(bob_asks(wire::GetModel{id}).outcome, Outcome::kRefused);
  for (const wire::ToNode& message :
       std::vector<wire::ToNode>{roundlog::Request{id, id, roundlog::Prepare{{.generation = 99}}},
                                 wire::Relay{1, {id, id, roundlog::Prepare{{.generation = 99}}}},
                                 wire::Subscribe{id, 1}, wire::Locate{id}, wire::Reading{{{id}}}}) {
    EXPECT_THAT(rejection_of(message), HasSubstr("isn't one of user \"bob\"")) << message.index();
  }
  expect_ada_unharmed();
  EXPECT_EQ(read_and_check(*Client(cluster.file()).open_consumer({"ada", "mine"}), stream), stream.end());
}

TEST_F(Access, AUserCannotPassAsANodeOrSendNonsense) {
  EXPECT_THAT(rejection_of(roundlog::PeerMessage(roundlog::Fetch{id})), HasSubstr("only a node"));
  EXPECT_THAT(rejection_of_frames({pack(wire::ToNode(wire::Hello{bob.name, 0, 1}.as_sent()))}),
              HasSubstr("only a node"));
  EXPECT_THAT(rejection_of_frames(
                  {pack(wire::ToNode(wire::Hello{.cluster = bob.name, .borrows_units = true}.as_sent()))}),
              HasSubstr("only a node"));
  for (const std::optional<NodeId> from : {std::optional<NodeId>(), std::optional<NodeId>(0)}) {
    const wire::Hello hello{.cluster = bob.name, .from = from, .is_generator = true};
    EXPECT_THAT(rejection_of_frames({pack(wire::ToNode(hello.as_sent()))}), HasSubstr("only a node"));
  }
  EXPECT_THAT(rejection_of(wire::JobMail{}), HasSubstr("only a generator"));
  EXPECT_THAT(rejection_of_frames({pack(wire::ToNode(wire::Hello{"another", 0}.as_sent()))}),
              HasSubstr("cluster file"));
  EXPECT_THAT(rejection_of_frames({pack(wire::ToNode(wire::Locate{id}))}), HasSubstr("Hello"));
  EXPECT_THAT(rejection_of_frames({Bytes{0xC1, 2, 3}}), HasSubstr("malformed"));
  const Blob junk(Bytes(1000, 7));
  EXPECT_EQ(bob_asks(wire::PutModel{content_id(junk.view()), junk}).outcome, Outcome::kRefused);
  EXPECT_EQ(bob_asks(wire::PutModel{"../../escape", junk}).outcome, Outcome::kRefused);
  expect_ada_unharmed();
}

TEST_F(Access, ANodeSpeaksOnlyUnderItsOwnNumber) {
  const ClusterFile& file = administration.cluster();
  const auto ask_as = [&](NodeId claimed) {
    return ask_once(file.node(0).address(), node_tls(file, 1), {file.name, 0, claimed}, wire::GetCpuTime{},
                    kAges, kAges);
  };
  EXPECT_EQ(ask_as(1).outcome, Outcome::kDone);
  EXPECT_THAT(ask_as(2).reason, HasSubstr("isn't that of node 2"));
}

TEST_F(Access, MegabytesPassThroughTlsUnchanged) {
  Bytes bytes(3'000'001);
  for (size_t i = 0; i < bytes.size(); i++) bytes[i] = i % 251;
  const Blob junk(bytes);
  const std::string id_of_junk = content_id(junk.view());
  const wire::Response response = bob_asks(wire::PutModel{id_of_junk, junk});
  EXPECT_EQ(response.outcome, Outcome::kRefused);
  EXPECT_THAT(response.reason, testing::Not(HasSubstr("don't match")));
  bytes[2'000'000]++;
  EXPECT_THAT(bob_asks(wire::PutModel{id_of_junk, Blob(bytes)}).reason, HasSubstr("don't match"));
}

TEST_F(Access, EachEndRefusesACertificateOfAnotherCluster) {
  ClusterFile other = bob;
  add_credentials(other, bundles.path());
  const CredentialFiles foreign{other.credentials};
  const auto reason_with = [&] {
    return ask_once(bob.node(0).address(), client_tls(other), {bob.name, 0}, wire::GetCpuTime{}, kAges, kAges)
        .reason;
  };
  EXPECT_THAT(reason_with(), HasSubstr("certificate verify failed"));
  std::filesystem::copy_file(CredentialFiles{bob.credentials}.nodes_authority(), foreign.nodes_authority(),
                             std::filesystem::copy_options::overwrite_existing);
  EXPECT_THAT(reason_with(), testing::ContainsRegex("alert|reset|Broken pipe"));
  EXPECT_THAT(
      [&] {
        Client(other, {}).open_consumer({"", "mine"});
      },
      ThrowsMessage<Error>(HasSubstr("rejects this client")));
  expect_ada_unharmed();
}

TEST_F(Access, ARevokedUserIsShutOutOfOpenStreamsToo) {
  administration.change(RevokeUser{"ada"});
  EXPECT_THAT(eventual_error([&] { producer->next(); }), HasSubstr("revoked"));
  EXPECT_THAT([&] { ada.open_consumer({"", "mine"}); }, ThrowsMessage<Error>(HasSubstr("revoked")));
}

}  // namespace
}  // namespace seamgrid
