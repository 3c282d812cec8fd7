#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/id_map.h"
#include "catalog/opening_room.h"

namespace seamgrid {

/// What a stream holds on one node.
struct Holding {
  /// Saved rounds that a waiting consumer hasn't got. 0 if they make no complete window.
  uint64_t undecoded_bytes = 0;
  uint64_t unread_bytes = 0;
  /// Room for two windows, which counts as unread whether or not it is used.
  uint64_t reserved_bytes = 0;
  /// It holds fewer rounds than two windows, going by the client's own cursor.
  bool within_reserve = true;
  /// Its cursor is inside its oldest batch. Part of `unread_bytes` has then been read, but can't be
  /// discarded.
  bool holds_read_rounds = false;
  /// All that it holds is needed for a window that isn't complete, so no reading can free any of it.
  bool needs_more_rounds = false;
};

struct BoundReached {
  std::string bound;  ///< Which, and its value.
  Duration retry_after{};
  bool is_hopeless = false;  ///< As in `roundlog::Refused`.
};

struct NoRoom {
  std::string reason;
  bool on_this_disk = false;  ///< Another node may have room.
};

/// Whether a user's models may take so much.
std::optional<NoRoom> check_models(uint64_t bytes, const UserLimits& limits);

/// Decides whether a node takes more rounds. Pure bookkeeping.
///
/// A bound that many share starts to refuse when three quarters full, but only those who hold more than an
/// equal part of the last quarter. So the others can't be crowded out. A bound on undecoded work then goes on
/// refusing those until it is nearly empty. That gives each stream of a hog a limit of its own, on which its
/// replicas agree; at the brim, each would give the freed room to a different stream.
///
/// Only a bound on unread bytes refuses everyone when it is full. Work can pass its bound in a moment, when a
/// stalled consumer returns for rounds that are on disk already.
///
/// Invariant: a stream waits only for bytes that reading, or the end of another's shot, will free. So room
/// that is merely reserved keeps no call out, and a refusal is hopeless if it would stand once all that its
/// stream may wait for is gone. See `lasting`.
class Admission {
 public:
  /// A stream without a clock needs only enough backlog to keep the units busy.
  static constexpr uint64_t kBackgroundUndecodedBytes = uint64_t{2} << 20;
  /// How far a user's word can take them past a refusal. It covers the longest tail that a writer recovers.
  static constexpr uint64_t kTrustedBytes = uint64_t{32} << 20;

  explicit Admission(const Limits& limits) : limits_(limits) {}

  /// The journal may grow to `bytes`, of which some are `free`. The node's bound on unread bytes is lowered
  /// to fit it.
  void set_disk_room(uint64_t bytes, uint64_t free = 0);
  bool is_disk_full() const { return node_held_.unread_bytes >= disk_bound_; }

  /// Why this new stream can't have `reserve` bytes set aside and its model kept, if it can't. Streams of its
  /// user's jobs are about to take `awaited` bytes.
  std::optional<NoRoom> check_room(const StreamRecord& stream, const UserLimits& limits, uint64_t reserve,
                                   uint64_t model_bytes, uint64_t awaited = 0) const;
  /// What is left for this new stream and those that race it. It sets no revision.
  OpeningRoom room_for(const StreamRecord& stream, const UserLimits& limits, uint64_t awaited = 0) const;

  /// Adds a stream, or changes its user's bounds.
  void add(const StreamRecord& stream, const Bounds& user_bounds);
  void remove(StreamId id);
  void prefetch(StreamId id) const;
  void hold(StreamId id, const Holding& holding);
  /// Of the user's streams in that run of a job, with what is reserved.
  uint64_t unread_bytes(const std::string& user, RunTag run) const;
  /// The same of each user's streams that belong to no job.
  std::map<std::string, uint64_t> unread_outside_jobs() const;
  std::set<std::string> model_ids() const;
  void set_model_bytes(StreamId id, uint64_t bytes);
  /// The other models that are kept for it, by id, with their bytes or 0. They count as its own does.
  void set_named_models(StreamId id, const std::map<std::string, uint64_t>& bytes);

  /// Nothing if the stream may append a batch of that size, which may be `of_call` that was judged as a
  /// whole.
  std::optional<BoundReached> judge(StreamId id, uint64_t bytes, bool of_call = false) const;
  /// The same for several batches. They may pass the stream's and the user's bounds on unread bytes by
  /// kTrustedBytes.
  /// What other streams were `granted`, and have yet to send, counts as held.
  std::optional<BoundReached> judge_call(StreamId id, uint64_t bytes,
                                         const std::map<StreamId, uint64_t>& granted = {}) const;
  /// Whether to take rounds which, says their sender, other replicas have admitted. What is taken while the
  /// stream would be refused counts against its user's `kTrustedBytes`, until it would be admitted again. No
  /// word takes a stream or its user further past their bounds on unread bytes than admission would.
  bool take_on_trust(StreamId id, uint64_t bytes);

 private:
  struct KeptModel {
    size_t streams = 0;
    uint64_t bytes = 0;
  };
  using KeptModels = std::map<std::string, KeptModel>;
  struct Run {
    size_t streams = 0;
    uint64_t unread_bytes = 0;
    uint64_t readable_bytes = 0;
  };
  /// Streams outside jobs are under 0.
  using Runs = std::map<RunTag, Run>;
  /// Its `unread_bytes` include what is reserved.
  struct Account {
    Bounds held;
    Bounds bounds;
    size_t streams = 0;
    bool overloaded = false;
    uint64_t trusted_bytes = 0;
    uint64_t readable_bytes = 0;
    uint64_t unused_bytes = 0;
    Runs runs;
    KeptModels models;  ///< By id.
  };
  using Users = std::map<std::string, Account>;
  struct Stream {
    Users::iterator user;
    KeptModels::iterator model;
    Runs::iterator run;
    bool background = false;
    Holding holding;
    uint64_t trusted_bytes = 0;

    Bounds held() const {
      return {holding.undecoded_bytes, std::max(holding.unread_bytes, holding.reserved_bytes)};
    }
    /// The part of that which reading could free.
    uint64_t readable_bytes() const {
      return holding.needs_more_rounds ? 0 : held().unread_bytes - holding.reserved_bytes;
    }
    /// The part that is only reserved.
    uint64_t unused_bytes() const { return held().unread_bytes - holding.unread_bytes; }
    bool outgrew_reserve() const {
      return holding.needs_more_rounds && holding.unread_bytes > holding.reserved_bytes;
    }
  };
  /// Unread bytes.
  struct Totals {
    uint64_t of_user = 0;
    uint64_t of_node = 0;
  };
  using Measure = uint64_t Bounds::*;
  struct UserHolding {
    uint64_t unread_bytes = 0;
    uint64_t model_bytes = 0;
    bool has_model = false;  ///< That of the stream in question.
  };

  UserHolding holding_of_user(const StreamRecord& stream) const;
  /// The node's bound on unread bytes, for a user who holds so many. A disk may shrink below what others
  /// hold, so each user keeps an equal part of the last quarter of what its free bytes allow.
  uint64_t node_bound_for(uint64_t held) const;
  /// Beside the rounds that are held, and those `granted`.
  bool has_room_for_call(const Stream& stream, uint64_t bytes, Totals granted) const;
  bool fits_call(const Stream& stream, uint64_t bytes, Totals held, uint64_t node_bound) const;
  /// What the stream can't wait out: its user's unfinished windows. Other users' count too if it is among
  /// those that hold them up, since it has outgrown its reserve and its user takes an equal share of the
  /// node. A call counts as hers, and unused reserves count only against batches.
  Totals lasting(const Stream& stream, std::optional<uint64_t> call_bytes) const;
  static void forgive(Stream& stream);
  void count(const Stream& stream, int64_t sign);
  /// Whose bound on this measure stops the stream, with its value.
  std::optional<std::string> shared_bound(const Stream& stream, Measure measure) const;

  const Limits limits_;
  uint64_t disk_bound_ = UINT64_MAX;  ///< The unread bytes that the disk has room for.
  uint64_t free_disk_share_ = 0;      ///< Those that its free bytes alone have room for.
  Bounds node_held_;
  uint64_t node_unused_bytes_ = 0;
  bool node_overloaded_ = false;
  Users users_;  ///< Those with a stream here.
  IdMap<Stream> streams_;
  std::multimap<StreamId, KeptModels::iterator> named_models_;
};

}  // namespace seamgrid
