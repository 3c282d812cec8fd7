#include "node/node.h"

#include "base/pack.h"
#include "control/disk_room.h"
#include "node/disk_gauge.h"
#include "node/job_feed.h"
#include "node/peers.h"
#include "node/program_models.h"
#include "node/renumbering.h"
#include "node/replacer.h"
#include "node/session.h"
#include "node/stamp_note.h"
#include "node/stream_walks.h"
#include "protocol/placement.h"
#include "runtime/turn_clock.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 10ms;
constexpr uint64_t kTicksPerSlowTick = 10;
constexpr uint64_t kTicksPerReplacing = 25;
constexpr uint64_t kTicksPerDiskGauge = 50;
constexpr uint64_t kTicksPerCleaning = 500;
constexpr Duration kTurnsRememberedFor = 15s;

}  // namespace

class Node::State final : roundlog::Host {
 public:
  State(Machine& machine, NodeOptions options)
      : machine_(machine),
        options_(std::move(options)),
        control_(machine.control(), options_.cluster, options_.id, options_.access,
                 {.on_change = [this](const std::vector<StreamId>& changed) { on_catalog(changed); },
                  .report = std::bind_front(&State::report, this),
                  .on_disk_current = [this] { log_.forget_old_disk(); },
                  .on_disk_confirmed = [this] { log_.confirm_disk(); },
                  .on_losses_accepted =
                      [this](const AcceptLosses& order) {
                        log_.forget_given_up({order.named.begin(), order.named.end()});
                        log_.accept_losses(order.former_holders);
                      },
                  .on_restart_needed = [] { throw RestartNeeded(); },
                  .on_shut_out = [this] { for_sessions(&Session::on_users_changed); }}),
        pool_(machine.start_pool()),
        models_(loop_, machine.control().threads(), *pool_, machine.open_models()),
        peers_(loop_, machine.network(), options_.cluster.name, options_.id, machine.tls(),
               std::bind_front(&roundlog::Service::detector, &log_)),
        streams_(
            loop_, models_, options_.cluster.limits,
            {.source_of_model = [this](const StreamRecord& stream) { return peers_.source_of_model(stream); },
             .on_ready = [this] { on_models_ready(); },
             .on_unused = std::bind_front(&State::delete_if_abandoned, this)}),
        disk_(machine.open_journal()),
        log_(log_options(), *disk_, *this),
        moves_(options_.id, {.has_model = std::bind_front(&HeldStreams::has_model, &streams_),
                             .is_down = std::bind_front(&Peers::is_down, &peers_),
                             .in_force = std::bind_front(&roundlog::Service::placement_version, &log_),
                             .place = std::bind_front(&roundlog::Service::place, &log_)}),
        job_feed_(loop_, options_.id, streams_, machine.control().jobs(),
                  {.cursor = std::bind_front(&roundlog::Service::cursor, &log_),
                   .load = std::bind_front(&State::load_for_jobs, this),
                   .revision = [this] { return control_.catalog().revision; },
                   .write_time = std::bind_front(&roundlog::Service::write_time, &log_),
                   .busy = [this] { return gauge_.load().busy; },
                   .speed = [this] { return gauge_.speed(); }}),
        parts_{loop_,
               options_.cluster,
               options_.id,
               control_,
               log_,
               *pool_,
               models_,
               peers_,
               streams_,
               moves_,
               traffic_,
               gauge_,
               job_feed_.port(),
               [this] { refresh_catalog(); },
               [this] { return cpu_seconds(); },
               [this] { for_sessions(&Session::on_members_changed); },
               catalog_was_current_,
               has_long_turns_},
        listener_(machine.listen(
            [this](std::shared_ptr<Connection> connection) { accept(std::move(connection)); })),
        disk_gauge_(machine, std::bind_front(&State::on_free_disk, this)),
        timer_(loop_.make_timer([this] { tick(); })) {
    on_catalog(all_streams());
    inform_control_plane();
    refresh_catalog();
    tick();
  }

 private:
  roundlog::ServiceOptions log_options() const {
    roundlog::ServiceOptions log = options_.log;
    log.self = options_.id;
    log.run = loop_.random();
    log.noted_stamp = machine_.control().directory().load_journal_stamp();
    log.seal_after = from_seconds(options_.cluster.limits.seal_after_s);
    log.resumes_with_all = options_.cluster.resumes_with_all;
    return log;
  }

  void on_free_disk(uint64_t free) {
    const uint64_t journal = log_.journal_bytes();
    streams_.set_disk_room(journal + beyond_reserve(free), beyond_reserve(free));
    is_at_reserve_ = beyond_reserve(free) == 0;
    journal_room_ = journal + free - std::min(free, DiskGauge::kLastBytes);
  }

  uint64_t journal_room() const override { return journal_room_; }

  Time now() const override { return loop_.now(); }

  void defer(const Loop::Task& task) override {
    const auto at_turns_end = [&loop = loop_, task, alive = std::weak_ptr(alive_)] {
      loop.defer([task, alive] {
        if (!alive.expired()) task();
      });
    };
    // An interlude runs no posted task. So the frame that must follow a synced one is the next turn's, and
    // not an empty one with a sync of its own. See journal/decisions/longer-turns.md.
    has_long_turns_ ? loop_.post(at_turns_end) : at_turns_end();
  }

  void send_to_client(roundlog::ClientId client, const roundlog::Reply& reply) override {
    if (const auto found = sessions_.find(client); found != sessions_.end())
      found->second->send_log_reply(reply);
  }

  void send_to_peer(NodeId node, const roundlog::PeerMessage& message) override {
    if (!has_left()) peers_.send(node, message);
  }

  std::optional<roundlog::Refused> admit(StreamId stream, const RoundBatch& batch) override {
    turn_clock_.count_batch();
    if (const HeldStream* const held = streams_.find(stream); held && !may_wait_long(held->record))
      held->record.low_latency ? turn_clock_.hurry(loop_.now()) : turn_clock_.note_other_stream(loop_.now());
    return streams_.admit(stream, batch);
  }

  std::optional<roundlog::Refused> lack_of_room(StreamId stream) override {
    return streams_.lack_of_room(stream);
  }

  bool take_on_trust(StreamId stream, uint64_t bytes) override {
    return streams_.take_on_trust(stream, bytes);
  }

  bool has_model(StreamId stream) const override { return streams_.has_model(stream); }

  bool has_named_model(StreamId stream, const std::string& id) const override {
    return program_models_.has(stream, id);
  }

  bool takes_thin_entries(StreamId stream) const override {
    const HeldStream* const held = streams_.find(stream);
    return held != nullptr && has_thin_entries(held->record);
  }

  bool turns_clients_away() const override { return parts_.turns_clients_away(); }

  /// Those who were turned away may have come for any of them.
  void keep_temporary_streams(Time now) {
    for (const auto& [id, record] : control_.catalog().streams) {
      if (record.temporary) streams_.use(id, now);
    }
  }

  bool is_unused(StreamId stream) const override { return streams_.is_unused(stream); }

  void delete_if_abandoned(const HeldStream& stream) {
    if (!log_.check_abandoned(stream.record.id)) return;
    control_.delete_stream(
        stream.record.id, [](const CatalogResult&) {}, stream.view.committed.round);
  }

  Blob label_of(StreamId stream) const override {
    const StreamRecord* const record = control_.catalog().stream(stream);
    return record != nullptr ? Blob(pack(control_.catalog().with_origin(*record))) : Blob();
  }

  Time last_delivery(roundlog::ClientId client) const override {
    const auto found = sessions_.find(client);
    return found != sessions_.end() && !found->second->closed() ? found->second->last_used() : Time();
  }

  void on_change(StreamId stream) override {
    const std::optional<roundlog::StreamView> view = log_.view(stream);
    if (!view) return;
    streams_.on_view(stream, *view, now());
    program_models_.on_view(stream, *view);
  }

  void on_moved(StreamId stream, const roundlog::Placement& placement) override {
    control_.finish_move(stream, placement.version);
  }

  void on_disk_failure(const std::string& reason) override {
    loop_.post([reason] { throw Error("the journal's disk has failed: {}", reason); });
  }

  /// A machine is its id and its address, so one that has been removed stays out when its id is used again.
  bool is_displaced() const {
    const std::map<NodeId, Member>& members = control_.catalog().members;
    const auto own = members.find(options_.id);
    return own != members.end() && own->second.address() != options_.cluster.node(options_.id).address();
  }

  bool has_left() const {
    return is_displaced() || (catalog_was_current_ && !control_.catalog().members.contains(options_.id));
  }

  void accept(std::shared_ptr<Connection> connection) {
    if (has_left()) return;
    if (sessions_.size() >= most_sessions_) drop_one_session();
    const roundlog::ClientId id = ++last_session_;
    sessions_.emplace(id, std::make_shared<Session>(parts_, id, std::move(connection)));
  }

  /// The idlest of the user who has most, with strangers counted as one, so that nobody can lock others out.
  void drop_one_session() {
    std::map<std::string, std::vector<std::pair<Time, roundlog::ClientId>>> by_user;
    for (const auto& [id, session] : sessions_) {
      if (session->closed()) return void(sessions_.erase(roundlog::ClientId{id}));
      if (const auto user = session->user()) by_user[*user].emplace_back(session->last_used(), id);
    }
    const auto most =
        std::ranges::max_element(by_user, {}, [](const auto& entry) { return entry.second.size(); });
    if (most != by_user.end()) sessions_.erase(std::ranges::min(most->second).second);
  }

  void for_sessions(void (Session::*method)()) {
    for (const auto& [id, session] : sessions_) (*session.*method)();
  }

  void on_models_ready() {
    moves_.review(now());
    for_sessions(&Session::retry_parked);
  }

  /// Those in the catalog, and those in the journal.
  std::vector<StreamId> all_streams() const {
    std::vector<StreamId> ids = log_.streams();
    for (const auto& [id, record] : control_.catalog().streams) ids.push_back(id);
    return ids;
  }

  void on_catalog(const std::vector<StreamId>& changed) {
    const Catalog& catalog = control_.catalog();
    if (has_left()) sessions_.clear();
    std::map<NodeId, Member> members = control_.later_members();
    members.insert(catalog.members.begin(), catalog.members.end());
    if (members != peers_members_) peers_.set_members(peers_members_ = std::move(members));
    if (catalog.members != members_) {
      members_ = catalog.members;
      pool_->borrow_from(peers_.lenders(neighbours_of(options_.id, members_, options_.cluster.replicas)));
      for_sessions(&Session::on_members_changed);
    }
    replacer_.follow(catalog, changed);
    choose_neighbours();
    if (catalog.users != users_) {
      const std::map<std::string, User> before = std::exchange(users_, catalog.users);
      std::map<std::string, User> named = users_;
      named.insert(before.begin(), before.end());
      for (const auto& [name, user] : named) {
        if (users_.contains(name) && before.contains(name) && before.at(name) == user) continue;
        const UserLimits limits = catalog.limits_of(name, options_.cluster.limits.user);
        pool_->set_share(owner_of(name), {limits.weight, limits.cores});
        for (const StreamId id : control_.indexed_catalog().streams_of(name)) follow_catalog(id);
      }
      for_sessions(&Session::on_users_changed);
    }
    // A recovery may have missed a stream's move, and so leave its record as it was.
    const bool is_recovered = std::exchange(recovery_base_, catalog.lineage.base) != catalog.lineage.base;
    const auto [revision, origin] =
        std::exchange(followed_, {catalog.revision, catalog.lineage.origin_of(catalog.revision)});
    const bool has_parted = catalog.lineage.has_parted(revision, origin);
    if (is_recovered) take_catalogs_ids(catalog, log_);
    if (is_recovered || has_parted) give_up_deleted_streams(has_parted);
    for (const StreamId id : is_recovered ? all_streams() : std::vector<StreamId>{}) follow_catalog(id);
    for (const StreamId id : changed) follow_catalog(id);
    program_models_.on_catalog(changed);
    for_sessions(&Session::retry_parked);
  }

  /// A catalog that replaces the last may have deletions that a restore undid, of streams that have gone on
  /// since.
  void give_up_deleted_streams(bool has_parted) {
    for (const StreamId id : log_.streams()) {
      const StreamRecord record = record_in_journal(id);
      if (control_.catalog().deleted(record) && !record.temporary && (has_parted || log_.is_unchecked(id)))
        log_.give_up(id);
    }
  }

  void choose_neighbours() {
    roundlog::ClusterInfo info = cluster_info_of(control_.catalog(), options_.id, options_.cluster.replicas);
    for (const NodeId candidate : replacer_.candidates()) {
      if (!roundlog::contains(info.members, candidate)) info.members.push_back(candidate);
    }
    for (const auto& [id, member] : control_.later_members()) {
      if (!roundlog::contains(info.members, id)) info.members.push_back(id);
    }
    info.owns_unnamed_journal = control_.owns_unnamed_journal();
    info.recovered_until = control_.catalog().lineage.base;
    log_.set_cluster(info);
  }

  void replace_dead_nodes(Time now) {
    const std::vector<NodeId> candidates = replacer_.candidates();
    for (const ReplaceReplica& move : replacer_.review(control_.indexed_catalog(), log_.detector(), now))
      control_.replace_replica(move);
    if (replacer_.candidates() != candidates) choose_neighbours();
  }

  void follow_catalog(StreamId id) {
    const Catalog& catalog = control_.catalog();
    if (catalog.deleted(id)) {
      streams_.remove(id);
      moves_.remove(id);
      if (!log_.placement_version(id) || catalog.deleted(record_in_journal(id))) log_.remove(id);
    } else if (const StreamRecord* const record = catalog.stream(id); record && !is_displaced()) {
      make_way_for(*record, log_);
      const roundlog::Placement placement = placement_of(*record);
      if (placement.has(options_.id)) {
        streams_.place(*record, catalog.limits_of(record->user, options_.cluster.limits.user).bounds);
      } else {
        streams_.remove(id);
      }
      // The log tells a new stream from a forgotten one by what the first current catalog gave it.
      catalog_was_current_ ? moves_.place(id, placement, now()) : log_.place(id, placement);
      on_change(id);
    }
  }

  void refresh_catalog() {
    refresh_wanted_ = true;
    if (std::exchange(refreshing_, true)) return;
    refresh_wanted_ = false;
    const auto done = std::bind_front(&State::on_refreshed, this);
    saved_as_new_ && !catalog_was_current_ ? control_.begin_service(options_.id, done)
                                           : control_.refresh(done);
  }

  void on_refreshed(const CatalogResult& result) {
    refreshing_ = false;
    if (result.outcome != CatalogResult::Outcome::kDone) {
      refresh_wanted_ |= !catalog_was_current_;
      return;
    }
    if (!catalog_was_current_) {
      if (!first_revision_) first_revision_ = control_.catalog().revision;
      if (is_new()) {
        return log_.begin_as_new([this] {
          saved_as_new_ = true;
          refresh_catalog();
        });
      }
      on_catalog(all_streams());
      log_.catalog_is_current(*first_revision_);
      catalog_was_current_ = true;
      if (has_left()) sessions_.clear();
    }
    for_sessions(&Session::retry_parked);
  }

  bool is_new() const {
    const auto own = control_.catalog().members.find(options_.id);
    return own != control_.catalog().members.end() && own->second.is_new && !is_displaced();
  }

  void tick() {
    const Time now = loop_.now();
    ticks_++;
    log_.tick();
    peers_.tick(now);
    const PoolDemand load = pool_->load(now);
    gauge_.sample(load.busy, load.queue, log_.is_stalled(), now);
    if (refresh_wanted_) refresh_catalog();
    // Those that visit many streams fall on different ticks.
    if (ticks_ % (JobFeed::Policy::kTick / kTick) == 2) job_feed_.tick(now);
    if (ticks_ % kTicksPerSlowTick == 0) {
      SocketThreads* const threads = machine_.threads_for_sockets();
      for (const auto& [id, session] : sessions_) session->tick(now, threads);
      std::erase_if(sessions_, [](const auto& entry) { return entry.second->closed(); });
      const Duration period = turn_clock_.period(now, streams_.count_in_use());
      machine_.set_least_period(period);
      has_long_turns_ = period != Duration() && turn_clock_.is_for_jobs(now);
      note_longest_turn(now);
      moves_.review(now);
      inform_control_plane();
    }
    if (ticks_ % kTicksPerSlowTick == 4) {
      if (turns_clients_away()) keep_temporary_streams(now);
      streams_.tick(now);
      program_models_.fetch_missing();
    }
    if (ticks_ % kTicksPerReplacing == 0 && catalog_was_current_) replace_dead_nodes(now);
    if (ticks_ % kTicksPerDiskGauge == 1) disk_gauge_.measure();
    if (ticks_ % kTicksPerCleaning == kTicksPerCleaning - 1 && catalog_was_current_) clean_models();
    timer_->set(loop_.now() + kTick);
  }

  void note_longest_turn(Time now) {
    const Duration turn = machine_.take_longest_turn();
    std::erase_if(longest_turns_, [&](const auto& earlier) {
      return earlier.second <= turn || now - earlier.first > kTurnsRememberedFor;
    });
    longest_turns_.emplace_back(now, turn);
  }

  /// `recover` may yet bring back the streams that only the journal has, so their models stay too. The empty
  /// id stands for a model that isn't known.
  void clean_models() {
    const auto needed = std::make_shared<std::set<std::string>>(streams_.model_ids());
    const auto add = [this, needed](std::span<const StreamId> ids) {
      for (const StreamId id : ids) {
        if (streams_.find(id) || !log_.placement_version(id)) continue;
        needed->insert(record_in_journal(id).model_id);
        needed->merge(log_.view(id)->named_models);
      }
    };
    walks_.start(log_.streams(), add, [this, needed] {
      needed->merge(streams_.model_ids());
      const bool knows_all = needed->erase("") == 0;
      models_.clean(std::move(*needed), knows_all, now(), [this](const std::set<std::string>& lost) {
        streams_.on_models_lost(lost);
        program_models_.on_lost(lost);
      });
    });
  }

  /// It has only its id if the first release saved it last.
  StreamRecord record_in_journal(StreamId id) const {
    const Blob label = log_.label(id);
    if (label.size() == 0) return {id};
    auto record = unpack<StreamRecord>(label.view());
    const roundlog::Placement& placement = log_.placement(id);
    std::tie(record.placement, record.replicas, record.moving_to) =
        std::tie(placement.version, placement.replicas, placement.moving_to);
    return record;
  }

  void inform_control_plane() {
    if (log_.has_saved_identity()) control_.on_journal_named();
    log_.note_saved_catalog(control_.saved_revision());
    stamp_note_.set(log_.stamp_to_note());
    const roundlog::DiskAge disk = log_.disk_age();
    const bool is_full = is_at_reserve_ || streams_.fill_the_disk() || gauge_.is_disk_stuck();
    control_.observe({disk.known_old, disk.compared_with, disk.is_suspect}, peers_.down(), is_full);
    gauge_.set_unfit(is_full || control_.has_lost_quorum());
  }

  double cpu_seconds() const {
    return machine_.cpu_seconds() + pool_->unit_cpu_seconds() + control_.etcd_cpu_seconds();
  }

  NodeLoad load_for_jobs() const {
    return {static_cast<uint32_t>(pool_->unit_pids().size() + 1), cpu_seconds(), streams_.by_user(),
            streams_.cores_by_run()};
  }

  void report(std::function<void(NodeReport)> done) const {
    const auto report = std::make_shared<NodeReport>(report_without_streams());
    std::vector<StreamId> ids = streams_.ids();
    std::ranges::copy_if(log_.streams(), std::back_inserter(ids),
                         [&](StreamId id) { return !streams_.find(id); });
    report->streams.reserve(ids.size());
    walks_.start(
        std::move(ids), [this, report](std::span<const StreamId> some) { add_streams(some, *report); },
        [report, done = std::move(done)] {
          std::ranges::sort(report->unlisted_streams, {}, &StreamRecord::id);
          done(std::move(*report));
        });
  }

  void add_streams(std::span<const StreamId> ids, NodeReport& report) const {
    std::vector<StreamId> named;  // The peers may lack the others too, so those don't count as catching up.
    for (const StreamId id : ids) {
      if (!log_.placement_version(id)) continue;
      const bool is_named = control_.catalog().stream(id) != nullptr;
      if (is_named) named.push_back(id);
      if (!is_named || log_.catalog_missed_move(id)) report.unlisted_streams.push_back(record_in_journal(id));
    }
    const roundlog::CatchingUp catching_up = log_.count_catching_up(named);
    report.streams_catching_up += catching_up.streams;
    report.streams_without_quorum += catching_up.without_quorum;
    const size_t first = report.streams.size();
    streams_.add_to(report, ids);
    for (StreamReport& stream : std::span(report.streams).subspan(first)) {
      const auto [taken, committed, saved] = log_.entry_counts(stream.id);
      const std::optional<roundlog::StreamView> view = log_.view(stream.id);
      stream.log = {taken, committed, saved, view && !view->catching_up,
                    log_.cursor(stream.id).progress.position.round};
    }
  }

  NodeReport report_without_streams() const {
    const roundlog::ServiceStatus log = log_.status({});
    NodeReport report{.streams_catching_up = log.streams_catching_up,
                      .trouble = log.trouble,
                      .unit_pids = pool_->unit_pids(),
                      .cpu_seconds = cpu_seconds(),
                      .journal_bytes = log.journal_bytes,
                      .rounds_saved = log.rounds_saved,
                      .rounds_decoded = traffic_.rounds_decoded,
                      .streams_in_doubt = log.streams_in_doubt,
                      .left_out_streams = log.left_out,
                      .more_given_up = log.given_up.more,
                      .awaited_nodes = log.awaited};
    for (const auto& [id, token, label] : log.given_up.listed) {
      StreamRecord& stream = report.given_up_streams.emplace_back();
      if (label.size() != 0) stream = unpack<StreamRecord>(label.view());
      std::tie(stream.id, stream.token) = std::tie(id, token);
    }
    if (!longest_turns_.empty()) report.longest_turn_us = longest_turns_.front().second / 1us;
    const PoolStats units = pool_->stats();
    if (report.trouble.empty()) report.trouble = units.trouble;
    if (report.trouble.empty() && is_at_reserve_) report.trouble = kTroubleOfReserve;
    report.counters = {
        {"bytes_from_clients", traffic_.bytes_from_clients}, {"bytes_of_rounds_saved", log.bytes_saved},
        {"bytes_to_clients", traffic_.bytes_to_clients},     {"defects_decoded", traffic_.defects_decoded},
        {"decoders_opened", traffic_.decoders_opened},       {"unit_restarts", units.restarts},
        {"repeated_windows", units.repeated_windows},        {"borrowed_orders", units.borrowed_orders}};
    for (const auto& [id, session] : sessions_) {
      if (!session->closed() && !session->client_name().empty())
        report.clients.push_back(session->client_name());
    }
    return report;
  }

  Machine& machine_;
  Loop& loop_ = machine_.control().loop();
  const NodeOptions options_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
  ControlPlane control_;
  const std::unique_ptr<Decoders> pool_;
  ReadyModels models_;
  Peers peers_;
  HeldStreams streams_;
  ProgramModels program_models_{loop_, control_, streams_, models_, peers_};
  const std::unique_ptr<roundlog::Disk> disk_;
  roundlog::Service log_;
  StampNote stamp_note_{machine_.control()};
  WaitingMoves moves_;
  JobFeed job_feed_;
  Replacer replacer_{options_.id, options_.cluster};
  Traffic traffic_;
  LoadGauge gauge_;
  std::deque<std::pair<Time, Duration>> longest_turns_;  ///< Recent, each longer than all after it.
  const StreamWalks walks_{loop_};
  TurnClock turn_clock_{16'000};
  const Parts parts_;
  std::unordered_map<roundlog::ClientId, std::shared_ptr<Session>> sessions_;
  const std::shared_ptr<void> listener_;
  DiskGauge disk_gauge_;
  const std::unique_ptr<Timer> timer_;
  const size_t most_sessions_ = machine_.most_connections();

  roundlog::ClientId last_session_ = 0;
  uint64_t ticks_ = 0;
  uint64_t journal_room_ = UINT64_MAX;
  bool is_at_reserve_ = false;
  bool has_long_turns_ = false;
  uint64_t recovery_base_ = 0;
  std::pair<uint64_t, uint64_t> followed_;  // The last catalog's revision, and its origin.
  std::optional<uint64_t> first_revision_;  // That this run read from the cluster.
  bool saved_as_new_ = false;
  std::map<NodeId, Member> members_;  // As the sessions last heard, like `users_`.
  std::map<std::string, User> users_;
  std::map<NodeId, Member> peers_members_;
  bool refreshing_ = false;
  bool refresh_wanted_ = false;  // Since the refresh under way began.
  bool catalog_was_current_ = false;
};

Node::Node(Machine& machine, NodeOptions options)
    : state_(std::make_unique<State>(machine, std::move(options))) {}

Node::~Node() = default;

}  // namespace seamgrid
