#include "control/etcd/client.h"

#include <openssl/evp.h>

#include <nlohmann/json.hpp>

// The gateway leaves out fields that are false, zero or empty, writes 64-bit integers as strings, and ignores
// request fields that it doesn't know. So every field sent from here is exercised by a test on a real etcd.

namespace seamgrid {
namespace {

using Json = nlohmann::json;

constexpr Duration kWriteTimeout = std::chrono::seconds(2);

std::string to_base64(std::string_view text) {
  Bytes out((text.size() + 2) / 3 * 4 + 1);
  const size_t size = EVP_EncodeBlock(out.data(), bytes_of(text).data(), text.size());
  return std::string(text_of(out).substr(0, size));
}

std::string from_base64(const std::string& text) {
  Bytes out(text.size());
  const int size = EVP_DecodeBlock(out.data(), bytes_of(text).data(), text.size());
  const int padding = int{text.ends_with("=")} + int{text.ends_with("==")};
  if (size < padding) throw Unavailable("etcd sent malformed base64");
  return std::string(text_of(out).substr(0, size - padding));
}

uint64_t number(const Json& object, const char* field) { return std::stoull(object.value(field, "0")); }

Json range_of(const std::string& prefix) {
  std::string end = prefix;
  ++end.back();
  return {{"key", to_base64(prefix)}, {"range_end", to_base64(end)}};
}

Json not_written_since(Json keys, uint64_t revision) {
  keys.update({{"target", "MOD"}, {"result", "LESS"}, {"mod_revision", std::to_string(revision + 1)}});
  return keys;
}

Json version_is(const std::string& key, const char* relation_to_zero) {
  return {{"key", to_base64(key)}, {"target", "VERSION"}, {"result", relation_to_zero}, {"version", "0"}};
}

std::vector<EtcdSeat> seats_in(const Json& reply) {
  std::vector<EtcdSeat> seats;
  for (const Json& member : reply.at("members")) {
    seats.push_back({number(member, "ID"), member.at("peerURLs").at(0), member.value("isLearner", false)});
  }
  return seats;
}

}  // namespace

EtcdClient::EtcdClient(const Member& member, const TlsIdentity& tls)
    : http_({member.host, member.etcd_port}, {tls.certificate_and_key, tls.servers_authority, {}}) {}

Json EtcdClient::call(const std::string& method, const Json& request, Duration timeout) {
  const HttpReply reply = http_.post("/v3/" + method, request.dump(), "application/json", timeout);
  Json body = Json::parse(reply.body, nullptr, /*allow_exceptions=*/false);
  if (!body.is_object())
    throw Unavailable("etcd's answer to {} isn't JSON (status {})", method, reply.status);
  if (reply.status != 200 || !body.contains("header")) {
    throw Unavailable("etcd refused {}: {}", method, body.value("error", "no reason given"));
  }
  return body;
}

EtcdListing EtcdClient::list(const EtcdQuery& query, Duration timeout) {
  Json request = range_of(query.prefix);
  request.update({{"min_mod_revision", std::to_string(query.changed_since + 1)},
                  {"revision", std::to_string(query.at_revision)},
                  {"keys_only", query.keys_only}});
  Json reply = call("kv/range", request, timeout);
  EtcdListing listing{number(reply["header"], "revision"), number(reply, "count"), {}};
  for (const Json& entry : reply["kvs"]) {
    listing.entries.push_back({from_base64(entry.value("key", "")), from_base64(entry.value("value", "")),
                               number(entry, "create_revision"), number(entry, "mod_revision")});
  }
  return listing;
}

bool EtcdClient::commit(const EtcdTransaction& transaction) {
  Json conditions = Json::array();
  Json operations = Json::array();
  if (!transaction.required_key.empty())
    conditions.push_back(version_is(transaction.required_key, "GREATER"));
  for (const std::string& prefix : transaction.unchanged_prefixes) {
    conditions.push_back(not_written_since(range_of(prefix), transaction.revision));
  }
  for (const EtcdWrite& write : transaction.writes) {
    Json key = {{"key", to_base64(write.key)}};
    conditions.push_back(version_is(write.key, write.existed ? "GREATER" : "EQUAL"));
    if (write.existed) conditions.push_back(not_written_since(key, transaction.revision));
    if (write.value) key["value"] = to_base64(*write.value);
    operations.push_back({{write.value ? "request_put" : "request_delete_range", key}});
  }
  return call("kv/txn", {{"compare", conditions}, {"success", operations}}, kWriteTimeout)
      .value("succeeded", false);
}

void EtcdClient::save_commit_point() {
  call("kv/deleterange", {{"key", to_base64("never written")}}, kWriteTimeout);
}

void EtcdClient::check_started() { call("maintenance/status", Json::object(), std::chrono::seconds(1)); }

std::vector<EtcdSeat> EtcdClient::seats() {
  return seats_in(call("cluster/member/list", Json::object(), kWriteTimeout));
}

std::vector<EtcdSeat> EtcdClient::add_learner(const std::string& peer_url) {
  return seats_in(call("cluster/member/add", {{"peerURLs", Json::array({peer_url})}, {"isLearner", true}},
                       kWriteTimeout));
}

void EtcdClient::promote(uint64_t seat) {
  call("cluster/member/promote", {{"ID", std::to_string(seat)}}, kWriteTimeout);
}

void EtcdClient::remove(uint64_t seat) {
  call("cluster/member/remove", {{"ID", std::to_string(seat)}}, kWriteTimeout);
}

}  // namespace seamgrid
