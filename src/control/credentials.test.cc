#include <gmock/gmock.h>

#include <asio/ssl.hpp>

#include "control/certificate_facts.h"
#include "control/certificates.h"
#include "control/etcd/gateway.h"
#include "control/http_server.h"
#include "control/surveyor.h"
#include "control/test_cluster.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Credentials : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.file.credentials = cluster_.directory.path() / "credentials";
    make_credentials(cluster_.file);
    const std::string certificate = issue_user_certificate(cluster_.file, {.name = "ada", .key_id = "first"});
    ada_ =
        read_cluster_file(write_user_bundle(cluster_.file, certificate, cluster_.directory.path() / "ada"));
  }

  void start() {
    cluster_.start_all();
    ASSERT_TRUE(cluster_.wait_until_running_nodes_are_healthy());
    cluster_.change(AddUser{"ada", "first"});
    cluster_.catalog(0);
  }

  Catalog as_ada(const CatalogChange& change) const {
    return ControlClient(ada_, client_identity(ada_)).ask<Catalog>(ada_.node(0), change, 60s);
  }

  ControlTestCluster cluster_{3};
  ClusterFile ada_;
};

TEST_F(Credentials, GetNoAuthorityInAClientsFolder) {
  EXPECT_THAT([&] { make_credentials(ada_); }, ThrowsMessage<Error>(HasSubstr("was first run")));
  EXPECT_THROW(issue_user_certificate(ada_, {.name = "ada", .key_id = "second"}), Error);
}

TEST_F(Credentials, AreMadeOnceAndKeptPrivate) {
  EXPECT_THAT(make_credentials(cluster_.file), testing::IsEmpty());
  const CredentialFiles files{cluster_.file.credentials};
  for (const Path& secret : {files.nodes_signer(), files.users_signer(), files.node(0), files.client()}) {
    EXPECT_EQ(std::filesystem::status(secret).permissions(), std::filesystem::perms(0600));
  }
  EXPECT_THAT([&] { issue_user_certificate(ada_, {.name = "eve"}); },
              ThrowsMessage<Error>(HasSubstr("is missing")));
}

TEST_F(Credentials, OnlyNodesOpenEtcd) {
  start();
  const auto list_as = [&](const TlsIdentity& tls) {
    return EtcdGateway(tls).list(ada_.node(0), {.prefix = "0", .timeout = 30s});
  };
  const auto peer_port_as = [&](const TlsIdentity& tls) {
    return HttpClient({ada_.node(0).host, ada_.node(0).etcd_peer_port}, tls)
        .post("/version", "", "text/plain", 30s);
  };
  EXPECT_GT(list_as(node_identity(cluster_.file, 1)).revision, 1);
  EXPECT_NO_THROW(peer_port_as(node_identity(cluster_.file, 1)));
  for (const TlsIdentity& other : {client_identity(ada_), client_identity(cluster_.file), TlsIdentity{}}) {
    EXPECT_THROW(list_as(other), Unavailable);
    EXPECT_THROW(peer_port_as(other), Unavailable);
  }
}

TEST_F(Credentials, AUserCannotPassAsANode) {
  TlsIdentity impostor = node_identity(cluster_.file, 0);
  impostor.certificate_and_key = client_identity(ada_).certificate_and_key;
  const auto tls = std::make_shared<asio::ssl::context>(asio::ssl::context::tls);
  impostor.configure(*tls->native_handle());
  const HttpServer server(ada_.node(0).address(), {.tls = tls},
                          [](const HttpRequest&) { return HttpReply{200}; });
  for (const TlsIdentity& caller : {node_identity(cluster_.file, 1), client_identity(cluster_.file)}) {
    EXPECT_THROW(HttpClient(ada_.node(0).address(), caller).post("/", "", "text/plain", 30s), Unavailable);
  }
  const User sly{.name = "node:0", .key_id = "key"};
  const Catalog catalog{.members = ada_.members(), .users = {{sly.name, sly}}};
  EXPECT_EQ(identify_caller(catalog, user_common_name(sly)).role, Caller::Role::kUser);
}

TEST_F(Credentials, SurveysShareAHandshakeUntilACertificateIsRefused) {
  const Member& node = cluster_.file.node(0);
  const TlsContext tls = node_tls(cluster_.file, 0);
  const HttpServer server(
      {node.host, node.control_port},
      {.tls = tls,
       .most_connections = 1,
       .knows = [](const std::string&) { return true; },
       .longest_body = [](const std::string&) { return 1000; }},
      [](const HttpRequest&) {
        return HttpReply{200, std::string(text_of(pack(EtcdReport{.program = kProgramVersion})))};
      });
  const TlsIdentity caller = node_identity(cluster_.file, 1);
  const ControlClient client(cluster_.file, caller);
  Surveyor surveyor(client, 30s);
  const auto answers = [&] { return surveyor.survey({{0, node}}).contains(0); };
  for (int survey = 0; survey < 5; survey++) EXPECT_TRUE(answers());
  EXPECT_EQ(SSL_CTX_sess_accept(tls->native_handle()), 1);

  ControlClient::Link other(client, node);  // Each takes the other's place.
  other.ask<EtcdReport>(EtcdReportRequest{}, 5s);
  EXPECT_TRUE(answers());
  other.ask<EtcdReport>(EtcdReportRequest{}, 5s);
  refuse_certificates({read_certificate(caller.certificate_and_key).serial()});
  EXPECT_THROW(other.ask<EtcdReport>(EtcdReportRequest{}, 30s), Unavailable);
  EXPECT_FALSE(answers());
  refuse_certificates({});
  EXPECT_TRUE(answers());
}

TEST_F(Credentials, AUserTouchesOnlyTheirOwnUntilRevoked) {
  start();
  const StreamId own = cluster_.create(0, "night", "ada").stream.value().id;
  const StreamId other = cluster_.create(0, "night", "grace").stream.value().id;
  EXPECT_THAT(as_ada(NoChange{}).streams, testing::ElementsAre(testing::Key(own)));
  EXPECT_THAT([&] { as_ada(LimitUser{.name = "ada", .streams = 9999}); },
              ThrowsMessage<Error>(HasSubstr("only the administrator")));
  as_ada(DeleteStreams{{{own, 0}, {other, 0}}});
  EXPECT_THAT(cluster_.catalog(0).streams, testing::ElementsAre(testing::Key(other)));

  for (const CatalogChange& end :
       {CatalogChange(RevokeUser{"ada"}), CatalogChange(AddUser{"ada", "second"})}) {
    cluster_.change(end);
    cluster_.catalog(0);
    EXPECT_THAT([&] { as_ada(NoChange{}); }, ThrowsMessage<Error>(HasSubstr("unknown or revoked")));
  }
}

TEST_F(Credentials, ACallerWhomAnOldCopyAdmittedChangesNothing) {
  start();
  const StreamId own = cluster_.create(0, "night", "ada").stream.value().id;
  const Caller ada =
      identify_caller(cluster_.catalog(0), user_common_name({.name = "ada", .key_id = "first"}));
  cluster_.change(RevokeUser{"ada"});
  const auto expect_refused = [&](const std::function<void(ControlPlane&, ControlPlane::Done)>& request) {
    CatalogResult result;
    do {
      result = cluster_.call(0, request);
    } while (result.outcome == CatalogResult::Outcome::kUnavailable);
    EXPECT_THAT(result.reason, HasSubstr("unknown or revoked"));
  };
  expect_refused([&](ControlPlane& plane, auto done) { plane.delete_stream(own, done, 0, ada); });
  expect_refused([&](ControlPlane& plane, auto done) {
    plane.create_stream({.user = "ada", .name = "day", .model_id = "model"}, done, kAnyRevision, {}, ada);
  });
  EXPECT_THAT(cluster_.catalog(0).streams, testing::ElementsAre(testing::Key(own)));
}

}  // namespace
}  // namespace seamgrid
