#include "control/etcd/replay.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "control/etcd/proto.h"
#include "control/etcd/raft_log_reader.h"
#include "control/etcd/store_file.h"

namespace seamgrid {
namespace {

// The numbers of the fields in etcd's messages, which have stayed the same since its release 3.0.
constexpr struct {
  uint64_t version2_method = 2, put = 4, deletion = 5, transaction = 6, alarm = 10;
} kRequest;
constexpr struct { uint64_t conditions = 1, on_success = 2, on_failure = 3; } kTransaction;
constexpr struct {
  uint64_t relation = 1, target = 2, key = 3, version = 4, written = 6, range_end = 64;
} kCondition;
constexpr struct { uint64_t put = 2, deletion = 3; } kOperation;
constexpr struct { uint64_t key = 1, created = 2, written = 3, value = 5; } kPair;

uint64_t big_endian(std::string_view bytes) {
  uint64_t value = 0;
  for (const char byte : bytes.substr(0, sizeof value)) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

/// A number from the store's notes on itself, or 0.
uint64_t note_in(const StoreFile& file, std::string_view name) {
  uint64_t note = 0;
  file.visit("meta", [&](std::string_view key, std::string_view value) {
    if (key == name) note = big_endian(value);
  });
  return note;
}

uint64_t last_applied(const StoreFile& file) { return note_in(file, "consistent_index"); }

/// A leader's snapshot lies beside the member's own store until etcd puts it in its place.
StoreFile newest_store(const Path& folder) {
  StoreFile newest(folder / "db");
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (!entry.path().string().ends_with(".snap.db")) continue;
    if (StoreFile sent(entry.path()); last_applied(sent) > last_applied(newest)) newest = std::move(sent);
  }
  return newest;
}

/// etcd's state machine, for the requests that `EtcdGateway` makes.
class Store {
 public:
  Store(const StoreFile& file, EtcdReplay& replay) : replay_(replay) {
    replay.compacted = note_in(file, "scheduledCompactRev");
    replay.revision = std::max<uint64_t>(replay.compacted, 1);
    file.visit("key", [&](std::string_view revision, std::string_view value) {
      constexpr size_t kSizeOfTombstone = 18;
      const Proto pair(value);
      add({std::string(pair.bytes(kPair.key)), std::string(pair.bytes(kPair.value)),
           pair.number(kPair.created), big_endian(revision), revision.size() == kSizeOfTombstone});
    });
    file.visit("alarm", [&](std::string_view key, std::string_view) {
      alarms_.emplace(Proto(key).number(1), Proto(key).number(2));
    });
  }

  void apply(const Proto& request) {
    if (!request.bytes(kRequest.version2_method).empty()) return;  // Members announce themselves so.
    for (const Proto& alarm : request.messages(kRequest.alarm)) {
      enum Action : uint8_t { kRaise = 1, kEnd = 2 };
      if (alarm.number(1) == kRaise) alarms_.emplace(alarm.number(2), alarm.number(3));
      if (alarm.number(1) == kEnd) alarms_.erase({alarm.number(2), alarm.number(3)});
    }
    const uint64_t revision = replay_.revision + 1;
    if (takes_writes(!request.bytes(kRequest.put).empty()))
      write(request.messages(kRequest.put), request.messages(kRequest.deletion), revision);
    const Proto transaction(request.bytes(kRequest.transaction));
    const bool succeeds = std::ranges::all_of(transaction.messages(kTransaction.conditions),
                                              std::bind_front(&Store::holds, this));
    const std::vector<Proto> operations =
        transaction.messages(succeeds ? kTransaction.on_success : kTransaction.on_failure);
    const auto is_put = [](const Proto& operation) { return !operation.bytes(kOperation.put).empty(); };
    if (!takes_writes(std::ranges::any_of(operations, is_put))) return;
    for (const Proto& operation : operations)
      write(operation.messages(kOperation.put), operation.messages(kOperation.deletion), revision);
  }

 private:
  void add(EtcdEntry entry) {
    replay_.revision = std::max(replay_.revision, entry.written);
    if (entry.deleted) {
      live_.erase(entry.key);
    } else {
      live_[entry.key] = replay_.writes.size();
    }
    replay_.writes.push_back(std::move(entry));
  }

  /// Without an `end`, just that key.
  std::vector<size_t> range(std::string_view key, std::string_view end) const {
    std::vector<size_t> found;
    for (auto at = live_.lower_bound(key); at != live_.end() && (at->first == key || at->first < end); ++at)
      found.push_back(at->second);
    return found;
  }

  bool takes_writes(bool adds_bytes) const {
    constexpr uint64_t kNoSpace = 1;
    return std::ranges::all_of(alarms_ | std::views::values,
                               [&](uint64_t kind) { return kind == kNoSpace && !adds_bytes; });
  }

  bool holds(const Proto& condition) const {
    enum Relation : uint8_t { kEqual, kGreater, kLess };
    enum Target : uint8_t { kVersion = 0, kWritten = 2 };
    const uint64_t relation = condition.number(kCondition.relation);
    const uint64_t target = condition.number(kCondition.target);
    const std::vector<size_t> found =
        range(condition.bytes(kCondition.key), condition.bytes(kCondition.range_end));
    if (target == kVersion && condition.number(kCondition.version) == 0 && relation <= kGreater)
      return found.empty() == (relation == kEqual);
    if (target != kWritten || relation != kLess) throw Error("etcd's log has a request that no node makes");
    return std::ranges::all_of(found, [&](size_t place) {
      return replay_.writes[place].written < condition.number(kCondition.written);
    });
  }

  void write(const std::vector<Proto>& puts, const std::vector<Proto>& deletions, uint64_t revision) {
    for (const Proto& put : puts) {
      const auto before = live_.find(put.bytes(1));
      add({std::string(put.bytes(1)), std::string(put.bytes(2)),
           before != live_.end() ? replay_.writes[before->second].created : revision, revision});
    }
    for (const Proto& deletion : deletions) {
      for (const size_t place : range(deletion.bytes(1), deletion.bytes(2)))
        add({.key = replay_.writes[place].key, .written = revision, .deleted = true});
    }
  }

  EtcdReplay& replay_;
  std::map<std::string, size_t, std::less<>> live_;  ///< Each key's place among the writes.
  std::set<std::pair<uint64_t, uint64_t>> alarms_;   ///< Each one's member and kind.
};

}  // namespace

EtcdListing EtcdReplay::list(const std::string& prefix, uint64_t as_of) const {
  std::map<std::string_view, const EtcdEntry*> latest;
  for (const EtcdEntry& entry : writes) {
    if (entry.written <= as_of && entry.key.starts_with(prefix)) latest[entry.key] = &entry;
  }
  EtcdListing listing{.revision = as_of};
  for (const EtcdEntry* entry : latest | std::views::values) {
    if (!entry->deleted) listing.entries.push_back(*entry);
  }
  return listing;
}

EtcdReplay replay_etcd(const Path& data) {
  const StoreFile file = newest_store(data / "member" / "snap");
  const uint64_t applied = last_applied(file);
  std::map<uint64_t, std::string> requests;
  RaftLogReader log(data / "member" / "wal", [&](uint64_t index, std::string_view request) {
    requests.erase(requests.lower_bound(index), requests.end());
    if (index > applied) requests.emplace(index, request);
  });
  EtcdReplay replay{.log_end = log.end()};
  Store store(file, replay);
  replay.committed = replay.revision;
  uint64_t next = applied + 1;
  for (const auto& [index, request] : requests) {
    if (index != next++) throw Error("etcd's log doesn't go on from where its store ends");
    store.apply(Proto(request));
    if (index <= log.committed()) replay.committed = replay.revision;
  }
  return replay;
}

}  // namespace seamgrid
