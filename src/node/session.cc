#include "node/session.h"

#include "base/log.h"
#include "base/prefetch.h"
#include "control/credentials.h"
#include "control/own_place.h"
#include "node/request_handler.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHelloTimeout = 30s;
/// Of a frame from a caller who isn't admitted.
constexpr size_t kLongestHello = size_t{8} << 10;
constexpr Duration kRejectionLinger = 1s;
constexpr Duration kParkTimeout = 10s;
/// A node that takes longer to find a stream in the catalog may be cut off from the others.
constexpr Duration kDeclineUnknownAfter = 200ms;
/// Twice the time between a client's reports on its consumers.
constexpr Duration kReportIsOverdueAfter = 200ms;
/// The longest that a client's other messages speak for a job's stream.
constexpr Duration kLongestQueue = 10s;
constexpr size_t kMaxParkedBytes = size_t{32} << 20;
constexpr size_t kParkedOverhead = 512;
constexpr size_t kMaxOpenRequests = 4096;
/// So many streams fit in the first-level cache. See journal/measurements/batch-cost.md.
constexpr size_t kPrefetchedTogether = 16;

/// The one stream that a message is for, if it needs the node to be ready for that stream.
std::optional<StreamId> stream_of(const wire::ToNode& message) {
  return std::visit(
      []<class Message>(const Message& held) -> std::optional<StreamId> {
        if constexpr (requires { held.stream; } && !std::is_same_v<Message, wire::Locate>) return held.stream;
        return std::nullopt;
      },
      message);
}

}  // namespace

Session::Session(const Parts& parts, roundlog::ClientId id, std::shared_ptr<Connection> connection)
    : parts_(parts),
      id_(id),
      channel_(parts.loop, parts.traffic, std::move(connection),
               [this] {
                 for (const auto& [stream, subscription] : subscriptions_) subscription->pump();
               }),
      ahead_(dynamic_cast<const FramesAhead*>(channel_.connection().get())),
      close_at_(parts.loop.now() + kHelloTimeout) {
  channel_.connection()->skip_frames_over(kLongestHello);
  channel_.connection()->start({.on_frame = [this](ByteView frame) { guarded([&] { on_frame(frame); }); },
                                .on_closed = [this](const std::string&) { on_closed(); }});
}

void Session::on_closed() {
  channel_.close();
  subscriptions_.clear();
  loan_.reset();
  generator_.reset();
}

void Session::move_to(SocketThreads& threads) {
  dynamic_cast<MovableConnection&>(*channel_.connection())
      .leave([this, &threads](MovableConnection::Reopen reopen) {
        if (rejected_) return on_closed();
        ahead_ = nullptr;
        channel_.replace(threads.adopt(
            std::move(reopen), channel_.connection()->peer_name(),
            {.on_arrivals = [this](std::span<Arrival> arrivals) { guarded([&] { receive(arrivals); }); },
             .on_closed = [this](const std::string&) { on_closed(); }}));
      });
}

template <class Step>
void Session::guarded(const Step& step) {
  if (rejected_ || closed()) return;
  try {
    step();
  } catch (const Error& error) {
    reject(error.what());
  }
}

void Session::reject(const std::string& reason) {
  log_debug("rejected a connection: {}", reason);
  if (!closed()) channel_.connection()->skip_frames_over(kLongestHello);
  std::exchange(loan_, nullptr) ? channel_.close() : channel_.send(wire::Rejected{reason});
  rejected_ = true;
  caller_.reset();
  generator_.reset();
  close_at_ = parts_.loop.now() + kRejectionLinger;
  subscriptions_.clear();
  parked_.clear();
}

void Session::on_frame(ByteView frame) {
  if (loan_) return loan_->receive(frame);
  arrivals_.push_back({wire::decode<wire::ToNode>(frame), frame.size()});
  if (std::holds_alternative<roundlog::Request>(arrivals_.back().message) &&
      arrivals_.size() < kPrefetchedTogether && ahead_ != nullptr && ahead_->has_next_frame())
    return;
  receive(arrivals_);
  arrivals_.clear();
}

void Session::receive(std::span<Arrival> arrivals) {
  heard_ = had_frame_ = true;
  while (!arrivals.empty()) {
    const std::span<Arrival> group = arrivals.first(std::min(arrivals.size(), kPrefetchedTogether));
    arrivals = arrivals.subspan(group.size());
    std::array<StreamId, kPrefetchedTogether> streams{};
    size_t count = 0;
    for (const Arrival& arrival : group) {
      if (const auto* request = std::get_if<roundlog::Request>(&arrival.message))
        streams[count++] = request->stream;
    }
    parts_.streams.prefetch({streams.data(), count});
    parts_.log.prefetch({streams.data(), count});
    for (const StreamId stream : std::span(streams).first(count))
      prefetch_object(pointer_in(subscriptions_, stream));
    for (Arrival& arrival : group) {
      if (!closed() && !rejected_) receive(arrival);
    }
  }
}

void Session::receive(Arrival& arrival) {
  if (!peer_) parts_.traffic.bytes_from_clients += arrival.bytes + sizeof(uint32_t);
  wire::ToNode& message = arrival.message;
  if (caller_.has_value() == std::holds_alternative<wire::Hello>(message)) {
    throw Error("a connection must start with one Hello");
  }
  if (is_stranger_ && !std::holds_alternative<roundlog::PeerMessage>(message) &&
      !std::holds_alternative<wire::Ping>(message))
    return;
  if (caller_ && !std::holds_alternative<wire::Ping>(message)) last_used_ = parts_.loop.now();
  if (const std::optional<StreamId> stream = stream_of(message)) {
    authorise(*stream);
    if (parked_.contains(*stream) || !prepare(*stream))
      return park(*stream, std::move(message), arrival.bytes);
  }
  dispatch(message);
}

void Session::authorise(StreamId stream) const {
  if (caller_->role != Caller::Role::kUser) return;
  const HeldStream* const held = parts_.streams.find(stream);  // The catalog is slower to search.
  const StreamRecord* const record = held ? &held->record : parts_.control.catalog().stream(stream);
  if (record && !caller_->may_touch(record->user)) {
    throw Error("stream {} isn't one of user \"{}\"", stream, caller_->user);
  }
}

bool Session::prepare(StreamId stream) {
  const Time now = parts_.loop.now();
  if (HeldStream* const held = parts_.streams.touch(stream, now)) {
    note_mention(*held, now);
    return held->model != nullptr;
  }
  const Catalog& catalog = parts_.control.catalog();
  if (catalog.stream(stream) || catalog.deleted(stream)) return true;  // The log will say where it went.
  if (!parked_.contains(stream)) parts_.refresh_catalog();
  return false;
}

void Session::park(StreamId stream, wire::ToNode message, size_t bytes) {
  // Lost credit would stall a subscription. It comes only as corrections are read, so it can't pile up.
  const size_t bound = std::holds_alternative<wire::Credit>(message) ? 2 * kMaxParkedBytes : kMaxParkedBytes;
  if (parked_bytes_ > bound) {
    decline(message);  // The log sends its own messages again.
    return;
  }
  Parked& parked = parked_.try_emplace(stream, Parked{parts_.loop.now()}).first->second;
  parked.messages.push_back(std::move(message));
  parked.bytes += bytes + kParkedOverhead;
  parked_bytes_ += bytes + kParkedOverhead;
}

bool Session::decline(const wire::ToNode& message) {
  const auto* const subscribe = std::get_if<wire::Subscribe>(&message);
  if (subscribe) {
    channel_.send(wire::Declined{subscribe->stream, subscribe->subscription, "the node isn't ready for it"});
  }
  return subscribe != nullptr;
}

void Session::retry_parked() {
  guarded([&] {
    for (auto at = parked_.begin(); at != parked_.end();) {
      authorise(at->first);
      if (!prepare(at->first)) {
        ++at;
        continue;
      }
      Parked parked = std::move(parked_.extract(at++).mapped());
      parked_bytes_ -= parked.bytes;
      for (wire::ToNode& message : parked.messages) dispatch(message);
    }
  });
}

void Session::note_mention(HeldStream& stream, Time now) {
  if (peer_ || (stream.mention.first == id_ && now - stream.mention.second < 1s)) return;
  stream.mention = {id_, now};
  if (stream.record.job_run != 0) mentions_[stream.record.id] = now;
}

void Session::vouch_for_streams(Time now) {
  const bool is_overdue = last_used_ >= last_report_ + kReportIsOverdueAfter;
  if (!is_overdue && now < mentions_pruned_ + kLongestQueue) return;
  mentions_pruned_ = now;
  for (auto at = mentions_.begin(); at != mentions_.end();)
    at = now - at->second > kLongestQueue ? mentions_.erase(at) : std::next(at);
  if (!is_overdue) return;
  for (const auto& [stream, time] : mentions_) {
    const HeldStream* const held = parts_.streams.find(stream);
    if (held && held->last_used < last_used_) parts_.streams.touch(stream, last_used_);
  }
}

void Session::review_subscriptions(Time now) {
  std::vector<StreamId> streams = std::exchange(watched_, {});
  std::ranges::sort(streams);
  streams.erase(std::unique(streams.begin(), streams.end()), streams.end());
  std::map<NodeId, wire::Reading> backlogs;
  for (const StreamId stream : streams) {
    Subscription* const subscription = pointer_in(subscriptions_, stream);
    if (subscription == nullptr) continue;
    subscription->ended() ? void(subscriptions_.erase(stream)) : subscription->report_backlog(backlogs, now);
  }
  for (const auto& [node, backlog] : backlogs) parts_.peers.send_backlog(node, backlog);
}

void Session::tick(Time now, SocketThreads* threads) {
  if (!caller_ && now >= close_at_) channel_.close();
  const uint64_t received = closed() ? received_bytes_ : channel_.connection()->received_bytes();
  if (busy_ticks_ < SocketThreads::Policy::kBusyTicks) {
    const bool is_busy =
        threads && caller_ && !loan_ && !closed() && received - received_bytes_ >= threads->busy_bytes;
    busy_ticks_ = is_busy ? busy_ticks_ + 1 : 0;
    if (is_busy && busy_ticks_ == SocketThreads::Policy::kBusyTicks) move_to(*threads);
  }
  const bool had_frame = std::exchange(had_frame_, false);
  if (std::exchange(received_bytes_, received) != received && !had_frame && caller_) {
    heard_ = true;  // A long frame is arriving.
    last_used_ = now;
    if (peer_ && !generator_ && is_member()) parts_.log.on_peer_sending(*peer_);
  }
  vouch_for_streams(now);
  // A ping may be far back in the caller's queue, so show life to anyone who is sending.
  if (!peer_ || now >= next_sign_of_life_) {
    next_sign_of_life_ = now + Peers::kSignOfLifeEvery;
    const bool spoke = channel_.take_spoke();
    if (std::exchange(heard_, false) && !spoke && caller_ && !loan_)
      channel_.send(wire::Ping{true, parts_.gauge.load()});
  }
  review_subscriptions(now);
  std::erase_if(parked_, [&](const auto& entry) {
    if (now - entry.second.since < kParkTimeout) return false;
    parked_bytes_ -= entry.second.bytes;
    for (const wire::ToNode& message : entry.second.messages) decline(message);
    return true;
  });
  if (!parked_.empty()) retry_parked();
  for (auto& [stream, parked] : parked_) {
    if (now - parked.since < kDeclineUnknownAfter || parts_.control.catalog().stream(stream)) continue;
    std::erase_if(parked.messages, std::bind_front(&Session::decline, this));
  }
}

std::optional<std::string> Session::user() const {
  if (peer_) return std::nullopt;
  return caller_ ? caller_->user : "";
}

void Session::on_users_changed() {
  if (caller_ && !is_stranger_)
    guarded([&] { caller_ = parts_.control.identify(channel_.connection()->peer_name()); });
}

void Session::on_members_changed() {
  if (!caller_ || loan_) return;
  if (is_stranger_ && peer_ && parts_.control.catalog().members.contains(*peer_)) is_stranger_ = false;
  wire::Welcome welcome{.program = kProgramVersion, .version = parts_.control.catalog().version};
  for (const auto& [id, member] : parts_.control.catalog().members) welcome.members.push_back(member);
  channel_.send(welcome);
}

bool Session::is_member() const {
  const std::map<NodeId, Member>& later = parts_.control.later_members();
  const std::map<NodeId, Member>& members = later.contains(*peer_) ? later : parts_.control.catalog().members;
  const auto member = members.find(*peer_);
  return member != members.end() && (!peer_address_ || peer_address_ == member->second.address());
}

void Session::dispatch(wire::ToNode& message) {
  std::visit([this](auto& held) { handle(held); }, message);
}

void Session::handle(const wire::Hello& hello) {
  const std::string& certified = channel_.connection()->peer_name();
  if (parts_.turns_clients_away() && !is_a_nodes(certified)) return channel_.close();
  // An empty node can't yet say whose it will be.
  if (hello.cluster_id != 0 && parts_.control.catalog().identity == 0) return channel_.close();
  is_stranger_ =
      hello.from && !hello.borrows_units && !hello.is_generator && parts_.control.is_awaited_node(certified);
  const Caller caller = is_stranger_ ? Caller{Caller::Role::kNode, std::string(kAdministratorName)}
                                     : parts_.control.identify(certified);
  if (hello.cluster != parts_.cluster.name || hello.to != parts_.self) {
    throw Error("{}{} of cluster \"{}\": the cluster file is another's, or out of date",
                wire::Rejected::kMisdirected, parts_.self, parts_.cluster.name);
  }
  if (!hello.from && !hello.borrows_units) {
    check_is_callers_cluster(parts_.control.catalog(), parts_.cluster, parts_.control.directory(),
                             {hello.cluster_id, hello.known_nodes});
    check_is_files_cluster(parts_.control.catalog(), parts_.cluster, parts_.control.directory());
  }
  if (((hello.from || hello.borrows_units) && caller.role != Caller::Role::kNode) ||
      (hello.is_generator && !hello.from))
    throw Error("only a node may speak as one");
  if (hello.from && !parts_.cluster.credentials.empty() && certified != node_common_name(*hello.from))
    throw Error("the certificate of \"{}\" isn't that of node {}", certified, *hello.from);
  caller_ = caller;
  channel_.connection()->skip_frames_over(kMaxFrameBytes);
  peer_ = hello.from;
  if (!hello.address.empty()) peer_address_ = parse_address(hello.address);
  if (!hello.client.empty()) check_name("client name", hello.client);
  client_name_ = hello.client;
  if (hello.borrows_units)
    loan_ = parts_.pool.lend_to([to = channel_.connection()](ByteView frame) { to->send(frame); });
  if (hello.is_generator) {
    if (!is_member()) throw Error("node {} is no member, or has another address", *peer_);
    generator_ = parts_.generators.attach(*peer_, channel_);
  }
  const bool has_returned =
      peer_address_ && peer_ && !generator_ && is_member() && parts_.peers.on_call_from(*peer_);
  has_returned ? parts_.announce_return() : on_members_changed();
}

void Session::handle(const wire::Ping& ping) { channel_.send(wire::Ping{ping.unasked, parts_.gauge.load()}); }

void Session::handle(wire::Request& request) {
  if (auto* const put = std::get_if<wire::PutModel>(&request.body)) {
    const std::optional<Blob> model = upload_.add(put->bytes, put->to_come);
    if (!model) return;
    put->bytes = *model;
  }
  if (open_requests_ >= kMaxOpenRequests) {
    return channel_.send(
        wire::Response{request.number, wire::Response::Outcome::kUnavailable, "too many requests at once"});
  }
  open_requests_++;
  const bool in_pieces = std::holds_alternative<wire::GetModel>(request.body);
  handle_request(parts_, *caller_, std::move(request.body),
                 [weak = weak_from_this(), number = request.number, in_pieces](wire::Response response) {
                   const auto self = weak.lock();
                   if (!self || self->rejected_) return;
                   self->open_requests_--;
                   response.number = number;
                   in_pieces ? self->channel_.send_in_pieces(std::move(response))
                             : self->channel_.send(response);
                 });
}

void Session::handle(const wire::Locate& locate) {
  authorise(locate.stream);
  if (!parts_.catalog_was_current) return;  // Another cluster's stream may have this id.
  const Catalog& catalog = parts_.control.catalog();
  if (const StreamRecord* const record = catalog.stream(locate.stream)) {
    channel_.send(wire::Located{locate.stream, *record});
  } else if (catalog.deleted(locate.stream)) {
    return channel_.send(wire::Located{locate.stream, std::nullopt});
  }
  if (catalog.stream(locate.stream))
    return parts_.refresh_catalog();  // The client asks again while in doubt.
  if (open_requests_ >= kMaxOpenRequests) return;
  open_requests_++;
  // The client had the stream before it asked. So if a catalog read after that lacks it, a restore has taken
  // it.
  parts_.control.refresh([weak = weak_from_this(), stream = locate.stream](const CatalogResult& result) {
    const auto self = weak.lock();
    if (!self || self->rejected_) return;
    self->open_requests_--;
    if (result.outcome == CatalogResult::Outcome::kDone && !self->parts_.control.catalog().stream(stream))
      self->channel_.send(wire::Located{stream, std::nullopt});
  });
}

void Session::handle(const roundlog::Request& request) {
  const HeldStream* const held = parts_.streams.find(request.stream);
  if (!held && parts_.is_deleted(request.stream)) return channel_.send(wire::Located{request.stream});
  if (held && held->record.job_run != 0 && caller_->role == Caller::Role::kUser)
    throw Error("stream {} is a job's", request.stream);
  parts_.moves.on_request(request);
  if (const auto* const append = std::get_if<roundlog::Append>(&request.body);
      append && held && !held->watchers.empty()) {
    if (auto* const subscription = pointer_in(subscriptions_, request.stream))
      subscription->on_own_append(*append);
  }
  parts_.log.receive_from_client(id_, request);
}

void Session::handle(const wire::Subscribe& subscribe) {
  subscriptions_.erase(subscribe.stream);
  auto stream = parts_.streams.use(subscribe.stream, parts_.loop.now());
  if (stream && stream->record.token == subscribe.token) {
    subscriptions_.emplace(subscribe.stream, std::make_unique<Subscription>(parts_, channel_, watched_,
                                                                            std::move(stream), subscribe));
    return;
  }
  const bool deleted = parts_.is_deleted(subscribe.stream);
  channel_.send(wire::Declined{.stream = subscribe.stream,
                               .subscription = subscribe.subscription,
                               .reason = deleted ? "it was deleted" : "it isn't on this node",
                               .everywhere = deleted});
}

void Session::handle(const wire::Credit& credit) {
  if (auto* const subscription = pointer_in(subscriptions_, credit.stream))
    subscription->add_credit(credit.more);
}

void Session::handle(const wire::Cancel& cancel) {
  const auto found = subscriptions_.find(cancel.stream);
  if (found != subscriptions_.end() && found->second->number() == cancel.subscription)
    subscriptions_.erase(cancel.stream);
}

void Session::handle(const wire::Reading& reading) {
  const Time now = parts_.loop.now();
  const std::string trouble = subscriptions_.empty() ? "" : parts_.pool.stats().trouble;
  last_report_ = now;
  wire::Saved saved;
  for (size_t at = 0; at < reading.streams.size(); at++) {
    constexpr size_t kAhead = 4;
    if (at + kAhead < reading.streams.size()) parts_.streams.prefetch({&reading.streams[at + kAhead].id, 1});
    const wire::Reading::Stream& progress = reading.streams[at];
    authorise(progress.id);
    HeldStream* const stream = parts_.streams.touch(progress.id, now);
    if (!stream || !stream->model || stream->record.token != progress.token) continue;
    if (peer_) {
      parts_.streams.on_decoding(*stream, progress.next, now);
      continue;
    }
    note_mention(*stream, now);
    parts_.streams.on_reading(*stream, progress, now);
    // What the consumer has been given is committed, though the news may wait for the next append.
    const Position until = std::clamp(progress.next, stream->view.committed, stream->view.end);
    saved.streams.push_back(
        {progress.id, until, stream->view.closed, subscriptions_.contains(progress.id) ? trouble : ""});
  }
  if (!peer_) channel_.send(saved);
}

void Session::handle(const wire::Relay& relay) {
  // The replica trusts this node, so only a stream that is known to be the caller's may pass.
  const StreamRecord* const record = parts_.control.catalog().stream(relay.request.stream);
  if (!record || !record->is_on(relay.to)) return;
  authorise(record->id);
  parts_.peers.relay(relay, [weak = weak_from_this()](const wire::Relayed& relayed) {
    if (const auto self = weak.lock()) self->send_log_reply(relayed);
  });
}

void Session::handle(wire::JobMail& mail) {
  if (!generator_) throw Error("only a generator may send a generator's mail");
  if (is_member()) parts_.generators.receive(*peer_, mail);
}

void Session::handle(const roundlog::PeerMessage& message) {
  if (!peer_) throw Error("only a node may send a node's messages");
  // A node that has just joined may be unknown here for a moment, and one that was removed has no say.
  if (is_member()) return parts_.log.receive_from_peer(*peer_, message);
  if (const auto* hello = std::get_if<roundlog::Hello>(&message)) {
    parts_.log.receive_from_stranger(*peer_, *hello);
    if (peer_address_) parts_.control.note_caller(member_at(*peer_, *peer_address_));
  }
}

}  // namespace seamgrid
