#include "control/cluster_file.h"

#include <gmock/gmock.h>

#include <asio/ip/tcp.hpp>

#include "base/error.h"

namespace seamgrid {
namespace {

class ClusterFiles : public testing::Test {
 protected:
  ClusterFile read(const std::string& text) const {
    replace_file(path_, bytes_of(text));
    return read_cluster_file(path_);
  }
  void expect_error(const std::string& text, const std::string& message) const {
    EXPECT_THAT([&] { read(text); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("cluster.toml:" + message)));
  }

  const TemporaryDirectory directory_;
  const Path path_ = directory_.path() / "cluster.toml";
  const std::string head_ = "version = 1\nname = 'lab'\n";
  const std::string node_ = "[[nodes]]\nid = 0\naddress = '127.0.0.1:7400'\n";
};

TEST_F(ClusterFiles, ReadWhatWasWritten) {
  ClusterFile cluster{.name = "a \"lab\"\nπ",
                      .nodes = {member_at(1, {"::1", 7400}), member_at(2, {"b.example", 7400}),
                                member_at(7, {"192.0.2.1", 7400})},
                      .replicas = 3,
                      .resumes_with_all = true,
                      .jobs_are_thin = true,
                      .credentials = directory_.path() / "keys"};
  cluster.nodes[1].page_port = 80;
  cluster.nodes[1].rack = "r3";
  cluster.limits.user.bounds.unread_bytes = uint64_t{9} << 30;
  write_cluster_file(path_, cluster);
  EXPECT_EQ(read_cluster_file(path_), cluster);
}

TEST_F(ClusterFiles, KeepTheWayToTheCredentialsWhenTheNodesChange) {
  for (const std::string& way : {(directory_.path() / "keys").string(), std::string("../keys")}) {
    ClusterFile cluster = read(head_ + "credentials = '" + way + "'\n" + node_);
    cluster.nodes.push_back(member_at(1, {"b.example", 7400}));
    replace_nodes_in_cluster_file(path_, cluster.nodes);
    EXPECT_EQ(read_cluster_file(path_), cluster);
    EXPECT_THAT(std::string(text_of(read_file(path_))), testing::HasSubstr('"' + way + '"'));
  }
}

TEST_F(ClusterFiles, NameWhomARestartAwaitsOnlyIfThatIsAll) {
  write_cluster_file(path_, read(head_ + "resume = 'majority'\n" + node_));
  EXPECT_THAT(std::string(text_of(read_file(path_))), testing::Not(testing::HasSubstr("resume")));
  expect_error(head_ + "resume = 'most'\n" + node_, "3");
}

TEST_F(ClusterFiles, NameJobsCopiesOnlyIfThoseAreAMajority) {
  write_cluster_file(path_, read(head_ + "job_copies = 'all'\n" + node_));
  EXPECT_THAT(std::string(text_of(read_file(path_))), testing::Not(testing::HasSubstr("job_copies")));
  expect_error(head_ + "job_copies = 'most'\n" + node_, "3");
}

TEST_F(ClusterFiles, AreChangedThroughALink) {
  ClusterFile cluster = read(head_ + node_);
  const Path link = directory_.path() / "link.toml";
  std::filesystem::create_symlink(path_.filename(), link);
  cluster.nodes.push_back(member_at(1, {"127.0.0.1", 7410}));
  replace_nodes_in_cluster_file(link, cluster.nodes);
  EXPECT_TRUE(std::filesystem::is_symlink(link));
  EXPECT_EQ(read_cluster_file(path_), cluster);
}

TEST_F(ClusterFiles, TakeAByteOrderMarkCrlfAndAnyCase) {
  EXPECT_EQ(
      read(
          "\xEF\xBB\xBFVersion = 1\r\nNAME = 'lab'\r\n[[Nodes]]\r\nID = 0\r\nAddress = '127.0.0.1:7400'\r\n"),
      read(head_ + node_));
}

TEST_F(ClusterFiles, NameTheLineAndTheCause) {
  expect_error("version = 2\nnovelty = 1\n", "1: `version` is 2, but this program reads version 1");
  expect_error(head_ + "replcas = 3\n" + node_, "3: `replcas` is not a known key");
  expect_error(head_ + "replicas = 3\n" + node_, "3: `replicas` is 3, but there are only 1 nodes");
  expect_error(head_ + "replicas = 'all'\n" + node_, "3: `replicas` must be a whole number");
  expect_error(head_ + "[limits]\nseal_after_s = nan\n" + node_, "4: `seal_after_s` is nan");
  expect_error(head_ + node_ + node_, "7: `id` is another node's too");
  expect_error(head_ + node_ + "[[nodes]]\nid = 1\naddress = '127.0.0.1:7403'\n",
               "6: `nodes` uses port 7403");
  expect_error(head_ + "[[nodes]]\nid = 0\n", "3: `address` is missing");
  expect_error(head_ + "[[nodes]]\nid = 0\naddress = 'nowhere'\n", "5: `address` is wrong");
  expect_error(head_ + "[[nodes\n", "3: ");
}

TEST_F(ClusterFiles, PutAMachineInOneRackThatHasAName) {
  expect_error(head_ + node_ + "rack = ''\n", "6: `rack` is");
  expect_error(head_ + node_ + "rack = 3\n", "6: `rack` must be");
  expect_error(head_ + node_ + "rack = 'r3 '\n", "6: `rack` is wrong: a rack's name must be");
  const std::string two = head_ + "credentials = 'keys'\n[[nodes]]\nid = 0\naddress = 'a.example:7400'\n" +
                          "rack = 'r1'\n[[nodes]]\nid = 1\naddress = 'a.example:7410'\n";
  expect_error(two + "rack = 'r2'\n", "11: `rack` is wrong: node 0 is on the same machine, and has rack r1");
  expect_error(two, "10: `address` is wrong: node 0 is on the same machine");
  EXPECT_EQ(read(two + "rack = 'r1'\n").node(1).rack, "r1");
}

TEST_F(ClusterFiles, RefuseToLeaveLoopbackWithoutTls) {
  expect_error(head_ + "[[nodes]]\nid = 0\naddress = '192.0.2.1:7400'\n", "5: `address` is off loopback");
  expect_error(head_ + "[[nodes]]\nid = 0\naddress = '0.0.0.0:7400'\n", "5: `address` is wrong");
}

TEST(ListenHost, ServesBothFamiliesWhileTheNameIsUnknown) {
  using asio::ip::tcp;
  asio::io_context io;
  std::error_code lacks_v6;
  tcp::acceptor probe(io);
  if (probe.open(tcp::v6(), lacks_v6) || probe.bind({asio::ip::address_v6::loopback(), 0}, lacks_v6))
    GTEST_SKIP() << "no IPv6";
  // No name server is asked about a name with an empty label.
  const tcp::acceptor listener(io, {asio::ip::make_address(listen_host({.host = "not..known"})), 0});
  for (const char* loopback : {"127.0.0.1", "::1"}) {
    std::error_code refused;
    EXPECT_FALSE(tcp::socket(io).connect({asio::ip::make_address(loopback), listener.local_endpoint().port()},
                                         refused))
        << loopback;
  }
}

}  // namespace
}  // namespace seamgrid
