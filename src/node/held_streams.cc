#include "node/held_streams.h"

#include <cmath>

#include "base/backoff.h"
#include "base/error.h"
#include "base/prefetch.h"
#include "node/batch_check.h"
#include "protocol/readiness.h"
#include "rounds/window_size.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdleAfter = 10s;
/// A consumer that hasn't reported for this long is taken to have gone.
constexpr Duration kConsumerSilence = 2s;
constexpr Backoff kRetry{50ms, 1s};
/// Of models that nobody is using. A start finds more of them than memory may hold.
constexpr size_t kMostLoadsInTurn = 4;

Holding holding_of(const HeldStream& stream, Time now) {
  const roundlog::StreamView& view = stream.view;
  Holding holding{.unread_bytes = view.held_bytes};
  if (!stream.model) return holding;
  const Position& confirmed = view.released.position;
  const Windowing& windowing = stream.model->model.windowing();
  // Shots that are decoded whole may be longer than the model's own.
  const bool has_whole_window = segment_ready(windowing, confirmed, view.end);
  holding.within_reserve =
      view.end.round < confirmed.round + kReservedWindows * stream.model->window_rounds || !has_whole_window;
  holding.needs_more_rounds =
      !has_whole_window && view.released.first_needed + stream.model->window_rounds >= confirmed.round;
  holding.holds_read_rounds = view.released.first_needed > view.first_round;
  const std::optional<Position> hidden = stream.hidden.from(now);
  const Position delivered = std::max(hidden.value_or(stream.delivered), confirmed);
  const bool decodable = segment_ready(windowing, delivered, view.committed);
  if ((hidden || now < stream.awaited_until) && decodable &&
      view.end.round > std::max(view.first_round, delivered.round)) {
    const double share = double(view.end.round - delivered.round) / double(view.end.round - view.first_round);
    holding.undecoded_bytes = static_cast<uint64_t>(std::min(share, 1.0) * view.held_bytes);
  }
  return holding;
}
/// About 10 s. An open producer or consumer speaks to every replica once a second.
constexpr uint32_t kVisitsToExpiry = 15;

bool is_in_call(const HeldStream& stream) {
  return stream.granted_bytes != 0 && stream.view.end.round < stream.granted_until;
}

}  // namespace

HeldStreams::HeldStreams(const Loop& loop, ReadyModels& models, const Limits& limits, Handlers handlers)
    : loop_(loop), models_(models), handlers_(std::move(handlers)), admission_(limits) {}

void HeldStreams::place(const StreamRecord& record, const Bounds& user_bounds) {
  admission_.add(record, user_bounds);
  std::shared_ptr<HeldStream>& stream = streams_[record.id];
  if (stream) {
    stream->record = record;
    return;
  }
  stream = std::make_shared<HeldStream>();
  stream->record = record;
  stream->reserved_bytes = record.reserved_bytes;
  stream->last_used = loop_.now();
  if (record.model_bytes != 0) admission_.set_model_bytes(record.id, record.model_bytes);
  account(*stream, loop_.now());
  if (record.temporary) group_of(record.id).insert(record.id);
  if (record.job_run != 0) {
    job_changes_.push_back(record.id);
    new_job_streams_++;
  }
  want_model(*stream, false);
}

void HeldStreams::remove(StreamId id) {
  if (!streams_.contains(id)) return;
  const std::shared_ptr<HeldStream> removed = streams_.at(id);
  streams_.erase(id);
  admission_.remove(id);
  group_of(id).erase(id);
  const auto wanted = wanted_.find(removed->record.model_id);
  if (wanted != wanted_.end()) {
    wanted->second.streams.erase(id);
    wanted->second.users.erase(id);
  }
  removed->gone = true;
  set_cores(*removed, 0);
  note_job_change(*removed);
  if (removed->record.job_run != 0 && removed->news == HeldStream::News::kNew) new_job_streams_--;
  for (StreamWatcher* watcher : removed->watchers) watcher->on_stream_changed();
}

HeldStream* HeldStreams::touch(StreamId id, Time now) {
  HeldStream* const stream = pointer_in(streams_, id);
  if (stream == nullptr) return nullptr;
  stream->last_used = now;
  stream->idle_visits = 0;
  note_job_change(*stream, HeldStream::News::kUsed);
  if (!stream->model) want_model(*stream, true);
  return stream;
}

void HeldStreams::prefetch(std::span<const StreamId> ids) const {
  for (const StreamId id : ids) prefetch_object(find(id));
  for (const StreamId id : ids) admission_.prefetch(id);
  for (const StreamId id : ids) prefetch_with_parts(find(id));
}

bool HeldStreams::has_model(StreamId id) const {
  const auto found = streams_.find(id);
  return found == streams_.end() || found->second->model_bytes != 0;
}

bool HeldStreams::is_unused(StreamId id) const {
  const HeldStream* const stream = find(id);
  return stream != nullptr && stream->idle_visits >= kVisitsToExpiry;
}

void HeldStreams::on_models_lost(const std::set<std::string>& model_ids) {
  for (const auto& [id, stream] : streams_) {
    if (!model_ids.contains(stream->record.model_id) || stream->model || stream->model_bytes == 0) continue;
    stream->model_bytes = 0;
    want_model(*stream, false);
  }
}

void HeldStreams::on_view(StreamId id, const roundlog::StreamView& view, Time now) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  HeldStream& stream = *found->second;
  if (view.committed != stream.view.committed) stream.idle_visits = 0;
  stream.view = view;
  note_job_change(stream);
  account(stream, now);
  for (StreamWatcher* watcher : stream.watchers) watcher->on_stream_changed();
}

void HeldStreams::on_reading(HeldStream& stream, const wire::Reading::Stream& reading, Time now) {
  stream.delivered = reading.next;
  stream.awaited_until = reading.waiting ? now + kConsumerSilence : now;
  if (reading.waiting) stream.hidden.on_waiting();
  if (reading.waiting && stream.model) {
    stream.waiting_lag.on_waiting(stream.model->model.windowing(), reading.next, stream.view.committed, now);
  } else {
    stream.waiting_lag = {};
  }
  account(stream, now);
}

void HeldStreams::on_decoding(HeldStream& stream, const Position& next, Time now) {
  const bool waits = now < stream.awaited_until;
  stream.hidden.on_decoding(next, waits ? stream.delivered : Position{}, waits, now);
  account(stream, now);
}

std::optional<roundlog::Refused> HeldStreams::admit(StreamId id, const RoundBatch& batch) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return std::nullopt;
  HeldStream& stream = *found->second;
  std::optional<BoundReached> reached = admission_.judge(id, batch.defects.size(), is_in_call(stream));
  if (std::exchange(stream.room_is_promised, false) && reached &&
      admission_.take_on_trust(id, batch.defects.size()))
    reached.reset();
  // Only a seal makes such a shot readable, and it may bring the last rounds of acknowledged measurements.
  if (reached && reached->is_hopeless && batch.extent.sealed) reached.reset();
  try {
    if (stream.model) check_batch(stream.model->model, stream.last_admitted, batch.extent);
  } catch (const Error& error) {
    reached = BoundReached{fmt::format("the model: {}", error.what()), 1s};
    stream.last_admitted.reset();  // It may have been given up, and another put in its place.
  }
  if (!reached) {
    stream.last_admitted = batch.extent;
    stream.is_refused = false;
    stream.granted_bytes -= std::min(stream.granted_bytes, batch.defects.size() + roundlog::kEntryOverhead);
    // The log tells of the change only after the whole message, which may hold many batches.
    stream.view.end = batch.extent.end();
    stream.view.held_bytes += batch.defects.size() + roundlog::kEntryOverhead;
    account(stream, loop_.now());
    return std::nullopt;
  }
  return refuse(stream, std::move(*reached));
}

std::optional<roundlog::Refused> HeldStreams::lack_of_room(StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return std::nullopt;
  std::optional<BoundReached> reached = admission_.judge(id, 0, is_in_call(*found->second));
  found->second->room_is_promised |= !reached && !is_in_call(*found->second);
  return reached ? std::optional(refuse(*found->second, std::move(*reached))) : std::nullopt;
}

std::optional<roundlog::Refused> HeldStreams::grant_room(StreamId id, Round until, uint64_t bytes) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return std::nullopt;
  HeldStream& stream = *found->second;
  constexpr Duration kLongestCall = 60s;  // Its client may have died.
  std::erase_if(granted_at_, [&](const auto& grant) {
    const auto other = streams_.find(grant.first);
    return grant.first == id || other == streams_.end() || !is_in_call(*other->second) ||
           loop_.now() - grant.second > kLongestCall;
  });
  std::map<StreamId, uint64_t> granted;
  for (const auto& [other, at] : granted_at_) granted[other] = streams_.at(other)->granted_bytes;
  std::optional<BoundReached> reached = bytes == 0 ? std::nullopt : admission_.judge_call(id, bytes, granted);
  if (!reached) granted_at_[id] = loop_.now();
  stream.granted_until = until;
  stream.granted_bytes = reached ? 0 : bytes;
  return reached ? std::optional(refuse(stream, std::move(*reached))) : std::nullopt;
}

roundlog::Refused HeldStreams::refuse(HeldStream& stream, BoundReached reached) {
  if (!std::exchange(stream.is_refused, true)) {
    stream.refusals++;
    refusals_++;
  }
  return {.bound = std::move(reached.bound),
          .retry_after_ms = static_cast<uint32_t>(reached.retry_after / 1ms),
          .is_hopeless = reached.is_hopeless,
          .spares_seal = reached.is_hopeless};
}

bool HeldStreams::take_on_trust(StreamId id, uint64_t bytes) {
  return !streams_.contains(id) || admission_.take_on_trust(id, bytes);
}

std::optional<NoRoom> HeldStreams::check_room(const StreamRecord& wanted, const UserLimits& limits,
                                              const ReadyModel& model,
                                              const std::map<RunTag, uint64_t>& promised) const {
  return admission_.check_room(wanted, limits, kReservedWindows * model.window_bytes,
                               model.model.bytes().size(), awaited_bytes(wanted.user, promised));
}

OpeningRoom HeldStreams::room_for(const StreamRecord& wanted, const UserLimits& limits,
                                  const std::map<RunTag, uint64_t>& promised) const {
  return admission_.room_for(wanted, limits, awaited_bytes(wanted.user, promised));
}

bool HeldStreams::is_measuring(const std::string& user) const {
  const auto lacks_sizes = [&](StreamId id) {
    const HeldStream& stream = *streams_.at(id);
    return stream.reserved_bytes == 0 && stream.record.user == user;
  };
  return std::ranges::any_of(wanted_, [&](const auto& entry) {
    const WantedModel& model = entry.second;
    return model.retry_wait < kRetry.longest && std::ranges::any_of(model.streams, lacks_sizes);
  });
}

uint64_t HeldStreams::awaited_bytes(const std::string& user,
                                    const std::map<RunTag, uint64_t>& promised) const {
  uint64_t awaited = 0;
  for (const auto& [run, bytes] : promised)
    awaited += bytes - std::min(bytes, admission_.unread_bytes(user, run));
  return awaited;
}

void HeldStreams::tick(Time now) {
  std::erase_if(visited_[ticks_++ % kTicksPerVisit], [&](StreamId id) {
    HeldStream& stream = *streams_.at(id);
    admission_.prefetch(id);
    prefetch_with_parts(&stream);
    if (stream.watchers.empty()) stream.lag = {};
    if (now >= stream.awaited_until) stream.waiting_lag = {};
    if (stream.watchers.empty() && now - stream.last_used > kIdleAfter) stream.model.reset();
    account(stream, now);
    set_cores(stream, stream.model ? cores_of(stream) : 0);
    if (stream.record.temporary && ++stream.idle_visits >= kVisitsToExpiry) handlers_.on_unused(stream);
    return !stream.model && !stream.record.temporary;
  });
  std::erase_if(wanted_,
                [](const auto& entry) { return entry.second.streams.empty() && !entry.second.loading; });
  for (auto& [model_id, wanted] : wanted_) {
    if (!wanted.rests_until || now < *wanted.rests_until) continue;
    wanted.rests_until.reset();
    wanted.users.empty() ? turns_.push_back(model_id) : load(model_id);
  }
  load_in_turn();
}

double HeldStreams::cores_of(const HeldStream& stream) const {
  double cores = stream.ended_decoders.units(loop_.now());
  for (const StreamWatcher* watcher : stream.watchers) cores += watcher->cores();
  return cores;
}

void HeldStreams::set_cores(HeldStream& stream, double cores) {
  const auto microcores = static_cast<uint32_t>(std::lround(1e6 * cores));
  if (microcores == stream.microcores) return;
  const auto sum = microcores_.try_emplace({stream.record.user, stream.record.job_run}).first;
  SG_CHECK(sum->second >= stream.microcores);
  sum->second = sum->second - std::exchange(stream.microcores, microcores) + microcores;
  if (sum->second == 0) microcores_.erase(sum);
}

UserLoads HeldStreams::by_user() const {
  UserLoads loads;
  for (const auto& [user, bytes] : admission_.unread_outside_jobs()) loads[user].unread_bytes = bytes;
  for (const auto& [whose, microcores] : microcores_)
    loads[whose.first].cores += 1e-6 * static_cast<double>(microcores);
  return loads;
}

std::map<RunTag, double> HeldStreams::cores_by_run() const {
  std::map<RunTag, double> cores;
  for (const auto& [whose, microcores] : microcores_)
    cores[whose.second] += 1e-6 * static_cast<double>(microcores);
  return cores;
}

void HeldStreams::note_job_change(HeldStream& stream, HeldStream::News news) {
  if (stream.news == HeldStream::News::kGiven) job_changes_.push_back(stream.record.id);
  stream.news = std::min(stream.news, news);
}

std::vector<HeldStreams::JobChange> HeldStreams::take_job_changes(size_t most) {
  constexpr size_t kAhead = 4;
  std::vector<JobChange> changes;
  for (; !job_changes_.empty() && changes.size() < most; job_changes_.pop_front()) {
    if (job_changes_.size() > kAhead) prefetch_object(find(job_changes_[kAhead]));
    JobChange& change = changes.emplace_back(JobChange{job_changes_.front()});
    HeldStream* const stream = pointer_in(streams_, change.id);
    if (stream == nullptr || stream->record.job_run == 0) continue;
    const HeldStream::News news = std::exchange(stream->news, HeldStream::News::kGiven);
    change.has_changed = news != HeldStream::News::kUsed;
    if (news != HeldStream::News::kNew) continue;
    SG_CHECK(new_job_streams_ != 0);
    new_job_streams_--;
  }
  return changes;
}

void HeldStreams::add_to(NodeReport& report, std::span<const StreamId> ids) const {
  report.refusals = refusals_;
  for (const StreamId id : ids) {
    const HeldStream* const stream = find(id);
    if (stream == nullptr) continue;
    const roundlog::StreamView& view = stream->view;
    const Round confirmed = view.released.position.round;
    report.streams.push_back({.id = id,
                              .acknowledged = view.committed.round,
                              .delivered = std::max(stream->delivered.round, confirmed),
                              .confirmed = confirmed,
                              .unread_bytes = view.held_bytes,
                              .refusals = stream->refusals,
                              .lag_ms = 1e3 * to_seconds(std::max(stream->lag, stream->waiting_lag.least())),
                              .closed = view.closed,
                              .cores = cores_of(*stream)});
  }
}

std::vector<StreamId> HeldStreams::ids() const {
  std::vector<StreamId> ids;
  ids.reserve(streams_.size());
  for (const auto& [id, stream] : streams_) ids.push_back(id);
  return ids;
}

size_t HeldStreams::count_in_use() const {
  size_t count = 0;
  for (const std::set<StreamId>& group : visited_) count += group.size();
  return count;
}

void HeldStreams::want_model(HeldStream& stream, bool uses_it) {
  const std::string& model_id = stream.record.model_id;
  if (auto model = models_.find(model_id)) return take_model(stream, std::move(model), uses_it);
  WantedModel& wanted = wanted_[model_id];
  wanted.streams.insert(stream.record.id);
  if (uses_it) wanted.users.insert(stream.record.id);
  if (wanted.loading || wanted.rests_until) return;
  if (uses_it) return load(model_id);
  turns_.push_back(model_id);
  load_in_turn();
}

void HeldStreams::load_in_turn() {
  for (; loading_ < kMostLoadsInTurn && !turns_.empty(); turns_.pop_front()) {
    const auto found = wanted_.find(turns_.front());
    if (found == wanted_.end()) continue;
    const WantedModel& wanted = found->second;
    if (!wanted.loading && !wanted.rests_until && !wanted.streams.empty()) load(found->first);
  }
}

void HeldStreams::load(const std::string& model_id) {
  WantedModel& wanted = wanted_.at(model_id);
  wanted.loading = true;
  loading_++;
  // Its oldest stream is the likeliest to be in the other nodes' catalogs.
  const StreamRecord& oldest = streams_.at(*wanted.streams.begin())->record;
  // The node's own generator brings a job's models, so peers are asked only if that is slow to.
  const bool asks_peers = oldest.job_run == 0 || wanted.retry_wait == kRetry.longest;
  models_.get(model_id, asks_peers ? handlers_.source_of_model(oldest) : nullptr,
              [this, model_id](const ReadyModels::Result& result) { on_loaded(model_id, result.model); });
}

void HeldStreams::on_loaded(const std::string& model_id, const std::shared_ptr<const ReadyModel>& model) {
  WantedModel& wanted = wanted_.at(model_id);
  loading_--;
  load_in_turn();
  if (!model) {
    wanted.loading = false;
    wanted.retry_wait = kRetry.after(wanted.retry_wait);
    wanted.rests_until = loop_.now() + wanted.retry_wait;
    return;
  }
  for (const StreamId id : wanted.streams) take_model(*streams_.at(id), model, wanted.users.contains(id));
  wanted_.erase(model_id);
  handlers_.on_ready();
}

void HeldStreams::take_model(HeldStream& stream, std::shared_ptr<const ReadyModel> model, bool uses_it) {
  stream.model_bytes = model->model.bytes().size();
  stream.reserved_bytes = kReservedWindows * model->window_bytes;
  admission_.set_model_bytes(stream.record.id, stream.model_bytes);
  if (uses_it) {
    stream.model = std::move(model);
    group_of(stream.record.id).insert(stream.record.id);
  }
  account(stream, loop_.now());
}

void HeldStreams::account(const HeldStream& stream, Time now) {
  Holding holding = holding_of(stream, now);
  if (!stream.view.closed) holding.reserved_bytes = stream.reserved_bytes;
  admission_.hold(stream.record.id, holding);
}

}  // namespace seamgrid
