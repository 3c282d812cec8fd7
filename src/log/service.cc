#include "log/service.h"

#include "base/error.h"
#include "base/log.h"
#include "base/pack.h"
#include "log/health.h"
#include "log/placer.h"
#include "log/replication/voter.h"
#include "log/replication/waiting_writers.h"
#include "log/storage/readers.h"
#include "log/storage/reclaimer.h"
#include "log/storage/scrubber.h"

namespace seamgrid::roundlog {
namespace {

constexpr Duration kQuickWrite = std::chrono::milliseconds(2);

/// Of a peer's message about one stream.
template <class Message>
Token token_of(const Message& message) {
  if constexpr (requires { message.summary; }) {
    return message.summary.placement.token;
  } else {
    return message.token;
  }
}

}  // namespace

/// Routes each message to the part that deals with it. A turn is one call from outside, the disk's included.
class Service::State {
 public:
  State(const ServiceOptions& service_options, Disk& service_disk, Host& service_host)
      : options(service_options),
        disk(service_disk),
        host(service_host),
        store(options, disk,
              {.after_disk = [this] { after_disk(); },
               .on_failure = [this](const std::string& reason) { host.on_disk_failure(failure = reason); },
               // A pause would hide a slow disk from `health`.
               .may_pause = [this] { return health.write_time() < kQuickWrite; }}),
        reclaimer(options, store),
        scrubber(options, store, host.now()),
        peers(options, store, host,
              {.on_return = [this](NodeId node) { anti_entropy.on_peer_return(node); },
               .on_old_disk = [this](bool may_have_twin) { placer.on_old_disk(may_have_twin); }}),
        repair(options, store, host, peers),
        waiting_writers(store, host),
        held_probes(store, host, repair),
        mender(options, store, peers),
        filler(options, store, host, peers),
        rejoin(options, store, peers, repair, filler),
        doubts(store, peers, cluster),
        learner(options, store, host, cluster, repair, rejoin, doubts),
        left_out(store, host, peers, doubts),
        abandonment(options, host, peers),
        anti_entropy(options, store, host, peers, repair, rejoin,
                     [this](NodeId to, const Request& request) { send_to_node(to, request); }),
        health(options.self, store, host, peers, repair, mender),
        placer(options, store, host, cluster,
               {peers, repair, held_probes, rejoin, learner, left_out, abandonment, anti_entropy}),
        readers(store, host, std::bind_front(&Filler::request_for_reader, &filler)) {
    for (const auto& [id, replica] : store.replicas()) anti_entropy.on_new_placement(id);
  }

  bool is_at_home() { return placer.is_at_home(); }
  Replica* find(StreamId stream) { return placer.find(stream); }

  void set_cluster(const ClusterInfo& info) {
    if (!std::exchange(has_cluster, true)) supply_checks(info.recovered_until);
    if (info == cluster) return;
    SG_CHECK(cluster.identity == 0 || cluster.identity == info.identity);
    const bool is_recovered = started && info.recovered_until != cluster.recovered_until;
    cluster = info;
    peers.set_cluster(info);
    const bool is_new = store.journal().synced_frame() == 0;
    if (store.node().cluster == 0 && info.identity != 0 && (is_new || info.owns_unnamed_journal)) {
      store.node().cluster = info.identity;
      identity_frame = store.journal().open_frame();
      store.save_node();
    }
    if (is_at_home() && peers.journal_went_back() && !std::exchange(has_distrusted_journal, true)) {
      log_warning("the journal is older than the rest of this node's directory; it won't vote from it");
      store.distrust();
    }
    if (is_at_home()) {
      for (const StreamId id : std::exchange(unsaved_checks, {})) store.save_state(*store.find(id));
    }
    if (!is_recovered) return;
    // Their replicas will compare their logs, even if nobody writes.
    for (auto& [id, replica] : store.replicas()) {
      if (replica.is_unchecked(cluster.recovered_until)) store.note_change(replica);
    }
  }

  /// A disk far behind would make every queue grow, so the node is deaf until it recovers.
  bool is_deaf() {
    return !is_at_home() || store.journal().failed() ||
           store.journal().unsynced_bytes() > 2 * options.unsynced_bytes;
  }

  void accept_losses(const FormerHolders& former_holders) {
    for (const StreamId stream : left_out.streams()) {
      if (!left_out.is_given_up(stream)) continue;
      log_warning("stream {} has gone on without the rounds that this node kept of it", stream);
      store.keep_copy();
      placer.remove(stream);
    }
    rejoin.accept_losses(former_holders);
    // What a peer once said was committed may be among the losses. If it isn't, the peer will say so again.
    for (auto& [id, replica] : store.replicas()) {
      replica.peers_commit = {};
      if (replica.standing != Standing::kVoter || !replica.has_quorum_gone_back() ||
          learner.is_missed(replica))
        continue;
      replica.awaits_outcome = true;
      store.note_change(replica);
    }
  }

  template <class Respond>
  void serve(const Request& request, std::optional<ClientId> client, Respond respond) {
    Replica* replica = store.find(request.stream);
    if (replica == nullptr || request.token != replica->votes.placement.token)
      return respond(Reply{request.stream, {}, NotHere{}});
    const Placement& placement = replica->votes.placement;
    if (request.placement < placement.version) return respond(Reply{request.stream, {}, Moved{placement}});
    if (request.placement > placement.version) return anti_entropy.ask_for_placement(*replica);
    if (!placement.has(options.self)) return;
    anti_entropy.on_request(request, client);
    if (client && held_probes.hold(*replica, *client, request)) return;
    if (replica->standing != Standing::kVoter) return;
    // Or a recovery coordinator could end a move with the model on a minority. An empty stream's may exist
    // nowhere.
    const auto* const append = std::get_if<Append>(&request.body);
    if (append && (append->base != 0 || !append->entries.empty()) && !host.has_model(request.stream)) return;
    const Index commit = replica->commit();
    Vote cast = vote(store, host, *replica, request);
    if (replica->commit() > commit) learner.note_checked(*replica, cluster.recovered_until);
    if (cast.must_rejoin) return rejoin.stop_voting(*replica);
    if (cast.needs_repair || (cast.lacks_read_rounds && !anti_entropy.is_fed(*replica)))
      repair.request(*replica);
    if (!cast.reply) return;
    if (const auto* told = std::get_if<Appended>(&*cast.reply)) {
      if (told->refused || told->full) waiting_writers.add(request.stream, *told, respond);
      if (told->lacks_bytes) filler.request(*replica);
    }
    Reply reply{request.stream, replica->votes.incarnations, std::move(*cast.reply)};
    store.when_saved(*replica, [this, respond, reply = std::move(reply), asked = host.now()]() mutable {
      if (auto* appended = std::get_if<Appended>(&reply.body))
        appended->disk_ms = (host.now() - asked) / std::chrono::milliseconds(1);
      respond(reply);
    });
  }

  void serve_client(ClientId client, const Request& request) {
    serve(request, client, [this, client](const Reply& reply) { host.send_to_client(client, reply); });
  }

  /// Whether a peer's message is about this cluster, and the stream that this node has under that id.
  template <class Message>
  bool is_ours(const Message& message) {
    if constexpr (std::is_same_v<Message, Hello>) {
      return message.cluster == cluster.identity;
    } else if constexpr (std::is_same_v<Message, Request> || std::is_same_v<Message, Reply> ||
                         std::is_same_v<Message, Forwarded>) {
      return true;  // `serve` checks a request, a reply answers a checked one, and the last holds another.
    } else {
      const Replica* replica = store.find(message.stream);
      return replica != nullptr && token_of(message) != 0 &&
             token_of(message) == replica->votes.placement.token;
    }
  }

  void receive(NodeId from, const PeerMessage& message, bool directly) {
    if (from == options.self || !std::visit([&](const auto& body) { return is_ours(body); }, message)) return;
    peers.heard(from, directly);
    if (!is_deaf() || std::holds_alternative<Hello>(message) || std::holds_alternative<Forwarded>(message))
      dispatch(from, message);
  }

  void on(NodeId from, const Forwarded& forwarded) {
    if (forwarded.to != options.self) {
      if (forwarded.from == from && peers.takes_forwarded(forwarded.to))
        host.send_to_peer(forwarded.to, forwarded);
      return;
    }
    const auto message = unpack<PeerMessage>(forwarded.message.view());
    if (peers.is_known(forwarded.from) && !std::holds_alternative<Forwarded>(message))
      receive(forwarded.from, message, false);
  }
  void on(NodeId from, const Request& request) {
    serve(request, std::nullopt, [this, from](const Reply& reply) { send_to_node(from, reply); });
  }
  void on(NodeId from, const Reply& reply) { anti_entropy.on_reply(from, reply); }
  void on(NodeId from, const Hello& hello) { peers.on_hello(from, hello); }
  void on(NodeId from, const RecoveryRequest& request) {
    peers.check_disk(from, request.yours);
    rejoin.on_request(from, request, host.is_unused(request.stream), health.is_disk_stuck());
  }
  void on(NodeId from, const Fetch& fetch) { repair.on_fetch(from, fetch); }
  void on(NodeId from, const Gossip& gossip) {
    if (Replica* replica = absorb(gossip.stream, gossip.summary))
      anti_entropy.on_gossip(from, *replica, gossip);
  }
  void on(NodeId from, const RecoveryResponse& response) {
    peers.check_disk(from, response.yours);
    peers.check_peers_disk(from, response.found_old_at);
    Replica* replica = absorb(response.stream, response.summary);
    if (replica == nullptr) return;
    abandonment.on_response(from, response);
    rejoin.on_response(from, *replica, response);
    if (left_out.on_response(from, *replica, response)) placer.remove(response.stream);
  }
  void on(NodeId from, const Copy& copy) {
    Replica* replica = absorb(copy.stream, copy.summary);
    if (replica == nullptr) return;
    mender.on_copy(from, *replica, copy);
    filler.on_copy(from, *replica, copy);
    learner.take_copy(from, *replica, copy);
  }
  void dispatch(NodeId from, const PeerMessage& message) {
    std::visit([&](const auto& body) { on(from, body); }, message);
  }

  void tick() {
    if (!std::exchange(started, true)) {
      for (auto& [id, replica] : store.replicas()) placer.take_up(replica);
    }
    health.look_at_disk();
    peers.tick();
    if (is_deaf()) return;
    repair.tick();
    for (const auto& [client, request] : held_probes.release()) serve_client(client, request);
    anti_entropy.tick();
    left_out.tick();
    doubts.tick();
    waiting_writers.tick();
    mender.tick(host.now());
    filler.tick();
    scrubber.tick(host.now());
    reclaimer.step();
  }

  void end_turn() {
    if (!is_at_home() || std::exchange(ending_turn, true)) return;
    for (bool more = true; more;) {
      for (const PeerMessage& message : std::exchange(to_self, {})) dispatch(options.self, message);
      const std::span<const StreamId> changes = store.take_changes();
      for (const StreamId stream : changes) anti_entropy.on_change(stream);
      for (const StreamId stream : changes) host.on_change(stream);
      more = !changes.empty() || !to_self.empty();
    }
    if (!std::exchange(is_flush_due, true)) host.defer([this] { is_flush_due = false, store.flush(); });
    ending_turn = false;
  }

  std::string trouble() {
    if (!failure.empty()) return failure;
    if (!is_at_home() && store.journal().synced_frame() != 0)
      return "its journal may be another cluster's, and it has yet to read the catalog";
    return health.trouble();
  }

  const ServiceOptions options;
  Disk& disk;
  Host& host;
  Store store;
  Reclaimer reclaimer;
  Scrubber scrubber;
  Peers peers;
  Repair repair;
  WaitingWriters waiting_writers;
  HeldProbes held_probes;
  Mender mender;
  Filler filler;
  Rejoin rejoin;
  ClusterInfo cluster;
  Doubts doubts;
  Learner learner;
  LeftOut left_out;
  Abandonment abandonment;
  AntiEntropy anti_entropy;
  Health health;
  Placer placer;
  Readers readers;
  std::string failure;
  uint64_t identity_frame = 0;  ///< Has the identity, if this run gave the journal one.

 private:
  void after_disk() {
    health.look_at_disk();
    reclaimer.step();
    end_turn();
  }

  /// A replica that an earlier release saved has seen the recoveries of the catalog that lies beside it.
  void supply_checks(uint64_t recovered_until) {
    for (auto& [id, replica] : store.replicas()) {
      if (replica.votes.checked_after) continue;
      replica.votes.checked_after = recovered_until;
      unsaved_checks.push_back(id);
    }
  }

  void send_to_node(NodeId node, PeerMessage message) {
    if (node != options.self) return peers.send(node, message);
    to_self.push_back(std::move(message));
  }

  /// Returns this node's replica, if it has one.
  Replica* absorb(StreamId stream, const Summary& other) {
    Replica* const replica = store.find(stream);
    if (replica == nullptr || placer.is_past_unknown_recovery(*replica, other.placement)) return nullptr;
    learner.absorb(*replica, other);
    placer.learn_placement(*replica, other.placement);
    return replica;
  }

  std::vector<PeerMessage> to_self;
  bool started = false;  ///< The constructor sends nothing, since the host may not be ready.
  bool has_cluster = false;
  bool ending_turn = false;
  bool is_flush_due = false;
  bool has_distrusted_journal = false;
  std::vector<StreamId> unsaved_checks;  ///< Until the journal is known to be this cluster's.
};

Service::Service(const ServiceOptions& options, Disk& disk, Host& host)
    : state_(std::make_unique<State>(options, disk, host)) {}

Service::~Service() = default;

void Service::set_cluster(const ClusterInfo& cluster) {
  state_->set_cluster(cluster);
  state_->end_turn();
}

void Service::place(StreamId stream, const Placement& placement) {
  state_->placer.place(stream, placement);
  state_->end_turn();
}

void Service::remove(StreamId stream) {
  state_->placer.remove(stream);
  state_->end_turn();
}

void Service::give_up(StreamId stream) {
  if (const Replica* const replica = state_->find(stream); replica != nullptr && replica->end() != 0)
    state_->store.give_up(*replica);
  remove(stream);
}

void Service::renumber(StreamId from, StreamId to) {
  state_->placer.renumber(from, to);
  state_->end_turn();
}

bool Service::is_unchecked(StreamId stream) const {
  return state_->find(stream)->is_unchecked(state_->cluster.recovered_until);
}

void Service::settle_in() {
  if (state_->is_at_home()) return;
  SG_CHECK(state_->cluster.identity != 0);
  state_->disk.set_aside();
  const std::unique_ptr<State> foreign = std::move(state_);
  state_ = std::make_unique<State>(foreign->options, foreign->disk, foreign->host);
  state_->set_cluster(foreign->cluster);
  state_->placer.unplaced() = foreign->placer.unplaced();
}

void Service::begin_as_new(std::function<void()> on_saved) {
  settle_in();
  Store& store = state_->store;
  NodeRecord& node = store.node();
  node.has_lost_data = false;
  // What peers remember under its id is of another machine, for whose disk this one can't vouch.
  node.found_old_at = node.told_others = node.stamp;
  store.journal().when_synced(store.journal().open_frame(), std::move(on_saved));
  store.save_node();
  state_->end_turn();
}

void Service::catalog_is_current(uint64_t revision) {
  settle_in();
  state_->placer.catalog_is_current(revision);
  state_->end_turn();
}

std::vector<StreamId> Service::streams() const {
  std::vector<StreamId> ids;
  if (!state_->is_at_home()) return ids;
  for (const auto& [id, replica] : state_->store.replicas()) ids.push_back(id);
  return ids;
}

Blob Service::label(StreamId stream) const { return state_->find(stream)->label; }

std::optional<uint64_t> Service::placement_version(StreamId stream) const {
  const Replica* replica = state_->find(stream);
  return replica == nullptr ? std::nullopt : std::optional(replica->votes.placement.version);
}

const Placement& Service::placement(StreamId stream) const { return state_->find(stream)->votes.placement; }

bool Service::catalog_missed_move(StreamId stream) const {
  return state_->learner.is_missed(*state_->find(stream));
}

bool Service::has_saved_identity() const {
  return state_->is_at_home() && state_->store.journal().synced_frame() >= state_->identity_frame;
}

void Service::prefetch(std::span<const StreamId> streams) const {
  state_->anti_entropy.prefetch(streams);
  state_->store.prefetch(streams);
}

void Service::receive_from_client(ClientId client, const Request& request) {
  if (state_->is_deaf()) return;
  state_->serve_client(client, request);
  state_->end_turn();
}

void Service::receive_from_stranger(NodeId node, const Hello& hello) {
  if (!state_->is_at_home() || state_->store.journal().failed() || !state_->is_ours(hello)) return;
  state_->peers.check_disk(node, hello.yours);
  state_->end_turn();
}

void Service::on_peer_sending(NodeId node) {
  if (state_->is_at_home() && state_->peers.is_known(node)) state_->peers.heard(node, true);
}

void Service::receive_from_peer(NodeId node, const PeerMessage& message) {
  if (!state_->is_at_home() || state_->store.journal().failed()) return;
  state_->receive(node, message, true);
  state_->end_turn();
}

void Service::tick() {
  if (!state_->is_at_home() || state_->store.journal().failed()) return;
  state_->tick();
  state_->end_turn();
}

bool Service::check_abandoned(StreamId stream) {
  const Replica* replica = state_->find(stream);
  return replica != nullptr && state_->abandonment.check(*replica);
}

std::optional<Extent> Service::last_committed(StreamId stream) const {
  const Replica* replica = state_->find(stream);
  return replica == nullptr ? std::nullopt : replica->checkpoint_at(replica->commit()).last;
}

std::optional<StreamView> Service::view(StreamId stream) const {
  const Replica* replica = state_->find(stream);
  if (replica == nullptr) return std::nullopt;
  const Checkpoint committed = replica->checkpoint_at(replica->commit());
  return StreamView{
      .committed = committed.position(),
      .end = replica->checkpoint_at(replica->end()).position(),
      .closed = committed.closed,
      .released = replica->votes.released,
      .first_round = replica->start().position().round,
      .held_bytes = replica->cost_from(replica->first()),
      .catching_up = replica->standing != Standing::kVoter || state_->repair.is_repairing(stream) ||
                     !replica->unreadable.empty(),
      .named_models = replica->named_models(),
  };
}

EntryCounts Service::entry_counts(StreamId stream) const {
  const Replica* replica = state_->find(stream);
  return replica != nullptr
             ? EntryCounts{replica->end(), replica->commit(), state_->health.saved_entries(*replica)}
             : EntryCounts{};
}

SavedCursor Service::cursor(StreamId stream) const {
  const Replica* replica = state_->find(stream);
  return replica != nullptr ? replica->votes.cursor.cursor : SavedCursor{};
}

std::optional<RoundBatch> Service::read(ReadPoint& point) {
  Replica* replica = state_->find(point.stream);
  if (replica == nullptr) throw Error("this node has no copy of stream {}", point.stream);
  return state_->readers.read(*replica, point);
}

std::optional<Mark> Service::committed_mark(const ReadPoint& point) const {
  const Replica* replica = state_->find(point.stream);
  if (replica == nullptr || !point.next) return std::nullopt;
  return point.unconfirmed && point.next->index > replica->commit() ? replica->mark_at(replica->commit())
                                                                    : *point.next;
}

bool Service::reaches(StreamId stream, const Mark& mark) const {
  const Replica* replica = state_->find(stream);
  return replica != nullptr && replica->reaches(mark);
}

bool Service::is_replaced(ReadPoint& point) const {
  if (!point.unconfirmed) return false;
  // A mark's hash covers all entries before it.
  const Replica* replica = state_->find(point.stream);
  if (replica == nullptr || !replica->holds(*point.unconfirmed)) return true;
  if (point.unconfirmed->index <= replica->commit()) point.unconfirmed.reset();
  return false;
}

CatchingUp Service::count_catching_up(std::span<const StreamId> streams) const {
  return state_->health.count_catching_up(streams);
}

uint64_t Service::journal_bytes() const { return state_->store.journal().bytes(); }

ServiceStatus Service::status(std::span<const StreamId> counted) const {
  Store& store = state_->store;
  const uint32_t catching_up = state_->placer.unplaced().size() + count_catching_up(counted).streams;
  std::vector<StreamId> in_doubt = state_->rejoin.streams_in_doubt();
  std::ranges::copy(state_->left_out.streams_in_doubt(), std::back_inserter(in_doubt));
  std::vector<StreamId> left_out = state_->left_out.streams();
  std::erase_if(left_out, [&](StreamId stream) { return state_->left_out.is_given_up(stream); });
  return {catching_up,           store.journal().bytes(), store.held_bytes(),  store.rounds_saved(),
          store.bytes_saved(),   state_->trouble(),       std::move(in_doubt), std::move(left_out),
          store.node().given_up, state_->rejoin.awaited()};
}

const FailureDetector& Service::detector() const { return state_->peers.detector(); }

bool Service::is_stalled() const { return state_->health.is_stalled(); }
Duration Service::write_time() const { return state_->health.write_time(); }

DiskAge Service::disk_age() const { return state_->is_at_home() ? state_->peers.disk_age() : DiskAge{}; }

void Service::forget_old_disk() {
  if (!state_->is_at_home() || !std::exchange(state_->store.node().known_old, false)) return;
  state_->store.save_node();
  state_->end_turn();
}

void Service::confirm_disk() {
  if (!state_->is_at_home() || !std::exchange(state_->store.node().is_suspect, false)) return;
  state_->store.save_node();
  state_->end_turn();
}

void Service::note_saved_catalog(uint64_t revision) {
  if (!state_->is_at_home() || revision == 0) return;
  NodeRecord& node = state_->store.node();  // The next stamp saves it.
  if (revision < std::exchange(node.saved_catalog, revision) && !std::exchange(node.known_old, true))
    log_warning("the catalog's files are older than the journal; this node's etcd won't vote from them");
}

uint64_t Service::stamp_to_note() const { return state_->peers.stamp_to_note(); }

void Service::forget_given_up(const std::set<std::pair<StreamId, Token>>& named) {
  GivenUp& given_up = state_->store.node().given_up;
  const auto is_named = [&](const GivenUp::Stream& stream) {
    return named.contains({stream.id, stream.token});
  };
  if (!state_->is_at_home() || std::erase_if(given_up.listed, is_named) == 0) return;
  if (given_up.listed.empty()) given_up.more = 0;
  state_->store.save_node();
  state_->end_turn();
}

void Service::accept_losses(const FormerHolders& former_holders) {
  if (!state_->is_at_home()) return;
  state_->accept_losses(former_holders);
  state_->end_turn();
}

}  // namespace seamgrid::roundlog
