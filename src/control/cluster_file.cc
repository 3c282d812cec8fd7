#include "control/cluster_file.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <charconv>
#include <set>

#include "base/error.h"
#include "base/toml_table.h"
#include "catalog/spread.h"
#include "net/lookup.h"

namespace seamgrid {
namespace {

constexpr int kMebibyteShift = 20;

constexpr std::array<std::pair<std::string_view, uint16_t Member::*>, 4> kOtherPorts{{
    {"control_port", &Member::control_port},
    {"etcd_port", &Member::etcd_port},
    {"etcd_peer_port", &Member::etcd_peer_port},
    {"page_port", &Member::page_port},
}};

std::string id_text(uint64_t id) { return id == 0 ? "new" : fmt::format("{:016x}", id); }

/// `LimitsType` is `Limits`, const or not.
template <class LimitsType>
auto byte_limits(LimitsType& limits) {
  return std::array{std::pair{"stream_undecoded_mib", &limits.stream.undecoded_bytes},
                    std::pair{"stream_unread_mib", &limits.stream.unread_bytes},
                    std::pair{"user_undecoded_mib", &limits.user.bounds.undecoded_bytes},
                    std::pair{"user_unread_mib", &limits.user.bounds.unread_bytes},
                    std::pair{"node_undecoded_mib", &limits.node.undecoded_bytes},
                    std::pair{"node_unread_mib", &limits.node.unread_bytes}};
}

Limits read_limits(const TomlValue& value) {
  const TomlTable table = value.table({"stream_undecoded_mib", "stream_unread_mib", "user_undecoded_mib",
                                       "user_unread_mib", "node_undecoded_mib", "node_unread_mib",
                                       "user_streams", "seal_after_s", "replace_after_s"});
  Limits limits;
  for (const auto& [key, bytes] : byte_limits(limits)) {
    if (const auto given = table.find(key)) *bytes = given->integer(1, INT32_MAX) << kMebibyteShift;
  }
  if (const auto given = table.find("user_streams")) limits.user.streams = given->integer(1, 1'000'000);
  if (const auto given = table.find("seal_after_s")) limits.seal_after_s = given->number(0.1, 1e7);
  if (const auto given = table.find("replace_after_s")) limits.replace_after_s = given->number(1, 1e9);
  return limits;
}

Member read_member(const TomlValue& value, const ClusterFile& cluster) {
  const TomlTable table =
      value.table({"id", "address", "rack", "control_port", "etcd_port", "etcd_peer_port", "page_port"});
  const NodeId id = table.at("id").integer(0, kMaxNodeId);
  if (std::ranges::count(cluster.nodes, id, &Member::id) != 0) table.at("id").fail("is another node's too");
  const TomlValue address = table.at("address");
  const std::string address_text = address.text();
  Member member;
  try {
    member = member_at(id, parse_address(address_text));
    check_host(member.host);
  } catch (const Error& error) {
    address.fail(fmt::format("is wrong: {}", error.what()));
  }
  if (cluster.credentials.empty() && !is_loopback(member.host)) {
    address.fail(
        "is off loopback, which needs TLS: add `credentials = \"credentials\"` at the top of the file, and "
        "run "
        "`seamgrid credentials`");
  }
  for (const auto& [key, port] : kOtherPorts) {
    if (const auto given = table.find(key)) member.*port = given->integer(1, UINT16_MAX);
  }
  if (const auto rack = table.find("rack")) member.rack = rack->text();
  try {
    if (table.find("rack")) check_rack_name(member.rack);
    check_one_rack(member, cluster.nodes);
  } catch (const Error& error) {
    table.find("rack").value_or(address).fail(fmt::format("is wrong: {}", error.what()));
  }
  return member;
}

uint64_t read_id(const TomlValue& value) {
  const std::string text = value.text();
  uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (text != id_text(id)) value.fail("isn't one that `seamgrid init` has written");
  return id;
}

TomlTable read_table(const Path& path) {
  return TomlTable::read(path, kClusterFileVersion,
                         {"version", "name", "id", "replicas", "resume", "job_copies", "credentials",
                          "page_host", "limits", "nodes"});
}

void write_with_credentials(const Path& path, const ClusterFile& cluster, const std::string& credentials) {
  std::string text = fmt::format("version = {}\nname = {}\n", kClusterFileVersion, toml_quoted(cluster.name));
  if (cluster.id) text += fmt::format("id = {}\n", toml_quoted(id_text(*cluster.id)));
  if (cluster.replicas != 0) text += fmt::format("replicas = {}\n", cluster.replicas);
  if (cluster.resumes_with_all) text += "resume = \"all\"\n";
  if (cluster.jobs_are_thin) text += "job_copies = \"majority\"\n";
  if (!cluster.credentials.empty()) text += fmt::format("credentials = {}\n", toml_quoted(credentials));
  text += fmt::format("page_host = {}\n\n[limits]\n", toml_quoted(cluster.page_host));
  for (const auto& [key, bytes] : byte_limits(cluster.limits)) {
    text += fmt::format("{} = {}\n", key, *bytes >> kMebibyteShift);
  }
  text += fmt::format("user_streams = {}\nseal_after_s = {}\n", cluster.limits.user.streams,
                      cluster.limits.seal_after_s);
  if (cluster.limits.replace_after_s != Limits().replace_after_s)  // The first release doesn't know the key.
    text += fmt::format("replace_after_s = {}\n", cluster.limits.replace_after_s);
  for (const Member& member : cluster.nodes) {
    text += fmt::format("\n[[nodes]]\nid = {}\naddress = {}\n", member.id,
                        toml_quoted(to_string(member.address())));
    if (!member.rack.empty()) text += fmt::format("rack = {}\n", toml_quoted(member.rack));
    const Member usual = member_at(member.id, member.address());
    for (const auto& [key, port] : kOtherPorts) {
      if (member.*port != usual.*port) text += fmt::format("{} = {}\n", key, member.*port);
    }
  }
  replace_file(path, bytes_of(text));
}

void edit_cluster_file(const Path& path, const std::function<void(ClusterFile&)>& edit) {
  ClusterFile cluster = read_cluster_file(path);
  edit(cluster);
  const TomlTable table = read_table(path);
  const auto credentials = table.find("credentials");
  struct stat before {};
  if (stat(path.c_str(), &before) != 0) throw_errno("can't examine " + path.string());
  // A link to the file must stay one.
  write_with_credentials(std::filesystem::canonical(path), cluster, credentials ? credentials->text() : "");
  // Nodes may read it as other users. Only root can give it away, and some file systems have no modes.
  std::ignore = chown(path.c_str(), geteuid() == 0 ? before.st_uid : geteuid(), before.st_gid);
  std::ignore = chmod(path.c_str(), before.st_mode & ACCESSPERMS);
}

}  // namespace

std::string listen_host(const Member& member) {
  const std::string& host = member.host;
  if (host == "localhost") return "127.0.0.1";
  std::error_code not_numeric;
  asio::ip::make_address(host, not_numeric);
  if (!not_numeric) return host;
  const Lookup::Endpoints found = look_up(member.address(), std::chrono::seconds(1));
  asio::io_context io;
  std::error_code lacks_v6;
  if (found.empty() && !asio::ip::tcp::socket(io).open(asio::ip::tcp::v6(), lacks_v6))
    return "::";  // It serves both families, whichever the name comes to have.
  const auto is_v6 = [](const auto& endpoint) { return endpoint.address().is_v6(); };
  return !found.empty() && std::all_of(found.begin(), found.end(), is_v6) ? "::" : "0.0.0.0";
}

ClusterFile read_cluster_file(const Path& path) {
  const TomlTable table = read_table(path);
  ClusterFile cluster;
  cluster.name = table.at("name").text();
  if (const auto given = table.find("id")) cluster.id = read_id(*given);
  if (const auto given = table.find("credentials")) {
    cluster.credentials = std::filesystem::absolute(path).parent_path() / given->text();
  }
  // With "all", no rollback of a minority loses a round, even across a reboot. It is off because a power loss
  // that leaves one machine dead then needs `seamgrid recover`. Set it where machines have snapshots. See
  // journal/decisions/suspect-disks.md.
  if (const auto given = table.find("resume")) {
    cluster.resumes_with_all = given->text() == "all";
    if (!cluster.resumes_with_all && given->text() != "majority")
      given->fail(R"(must be "majority" or "all")");
  }
  if (const auto given = table.find("job_copies")) {
    cluster.jobs_are_thin = given->text() == "majority";
    if (!cluster.jobs_are_thin && given->text() != "all") given->fail(R"(must be "all" or "majority")");
  }
  if (const auto given = table.find("page_host")) cluster.page_host = given->text();
  if (const auto given = table.find("limits")) cluster.limits = read_limits(*given);

  std::set<Address> used;
  for (const TomlValue& entry : table.at("nodes").list()) {
    const Member member = read_member(entry, cluster);
    for (const uint16_t port :
         {member.port, member.control_port, member.etcd_port, member.etcd_peer_port, member.page_port}) {
      if (port == 0) entry.fail("has an address whose port isn't followed by four more below 65536");
      if (!used.insert({member.host, port}).second) {
        entry.fail(fmt::format("uses port {} of {} twice; a node takes its address's port and the next four",
                               port, member.host));
      }
    }
    cluster.nodes.push_back(member);
  }
  if (cluster.nodes.empty()) table.at("nodes").fail("is empty");
  std::ranges::sort(cluster.nodes, {}, &Member::id);

  if (const auto given = table.find("replicas")) {
    cluster.replicas = given->integer(3, 5);
    if (cluster.replicas == 4) given->fail("must be 3 or 5, or absent for a copy on every node");
    if (cluster.replicas > cluster.nodes.size()) {
      given->fail(fmt::format("is {}, but there are only {} nodes", cluster.replicas, cluster.nodes.size()));
    }
  }
  return cluster;
}

void write_cluster_file(const Path& path, const ClusterFile& cluster) {
  const Path relative =
      cluster.credentials.lexically_proximate(std::filesystem::absolute(path).parent_path());
  write_with_credentials(path, cluster, relative.string());
}

void replace_nodes_in_cluster_file(const Path& path, const std::vector<Member>& nodes) {
  edit_cluster_file(path, [&](ClusterFile& cluster) { cluster.nodes = nodes; });
}

void set_id_in_cluster_file(const Path& path, uint64_t id) {
  edit_cluster_file(path, [&](ClusterFile& cluster) { cluster.id = id; });
}

void check_host(const std::string& host) {
  std::error_code not_numeric;
  const asio::ip::address address = asio::ip::make_address(host, not_numeric);
  const auto in_names = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  if (not_numeric ? host.empty() || !std::ranges::all_of(host, in_names) : address.is_unspecified()) {
    throw Error("\"{}\" is not one machine's name or numeric address", host);
  }
}

void check_one_rack(const Member& member, const std::vector<Member>& others) {
  if (is_loopback(member.host)) return;
  for (const Member& other : others) {
    if (other.id == member.id || other.host != member.host || other.rack == member.rack) continue;
    throw Error("node {} is on the same machine, and has {}", other.id,
                other.rack.empty() ? "no rack" : "rack " + other.rack);
  }
}

bool is_loopback(const std::string& host) {
  std::error_code not_numeric;
  const asio::ip::address address = asio::ip::make_address(host, not_numeric);
  return not_numeric ? host == "localhost" : address.is_loopback();
}

}  // namespace seamgrid
