#pragma once

#include <array>
#include <deque>
#include <set>

#include "control/node_report.h"
#include "log/service.h"
#include "node/admission.h"
#include "node/hidden_waiting.h"
#include "node/ready_models.h"
#include "node/waiting_lag.h"
#include "pool/schedule/recent_work.h"
#include "protocol/messages.h"

namespace seamgrid {

/// Follows a held stream.
class StreamWatcher {
 public:
  virtual ~StreamWatcher() = default;
  /// More of it can be read, or it has gone. This must not add or remove a watcher.
  virtual void on_stream_changed() = 0;
  /// See `StreamDecoder::cores`.
  virtual double cores() const = 0;
};

/// What a node keeps in memory for a stream that is placed on it.
struct HeldStream {
  StreamRecord record;
  /// Null until the stream is used and it is loaded, and again once the stream is idle.
  std::shared_ptr<const ReadyModel> model;
  uint64_t model_bytes = 0;     ///< 0 until the model is known to be on this node's disk.
  uint64_t reserved_bytes = 0;  ///< For its windows: by its record, and then by its model.
  roundlog::StreamView view;
  bool gone = false;  ///< Deleted, or moved to other nodes.
  Time last_used;
  std::pair<roundlog::ClientId, Time> mention;  ///< The last that a session has noted.
  /// Of a temporary stream: the visits since it was last used here or changed anywhere. Unlike time, they
  /// don't pass while this node is paused.
  uint32_t idle_visits = 0;
  std::vector<StreamWatcher*> watchers;

  Position delivered;  ///< The consumer's last word, whichever node serves it.
  Time awaited_until;  ///< While this is ahead, a consumer is waiting for corrections.
  HiddenWaiting hidden;
  std::optional<Extent> last_admitted;
  bool is_refused = false;        ///< Its writer was told so, and no batch has been admitted since.
  bool room_is_promised = false;  ///< For one batch, though a shared bound may have filled since.
  // What is left of the last call that was granted room.
  Round granted_until = 0;
  uint64_t granted_bytes = 0;
  uint64_t refusals = 0;
  pool::CoresTaken ended_decoders;  ///< A stream may move between nodes every second.
  Duration lag{};                   ///< Of the latest correction that this node timed.
  WaitingLag waiting_lag;
  uint32_t microcores = 0;  ///< Its part of its user's, as of its last visit.
  /// Of a job's stream. Invariant: unless it is `kGiven`, its id waits for `take_job_changes`.
  enum class News : uint8_t { kNew, kChanged, kUsed, kGiven } news = News::kNew;
};

/// The streams placed on a node: their models, and what each holds against its bounds.
class HeldStreams {
 public:
  struct Handlers {
    std::function<ReadyModels::Source(const StreamRecord&)> source_of_model;
    /// Some streams have got their models.
    std::function<void()> on_ready;
    /// Called about once a second while a stream `is_unused`.
    std::function<void(const HeldStream&)> on_unused;
  };

  HeldStreams(const Loop& loop, ReadyModels& models, const Limits& limits, Handlers handlers);

  /// Adds the stream or updates its record. A new one's model is brought to this node's disk, in its turn.
  void place(const StreamRecord& record, const Bounds& user_bounds);
  void remove(StreamId id);
  /// Null if the stream isn't here.
  const HeldStream* find(StreamId id) const { return pointer_in(streams_, id); }
  /// The same, but it counts as use, and starts to load the model if need be.
  HeldStream* touch(StreamId id, Time now);
  /// As `touch`, for one who keeps it.
  std::shared_ptr<HeldStream> use(StreamId id, Time now) {
    return touch(id, now) ? streams_.at(id) : nullptr;
  }
  /// See `roundlog::Service::prefetch`.
  void prefetch(std::span<const StreamId> ids) const;
  /// On disk. True of a stream that isn't here.
  bool has_model(StreamId id) const;
  /// Whether it is temporary, and this node has long heard nothing of its clients.
  bool is_unused(StreamId id) const;
  /// See `Admission::set_named_models`. The stream needn't be here.
  void set_named_models(StreamId id, const std::map<std::string, uint64_t>& bytes) {
    if (streams_.contains(id)) admission_.set_named_models(id, bytes);
  }
  /// Their files have gone, so they must be fetched again.
  void on_models_lost(const std::set<std::string>& model_ids);

  void on_view(StreamId id, const roundlog::StreamView& view, Time now);
  void on_reading(HeldStream& stream, const wire::Reading::Stream& reading, Time now);
  /// This node or another has a backlog to decode from `next` on.
  void on_decoding(HeldStream& stream, const Position& next, Time now);
  std::optional<roundlog::Refused> admit(StreamId id, const RoundBatch& batch);
  std::optional<roundlog::Refused> lack_of_room(StreamId id);
  /// See `wire::RoomWanted`. Says why, if it grants none.
  std::optional<roundlog::Refused> grant_room(StreamId id, Round until, uint64_t bytes);
  bool take_on_trust(StreamId id, uint64_t bytes);
  /// Why a new stream can't be opened here, if it can't. Its user's runs that are opening were `promised` so
  /// many bytes.
  std::optional<NoRoom> check_room(const StreamRecord& wanted, const UserLimits& limits,
                                   const ReadyModel& model,
                                   const std::map<RunTag, uint64_t>& promised = {}) const;
  /// See `Admission::room_for`.
  OpeningRoom room_for(const StreamRecord& wanted, const UserLimits& limits,
                       const std::map<RunTag, uint64_t>& promised = {}) const;
  /// Whether the user's room is unknown, since a stream's record has no sizes and its model has yet to be
  /// read. A model that search after search has missed may exist nowhere, so that one isn't waited for.
  bool is_measuring(const std::string& user) const;
  /// See `Admission::set_disk_room`.
  void set_disk_room(uint64_t bytes, uint64_t free) { admission_.set_disk_room(bytes, free); }
  bool fill_the_disk() const { return admission_.is_disk_full(); }

  /// Call it every 100 ms or so.
  void tick(Time now);
  std::vector<StreamId> ids() const;
  size_t count_in_use() const;
  /// Those of them that are here.
  void add_to(NodeReport& report, std::span<const StreamId> ids) const;
  struct JobChange {
    StreamId id = 0;
    bool has_changed = true;  ///< Or else it has only been used.
  };
  /// Up to so many streams of jobs that have come, gone, changed or been used since it last gave them.
  std::vector<JobChange> take_job_changes(size_t most);
  /// Each at least once.
  bool has_given_all_job_streams() const { return new_job_streams_ == 0; }
  /// The cores are up to a second old.
  UserLoads by_user() const;
  std::map<RunTag, double> cores_by_run() const;
  std::set<std::string> model_ids() const { return admission_.model_ids(); }

 private:
  static constexpr size_t kTicksPerVisit = 7;  ///< A prime, since most ids are multiples of a power of two.

  std::set<StreamId>& group_of(StreamId id) { return visited_[id % kTicksPerVisit]; }
  /// What is left of the bytes that were `promised` to this user's runs.
  uint64_t awaited_bytes(const std::string& user, const std::map<RunTag, uint64_t>& promised) const;
  double cores_of(const HeldStream& stream) const;
  void set_cores(HeldStream& stream, double cores);
  void note_job_change(HeldStream& stream, HeldStream::News news = HeldStream::News::kChanged);
  roundlog::Refused refuse(HeldStream& stream, BoundReached reached);
  /// A model that some streams are waiting for. Invariant: it is loading, or in `turns_`, or resting after a
  /// failure.
  struct WantedModel {
    std::set<StreamId> streams;
    std::set<StreamId> users;  ///< Those that need it in memory, and at once. The others need only its file.
    bool loading = false;
    std::optional<Time> rests_until;
    Duration retry_wait{};
  };

  void want_model(HeldStream& stream, bool uses_it);
  void load_in_turn();
  void load(const std::string& model_id);
  void on_loaded(const std::string& model_id, const std::shared_ptr<const ReadyModel>& model);
  void take_model(HeldStream& stream, std::shared_ptr<const ReadyModel> model, bool uses_it);
  void account(const HeldStream& stream, Time now);

  const Loop& loop_;
  ReadyModels& models_;
  const Handlers handlers_;
  Admission admission_;
  std::map<StreamId, Time> granted_at_;  ///< Of those that may be in a call.
  IdMap<std::shared_ptr<HeldStream>> streams_;
  /// Those with a model, and the temporary ones. The others cost no time. Each tick visits one of the groups.
  std::array<std::set<StreamId>, kTicksPerVisit> visited_;
  size_t ticks_ = 0;
  std::map<std::string, WantedModel> wanted_;
  std::deque<std::string> turns_;  ///< Some may have been loaded out of turn since.
  size_t loading_ = 0;
  uint64_t refusals_ = 0;
  std::deque<StreamId> job_changes_;
  size_t new_job_streams_ = 0;  ///< Invariant: so many are `News::kNew`.
  /// By user and run. Invariant: the sums of their streams', but for 0.
  std::map<std::pair<std::string, RunTag>, uint64_t> microcores_;
};

}  // namespace seamgrid
