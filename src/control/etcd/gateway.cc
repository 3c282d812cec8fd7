#include "control/etcd/gateway.h"

#include <openssl/evp.h>

#include <condition_variable>
#include <deque>
#include <nlohmann/json.hpp>

#include "control/etcd/write_relay.h"

// The gateway leaves out fields that are false, zero or empty, writes 64-bit integers as strings, and ignores
// request fields that it doesn't know. So every field sent from here is exercised by a test on a real etcd.

namespace seamgrid {
namespace {

using Json = nlohmann::json;

constexpr Duration kWriteTimeout = std::chrono::seconds(2);
// Their answers have no header.
constexpr const char* kDefragment = "maintenance/defragment";
constexpr const char* kAlarm = "maintenance/alarm";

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

EtcdEntry entry_in(const Json& pair) {
  return {from_base64(pair.value("key", "")), from_base64(pair.value("value", "")),
          number(pair, "create_revision"), number(pair, "mod_revision")};
}

std::vector<EtcdMember> members_in(const Json& reply) {
  std::vector<EtcdMember> members;
  for (const Json& member : reply.at("members")) {
    const std::string url = member.at("peerURLs").at(0);
    members.push_back(
        {number(member, "ID"), url.substr(url.find("//") + 2), member.value("isLearner", false)});
  }
  return members;
}

Address client_address(const Member& node) { return {node.host, node.etcd_port}; }

}  // namespace

/// Collects the writes that one etcd streams to it, on a thread of its own.
class EtcdGateway::Watch {
 public:
  /// It gives the writes to `relay` too, if there is one. From `yields_from` on, it ends once many wait.
  Watch(const Address& server, const TlsIdentity& tls, const std::string& prefix, uint64_t after,
        WriteRelay* relay, Time yields_from)
      : server_(server),
        relay_(relay),
        yields_from_(yields_from),
        taken_(after),
        received_(after),
        http_(server, tls) {
    Json request = range_of(prefix);
    // etcd leaves out the deletions of the revision that it has compacted up to, and doesn't say so. From one
    // earlier, it refuses instead. 0 would mean now.
    request["start_revision"] = std::to_string(std::max<uint64_t>(after, 1));
    thread_ = std::jthread([this, body = Json{{"create_request", request}}.dump()] {
      http_.post_for_lines("/v3/watch", body, [this](std::string_view line) { return receive(line); });
      const std::lock_guard lock(mutex_);
      ended_ = true;
      signal_.notify_all();
    });
  }

  ~Watch() {
    // An interruption that comes before the request has begun does nothing.
    for (std::unique_lock lock(mutex_); !ended_; signal_.wait_for(lock, std::chrono::milliseconds(5))) {
      http_.interrupt();
    }
  }

  bool continues(const Address& server, uint64_t after) {
    const std::lock_guard lock(mutex_);
    return !ended_ && server == server_ && after == taken_;
  }

  bool has_yielded() {
    const std::lock_guard lock(mutex_);
    return has_yielded_;
  }

  bool is_quiet() {
    const std::lock_guard lock(mutex_);
    return !ended_ && writes_.empty();
  }

  std::optional<std::vector<EtcdEntry>> take(uint64_t through) {
    std::unique_lock lock(mutex_);
    signal_.wait_for(lock, kWriteTimeout, [&] { return ended_ || received_ >= through; });
    if (received_ < through) return std::nullopt;
    std::vector<EtcdEntry> taken;
    for (; !writes_.empty() && writes_.front().written <= through; writes_.pop_front()) {
      taken.push_back(std::move(writes_.front()));
    }
    taken_ = through;
    return taken;
  }

 private:
  /// A line holds whole transactions. Returns whether to go on.
  bool receive(std::string_view line) {
    try {
      Json result = std::move(Json::parse(line).at("result"));
      std::vector<EtcdEntry> writes;
      for (const Json& event : result["events"]) {
        writes.push_back(entry_in(event.at("kv")));
        writes.back().deleted = event.value("type", "") == "DELETE";
      }
      const std::lock_guard lock(mutex_);
      std::erase_if(writes, [&](const EtcdEntry& write) { return write.written <= received_; });
      if (relay_ != nullptr && !writes.empty())
        relay_->add(number(result.at("header"), "member_id"), received_, writes);
      if (!writes.empty()) received_ = writes.back().written;
      std::ranges::move(writes, std::back_inserter(writes_));
      has_yielded_ = writes_.size() >= WriteRelay::Policy::kManyWrites && Clock::now() >= yields_from_;
      signal_.notify_all();
      return !has_yielded_ && !result.value("canceled", false);
    } catch (const std::exception&) {
      return false;
    }
  }

  const Address server_;
  WriteRelay* const relay_;
  const Time yields_from_;
  std::mutex mutex_;
  std::condition_variable signal_;
  // Invariant: `writes_` holds all after the first of these revisions and up to the second.
  uint64_t taken_;
  uint64_t received_;
  std::deque<EtcdEntry> writes_;
  bool has_yielded_ = false;
  bool ended_ = false;
  HttpClient http_;
  std::jthread thread_;
};

EtcdGateway::EtcdGateway(TlsIdentity tls, WriteRelay* relay) : tls_(std::move(tls)), relay_(relay) {}

EtcdGateway::~EtcdGateway() = default;

HttpClient& EtcdGateway::connection(const Member& at) {
  return connections_.try_emplace(client_address(at), client_address(at), tls_).first->second;
}

Json EtcdGateway::call(const Member& at, const std::string& method, const Json& request, Duration timeout) {
  const HttpReply reply = connection(at).post("/v3/" + method, request.dump(), "application/json", timeout);
  Json body = Json::parse(reply.body, nullptr, /*allow_exceptions=*/false);
  if (!body.is_object())
    throw Unavailable("etcd's answer to {} isn't JSON (status {})", method, reply.status);
  if (reply.status != 200 || !(body.contains("header") || method == kDefragment || method == kAlarm)) {
    throw Unavailable("etcd refused {}: {}", method, body.value("message", "no reason given"));
  }
  return body;
}

EtcdListing EtcdGateway::list(const Member& at, const EtcdQuery& query) {
  Json request = range_of(query.prefix);
  request["serializable"] = query.local;
  // The gateway of etcd before 3.4.17 passes at most 4 MiB, so this reads pages, all at the first's revision.
  EtcdListing listing;
  for (uint64_t limit = 2048;;) {
    request["limit"] = std::to_string(limit);
    Json reply;
    try {
      reply = call(at, "kv/range", request, query.timeout);
    } catch (const Unavailable& error) {
      if (limit == 1 || std::string_view(error.what()).find("larger than max") == std::string_view::npos)
        throw;
      limit /= 2;
      continue;
    }
    if (listing.revision == 0)
      listing = {number(reply["header"], "revision"), number(reply["header"], "raft_term"), {}};
    listed_by_ = {client_address(at), number(reply["header"], "member_id")};
    for (const Json& pair : reply["kvs"]) listing.entries.push_back(entry_in(pair));
    if (!reply.value("more", false)) return listing;
    request["key"] = to_base64(listing.entries.back().key + '\0');
    request["revision"] = std::to_string(listing.revision);
  }
}

bool EtcdGateway::commit(const Member& at, const EtcdTransaction& transaction) {
  Json conditions = Json::array();
  Json operations = Json::array();
  if (!transaction.required_key.empty())
    conditions.push_back(version_is(transaction.required_key, "GREATER"));
  for (const std::string& prefix : transaction.unchanged_prefixes) {
    conditions.push_back(not_written_since(range_of(prefix), transaction.revision));
  }
  for (const auto& [prefix, revisions] : transaction.lenient_prefixes)
    conditions.push_back(not_written_since(range_of(prefix), transaction.revision + revisions));
  for (const EtcdWrite& write : transaction.writes) {
    Json key = {{"key", to_base64(write.key)}};
    if (!write.blind) conditions.push_back(version_is(write.key, write.existed ? "GREATER" : "EQUAL"));
    if (write.existed) conditions.push_back(not_written_since(key, transaction.revision));
    if (write.value) key["value"] = to_base64(*write.value);
    operations.push_back({{write.value ? "request_put" : "request_delete_range", key}});
  }
  return call(at, "kv/txn", {{"compare", conditions}, {"success", operations}}, kWriteTimeout)
      .value("succeeded", false);
}

void EtcdGateway::barrier(const Member& at) {
  call(at, "kv/deleterange", {{"key", to_base64("never written")}}, kWriteTimeout);
}

std::optional<std::vector<EtcdEntry>> EtcdGateway::changes(const Member& at, const std::string& prefix,
                                                           uint64_t after, uint64_t through) {
  // The second turn is for a watch that has yielded short of `through`.
  for (int turn = 0;; ++turn) {
    if (watch_ && watch_->has_yielded()) {
      watch_.reset();
      relays_until_ = Clock::now() + WriteRelay::Policy::kCalmAfter;
    }
    if (auto relayed = relayed_changes(at, after, through)) return relayed;
    if (!watch_ || !watch_->continues(client_address(at), after)) {
      const Time yields_from = relay_ != nullptr && at.id != relay_->self() ? watches_until_ : Time::max();
      watch_.reset();
      watch_ = std::make_unique<Watch>(client_address(at), tls_, prefix, after, relay_, yields_from);
    }
    if (auto taken = watch_->take(through); taken || !watch_->has_yielded() || turn == 1) return taken;
  }
}

std::optional<std::vector<EtcdEntry>> EtcdGateway::relayed_changes(const Member& at, uint64_t after,
                                                                   uint64_t through) {
  using Policy = WriteRelay::Policy;
  if (Clock::now() >= relays_until_ || at.id == relay_->self()) return std::nullopt;
  if (through <= after) return std::vector<EtcdEntry>();
  const auto& [address, etcd_member] = listed_by_;
  auto writes = address == client_address(at) ? relay_->ask(at, {etcd_member, after, through}) : std::nullopt;
  relays_until_ = writes ? Clock::now() + Policy::kCalmAfter : Time::min();
  if (!writes) watches_until_ = Clock::now() + Policy::kRestAfterFailure;
  return writes;
}

bool EtcdGateway::may_have_changes() { return !watch_ || !watch_->is_quiet(); }

void EtcdGateway::stop_watching() { watch_.reset(); }

bool EtcdGateway::has_leader(const Member& at) {
  return number(call(at, "maintenance/status", Json::object(), std::chrono::seconds(1)), "leader") != 0;
}

std::vector<EtcdMember> EtcdGateway::members(const Member& at) {
  return members_in(call(at, "cluster/member/list", Json::object(), kWriteTimeout));
}

std::vector<EtcdMember> EtcdGateway::add_learner(const Member& at, const Member& node) {
  const Json urls = Json::array({tls_.scheme() + etcd_peer_address(node)});
  return members_in(call(at, "cluster/member/add", {{"peerURLs", urls}, {"isLearner", true}}, kWriteTimeout));
}

void EtcdGateway::promote(const Member& at, uint64_t id) {
  call(at, "cluster/member/promote", {{"ID", std::to_string(id)}}, kWriteTimeout);
}

void EtcdGateway::remove(const Member& at, uint64_t id) {
  call(at, "cluster/member/remove", {{"ID", std::to_string(id)}}, kWriteTimeout);
}

EtcdCondition EtcdGateway::condition(const Member& at) {
  Json status = call(at, "maintenance/status", Json::object(), std::chrono::seconds(1));
  const auto is_alarm = [](const Json& error) { return error.dump().find("alarm:") != std::string::npos; };
  return {std::any_of(status["errors"].begin(), status["errors"].end(), is_alarm), number(status, "dbSize"),
          number(status, "dbSizeInUse")};
}

// Only this page tells where the log ends. Raft lists the members' progress only on the leader.
uint64_t EtcdGateway::first_uncommitted(const Member& at) {
  const HttpReply reply = connection(at).get("/debug/vars", std::chrono::seconds(1));
  try {
    const Json raft = Json::parse(reply.body).at("raft.status");
    const Json& progress = raft.at("progress");
    const uint64_t next = raft.at("commit").get<uint64_t>() + 1;
    const auto has_next = [&](const Json& member) { return member.at("match").get<uint64_t>() >= next; };
    return std::any_of(progress.begin(), progress.end(), has_next) ? next : 0;
  } catch (const Json::exception& error) {
    throw Unavailable("etcd doesn't tell Raft's state: {}", error.what());
  }
}

void EtcdGateway::defragment(const Member& at) {
  call(at, kDefragment, Json::object(), kWholeCatalogTimeout);
}

std::vector<std::string> EtcdGateway::disarm(const Member& at) {
  Json listed = call(at, kAlarm, {{"action", "GET"}}, kWriteTimeout);
  std::vector<std::string> names;
  for (Json& alarm : listed["alarms"]) {
    alarm["action"] = "DEACTIVATE";
    call(at, kAlarm, alarm, kWriteTimeout);
    names.push_back(alarm.value("alarm", ""));
  }
  return names;
}

}  // namespace seamgrid
