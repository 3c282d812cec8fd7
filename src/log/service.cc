#include "log/service.h"

#include "base/error.h"
#include "log/replication/upkeep.h"
#include "log/replication/voter.h"
#include "log/storage/reclaimer.h"

namespace seamgrid::roundlog {

/// Routes each message to the part that deals with it. A turn is one call from outside, the disk's included.
class Service::State {
 public:
  State(const ServiceOptions& service_options, Disk& disk, Host& service_host)
      : options(service_options),
        host(service_host),
        store(options, disk,
              {.after_disk = [this] { after_disk(); },
               .on_damage = [this](Replica& replica) { rejoin.begin(replica); },
               .on_failure = [this](const std::string& reason) { host.on_disk_failure(failure = reason); }}),
        reclaimer(options, store),
        peers(options, store, host,
              {.on_return = [this](NodeId node) { upkeep.on_peer_return(node); },
               .on_old_disk = [this] { on_old_disk(); }}),
        repair(options, store, host, peers),
        rejoin(options, store, host, peers, repair),
        upkeep(options, store, host, peers, repair, rejoin,
               [this](NodeId to, const Request& request) { send_to_node(to, request); }) {
    for (const auto& [id, replica] : store.replicas()) upkeep.on_new_placement(id);
  }

  /// A disk far behind would make every queue grow, so the node is deaf until it recovers.
  bool is_deaf() const {
    return store.journal().failed() || store.journal().unsynced_bytes() > 2 * options.unsynced_bytes;
  }

  bool disk_is_stuck() const {
    constexpr Duration kLongestSync = std::chrono::seconds(3);
    return store.backlogged() || (started && host.now() - disk_progress.seen > kLongestSync);
  }

  void place(StreamId stream, const Placement& placement) {
    Replica* replica = store.find(stream);
    if (replica != nullptr && placement.version < replica->votes.placement.version) return;
    if (!placement.has(options.self)) return remove(stream);
    if (replica != nullptr) return learn_placement(*replica, placement);
    if (!current_revision) {
      unplaced[stream] = placement;
      return;
    }
    // The catalog didn't give this node the stream when this run began, so no earlier vote can matter.
    adopt(stream, placement, placement.version > *current_revision ? Standing::kVoter : Standing::kLost);
  }

  void remove(StreamId stream) {
    unplaced.erase(stream);
    rejoin.forget(stream);
    upkeep.forget(stream);
    if (Replica* replica = store.find(stream)) {
      store.drop(*replica);
      peers.part();
    }
  }

  void catalog_is_current(uint64_t revision) {
    if (current_revision) return;
    current_revision = revision;
    rejoin.catalog_is_current();
    const Standing standing = store.node().knows_all_streams ? Standing::kRestarted : Standing::kLost;
    for (const auto& [stream, placement] : std::exchange(unplaced, {})) adopt(stream, placement, standing);
    note_all_streams_known();
  }

  template <class Respond>
  void serve(const Request& request, Respond respond) {
    Replica* replica = store.find(request.stream);
    if (replica == nullptr) return respond(Reply{request.stream, {}, NotHere{}});
    const Placement& placement = replica->votes.placement;
    if (request.placement < placement.version) return respond(Reply{request.stream, {}, Moved{placement}});
    if (request.placement > placement.version || !placement.has(options.self)) return;
    upkeep.on_request(request);
    if (replica->standing != Standing::kVoter) return;
    // Or a deputy could end a move with the model on a minority. An empty stream's may exist nowhere.
    const auto* const append = std::get_if<Append>(&request.body);
    if (append && (append->base != 0 || !append->entries.empty()) && !host.has_model(request.stream)) return;
    Vote cast = vote(store, host, *replica, request);
    if (cast.needs_repair) repair.request(*replica);
    if (!cast.reply) return;
    Reply reply{request.stream, replica->votes.incarnations, std::move(*cast.reply)};
    store.when_saved(*replica, [respond, reply = std::move(reply)] { respond(reply); });
  }

  void on(NodeId from, const Request& request) {
    serve(request, [this, from](const Reply& reply) { send_to_node(from, reply); });
  }
  void on(NodeId from, const Reply& reply) { upkeep.on_reply(from, reply); }
  void on(NodeId from, const Hello& hello) { peers.on_hello(from, hello); }
  void on(NodeId from, const Inquire& inquire) { rejoin.on_inquire(from, inquire); }
  void on(NodeId from, const Fetch& fetch) { repair.on_fetch(from, fetch); }
  void on(NodeId from, const Gossip& gossip) {
    if (Replica* replica = absorb(gossip.stream, gossip.summary)) upkeep.on_gossip(from, *replica, gossip);
  }
  void on(NodeId from, const Testimony& testimony) {
    peers.check_disk(testimony.yours);
    if (Replica* replica = absorb(testimony.stream, testimony.summary))
      rejoin.on_testimony(from, *replica, testimony);
  }
  void on(NodeId from, const Copy& copy) {
    Replica* replica = absorb(copy.stream, copy.summary);
    if (replica == nullptr) return;
    repair.on_copy(from, *replica, copy);
    rejoin.advance(*replica);
  }
  void dispatch(NodeId from, const PeerMessage& message) {
    std::visit([&](const auto& body) { on(from, body); }, message);
  }

  void tick() {
    if (!std::exchange(started, true)) {
      for (auto& [id, replica] : store.replicas()) take_up(replica);
    }
    const Journal& journal = store.journal();
    if (!journal.is_writing() || journal.synced_frame() != disk_progress.frame) {
      disk_progress = {journal.synced_frame(), host.now()};
    }
    peers.tick();
    if (is_deaf()) return;
    repair.tick();
    upkeep.tick();
    reclaimer.step();
  }

  void end_turn() {
    if (std::exchange(ending_turn, true)) return;
    for (bool more = true; more;) {
      for (const PeerMessage& message : std::exchange(to_self, {})) dispatch(options.self, message);
      store.journal().submit();
      const std::vector<StreamId> changes = store.take_changes();
      for (const StreamId stream : changes) upkeep.on_change(stream);
      for (const StreamId stream : changes) host.on_change(stream);
      more = !changes.empty() || !to_self.empty();
    }
    store.flush();
    ending_turn = false;
  }

  const ServiceOptions options;
  Host& host;
  Store store;
  Reclaimer reclaimer;
  Peers peers;
  Repair repair;
  Rejoin rejoin;
  Upkeep upkeep;
  /// The catalog's, at some moment of this run. No earlier run can have voted on anything placed after it.
  std::optional<uint64_t> current_revision;
  std::map<StreamId, Placement> unplaced;  ///< Waiting for `current_revision`.
  std::set<std::pair<StreamId, Index>> loading_for_readers;
  std::string failure;

 private:
  void after_disk() {
    reclaimer.step();
    end_turn();
  }

  void send_to_node(NodeId node, PeerMessage message) {
    if (node != options.self) return host.send_to_peer(node, message);
    to_self.push_back(std::move(message));
  }

  void adopt(StreamId stream, const Placement& placement, Standing standing) {
    Replica& replica = store.create(stream, placement, standing);
    take_up(replica);
    if (placement.version != stream) repair.request(replica);
  }

  void take_up(Replica& replica) {
    peers.meet(replica.votes.placement);
    upkeep.on_new_placement(replica.id);
    if (is_newcomer(replica.votes.placement, options.self)) upkeep.announce(replica);
    rejoin.begin(replica);
    store.note_change(replica);
  }

  void learn_placement(Replica& replica, const Placement& placement) {
    if (placement.version <= replica.votes.placement.version) return;
    replica.votes.placement = placement;
    peers.part();
    store.save_state(replica);
    take_up(replica);
  }

  void on_old_disk() {
    store.distrust();
    if (current_revision) note_all_streams_known();
  }

  void note_all_streams_known() {
    if (!std::exchange(store.node().knows_all_streams, true)) store.save_node();
  }

  /// Takes from another replica all that only ever grows. Returns this node's replica, if it has one.
  Replica* absorb(StreamId stream, const Summary& other) {
    Replica* replica = store.find(stream);
    if (replica == nullptr) return nullptr;
    Votes& votes = replica->votes;
    const Incarnation incarnation = votes.incarnations.of(options.self);
    bool grew = votes.incarnations.merge(other.incarnations);
    const auto raise = [&](auto& mine, const auto& theirs) {
      if (theirs <= mine) return false;
      mine = theirs;
      return grew = true;
    };
    raise(votes.promised, other.promised);
    if (other.cursor) {
      raise(votes.cursor.promised, other.cursor->promised);
      if (raise(votes.cursor.version, other.cursor->version)) votes.cursor.cursor = other.cursor->cursor;
    }
    if (grew) {
      store.save_state(*replica);
      store.note_change(*replica);
    }
    if (replica->holds(other.commit)) store.commit(*replica, other.commit.index);
    store.release(*replica, other.released);
    // An earlier run began to rejoin under a higher number, so that writers would ignore this one's votes.
    if (replica->standing == Standing::kVoter && votes.incarnations.of(options.self) > incarnation) {
      replica->standing = Standing::kRestarted;
      rejoin.begin(*replica);
    }
    learn_placement(*replica, other.placement);
    return replica;
  }

  struct {
    uint64_t frame = 0;
    Time seen;
  } disk_progress;  ///< The last tick at which the disk was idle or had got further.
  std::vector<PeerMessage> to_self;
  bool started = false;  ///< The constructor sends nothing, since the host may not be ready.
  bool ending_turn = false;
};

Service::Service(const ServiceOptions& options, Disk& disk, Host& host)
    : state_(std::make_unique<State>(options, disk, host)) {}

Service::~Service() = default;

void Service::place(StreamId stream, const Placement& placement) {
  state_->place(stream, placement);
  state_->end_turn();
}

void Service::remove(StreamId stream) {
  state_->remove(stream);
  state_->end_turn();
}

void Service::catalog_is_current(uint64_t revision) {
  state_->catalog_is_current(revision);
  state_->end_turn();
}

std::vector<StreamId> Service::streams() const {
  std::vector<StreamId> ids;
  for (const auto& [id, replica] : state_->store.replicas()) ids.push_back(id);
  return ids;
}

std::optional<uint64_t> Service::placement_version(StreamId stream) const {
  const Replica* replica = state_->store.find(stream);
  return replica == nullptr ? std::nullopt : std::optional(replica->votes.placement.version);
}

void Service::receive_from_client(ClientId client, const Request& request) {
  if (state_->is_deaf()) return;
  state_->serve(request,
                [&host = state_->host, client](const Reply& reply) { host.send_to_client(client, reply); });
  state_->end_turn();
}

void Service::receive_from_peer(NodeId node, const PeerMessage& message) {
  if (node == state_->options.self) return;
  state_->peers.heard(node);
  if (state_->is_deaf()) return;
  state_->dispatch(node, message);
  state_->end_turn();
}

void Service::tick() {
  if (state_->store.journal().failed()) return;
  state_->tick();
  state_->end_turn();
}

std::optional<StreamView> Service::view(StreamId stream) const {
  const Replica* replica = state_->store.find(stream);
  if (replica == nullptr) return std::nullopt;
  const Checkpoint committed = replica->checkpoint_at(replica->commit());
  return StreamView{
      .committed = committed.position(),
      .end = replica->checkpoint_at(replica->end()).position(),
      .closed = committed.closed,
      .released = replica->votes.released,
      .first_round = replica->start().position().round,
      .held_bytes = replica->cost_from(replica->first()),
      .catching_up = replica->standing != Standing::kVoter || state_->repair.is_repairing(stream),
  };
}

std::optional<RoundBatch> Service::read(ReadPoint& point) {
  Store& store = state_->store;
  Replica* replica = store.find(point.stream);
  if (replica == nullptr) throw Error("this node has no copy of stream {}", point.stream);
  const Round first_round = replica->start().position().round;
  if (point.next ? *point.next < replica->first() : point.from < first_round) {
    throw Error("the stream's rounds before {} are discarded, since its saved cursor has passed them",
                first_round);
  }
  const Index index = point.next ? *point.next : replica->index_of(point.from);
  if (index >= replica->commit() || replica->slot(index).closes) return std::nullopt;
  const Slot& slot = replica->slot(index);
  if (slot.payload) {
    point.next = index + 1;
    return RoundBatch{slot.extent, *slot.payload};
  }
  const std::pair wanted(point.stream, index);
  if (state_->loading_for_readers.insert(wanted).second) {
    store.load(*replica, index, [state = state_.get(), wanted] {
      state->loading_for_readers.erase(wanted);
      if (state->store.find(wanted.first) != nullptr) state->host.on_change(wanted.first);
    });
  }
  return std::nullopt;
}

ServiceStatus Service::status() const {
  Store& store = state_->store;
  ServiceStatus status{static_cast<uint32_t>(state_->unplaced.size()), store.journal().bytes(),
                       store.held_bytes(), store.rounds_saved(), state_->failure};
  for (const auto& [stream, replica] : state_->store.replicas()) {
    const bool lacks_model = replica.end() != 0 && !state_->host.has_model(stream);
    status.streams_catching_up += view(stream)->catching_up || lacks_model ? 1 : 0;
  }
  if (!status.trouble.empty()) return status;
  if (state_->disk_is_stuck()) status.trouble = "its disk is full or too slow";
  if (!store.node().knows_all_streams)
    status.trouble = "its journal is new or damaged, and it has yet to read the catalog";
  return status;
}

}  // namespace seamgrid::roundlog
