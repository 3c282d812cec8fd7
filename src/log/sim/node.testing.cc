#include "base/pack.h"
#include "log/sim/cluster.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

constexpr ClientId kNoClient = UINT64_MAX;

/// Now and then flips a bit in the rounds that a message carries.
template <class Message>
void garble(World& world, Message& message) {
  const auto garble_one = [&](std::vector<Entry>& entries) {
    if (entries.empty() || !world.chance(world.mishap)) return;
    Entry& entry = entries[world.below(entries.size())];
    if (entry.omitted) entry.omitted->bytes ^= 1U << world.below(32);
    Blob& payload = entry.batch.defects;
    if (payload.size() == 0) return;
    world.count("bit flipped on a link");
    payload = with_flipped_bit(world, payload);
  };
  if constexpr (requires { message.entries; }) {
    garble_one(message.entries);
  } else if constexpr (requires { message.tail; }) {
    garble_one(message.tail);
  } else if constexpr (requires { message.body; }) {
    garble(world, message.body);
  } else if constexpr (requires { message.index(); }) {
    std::visit([&](auto& held) { garble(world, held); }, message);
  }
}

/// Sends some messages through their wire format.
template <class Message>
Message carried(World& world, const Message& message) {
  Message copy = world.chance(0.05) ? unpack<Message>(pack(message)) : message;
  garble(world, copy);
  return copy;
}

void count_peer_message(World& world, const PeerMessage& message) {
  if (const auto* copy = std::get_if<Copy>(&message)) {
    world.count(copy->trimmed && copy->after.mark.index > 0 ? "copy from a trimmed log" : "copy");
    if (copy->after.mark.index + copy->entries.size() < copy->summary.end.index)
      world.count("copy in pieces");
    if (std::ranges::any_of(copy->entries, [](const Entry& entry) { return entry.omitted.has_value(); }))
      world.count("copy with thin entries");
  } else if (const auto* response = std::get_if<RecoveryResponse>(&message)) {
    world.count("recovery response");
    if (response->summary.standing == Standing::kLost) world.count("response of a lost replica");
    if (!response->unheard.empty()) world.count("response with a node absent");
  } else if (std::holds_alternative<Forwarded>(message)) {
    world.count("message forwarded");
  } else if (const auto* request = std::get_if<Request>(&message)) {
    if (std::holds_alternative<Prepare>(request->body)) world.count("coordinator for a writer");
    if (std::holds_alternative<ClaimCursor>(request->body)) world.count("coordinator for a consumer");
  }
}

void count_reply(World& world, const Reply& reply) {
  if (std::holds_alternative<Fenced>(reply.body)) world.count("fenced");
  if (std::holds_alternative<Moved>(reply.body)) world.count("told of a move");
  if (const auto* promise = std::get_if<Promise>(&reply.body)) {
    if (!promise->tail.empty()) world.count("promise with a tail");
  } else if (const auto* appended = std::get_if<Appended>(&reply.body)) {
    if (appended->missing) world.count("gap");
    if (appended->lacks_bytes) world.count("thin replica in a move");
    if (const auto& refused = appended->refused ? appended->refused : appended->full)
      world.count("refused: " + refused->bound);
  }
}

void strip_tail(Append& append) {
  Mark mark = append.after;
  for (Entry& entry : append.entries) {
    const Mark before = std::exchange(mark, mark.after(entry));
    if (!entry.omitted && entry.batch.extent.rounds != 0) entry = without_bytes(entry, before, mark);
  }
  append.commit = std::max(append.commit, mark.index);
}

PeerMessage without_resumption(PeerMessage message) {
  std::visit(
      [](auto& body) {
        if constexpr (requires { body.summary; }) body.summary.resumption.reset();
      },
      message);
  return message;
}

}  // namespace

Node::Node(Cluster& cluster, NodeId id) : cluster_(cluster), world_(cluster.world), id_(id) {}

Time Node::now() const { return world_.now(); }

void Node::start() {
  if (is_up()) return;
  run_ = 1 + world_.below(UINT64_MAX);
  disk = std::make_unique<SimulatedDisk>(world_, platter, [this, started = run_](const auto& action) {
    if (run_ == started) run(action);
  });
  disk->reports_before_sync = cluster_.options.bug == Bug::kAcknowledgeBeforeSync;
  disk->was_copied = disk_is_copy;
  disk->last_witnessed = witnessed_;
  if (disk_is_full) disk->stalled_until = Time::max();
  ServiceOptions options = cluster_.options.service;
  options.self = id_;
  options.run = run_;
  options.noted_stamp = noted_stamp_;
  options.started_at = std::chrono::system_clock::time_point(now().time_since_epoch());
  service = std::make_unique<Service>(options, *disk, *this);
  service->set_cluster(saved_cluster);
  world_.after(world_.between(0s, cluster_.options.longest_catalog_delay),
               in_this_run([this] { read_catalog(); }));
  tick();
}

void Node::crash() {
  if (!is_up()) return;
  disk->lose_power();
  disk_is_copy = disk->was_copied;
  witnessed_ = crashes_reboot ? std::nullopt : disk->last_witnessed;
  service.reset();
  disk.reset();
  readers_.clear();
  run_ = 0;
  has_catalog_ = false;
  first_revision_.reset();
  paused_until = {};
}

bool Node::is_whole() const {
  return is_up() && has_catalog_ && disk->is_idle() && paused_until < now() &&
         service->status().streams_catching_up == 0;
}

void Node::run(const std::function<void()>& action) {
  if (!is_up()) return;
  if (now() >= paused_until) return action();
  world_.after(paused_until - now(), in_this_run(action));
}

std::function<void()> Node::in_this_run(std::function<void()> action) {
  return [this, started = run_, action = std::move(action)] {
    if (run_ == started) run(action);
  };
}

void Node::tick() {
  service->tick();
  if (notes_stamp && service->stamp_to_note() != 0) noted_stamp_ = service->stamp_to_note();
  // A reader that starts late finds its rounds on the disk.
  const bool reads_now = reads && world_.chance(0.05) && saved_cluster.identity == cluster_.info.identity;
  for (const StreamId stream : reads_now ? service->streams() : std::vector<StreamId>{}) {
    if (world_.chance(0.02)) readers_.erase(stream);
    read(stream);
  }
  world_.after(10ms, in_this_run([this] { tick(); }));
}

void Node::read_catalog() {
  if (!reaches_catalog) return;
  if (saved_cluster.identity != 0 && saved_cluster.identity != cluster_.info.identity) {
    crash();
    saved_cluster = {};
    return start();
  }
  service->set_cluster(saved_cluster = cluster_.info);
  // A copy that was left out may have gone since, and its reader mustn't go on in a new one.
  std::erase_if(readers_, [&](const auto& reader) { return !service->view(reader.first); });
  for (const auto& [stream, placement] : cluster_.catalog) service->place(stream, placement);
  for (const auto& [stream, checker] : cluster_.checkers) {
    if (!cluster_.catalog.contains(stream)) service->remove(stream);
  }
  std::erase_if(readers_, [&](const auto& reader) { return !service->view(reader.first); });
  if (!first_revision_) first_revision_ = cluster_.revision;
  if (is_new) {
    return service->begin_as_new([this] {
      world_.after(0s, in_this_run([this] {
                     is_new = false;
                     read_catalog();
                   }));
    });
  }
  service->catalog_is_current(*first_revision_);
  has_catalog_ = true;
}

void Node::on_change(StreamId stream) {
  if (readers_.contains(stream)) read(stream);
}

void Node::read(StreamId stream) {
  const StreamView view = *service->view(stream);
  Checker& checker = cluster_.checkers.at(stream);
  checker.discarded(view.first_round);
  const Reader fresh{{stream, view.first_round}, {view.first_round}};
  Reader& reader = readers_.try_emplace(stream, fresh).first->second;
  try {
    for (bool first = !reader.point.next; const auto batch = service->read(reader.point); first = false) {
      const Position& at = batch->extent.first;
      require(first ? at.round == reader.reached.round : at == reader.reached, "a gap before round {}",
              at.round);
      if (batch->extent.rounds == 0) world_.count("seal read");
      checker.saved(*batch);
      reader.reached = batch->extent.end();
    }
  } catch (const Error&) {
    const bool is_declined = service->view(stream)->catching_up;
    require(is_declined || reader.reached.round <= view.first_round, "round {} can't be read",
            reader.reached.round);
    if (is_declined) world_.count("read declined");
    if (reader.reached.round <= view.first_round) reader = fresh;
  }
}

bool Node::has_read_all(StreamId stream) const {
  const auto reader = readers_.find(stream);
  return reader != readers_.end() && reader->second.reached.round == service->view(stream)->committed.round;
}

void Node::hide_log(RecoveryResponse& response) {
  if (response.summary.standing != Standing::kVoter || service->entry_counts(response.stream).taken != 0)
    return;
  Summary& summary = response.summary;
  hidden_ends_[response.stream] = std::max(hidden_ends_[response.stream], summary.end.index);
  summary = {summary.placement, summary.standing, summary.incarnations, summary.promised};
}

bool Node::lacks_hidden_log(StreamId stream) const {
  return hidden_ends_.contains(stream) && service->entry_counts(stream).taken < hidden_ends_.at(stream);
}

void Node::receive(Endpoint client, Request request) {
  if (lacks_hidden_log(request.stream)) return;
  if (auto* append = std::get_if<Append>(&request.body);
      append && id_ == 0 && cluster_.options.bug == Bug::kThinTail)
    strip_tail(*append);
  if (const auto* append = std::get_if<Append>(&request.body)) {
    for (const Entry& entry : append->entries) {
      bytes_received += entry.batch.defects.size();
      if (entry.omitted) world_.count("thin entry");
    }
  }
  if (std::holds_alternative<SaveCursor>(request.body)) world_.count("cursor sent");
  if (const auto* append = std::get_if<Append>(&request.body);
      append && cluster_.options.bug == Bug::kSkipFence) {
    // The promise is made only now. Without one, the replica would refuse the new owner's entries.
    const Prepare late{append->epoch, /*is_opening=*/true};
    service->receive_from_client(kNoClient, {request.stream, request.placement, late, request.token});
  }
  const auto* prepare = std::get_if<Prepare>(&request.body);
  if (prepare != nullptr && cluster_.options.bug == Bug::kSkipFence) {
    unrecorded_prepares_[{client, request.stream}] = prepare->epoch;
    request.body =
        Prepare{};  // Its `Fenced` names the present promise, which `send_to_client` then asks with.
  }
  service->receive_from_client(client, carried(world_, request));
}

void Node::send_to_client(ClientId client, const Reply& sent) {
  if (client == kNoClient) return;
  Reply reply = carried(world_, sent);
  if (const auto asked = unrecorded_prepares_.find({client, reply.stream});
      asked != unrecorded_prepares_.end()) {
    const auto* fenced = std::get_if<Fenced>(&reply.body);
    if (fenced != nullptr && fenced->epoch == Epoch{}) {
      const Prepare prepare{fenced->promised < asked->second ? fenced->promised : asked->second};
      const Placement& placement = cluster_.catalog[reply.stream];
      const Request again{reply.stream, placement.version, prepare, placement.token};
      return world_.after(
          0s, in_this_run([this, client, again] { service->receive_from_client(client, again); }));
    }
    if (auto* promise = std::get_if<Promise>(&reply.body)) promise->epoch = asked->second;
  }
  if (auto* appended = std::get_if<Appended>(&reply.body);
      appended && cluster_.options.bug == Bug::kMovesWhileThin)
    appended->lacks_bytes = false;
  count_reply(world_, reply);
  world_.transmit(id_, client, [this, client, reply] {
    if (const auto found = cluster_.clients.find(client); found != cluster_.clients.end())
      found->second(id_, reply);
  });
}

void Node::receive(NodeId peer, PeerMessage message) {
  if (cluster_.options.bug == Bug::kTrustOldDisk) {
    if (auto* hello = std::get_if<Hello>(&message)) hello->yours = {};
    if (std::holds_alternative<RecoveryResponse>(message)) return;
  }
  if (auto* response = std::get_if<RecoveryResponse>(&message);
      response && cluster_.options.bug == Bug::kVotesWhileThin)
    hide_log(*response);
  if (const auto* request = std::get_if<Request>(&message); request && lacks_hidden_log(request->stream))
    return;
  const auto* const hello = std::get_if<Hello>(&message);
  if (hello && !contains(saved_cluster.members, peer)) return service->receive_from_stranger(peer, *hello);
  service->receive_from_peer(peer, message);
}

void Node::send_to_peer(NodeId node, const PeerMessage& message) {
  const auto* asked = std::get_if<RecoveryRequest>(&message);
  if (asked != nullptr && cluster_.options.bug == Bug::kTrustOldDisk) {
    const Summary summary{
        .placement = {.token = asked->token}, .standing = Standing::kVoter, .incarnations = {{{node, 1000}}}};
    const RecoveryResponse nothing_new{asked->stream, asked->nonce, summary};
    return world_.after(
        0s, in_this_run([this, node, nothing_new] { service->receive_from_peer(node, nothing_new); }));
  }
  if (const auto* fetch = std::get_if<Fetch>(&message);
      fetch && cluster_.options.bug == Bug::kMovesWhileThin &&
      fetch->from < service->entry_counts(fetch->stream).committed &&
      !service->placement(fetch->stream).moving_to.empty())
    return;
  count_peer_message(world_, message);
  cluster_.peer_messages += std::holds_alternative<Hello>(message) ? 0 : 1;
  const auto transmit = [&cluster = cluster_, id = id_, node, message = carried(world_, message)] {
    cluster.world.transmit(id, node, [&peer = cluster.nodes[node], id, message] {
      peer.run([&peer, id, message] {
        peer.receive(id, peer.hears_resumptions ? message : without_resumption(message));
      });
    });
  };
  if (link_bytes_per_s == 0) return transmit();
  const size_t bytes = pack(message).size();
  bytes_to_peers += bytes;
  Time& free_at = links_free_at_[node];
  free_at = std::max(free_at, now()) + from_seconds(double(bytes) / double(link_bytes_per_s));
  world_.after(free_at - now(), transmit);
}

std::optional<Refused> Node::admit(StreamId stream, const RoundBatch& batch) {
  std::optional<Refused> refused = lack_of_room(stream);
  if (room && !refused) *room -= static_cast<int64_t>(batch.defects.size());
  return refused;
}

std::optional<Refused> Node::lack_of_room(StreamId /*stream*/) {
  if (now() >= refusing_until && room.value_or(1) > 0) return std::nullopt;
  return Refused{0, "the backlog", 20};
}

bool Node::take_on_trust(StreamId /*stream*/, uint64_t /*bytes*/) {
  if (now() < refusing_until) world_.count("claim doubted");
  return now() >= refusing_until;
}

void Node::on_moved(StreamId stream, const Placement& placement) {
  world_.after(
      world_.between(0s, cluster_.options.longest_catalog_delay),
      [&cluster = cluster_, stream, version = placement.version] { cluster.finish_move(stream, version); });
}

void Node::on_disk_failure(const std::string& /*reason*/) { world_.count("failed sync"); }

}  // namespace seamgrid::roundlog::sim
