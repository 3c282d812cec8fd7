#include "control/control_plane.h"

#include "base/error.h"
#include "base/log.h"
#include "catalog/history.h"
#include "catalog/plans.h"
#include "catalog/recovery.h"
#include "control/catalog_follower.h"
#include "control/catalog_log.h"
#include "control/credentials.h"
#include "control/etcd/last_reading.h"
#include "control/etcd/supervisor.h"
#include "control/member_health.h"
#include "control/paced_tasks.h"
#include "control/stuck_moves.h"
#include "net/peer_name.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Outcome = CatalogResult::Outcome;

}  // namespace

namespace {

std::set<NodeId> with_members(std::set<NodeId> nodes, const Catalog& catalog) {
  for (const auto& [id, member] : catalog.members) nodes.insert(id);
  return nodes;
}

}  // namespace

class ControlPlane::State {
 public:
  State(ControlMachine& machine, ClusterFile cluster_file, NodeId self, const LocalAccess& access,
        Handlers handlers)
      : machine_(machine),
        cluster_(std::move(cluster_file)),
        self_(self),
        access_(access),
        handlers_(std::move(handlers)),
        catalog_(directory_.load_catalog()),
        copy_(*catalog_, {.on_update = std::bind_front(&State::on_update, this),
                          .on_replace = std::bind_front(&State::on_replace, this)}),
        etcd_(make_etcd_server()),
        supervisors_gateway_(machine.make_etcd_client()),
        followers_gateway_(machine.make_etcd_client()),
        supervisor_(cluster_, self, directory_.strangers(), *supervisors_gateway_, *etcd_, copy_,
                    supervisors_host(self)),
        follower_(cluster_, self, *followers_gateway_, copy_, followers_host()),
        saver_(machine.threads().repeat([this] { return save(); })),
        supervisor_loop_(machine.threads().repeat([this] { return supervise(); })),
        health_loop_(machine.threads().repeat([this] { return health_.step(); })),
        follower_loop_(machine.threads().repeat([this] { return follower_.step(); })),
        servers_(machine.serve(backend())) {}

  ~State() { save(); }

  const IndexedCatalog& catalog() const { return catalog_; }
  uint64_t saved_revision() const { return saved_revision_; }
  double etcd_cpu_seconds() const { return etcd_->cpu_seconds(); }

  bool has_lost_quorum() const { return supervisor_.has_lost_quorum(); }

  void observe(const DiskAge& disk, const std::set<NodeId>& down, bool is_full) {
    is_full_ = is_full;
    log_peers(down_.exchange(down), down);
    if (disk_.exchange(disk) != disk) supervisor_loop_->wake();
    for (const StreamRecord& stream : stuck_moves_.review(*catalog_, down, loop_.now())) {
      follower_.submit(std::bind_front(plan_undoing_of_move, stream.id, stream.placement), [](auto&&...) {});
    }
  }

  void note_caller(const Member& caller) {
    std::map<NodeId, Member> callers = callers_.get();
    if (callers.size() < MembershipPolicy::kCandidates) callers[caller.id] = caller;
    callers_.set(std::move(callers));
  }

  const std::map<NodeId, Member>& later_members() const { return later_members_; }

  bool owns_unnamed_journal() const { return directory_.is_of_first_release(); }
  const DataDirectory& directory() const { return directory_; }
  void on_journal_named() { awaits_journals_name_ = false; }

  bool is_awaited_node(const Catalog& catalog, const std::string& peer_name) const {
    const std::optional<NodeId> id = has_credentials_ ? node_named(peer_name) : std::nullopt;
    return id && !catalog.members.contains(*id) && !seen_members_.get().contains(*id) &&
           (!catalog.has_removed(*id) || cluster_.members().contains(*id));
  }

  Caller identify(const Catalog& catalog, const std::string& peer_name) const {
    try {
      if (has_credentials_) return identify_caller(catalog, peer_name, heard_of_.get(), has_read_catalog_);
      if (access_.admits(peer_name)) return {Caller::Role::kNode, std::string(kDefaultUser)};
      throw Error("this cluster belongs to {}; start your own, or have it started with --shared",
                  unix_user_name(access_.owner));
    } catch (const Error& error) {
      if (!peer_name.empty()) log_refusal(peer_name, error.what());
      throw;
    }
  }

  using Plan = std::function<void(PlanContext, CatalogEdit&)>;

  static Plan plan(const CatalogChange& change) { return std::bind_front(plan_change, change); }

  /// The copy of the catalog that admitted the caller may have been old. That of a plan never is.
  static Plan on_behalf_of(const Caller& caller, Plan plan) {
    if (caller.certified.empty()) return plan;
    return [caller, plan = std::move(plan)](PlanContext context, CatalogEdit& edit) {
      identify_caller(*edit.catalog(), caller.certified);
      edit.hold_user(caller.user);
      plan(std::move(context), edit);
    };
  }

  void doubt_health() { health_.doubt(); }

  void replace_replica(const ReplaceReplica& wanted) {
    run(std::bind_front(plan_replacement, wanted), health_.news(), [](auto&&...) {});
  }

  /// The result holds the stream that `subject` names, if there is one afterwards.
  void submit(const Plan& plan, const std::optional<StreamRecord>& subject, Done done) {
    run(plan, health_.news(),
        [this, subject, done = std::move(done)](CatalogResult result, const IndexedCatalog* catalog) {
          if (subject && result.outcome == Outcome::kDone) {
            if (const StreamRecord* stream = catalog->stream(subject->user, subject->name))
              result.stream = *stream;
          }
          on_loop([done, result = std::move(result)] { done(result); });
        });
  }

 private:
  /// A plan that lacks news is run again: first with that of the nodes that it chose, and then of all.
  void run(const Plan& plan, const MemberHealth::News& news, const CatalogFollower::Done& done,
           int surveys = 0) {
    const auto unknown = std::make_shared<std::optional<std::map<NodeId, Member>>>();
    const auto attempt = [=, this](CatalogEdit& edit) {
      PlanContext context{.cluster = cluster_, .silent = down_.get(), .without_quorum = news.without_quorum};
      context.silent.insert(news.unfit.begin(), news.unfit.end());
      if (surveys < 2 && cluster_.replicas != 0) context.asked = news.asked;
      unknown->reset();
      try {
        plan(std::move(context), edit);
      } catch (const NoNews& lack) {
        *unknown = edit.catalog()->members;
        const std::set<NodeId> down = down_.get();
        std::erase_if(**unknown, [&](const auto& member) {
          return down.contains(member.first) || (surveys == 0 && !lack.nodes.contains(member.first));
        });
      }
    };
    const auto on_end = [=, this](CatalogResult result, const IndexedCatalog* catalog) {
      if (result.outcome != Outcome::kDone || !*unknown) return done(std::move(result), catalog);
      health_.ask(**unknown, [=, this](const MemberHealth::News& more) {
        on_loop([=, this] { run(plan, more, done, surveys + 1); });
      });
      health_loop_->wake();
    };
    follower_.submit(attempt, on_end);
    follower_loop_->wake();
  }

  /// A node without a quorum keeps asking the others, and so hears of revocations without etcd.
  std::map<NodeId, EtcdReport> survey(const std::map<NodeId, Member>& nodes) {
    std::map<NodeId, EtcdReport> reports = machine_.survey(nodes);
    const uint64_t identity = copy_.read([](const IndexedCatalog& catalog) { return catalog->identity; });
    ShutOutNames names = heard_of_.get();
    for (const auto& [id, report] : reports) {
      if (report.identity == identity) names.insert(report.shut_out.begin(), report.shut_out.end());
    }
    if (heard_of_.exchange(names) != names) on_loop(handlers_.on_shut_out);
    return reports;
  }

  EtcdReport etcd_report() const {
    EtcdReport report = supervisor_.view().report;
    report.is_full = is_full_;
    ShutOutNames names = copy_.read([](const IndexedCatalog& catalog) { return shut_out_names(*catalog); });
    names.merge(heard_of_.get());
    report.shut_out.assign(names.begin(), names.end());
    return report;
  }

  std::unique_ptr<EtcdServer> make_etcd_server() {
    std::unique_ptr<EtcdServer> server = machine_.make_etcd_server(etcds_callers());
    server->refuse(refused_);
    return server;
  }

  /// Nothing if etcd needs no guard.
  ControlMachine::Admits etcds_callers() const {
    if (has_credentials_ || access_.shared) return nullptr;
    return [this](const std::string& peer_name) { return access_.admits(peer_name); };
  }

  EtcdSupervisor::Host supervisors_host(NodeId self) {
    return {
        .now = [this] { return loop_.now(); },
        .survey = std::bind_front(&State::survey, this),
        .disk_age = [this] { return disk_.get(); },
        .on_disk_current = [this] { on_loop(handlers_.on_disk_current); },
        .on_disk_confirmed = [this] { on_loop(handlers_.on_disk_confirmed); },
        .adopt = std::bind_front(&State::adopt, this),
        .on_foreign =
            [this] {
              directory_.mark_foreign();
              on_loop(handlers_.on_restart_needed);
            },
        .on_upgraded =
            [this](const std::set<NodeId>& nodes) {
              follower_.submit([nodes](CatalogEdit& edit) { plan_upgrade(nodes, edit); }, [](auto&&...) {});
            },
        .set_most_voters =
            [this](const auto& count) {
              follower_.submit([count](CatalogEdit& edit) { edit.set_most_voters(count(edit.catalog())); },
                               [](auto&&...) {});
            },
        .on_only_members =
            [this, self, certificate = machine_.certificate()](const Catalog& head) {
              revoke_what_is_due(self, certificate, head);
              record_certificate({self, certificate}, head);
            },
        .misses_a_peer = [this] { return !down_.get().empty(); },
        .look_for_self = std::bind_front(&ControlMachine::look_for_self, &machine_),
        .on_twin = [this](const std::string& reason) { on_loop([reason] { throw Error("{}", reason); }); },
        .on_later_members =
            [this](const std::map<NodeId, Member>& members) {
              on_loop([this, members] {
                later_members_ = members;
                announce({});
              });
            },
        .take_callers = [this] { return callers_.exchange({}); }};
  }

  void revoke_what_is_due(NodeId self, const std::string& certificate, const Catalog& head) {
    if (due_revocations(head, self, certificate).empty()) return;
    const auto plan = [self, certificate](CatalogEdit& edit) {
      for (const RevokedMachine& machine : due_revocations(*edit.catalog(), self, certificate))
        edit.revoke_machine(machine);
    };
    follower_.submit(plan, [](auto&&...) {});
  }

  /// So that `machine remove` can revoke it, even if this machine is dead by then.
  void record_certificate(const RevokedMachine& own, const Catalog& head) {
    if (head.should_record(own))
      follower_.submit([own](CatalogEdit& edit) { edit.record_certificate(own); }, [](auto&&...) {});
  }

  CatalogFollower::Host followers_host() {
    return {.now = [this] { return loop_.now(); },
            .endpoint = [this] { return supervisor_.endpoint(); },
            .on_silence = [this] { supervisor_loop_->wake(); },
            .on_damage =
                [this](NodeId node) {
                  supervisor_.suspect(node);
                  supervisor_loop_->wake();
                }};
  }

  Duration supervise() {
    const Duration rest = supervisor_.step();
    last_reading_.step(disk_.get());
    return rest;
  }

  std::optional<LastChanges> rebuild(const RebuildCatalog& order) {
    order.catalog ? supervisor_.restore(*order.catalog) : supervisor_.stand_down(order.base);
    std::optional<LastChanges> changes = order.catalog ? std::nullopt : last_reading_.ask(order.base);
    supervisor_loop_->wake();
    return changes;
  }

  ControlBackend backend() {
    return {.identify =
                [this](const std::string& name) {
                  return copy_.read([&](const IndexedCatalog& catalog) { return identify(*catalog, name); });
                },
            .is_awaited_node =
                [this](const std::string& name) {
                  return copy_.read(
                      [&](const IndexedCatalog& catalog) { return is_awaited_node(*catalog, name); });
                },
            .has_read_catalog = [this] { return has_read_catalog_.load(); },
            .etcd_report = std::bind_front(&State::etcd_report, this),
            .status = std::bind_front(&State::status, this),
            .change = std::bind_front(&State::change, this),
            .rebuild = std::bind_front(&State::rebuild, this),
            .accept_losses =
                [this](const AcceptLosses& order) {
                  if (handlers_.on_losses_accepted)
                    on_loop(std::bind_front(handlers_.on_losses_accepted, order));
                },
            .found =
                [this](const FoundCluster& order) {
                  supervisor_.allow_founding(order.instance);
                  supervisor_loop_->wake();
                },
            .catalog = &copy_,
            .follows_catalog = [this] { return follower_.following(); },
            .down = [this] { return down_.get(); },
            .replace_replica = std::bind_front(&State::replace_replica, this)};
  }

  /// Runs `work` on the loop, unless the control plane is destroyed first, or is about to be.
  void on_loop(std::function<void()> work, size_t writes = 0) {
    if (!retired_ && work) paced_.post(std::move(work), writes);
  }

  void announce(const std::vector<StreamId>& changed) {
    directory_.compare_file_with(*catalog_);
    if (has_credentials_) seen_members_.set(with_members(seen_members_.get(), *catalog_));
    if (const auto serials = catalog_->revoked_serials(); refused_ != serials)
      etcd_->refuse(refused_ = serials);
    if (handlers_.on_change) handlers_.on_change(changed);
    tell_racks();
  }

  /// Once in a run, since the file is read only then.
  void tell_racks() {
    if (!has_read_catalog_ || std::exchange(tells_racks_, true)) return;
    if (racks_to_tell(cluster_, self_, *catalog_).empty()) return;
    const auto plan = [this](const PlanContext&, CatalogEdit& edit) {
      plan_racks(racks_to_tell(cluster_, self_, *edit.catalog()), edit);
    };
    submit(plan, std::nullopt, [this](const CatalogResult& result) {
      tells_racks_ = result.outcome != Outcome::kUnavailable;
      tell_racks();
    });
  }

  void on_update(const Catalog& before, const CatalogUpdate& update) {
    if (log_changes(before, update)) saver_->wake();
    unsaved_ = true;
    on_loop([this, update] { announce(catalog_.apply(update)); }, update.writes.size());
  }

  void on_replace(const Catalog& before, const Catalog& after) {
    log_changes(before, after);
    has_read_catalog_ = true;
    unsaved_ = true;
    saver_->wake();
    on_loop([this, copy = after]() mutable { announce(catalog_.replace(std::move(copy))); });
  }

  bool adopt(const Catalog& offered) {
    const Catalog own = copy_.read([](const IndexedCatalog& catalog) { return *catalog; });
    const bool goes_on = ancestry(own, offered) == Ancestry::kRecovered && accounts_for_streams(own, offered);
    {
      const std::lock_guard lock(save_mutex_);
      if (!replaced_) replaced_ = own;
      if (!goes_on) keep_aside();  // It throws on a full disk, from which a restart would gain nothing.
    }
    if (!goes_on) retired_ = true;
    while (!copy_.replace(copy_.revision(), offered)) {
    }
    save();
    if (!goes_on) loop_.post(handlers_.on_restart_needed);
    return goes_on;
  }

  void keep_aside() {
    if (!replaced_) return;
    log_warning("catalog: taking the cluster's in place of this node's, which is kept in {}",
                directory_.keep_aside(*replaced_).string());
    replaced_.reset();
  }

  Duration save() {
    constexpr int kRestsPerEffort = 20;  // So that saving takes a fixed share of the time, whatever the size.
    const std::lock_guard lock(save_mutex_);
    if (!unsaved_.exchange(false)) return 200ms;
    const Time start = loop_.now();
    const auto [revision, record] = copy_.read([&](const IndexedCatalog& catalog) {
      return std::tuple(catalog->revision, directory_.record_of(*catalog));
    });
    if (awaits_journals_name_ && !retired_) {
      unsaved_ = true;
      return 200ms;
    }
    const Duration effort = loop_.now() - start;
    try {
      keep_aside();
      etcd_->mark_data(revision);
      directory_.save(record);
      saved_revision_ = revision;
      return std::clamp<Duration>(kRestsPerEffort * effort, 200ms, 2s);
    } catch (const Error& error) {
      log_warning("{}", error.what());
      unsaved_ = true;
      return 10s;
    }
  }

  /// The caller's thread copies the catalog. The loop has caught up with that copy when it starts the report.
  void status(std::function<void(NodeStatus)> done) {
    const auto status = std::make_shared<NodeStatus>();
    status->catalog = copy_.read([](const IndexedCatalog& catalog) { return *catalog; });
    on_loop([this, status, done = std::move(done)] {
      if (retired_) status->catalog = *catalog_;
      const EtcdSupervisor::View view = supervisor_.view();
      std::set<NodeId> unreached = down_.get();
      unreached.insert(view.unreached_voters.begin(), view.unreached_voters.end());
      status->version = SEAMGRID_VERSION;
      status->etcd = view.report;
      status->settled = view.settled && follower_.following() && status->catalog.revision != 0;
      status->etcd_members = view.etcd_members;
      status->etcd_members_as_of = view.members_as_of;
      status->unreached = {unreached.begin(), unreached.end()};
      std::ranges::transform(cluster_.nodes, std::back_inserter(status->listed), &Member::id);
      handlers_.report([status, done](NodeReport report) {
        status->report = std::move(report);
        done(std::move(*status));
      });
    });
  }

  void change(const Caller& caller, const CatalogChange& wanted,
              std::function<void(CatalogResult, const Catalog&)> done) {
    // The lead that makes a run open goes on to create its streams.
    if (const auto* const of_job = std::get_if<JobChange>(&wanted);
        of_job && std::holds_alternative<AdvanceRun>(of_job->step))
      health_.doubt();
    run(on_behalf_of(caller, plan(wanted)), health_.news(),
        [done = std::move(done)](CatalogResult end, const IndexedCatalog* after) {
          const Catalog none;
          done(std::move(end), after != nullptr ? **after : none);
        });
  }

  ControlMachine& machine_;
  Loop& loop_ = machine_.loop();
  const ClusterFile cluster_;
  const NodeId self_;
  const bool has_credentials_ = !cluster_.credentials.empty();
  const LocalAccess access_;
  const Handlers handlers_;
  /// A job may create or delete thousands of streams between two looks at etcd.
  PacedTasks paced_{loop_, kStreamsPerTransaction};
  DataDirectory& directory_ = machine_.directory();
  IndexedCatalog catalog_;                  ///< For the loop.
  CatalogCopy copy_;                        ///< For the others. Never behind `catalog_`.
  Guarded<std::set<NodeId>> seen_members_;  ///< In this run. One that the catalog now lacks has been removed.
  /// Until then the catalog of version 1 must stay on the disk. The converted one then shuts that program
  /// out.
  std::atomic<bool> awaits_journals_name_ = directory_.is_of_first_release();
  std::vector<std::string> refused_ = catalog_->revoked_serials();
  bool tells_racks_ = false;  ///< It has done so, or is at it.
  std::map<NodeId, Member> later_members_;
  StuckMoves stuck_moves_{self_};
  Guarded<std::map<NodeId, Member>> callers_;
  Guarded<DiskAge> disk_;
  Guarded<std::set<NodeId>> down_;
  Guarded<ShutOutNames> heard_of_;  ///< From other nodes. Only the supervisor's thread adds to it.
  std::atomic<bool> is_full_ = false;
  std::atomic<bool> has_read_catalog_ = false;
  std::atomic<bool> unsaved_ = false;
  std::atomic<uint64_t> saved_revision_ = catalog_->revision;
  std::atomic<bool> retired_ = false;  ///< `copy_` holds a catalog that this run of the node must not see.
  std::mutex save_mutex_;
  std::optional<Catalog> replaced_;  ///< Another history's, until the disk has had room to keep it.
  const std::unique_ptr<EtcdServer> etcd_;
  const std::unique_ptr<Etcd> supervisors_gateway_;
  const std::unique_ptr<Etcd> followers_gateway_;
  EtcdSupervisor supervisor_;
  LastReading last_reading_{cluster_, *etcd_, copy_};
  CatalogFollower follower_;
  MemberHealth health_{
      {.now = [this] { return loop_.now(); }, .survey = std::bind_front(&ControlMachine::survey, &machine_)}};
  // Each of these has threads, which use only what is above it.
  const std::unique_ptr<Repeater> saver_;
  const std::unique_ptr<Repeater> supervisor_loop_;
  const std::unique_ptr<Repeater> health_loop_;
  const std::unique_ptr<Repeater> follower_loop_;
  const std::shared_ptr<void> servers_;
};

ControlPlane::ControlPlane(ControlMachine& machine, const ClusterFile& cluster, NodeId self,
                           const LocalAccess& access, Handlers handlers)
    : state_(std::make_unique<State>(machine, cluster, self, access, std::move(handlers))) {}

ControlPlane::~ControlPlane() = default;

const Catalog& ControlPlane::catalog() const { return *state_->catalog(); }

const IndexedCatalog& ControlPlane::indexed_catalog() const { return state_->catalog(); }

const StreamRecord* ControlPlane::stream(const std::string& user, const std::string& name) const {
  return state_->catalog().stream(user, name);
}

uint64_t ControlPlane::saved_revision() const { return state_->saved_revision(); }

void ControlPlane::observe(const DiskAge& disk, const std::set<NodeId>& down, bool is_full) {
  state_->observe(disk, down, is_full);
}

void ControlPlane::note_caller(const Member& caller) { state_->note_caller(caller); }

const std::map<NodeId, Member>& ControlPlane::later_members() const { return state_->later_members(); }

bool ControlPlane::has_lost_quorum() const { return state_->has_lost_quorum(); }

void ControlPlane::create_stream(const StreamRecord& wanted, Done done, uint64_t as_of,
                                 const std::vector<NearNode>& near, const Caller& by,
                                 const OpeningRoom& room) {
  const auto plan = [=](PlanContext context, CatalogEdit& edit) {
    context.near = near;
    plan_creation(wanted, as_of, context, edit, room);
  };
  if (indexed_catalog().stream(wanted.user, wanted.name) == nullptr) state_->doubt_health();
  state_->submit(State::on_behalf_of(by, plan), wanted, std::move(done));
}

void ControlPlane::find_stream(const std::string& user, const std::string& name, Done done) {
  state_->submit(State::plan(NoChange{}), StreamRecord{.user = user, .name = name}, std::move(done));
}

void ControlPlane::delete_stream(StreamId id, Done done, uint64_t acknowledged, const Caller& by) {
  delete_streams({{{id, acknowledged}}}, std::move(done), by);
}

void ControlPlane::delete_streams(const DeleteStreams& deletion, Done done, const Caller& by) {
  state_->submit(State::on_behalf_of(by, State::plan(deletion)), std::nullopt, std::move(done));
}

void ControlPlane::finish_move(StreamId id, uint64_t placement) {
  state_->submit([=](const PlanContext&, CatalogEdit& edit) { plan_end_of_move(id, placement, edit); },
                 std::nullopt, [](const CatalogResult&) {});
}

void ControlPlane::replace_replica(const ReplaceReplica& wanted) { state_->replace_replica(wanted); }

void ControlPlane::begin_service(NodeId id, Done done) {
  state_->submit([=](const PlanContext&, CatalogEdit& edit) { plan_first_service(id, edit); }, std::nullopt,
                 std::move(done));
}

void ControlPlane::refresh(Done done) {
  state_->submit(State::plan(NoChange{}), std::nullopt, std::move(done));
}

Caller ControlPlane::identify(const std::string& peer_name) const {
  return state_->identify(catalog(), peer_name);
}

bool ControlPlane::owns_unnamed_journal() const { return state_->owns_unnamed_journal(); }
void ControlPlane::on_journal_named() { state_->on_journal_named(); }

const DataDirectory& ControlPlane::directory() const { return state_->directory(); }

bool ControlPlane::is_awaited_node(const std::string& peer_name) const {
  return state_->is_awaited_node(catalog(), peer_name);
}

double ControlPlane::etcd_cpu_seconds() const { return state_->etcd_cpu_seconds(); }

}  // namespace seamgrid
