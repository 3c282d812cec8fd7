#include "pool/pool_thread.h"

#include <future>

#include "base/error.h"
#include "base/prefetch.h"
#include "pool/local_pool.h"
#include "pool/stream/ordered_stream.h"
#include "system/loop_thread.h"

namespace seamgrid {
namespace {

constexpr Duration kFiguresEvery = std::chrono::milliseconds(100);
/// Of one stream, on their way to its decoder. It covers two turns of each loop at a round a microsecond.
constexpr size_t kUnfedBytes = size_t{512} << 10;

size_t cost_of(const RoundBatch& batch) { return batch.defects.size() + sizeof batch; }

/// Has `home` call a method of `target`, unless that has gone by then.
template <class Target, class Method, class... Arguments>
void tell(Courier& home, std::weak_ptr<Target*> target, Method method, Arguments... arguments) {
  home.send([target = std::move(target), method, ... arguments = std::move(arguments)]() mutable {
    if (const auto held = target.lock()) std::invoke(method, *held, std::move(arguments)...);
  });
}

/// A stream's state has left the cache since its last batch, so it is fetched this many items ahead.
constexpr size_t kAhead = 2;
/// Of a batch, which the other thread has written. The processor fetches the rest by itself.
constexpr size_t kFetchedBytes = 1024;

/// The home loop's side of a stream. It outlives its decoder until all that the pool has sent it has come.
struct Port {
  bool is_open = true;
  size_t unfed_bytes = 0;
  pool::CoresTaken cores;  ///< As of the last delivery.
  Decoders::Deliver deliver;
  std::function<void()> on_room;
  std::function<void(const std::string&)> on_crash;
  Loop* home = nullptr;
};

struct Delivered {
  Port* port;
  CorrectionBatch batch;
  double cores;

  static void take(std::span<Delivered> all) {
    for (size_t i = 0; i < all.size(); i++) {
      if (i + kAhead < all.size()) prefetch_object(all[i + kAhead].port);
      Port& port = *all[i].port;
      if (!port.is_open) continue;
      prefetch_bytes(all[i].batch.edges.view().data(), std::min(all[i].batch.edges.size(), kFetchedBytes));
      port.cores = {};
      port.cores.add_units(all[i].cores, port.home->now());
      port.deliver(std::move(all[i].batch));
    }
  }
};

/// The pool's side of a stream.
struct Feed {
  struct Fed {
    Feed* feed = nullptr;
    RoundBatch batch;
    std::shared_ptr<const PoolModel> model;
  };

  static void take(std::span<Fed> all) {
    for (size_t i = 0; i < all.size(); i++) {
      if (i + kAhead < all.size()) prefetch_object(all[i + kAhead].feed);
      if (i + 1 < all.size()) prefetch_bytes(all[i + 1].feed->decoder.get(), sizeof(pool::OrderedStream));
      Feed& feed = *all[i].feed;
      prefetch_bytes(all[i].batch.defects.view().data(),
                     std::min(all[i].batch.defects.size(), kFetchedBytes));
      feed.decoder->prefetch();
      feed.waiting.push_back(std::move(all[i]));
      feed.advance();
    }
  }
  /// Feeds what the decoder has room for.
  void advance() {
    for (; !waiting.empty() && decoder->wants_more(); waiting.pop_front()) {
      untold_bytes += cost_of(waiting.front().batch);
      decoder->feed_under(waiting.front().batch, std::move(waiting.front().model));
    }
    if (untold_bytes < kUnfedBytes / 8) return;
    home.send([&port = *port, bytes = std::exchange(untold_bytes, 0)] {
      port.unfed_bytes -= bytes;
      if (port.is_open) port.on_room();
    });
  }

  Courier& home;
  Convoy<Delivered>& deliveries;
  Port* port;
  std::unique_ptr<StreamDecoder> decoder;
  size_t untold_bytes = 0;
  SmallQueue<Fed, 1> waiting;
};

}  // namespace

/// The thread, and what belongs to it.
class PoolThread::Away {
 public:
  Away(Loop& home_loop, const PoolOptions& options, const std::shared_ptr<Figures>& figures)
      : thread(home_loop, "seamgrid-pool"),
        home(thread.loop(), home_loop),
        home_loop(home_loop),
        figures_(figures) {
    wait_for([&] {
      pool = make_pool_on(thread.loop(), options);  // Units die with the thread that starts them.
      *figures = read_figures();
      timer_ = thread.loop().make_timer([this] { publish(); });
      timer_->set(thread.loop().now() + kFiguresEvery);
    });
  }
  Away(const Away&) = delete;
  Away& operator=(const Away&) = delete;
  ~Away() {
    thread.send([this] {
      timer_.reset();
      pool.reset();
    });
    thread.join();
  }

  LoopThread thread;
  Courier home;
  Convoy<Feed::Fed> batches{thread.courier(), Feed::take};  ///< For the home loop.
  Convoy<Delivered> deliveries{home, Delivered::take};
  Loop& home_loop;
  std::unique_ptr<Pool> pool;

 private:
  void wait_for(Loop::Task task) {
    const auto packaged = std::make_shared<std::packaged_task<void()>>(std::move(task));
    std::future<void> done = packaged->get_future();
    thread.loop().post([packaged] { (*packaged)(); });
    done.get();
  }

  void publish() {
    home.send([to = figures_, figures = read_figures()] { *to = figures; });
    timer_->set(thread.loop().now() + kFiguresEvery);
  }

  Figures read_figures() {
    return {pool->unit_pids(), pool->unit_cpu_seconds(), pool->stats(), pool->load(thread.loop().now())};
  }

  const std::shared_ptr<Figures> figures_;  ///< Only the home loop touches them, once the pool has started.
  std::unique_ptr<Timer> timer_;
};

class PoolThread::Decoder final : public StreamDecoder {
 public:
  Decoder(Away& away, std::shared_ptr<const PoolModel> model, DecodeOptions options, Deliver deliver)
      : away_(away),
        port_(new Port{.deliver = std::move(deliver),
                       .on_room = std::exchange(options.on_room, nullptr),
                       .on_crash = options.on_crash,
                       .home = &away.home_loop}),
        feed_(new Feed{away.home, away.deliveries, port_.get()}) {
    SG_CHECK(port_->on_room && port_->on_crash && !options.on_window && !options.protocol);
    options.on_crash = [&home = away.home, &port = *port_](const std::string& reason) {
      home.send([&port, reason] {
        if (port.is_open) port.on_crash(reason);
      });
    };
    away.thread.send([&away, &feed = *feed_, model = std::move(model), options = std::move(options)] {
      feed.decoder = away.pool->open(model, options, [&feed](CorrectionBatch batch) {
        feed.deliveries.send({feed.port, std::move(batch), feed.decoder->cores()});
        feed.advance();
      });
    });
  }
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;
  ~Decoder() override {
    port_->is_open = false;
    away_.thread.send([feed = std::move(feed_), port = std::move(port_)]() mutable {
      feed->decoder.reset();
      feed->home.send([port = std::move(port)] {});
    });
  }

  void feed_under(const RoundBatch& batch, std::shared_ptr<const PoolModel> model) override {
    port_->unfed_bytes += cost_of(batch);
    away_.batches.send({feed_.get(), batch, std::move(model)});
  }
  void prefetch() const override { prefetch_object(port_.get()); }
  bool wants_more() const override { return port_->unfed_bytes < kUnfedBytes; }
  double cores() const override { return port_->cores.units(away_.home_loop.now()); }

 private:
  Away& away_;
  std::shared_ptr<Port> port_;
  std::shared_ptr<Feed> feed_;
};

class PoolThread::Lending final : public Loan {
 public:
  Lending(Away& away, Send send) : away_(away), send_(std::move(send)) {
    away.thread.send([&away, loan = loan_, self = std::weak_ptr(self_)] {
      *loan = away.pool->lend_to([&home = away.home, self](ByteView frame) {
        tell(home, self, &Lending::send, Bytes(frame.begin(), frame.end()));
      });
    });
  }
  Lending(const Lending&) = delete;
  Lending& operator=(const Lending&) = delete;
  ~Lending() override {
    away_.thread.send([loan = loan_] { loan->reset(); });
  }

  /// A malformed frame ends the loan at once, but only the next one throws.
  void receive(ByteView frame) override {
    if (!fault_.empty()) throw Error("{}", fault_);
    away_.thread.send([&home = away_.home, loan = loan_, self = std::weak_ptr(self_),
                       frame = Bytes(frame.begin(), frame.end())] {
      try {
        if (*loan) (*loan)->receive(frame);
      } catch (const Error& error) {
        loan->reset();
        tell(home, self, &Lending::on_fault, std::string(error.what()));
      }
    });
  }

 private:
  void send(const Bytes& frame) const { send_(frame); }
  void on_fault(std::string fault) { fault_ = std::move(fault); }

  Away& away_;
  const Send send_;
  const std::shared_ptr<std::unique_ptr<Loan>> loan_ = std::make_shared<std::unique_ptr<Loan>>();
  const std::shared_ptr<Lending*> self_ = std::make_shared<Lending*>(this);
  std::string fault_;
};

PoolThread::PoolThread(Loop& home, const PoolOptions& options)
    : away_(std::make_unique<Away>(home, options, figures_)) {}

PoolThread::~PoolThread() = default;

void PoolThread::set_least_period(Duration period) {
  away_->thread.send([&loop = away_->thread.loop(), period] { loop.set_least_period(period); });
}

std::shared_ptr<const PoolModel> PoolThread::prepare(const Model& model) {
  return away_->pool->prepare(model);
}

std::unique_ptr<StreamDecoder> PoolThread::open(std::shared_ptr<const PoolModel> model,
                                                const DecodeOptions& options, Deliver deliver) {
  return std::make_unique<Decoder>(*away_, std::move(model), options, std::move(deliver));
}

void PoolThread::set_share(uint64_t owner, const CpuShare& share) {
  away_->thread.send([&away = *away_, owner, share] { away.pool->set_share(owner, share); });
}

void PoolThread::borrow_from(const std::vector<LenderAddress>& lenders) {
  away_->thread.send([&away = *away_, lenders] { away.pool->borrow_from(lenders); });
}

std::unique_ptr<Loan> PoolThread::lend_to(Loan::Send send) {
  return std::make_unique<Lending>(*away_, std::move(send));
}

}  // namespace seamgrid
