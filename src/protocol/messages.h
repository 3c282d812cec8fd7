#pragma once

// All that clients and nodes say to each other, one message to a frame. docs/internals/protocol.md describes
// it. The order of each variant and of each struct's fields is part of the wire format: only append.

#include <variant>

#include "base/clock.h"
#include "catalog/catalog.h"
#include "catalog/cells.h"
#include "grid/shape.h"
#include "log/messages.h"
#include "protocol/job_news.h"

namespace seamgrid::wire {

/// It leaves room in a frame for the rest of a message.
constexpr size_t kMaxModelBytes = kMaxFrameBytes - (size_t{1} << 20);

/// Modulo the number of working nodes, in order of id: the one that clients upload this model to. Only a
/// hint.
inline size_t affinity_of_model(const std::string& model_id) { return std::hash<std::string>()(model_id); }
/// Messages of the log are dropped while a connection has this much waiting. The log sends them again.
constexpr size_t kMaxQueuedLogBytes = size_t{64} << 20;

// Keeping a connection.

/// The first message to a node.
struct Hello {
  std::string cluster;
  NodeId to = 0;
  std::optional<NodeId> from;  ///< Set by a node.
  /// The node wants this one's spare units. All later frames, both ways, are those of pool/remote.
  bool borrows_units = false;
  /// Optional. A client that gives a name is known to be alive for as long as a node has its connection.
  std::string client;
  /// A node's own, if it knows it. A machine that has left may still run, after its id has gone to another.
  std::string address;
  /// The caller is that node's generator. It sends `JobMail` only after `GeneratorPresence`.
  bool is_generator = false;
  /// How many a client takes the cluster to have. Only a program that is too old leaves it out.
  std::optional<uint32_t> known_nodes;
  uint64_t cluster_id = 0;  ///< That of a client's cluster file, or 0.
  SG_FIELDS(cluster, to, from, borrows_units, client, address, is_generator, known_nodes, cluster_id)

  Hello as_sent() const {
    Hello sent = *this;
    sent.known_nodes = known_nodes.value_or(0);
    return sent;
  }
};

/// The answer to Hello. It comes again when the members change.
struct Welcome {
  std::vector<Member> members;
  // The node's, and its catalog's. A program that is too old says neither.
  ClusterVersion program = ClusterVersion::k4;
  ClusterVersion version = ClusterVersion::k1;
  SG_FIELDS(members, program, version)
};

/// The node will hear no more on this connection.
struct Rejected {
  /// How every release starts the reason, if the caller has reached another node than it meant to.
  static constexpr std::string_view kMisdirected = "this is node ";

  std::string reason;
  SG_FIELDS(reason)
};

constexpr Duration kLoadMemory = std::chrono::milliseconds(500);

/// What a node's streams with a clock ask of it, over about the last `kLoadMemory`.
struct Load {
  double busy = 0;        ///< The share of its units' time.
  double queue_s = 0;     ///< The work that waits for each unit.
  double work_per_s = 0;  ///< The `work_of` what it delivers. With `busy`, that gives its speed.
  bool stalled = false;   ///< Its disk is stuck, so it is about to lack rounds.
  /// It can't open streams, since its disk is full or stuck, or it is cut off from the catalog.
  bool is_unfit = false;
  SG_FIELDS(busy, queue_s, work_per_s, stalled, is_unfit)
};

/// A node answers it with another.
struct Ping {
  bool unasked = false;      ///< A node's sign of life, which answers nothing.
  std::optional<Load> load;  ///< From a node.
  SG_FIELDS(unasked, load)
};

// Requests, each of which can be asked twice without harm.

/// Creates the stream, or finds it. The node ignores the id and the placement.
struct Open {
  StreamRecord wanted;
  /// A revision that the client has heard of. If the name may have been deleted since, nothing is created. So
  /// a node that acts on this late can't bring a deleted stream back.
  uint64_t as_of = 0;
  /// The nodes to which the client has links anyway. The stream goes to one of their cells, if it can.
  std::vector<NearNode> near;
  SG_FIELDS(wanted, as_of, near)
};

struct Find {
  std::string user;
  std::string name;
  /// Release 0.4.0 would take the head of a striped stream for the stream, so it isn't given one.
  bool knows_stripes = false;
  SG_FIELDS(user, name, knows_stripes)
};

struct Delete {
  StreamId stream = 0;
  uint64_t token = 0;  ///< After a restore, another stream may have the id.
  SG_FIELDS(stream, token)
};

/// Only the last piece of a model is answered.
struct PutModel {
  std::string id;
  Blob bytes;
  uint64_t to_come = 0;  ///< The bytes of the later pieces.
  SG_FIELDS(id, bytes, to_come)
};

/// Asks for the notes (rounds/notes.h) of some committed batches, from the one that holds round `from`.
struct NotesWanted {
  Round from = 0;
  roundlog::Mark end;  ///< Only a replica whose log goes on from this may answer.
  SG_FIELDS(from, end)
};

struct Notes {
  std::vector<Blob> notes;
  Round until = 0;  ///< The end of the last batch that was searched.
  SG_FIELDS(notes, until)
};

/// How a stream stands at one replica. Asking fences nobody.
struct Glance {
  roundlog::SavedCursor cursor;
  std::optional<Extent> last;  ///< The last batch that is known to be committed.
  std::optional<std::vector<Blob>>
      notes;                ///< Of the batch with the last round, unless it is discarded or not at hand.
  bool is_settled = false;  ///< Asking again would tell no more, unless a client acts.
  SG_FIELDS(cursor, last, notes, is_settled)
};

/// Asks a replica to admit the stream's next batches as if they were one.
struct RoomWanted {
  Round until = 0;
  uint64_t bytes = 0;  ///< With each batch's overhead. 0 gives a grant back.
  SG_FIELDS(until, bytes)
};

/// Whether the node has the model of this stream.
struct HasModel {
  StreamId stream = 0;
  /// Asks for these instead. An earlier release ignores this, but would reject a new kind of request.
  std::optional<NotesWanted> notes;
  bool wants_rounds = false;  ///< Asks for `Response::rounds` instead.
  // Each of these comes with `wants_rounds`, which is all that an earlier release answers.
  bool wants_glance = false;
  std::optional<RoomWanted> room;
  SG_FIELDS(stream, notes, wants_rounds, wants_glance, room)
};

struct GetModel {
  StreamId stream = 0;
  bool in_pieces = true;  ///< Models always come so. Only the first release's nodes read this.
  /// A node may ask for one that a batch names (rounds/named_model.h). Earlier releases go by `stream`, so
  /// that is a side stream with this model, or 0.
  std::string named;
  SG_FIELDS(stream, in_pieces, named)
};

struct GetCpuTime {
  SG_FIELDS()
};

struct Request {
  using Body = std::variant<Open, Find, Delete, PutModel, HasModel, GetModel, GetCpuTime>;
  uint64_t number = 0;
  Body body;
  SG_FIELDS(number, body)
};

struct Response {
  enum class Outcome : uint8_t {
    kDone,
    kRefused,      ///< For good.
    kUnavailable,  ///< It may or may not have taken effect. Ask again, here or elsewhere.
    kLacksModel,
  };
  uint64_t number = 0;
  Outcome outcome = Outcome::kDone;
  std::string reason;
  std::optional<StreamRecord> stream;
  Blob model;
  double cpu_seconds = 0;
  uint64_t to_come = 0;   ///< The bytes of the model that later answers bring.
  uint64_t revision = 0;  ///< Of the node's copy of the catalog.
  std::optional<Notes> notes;
  Round rounds = 0;  ///< That the node has of the stream, and knows to be acknowledged.
  std::optional<Glance> glance;
  /// Why `RoomWanted` isn't granted. It is hopeless if no reading would help.
  std::optional<roundlog::Refused> no_room;
  // These two answer `Find`.
  ClusterVersion version = ClusterVersion::k1;
  std::vector<std::vector<StreamRecord>> sets;  ///< Of a striped stream. See catalog/stripe_sets.h.
  SG_FIELDS(number, outcome, reason, stream, model, cpu_seconds, to_come, revision, notes, rounds, glance,
            no_room, version, sets)
};

/// Asks what has become of a stream that a replica disowned.
struct Locate {
  StreamId stream = 0;
  SG_FIELDS(stream)
};

struct Located {
  StreamId stream = 0;
  std::optional<StreamRecord> record;  ///< None if it was deleted.
  SG_FIELDS(stream, record)
};

/// Asks the node to pass a request on to a replica that it can reach sooner than the client can.
struct Relay {
  NodeId to = 0;
  roundlog::Request request;
  SG_FIELDS(to, request)
};

/// That replica's reply.
struct Relayed {
  NodeId from = 0;
  roundlog::Reply reply;
  SG_FIELDS(from, reply)
};

// Delivery.

/// Asks for a stream's corrections. It replaces the connection's last subscription to that stream.
struct Subscribe {
  StreamId stream = 0;
  uint32_t subscription = 0;
  Position from;       ///< It starts a segment.
  int64_t credit = 0;  ///< The node starts no more decoding once it has sent batches of this `cost_of`.
  std::optional<GridShape> grid;  ///< Unset, the node chooses.
  uint64_t token = 0;             ///< The stream's, as the client knows it.
  roundlog::Mark read;        ///< From the last `Corrections`. A node serves only a log that goes on from it.
  bool takes_pieces = false;  ///< See `Corrections::to_come`.
  bool takes_early = false;   ///< See `Corrections::is_early`.
  SG_FIELDS(stream, subscription, from, credit, grid, token, read, takes_pieces, takes_early)
};

struct Credit {
  StreamId stream = 0;
  uint32_t more = 0;
  SG_FIELDS(stream, more)
};

struct Cancel {
  StreamId stream = 0;
  uint32_t subscription = 0;
  SG_FIELDS(stream, subscription)
};

struct Corrections {
  StreamId stream = 0;
  uint32_t subscription = 0;
  CorrectionBatch batch;
  roundlog::Mark read;  ///< A prefix of the log, with all the rounds that the batch comes from.
  /// If it isn't 0, `batch` has only a piece of its edges, and later messages bring this many more bytes of
  /// them. The last has all else.
  uint64_t to_come = 0;
  /// `read` is committed unless this is set. It is set only for entries that came on this connection, and the
  /// client must then hold the batch until its writer sees that mark on a majority.
  bool is_early = false;
  SG_FIELDS(stream, subscription, batch, read, to_come, is_early)
};

/// Of `cost_of`, for a consumer that takes no pieces. It leaves room in a frame for the rest of the message.
constexpr int64_t kMaxCorrectionBytes = kMaxFrameBytes - (size_t{64} << 10);

/// About the memory that a batch takes.
inline int64_t cost_of(const CorrectionBatch& batch) {
  constexpr size_t kOverhead = 256;
  return batch.edges.size() + batch.carried_in.size() * sizeof(EdgeIndex) + kOverhead;
}

/// Roughly in proportion to the time that it took to decode.
inline uint64_t work_of(const CorrectionBatch& batch) { return batch.defects + batch.extent.rounds; }

/// The subscription has ended.
struct Declined {
  StreamId stream = 0;
  uint32_t subscription = 0;
  std::string reason;
  bool everywhere = false;  ///< No replica could serve it.
  /// This node can't decode the next window, and waiting won't help. A consumer that every replica has told
  /// so gives up.
  bool cannot_decode = false;
  /// Its early corrections are in doubt. The node can serve a new subscription at once.
  bool ask_again = false;
  SG_FIELDS(stream, subscription, reason, everywhere, cannot_decode, ask_again)
};

/// Consumers tell every replica how far they have got. That is how a node knows a stream's undecoded work
/// when another decodes it. The node replies with Saved.
/// A node that is behind in decoding sends it to the other replicas too, for its own subscriptions.
struct Reading {
  struct Stream {
    StreamId id = 0;
    Position next;
    bool waiting = false;  ///< The consumer has room for more.
    uint64_t token = 0;
    SG_FIELDS(id, next, waiting, token)
  };
  std::vector<Stream> streams;
  SG_FIELDS(streams)
};

/// How far the node knows streams to be on a majority, of those that it is ready to decode. It also answers
/// Subscribe, and comes when a subscribed stream is closed.
struct Saved {
  struct Stream {
    StreamId id = 0;
    Position until;
    bool closed = false;
    std::string trouble;  ///< Why the node's units can't do their work, if it is to decode the stream.
    SG_FIELDS(id, until, closed, trouble)
  };
  std::vector<Stream> streams;
  SG_FIELDS(streams)
};

// Jobs. See job/generator_links.h.

/// Whether the node's generator has its link to the node. It answers a generator's Hello, and comes again
/// with each change.
struct GeneratorPresence {
  bool is_there = false;
  SG_FIELDS(is_there)
};

/// From a generator to the node's generator, or between a node and its own. `body` is src/job's business.
struct JobMail {
  static constexpr uint8_t kOfHost = 0;  ///< The topic of the mail between a node and its own.

  uint8_t topic = 0;
  Blob body;
  NodeId from = 0;  ///< The node fills it in.
  SG_FIELDS(topic, body, from)
};

/// Only nodes may send a `PeerMessage`, and only generators `JobMail`.
using ToNode = std::variant<Hello, Ping, Request, Locate, roundlog::Request, Subscribe, Credit, Cancel,
                            Reading, roundlog::PeerMessage, Relay, JobMail>;
using FromNode = std::variant<Welcome, Rejected, Ping, Response, Located, roundlog::Reply, Corrections,
                              Declined, Saved, Relayed, GeneratorPresence, JobMail, NodeNews>;

}  // namespace seamgrid::wire
