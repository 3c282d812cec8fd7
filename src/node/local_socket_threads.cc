#include "node/local_socket_threads.h"

#include "net/frames_ahead.h"
#include "system/loop_thread.h"

namespace seamgrid {

struct LocalSocketThreads::Thread : LoopThread {
  using LoopThread::LoopThread;

  size_t connections = 0;  ///< Belongs to the home loop.
};

/// The socket thread's side of a connection.
class LocalSocketThreads::FarEnd : public std::enable_shared_from_this<FarEnd> {
 public:
  FarEnd(Loop& home, Thread& thread, std::weak_ptr<const Handlers> handlers)
      : home_(home), thread_(thread), handlers_(std::move(handlers)) {}

  static void check_hash(wire::ToNode& message) {
    auto* const request = std::get_if<roundlog::Request>(&message);
    if (auto* const append = request ? std::get_if<roundlog::Append>(&request->body) : nullptr)
      append->check_hash();
  }

  void open(const MovableConnection::Reopen& reopen) {
    connection_ = reopen(thread_.loop().io());
    movable().ask_after_reads([this] { return pass_on(); });
    connection_->start({.on_frame =
                            [this](ByteView frame) {
                              const size_t known = arrivals_.size();
                              read_arrivals(frame, arrivals_);
                              for (Arrival& arrival : std::span(arrivals_).subspan(known))
                                check_hash(arrival.message);
                              arrived_bytes_ += frame.size() + (arrivals_.size() - known) * sizeof(Arrival);
                            },
                        .on_closed =
                            [this](const std::string& reason) {
                              pass_on();
                              at_home([reason](const Handlers& handlers) { handlers.on_closed(reason); });
                            }});
  }

  void send(FrameQueue& frames) {
    const size_t size = frames.size();
    connection_->send(frames);
    connection_->when_written([this, size] { written += size; });
  }

  void when_written(std::function<void(const Handlers&)> at_home_then) {
    connection_->when_written([this, then = std::move(at_home_then)] { at_home(then); });
  }

  void close() { connection_.reset(); }

  // The home loop reads these.
  std::atomic<uint64_t> written = 0;
  std::atomic<uint64_t> received = 0;

 private:
  MovableConnection& movable() { return dynamic_cast<MovableConnection&>(*connection_); }

  /// Unless the near end has gone by then.
  template <class Task>
  void at_home(Task task) {
    home_.post([handlers = handlers_, task = std::move(task)]() mutable {
      if (const auto held = handlers.lock()) task(*held);
    });
  }

  /// Returns whether there is room for more.
  bool pass_on() {
    received = connection_->received_bytes();
    if (arrivals_.empty()) return true;
    const size_t bytes = std::exchange(arrived_bytes_, 0);
    const size_t count = arrivals_.size();
    const bool has_room = (unhandled_bytes_ += bytes) < Policy::kMostUnhandledBytes;
    at_home([self = shared_from_this(), arrivals = std::exchange(arrivals_, {}), bytes,
             has_room](const Handlers& handlers) mutable {
      self->unhandled_bytes_ -= bytes;
      // The near end still lives, so this comes before `close`.
      if (!has_room) self->thread_.loop().post([self] { self->movable().read_on(); });
      handlers.on_arrivals(arrivals);
    });
    arrivals_.reserve(count);
    return has_room;
  }

  Loop& home_;
  Thread& thread_;
  const std::weak_ptr<const Handlers> handlers_;  ///< Locked only on the home loop.
  std::shared_ptr<Connection> connection_;
  std::vector<Arrival> arrivals_;  ///< Of this read.
  size_t arrived_bytes_ = 0;
  std::atomic<size_t> unhandled_bytes_ = 0;
};

/// The home loop's side. Its tasks reach the far end in order, from `open` to `close`.
class LocalSocketThreads::NearEnd final : public Connection {
 public:
  NearEnd(Loop& home, Thread& thread, MovableConnection::Reopen reopen, std::string peer_name,
          SocketThreads::Handlers handlers)
      : thread_(thread),
        peer_name_(std::move(peer_name)),
        handlers_(std::make_shared<const SocketThreads::Handlers>(std::move(handlers))),
        far_(std::make_shared<FarEnd>(home, thread, handlers_)) {
    thread_.connections++;
    thread_.send([&far = *far_, reopen = std::move(reopen)] { far.open(reopen); });
  }
  NearEnd(const NearEnd&) = delete;
  NearEnd& operator=(const NearEnd&) = delete;
  ~NearEnd() override {
    thread_.connections--;
    thread_.send([far = far_] { far->close(); });
  }

  void start(Connection::Handlers /*handlers*/) override { SG_CHECK(false); }
  void send(ByteView frame) override {
    FrameQueue frames;
    frames.push(frame);
    send(frames);
  }
  void send(FrameQueue& frames) override {
    if (frames.size() == 0) return;
    sent_ += frames.size();
    const auto taken = std::make_shared<FrameQueue>();
    taken->splice(frames);
    thread_.send([&far = *far_, taken] { far.send(*taken); });
  }
  size_t queued_bytes() const override { return sent_ - far_->written; }
  uint64_t received_bytes() const override { return far_->received; }
  void when_written(std::function<void()> action) override {
    actions_.push_back(std::move(action));
    thread_.send([this, &far = *far_] {
      far.when_written([this](const SocketThreads::Handlers&) {
        const std::function<void()> due = std::move(actions_.front());
        actions_.pop_front();
        due();
      });
    });
  }
  const std::string& peer_name() const override { return peer_name_; }

 private:
  Thread& thread_;
  const std::string peer_name_;
  const std::shared_ptr<const SocketThreads::Handlers> handlers_;
  const std::shared_ptr<FarEnd> far_;
  uint64_t sent_ = 0;
  std::deque<std::function<void()>> actions_;  ///< They stay here, since they may own the loop's things.
};

LocalSocketThreads::LocalSocketThreads(Loop& home, size_t most_threads, Loop::Task on_start)
    : home_(home), most_threads_(most_threads), on_start_(std::move(on_start)) {
  SG_CHECK(most_threads != 0);
}

LocalSocketThreads::~LocalSocketThreads() = default;

std::shared_ptr<Connection> LocalSocketThreads::adopt(MovableConnection::Reopen reopen, std::string peer_name,
                                                      Handlers handlers) {
  if (threads_.size() < most_threads_ &&
      std::ranges::all_of(threads_, [](const auto& thread) { return thread->connections != 0; })) {
    threads_.push_back(std::make_unique<Thread>(home_, "seamgrid-socket"));
    if (on_start_) threads_.back()->send(on_start_);
  }
  Thread& thread = **std::ranges::min_element(threads_, {}, &Thread::connections);
  return std::make_shared<NearEnd>(home_, thread, std::move(reopen), std::move(peer_name),
                                   std::move(handlers));
}

}  // namespace seamgrid
