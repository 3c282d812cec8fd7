#include "node/session.h"

#include "base/log.h"
#include "base/overloaded.h"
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
      channel_(parts.loop, parts.traffic, std::move(connection), [this] { subscriptions_.pump(); }),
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
  if (peer_) peer_->detach();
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
  if (peer_) peer_->detach();
  close_at_ = parts_.loop.now() + kRejectionLinger;
  subscriptions_.clear();
  parked_.clear();
}

void Session::on_frame(ByteView frame) {
  if (loan_) return loan_->receive(frame);
  read_arrivals(frame, arrivals_);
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
      prefetch_object(subscriptions_.find(stream));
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
  if (arrival.was_in_envelope) {
    channel_.use_envelopes();
    has_appended_ = true;
  }
  if (is_stranger_ && !std::holds_alternative<roundlog::PeerMessage>(message) &&
      !std::holds_alternative<wire::Ping>(message))
    return;
  if (caller_ && !std::holds_alternative<wire::Ping>(message)) last_used_ = parts_.loop.now();
  if (const std::optional<StreamId> stream = stream_of(message)) {
    authorise(*stream);
    if (parked_.has(*stream) || !prepare(*stream))
      return parked_.add(*stream, std::move(message), arrival.bytes, parts_.loop.now());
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
    if (!peer_) mentions_.note(*held, now);
    return held->model != nullptr;
  }
  const Catalog& catalog = parts_.control.catalog();
  if (catalog.stream(stream) || catalog.deleted(stream)) return true;  // The log will say where it went.
  if (!parked_.has(stream)) parts_.refresh_catalog();
  return false;
}

void Session::retry_parked() {
  guarded([&] {
    const auto is_ready = [this](StreamId stream) {
      authorise(stream);
      return prepare(stream);
    };
    parked_.release(is_ready, std::bind_front(&Session::dispatch, this));
  });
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
    if (peer_) peer_->on_sending();
  }
  mentions_.vouch(last_used_, now);
  // A ping may be far back in the caller's queue, so show life to anyone who is sending.
  if (!peer_ || now >= next_sign_of_life_) {
    next_sign_of_life_ = now + Peers::kSignOfLifeEvery;
    const bool spoke = channel_.take_spoke();
    if (std::exchange(heard_, false) && !spoke && caller_ && !loan_)
      channel_.send(wire::Ping{true, parts_.gauge.load()});
  }
  subscriptions_.review(now);
  parked_.drop_old(now);
  if (!parked_.empty()) retry_parked();
  parked_.decline_unknown(parts_.control.catalog(), now);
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
  if (is_stranger_ && peer_ && parts_.control.catalog().members.contains(peer_->id())) is_stranger_ = false;
  wire::Welcome welcome{.program = kProgramVersion, .version = parts_.control.catalog().version};
  for (const auto& [id, member] : parts_.control.catalog().members) welcome.members.push_back(member);
  channel_.send(welcome);
}

void Session::dispatch(wire::ToNode& message) {
  std::visit(Overloaded{[this](wire::Subscribe& subscribe) { subscriptions_.handle(subscribe); },
                        [this](wire::Credit& credit) { subscriptions_.handle(credit); },
                        [this](wire::Cancel& cancel) { subscriptions_.handle(cancel); },
                        [this](roundlog::PeerMessage& from_node) { calling_node().handle(from_node); },
                        [this](wire::JobMail& mail) { calling_node().handle(mail); },
                        [this](auto& other) { handle(other); }},
             message);
}

const CallingNode& Session::calling_node() const {
  if (!peer_) throw Error("only a node may send a node's messages, and only a generator its mail");
  return *peer_;
}

void Session::handle(const wire::Hello& hello) {
  const std::string& certified = channel_.connection()->peer_name();
  if (parts_.turns_clients_away() && !is_a_nodes(certified)) return channel_.close();
  if (!hello.known_nodes) throw Error("{}", kCallerIsTooOld);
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
                             {hello.cluster_id, *hello.known_nodes});
    check_is_files_cluster(parts_.control.catalog(), parts_.cluster, parts_.control.directory());
  }
  if (((hello.from || hello.borrows_units) && caller.role != Caller::Role::kNode) ||
      (hello.is_generator && !hello.from))
    throw Error("only a node may speak as one");
  if (hello.from && !parts_.cluster.credentials.empty() && certified != node_common_name(*hello.from))
    throw Error("the certificate of \"{}\" isn't that of node {}", certified, *hello.from);
  caller_ = caller;
  channel_.connection()->skip_frames_over(kMaxFrameBytes);
  if (hello.from) peer_.emplace(parts_, hello, channel_);
  if (!hello.client.empty()) check_name("client name", hello.client);
  client_name_ = hello.client;
  if (hello.borrows_units)
    loan_ = parts_.pool.lend_to([to = channel_.connection()](ByteView frame) { to->send(frame); });
  peer_ && peer_->has_returned() ? parts_.announce_return() : on_members_changed();
}

void Session::handle(const wire::Ping& ping) {
  const wire::Ping answer{ping.unasked, parts_.gauge.load()};
  const bool may_wait = std::exchange(has_appended_, false) && parts_.has_long_turns;
  may_wait ? channel_.send_with_next(answer) : channel_.send(answer);
}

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
    if (Subscription* const subscription = subscriptions_.find(request.stream))
      subscription->on_own_append(*append);
  }
  parts_.log.receive_from_client(id_, request);
}

void Session::handle(const wire::Reading& reading) {
  const Time now = parts_.loop.now();
  const std::string trouble = subscriptions_.empty() ? "" : parts_.pool.stats().trouble;
  mentions_.note_report(now);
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
    mentions_.note(*stream, now);
    parts_.streams.on_reading(*stream, progress, now);
    // What the consumer has been given is committed, though the news may wait for the next append.
    const Position until = std::clamp(progress.next, stream->view.committed, stream->view.end);
    saved.streams.push_back(
        {progress.id, until, stream->view.closed, subscriptions_.find(progress.id) ? trouble : ""});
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

}  // namespace seamgrid
