#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/error.h"
#include "base/file.h"
#include "control/cluster_file.h"
#include "decode/rule.h"
#include "grid/shape.h"
#include "rounds/batch.h"

namespace seamgrid {

struct StreamRecord;
namespace wire {
struct Glance;
}

struct StreamName {
  std::string user;  ///< Empty for the client's own.
  std::string name;
};

struct StreamOptions {
  /// Unset, a new stream gets `kDefaultRule`, and one that exists keeps its own.
  std::optional<Rule> rule;
  /// The stream has no clock, and yields to those that have.
  bool background = false;
  /// A new stream is deleted, unread rounds included, once no replica has heard from its producer or consumer
  /// for 10 s, on the word of a majority. A client that is stopped or cut off for that long must start over.
  bool temporary = false;
  /// Optional. Called on the client's thread with `Producer::acknowledged` when that may have risen. It must
  /// not block.
  std::function<void(Round)> on_acknowledged;
  /// A new stream's clients and nodes gather nothing, and so answer within about one sync. It is off because
  /// those nodes then wake for every batch of every stream. Turn it on for a device that waits for its
  /// corrections. See journal/decisions/low-latency.md.
  bool low_latency = false;
  /// Above 1, stripes of time go in turn to so many ordinary streams, which different machines decode. The
  /// corrections are the same. Each producer of such a stream starts a new shot. Unset, a new stream gets 1,
  /// and one that exists keeps its own. See docs/internals/stripes.md.
  std::optional<uint32_t> substreams;
  /// Optional, for a striped stream: the length of the first shots, which then needn't wait for the catalog.
  std::optional<Round> shot_length;
};

struct ClientOptions {
  /// Threads, each with its own connections and a share of the streams. With three replicas, 20,000 batches a
  /// second keep one about 40% busy.
  size_t loops = 1;
  /// Whether a producer or a consumer that is dropped, or that is still open at exit, first waits until what
  /// it has taken is saved. Turn it off only if you count the lost rounds yourself, as a sweep does.
  bool saves_when_dropped = true;
  /// A thread that waits in any call runs this at least ten times a second. What it throws ends the wait.
  std::function<void()> check_interrupt;
  /// Optional. Each node's status lists it for as long as this client is connected there.
  std::string name;
  /// It presents this node's certificate, as a process that the node has started does.
  std::optional<NodeId> as_node;
  /// `take_over` adds loops up to this many, once those that there are would be half busy.
  size_t most_loops = 1;
};

struct Refusal {
  Round first_round = 0;  ///< The first round that was refused.
  std::string bound;      ///< The bound that was reached, and its value.
  Duration retry_after{};
};

/// The nodes sealed the shot of a producer that had long been silent. Its unacknowledged rounds weren't
/// saved. `Producer::seal` says where to go on.
class ShotSealed : public Error {
  using Error::Error;
};

/// The shot under way can't be finished within the bounds on unread bytes.
class ShotLacksRoom : public Error {
  using Error::Error;
};

/// Or there never was one of that name.
class StreamDeleted : public Error {
  using Error::Error;
};

/// The one writer of a stream. Opening another fences this one, whose calls then throw `Error`.
///
/// Dropping it, or exiting, first waits until what it has taken is saved. If that makes no progress for 10 s,
/// it says on standard error how many rounds weren't. It neither seals nor closes.
class Producer {
 public:
  virtual ~Producer() = default;

  /// Where the next batch must start. On opening, the end of what the stream already holds.
  virtual Position next() const = 0;
  /// Never blocks. Once it takes a batch, the library offers those bytes to the nodes until a majority has
  /// saved them. While the nodes refuse, or too much is unacknowledged, it takes nothing and says why.
  /// Throws `Error` if the batch doesn't follow the last.
  [[nodiscard]] virtual std::optional<Refusal> offer(const RoundBatch& batch) = 0;
  /// Rounds below this are saved on a majority.
  virtual Round acknowledged() const = 0;
  /// How many of the rounds that `offer` took the nodes refused at least once.
  virtual Round refused() const = 0;
  /// Waits until all that was taken is acknowledged. False on a timeout.
  virtual bool flush(Duration timeout) = 0;
  /// Gives up what is unacknowledged now, of which a prefix may yet turn out to be saved. Neither the next
  /// `seal` or `close` nor a drop waits for it. Catching `ShotSealed` does the same.
  virtual void abandon() = 0;
  /// Flushes, and seals the unfinished shot if there is one. Returns the stream's end, all acknowledged,
  /// where appending may go on; or nothing on a timeout, and then nothing is lost.
  virtual std::optional<Position> seal(Duration timeout) = 0;
  /// Seals, and ends the stream for good. Its unread corrections stay readable.
  virtual std::optional<Position> close(Duration timeout) = 0;
};

/// How far a consumer has got, and the state that it had then.
struct Cursor {
  Position position;
  Bytes state;  ///< At most kMaxCursorState bytes, or fewer for a striped stream.
};
constexpr size_t kMaxCursorState = 4096;
/// The rest of its head's cursor is for the position.
constexpr size_t kMaxStripedCursorState = 4000;

/// The one reader of a stream. Opening another fences this one, whose calls then throw `Error`. Dropping it
/// waits for its last cursor, as a producer does for its rounds.
class Consumer {
 public:
  virtual ~Consumer() = default;

  virtual const Model& model() const = 0;
  /// The latest cursor known to be on a majority. On opening, reading resumes there.
  virtual Cursor saved() const = 0;
  /// The next corrections, in order and without gaps or repeats, whichever nodes fail. Nothing on a timeout.
  virtual std::optional<CorrectionBatch> read(Duration timeout) = 0;
  /// Whether the stream is closed and all of it has been read.
  virtual bool finished() const = 0;
  /// Starts to save a cursor, which lets the nodes discard what is before it. Never blocks. The position is
  /// the end of a batch that was read, or the start of a shot within one.
  virtual void confirm(Cursor cursor) = 0;
  /// Waits until the last cursor is saved. False on a timeout.
  virtual bool flush(Duration timeout) = 0;
};

class ClientState;
class ConsumerHandle;
class ProducerHandle;
class StoredStream;
class StreamHandle;

/// Connections to a cluster's nodes, and the threads that serve them, shared by any number of streams. All
/// methods here and above are safe to call from any thread. Those here block, retry through failures, and
/// throw `Error` if refused, or `Unavailable` if no majority answers for `kCatalogTimeout`.
///
/// In a forked child it connects again. Producers and consumers stay with the parent, and throw in the child.
class Client {
 public:
  static constexpr Duration kCatalogTimeout = std::chrono::seconds(60);

  explicit Client(const Path& cluster_file, ClientOptions options = {});
  Client(ClusterFile cluster, ClientOptions options);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client();

  /// Creates the stream, or resumes it if it exists with the same model and rule. One that was opened under
  /// an older version of the rules needs only the same circuit, and keeps its own model and windows.
  std::unique_ptr<Producer> open_producer(const StreamName& name, const Model& model,
                                          const StreamOptions& options);
  /// `on_readable` is called on the client's thread when corrections arrive, the stream ends or the consumer
  /// fails. It must not block, open or destroy anything.
  std::unique_ptr<Consumer> open_consumer(const StreamName& name, std::function<void()> on_readable = {});
  /// The same, but decoded on a grid of this shape, in place of the one that the nodes would choose.
  std::unique_ptr<Consumer> open_consumer_on_grid(const StreamName& name, std::optional<GridShape> grid,
                                                  std::function<void()> on_readable = {});
  struct Ends {
    std::unique_ptr<Consumer> consumer;
    std::unique_ptr<Producer> producer;
    std::optional<Extent> last;  ///< The last batch that the stream holds.
    /// If it is set, the consumer reads nothing until it is told here where to start: at its cursor, or
    /// further on, where an earlier consumer has stopped. Call it only while the consumer exists.
    std::function<void(const Position&)> read_from;
  };
  /// Waits at most so long for both ends, and gives them once. Dropping it withdraws the bid.
  using AwaitEnds = std::function<std::optional<Ends>(Duration)>;
  /// Starts to open both ends of a stream whose record and model the caller has, so it needs the stream's
  /// replicas but no catalog. After `timeout` the result throws `Unavailable`. With `waits`, see `read_from`.
  /// `load` is the share of a loop that the stream should take.
  AwaitEnds take_over(const StreamRecord& stream, const std::shared_ptr<const Model>& model,
                      std::function<void()> on_readable, const std::function<void(Round)>& on_acknowledged,
                      Duration timeout, bool waits, double load);
  /// Connects to the stream's replicas, if it hasn't. Returns whether a majority of them answers by now.
  bool approach(const StreamRecord& stream, double load);
  /// Discards the stream, unread rounds included. Does nothing if there is none.
  void delete_stream(const StreamName& name, Duration timeout = kCatalogTimeout);
  bool has_stream(const StreamName& name);

  /// False while the last connection to every node has failed.
  bool reaches_cluster();
  /// CPU time used so far by each node that answers, its units and etcd included. A restart sets it back.
  std::map<NodeId, double> server_cpu_seconds();

  // For bindings to other languages, which put each handle in an `OwnedHandle` (client/stream_handle.h).

  StoredStream stored(const StreamName& name);
  /// Lets `check` refuse the stream by throwing `Error`, before anyone is fenced. It sees how the stream
  /// stands, unless too few replicas can tell. So it doesn't replace a check after opening. False if there is
  /// no such stream.
  bool check_stream(const StreamName& name, const std::function<void(const wire::Glance&)>& check);
  /// `before_fencing` may do the same. It is called once the stream exists, with its form of the model.
  std::shared_ptr<ProducerHandle> open_producer_handle(
      const StreamName& name, const Model& model, const StreamOptions& options,
      const std::function<void(const Model&)>& before_fencing = {});
  /// `check_model` may do the same. Of two clients that race to open both ends, and give their `producer`
  /// here, one gets both.
  std::shared_ptr<ConsumerHandle> open_consumer_handle(
      const StreamName& name, std::optional<GridShape> grid = {}, std::function<void()> on_readable = {},
      const std::function<void(const Model&)>& check_model = {}, ProducerHandle* producer = nullptr);
  /// Those that are open.
  std::vector<std::shared_ptr<StreamHandle>> handles();

 private:
  struct InProcess;

  InProcess* connect(const std::vector<Member>& members) const;
  const std::shared_ptr<ClientState>& state();

  const ClusterFile cluster_;
  const ClientOptions options_;
  std::atomic<InProcess*> in_process_;
};

/// Does for each producer and consumer of this process what dropping it would, but leaves it open. It runs at
/// exit.
void save_all_streams();

}  // namespace seamgrid
