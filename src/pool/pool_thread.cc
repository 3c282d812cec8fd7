#include "pool/pool_thread.h"

#include <deque>
#include <future>

#include "base/error.h"
#include "pool/local_pool.h"
#include "pool/schedule/recent_work.h"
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

/// The pool's side of a stream.
struct Feed {
  struct Fed {
    RoundBatch batch;
    std::shared_ptr<const PoolModel> model;
  };

  void add(Fed fed) {
    waiting.empty() && decoder->wants_more() ? feed(fed) : waiting.push_back(std::move(fed));
    advance();
  }
  void feed(const Fed& fed) {
    untold_bytes += cost_of(fed.batch);
    decoder->feed_under(fed.batch, fed.model);
  }
  /// Feeds what the decoder has room for.
  void advance() {
    for (; !waiting.empty() && decoder->wants_more(); waiting.pop_front()) feed(waiting.front());
    if (untold_bytes >= kUnfedBytes / 8) on_fed(std::exchange(untold_bytes, 0));
  }

  std::unique_ptr<StreamDecoder> decoder;
  std::deque<Fed> waiting;
  size_t untold_bytes = 0;
  std::function<void(size_t bytes)> on_fed;
};

}  // namespace

/// The thread, and what belongs to it.
class PoolThread::Away {
 public:
  Away(Loop& home_loop, const PoolOptions& options, const std::shared_ptr<Figures>& figures)
      : thread(home_loop, "seamgrid-pool"), home(thread.loop(), home_loop), figures_(figures) {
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
        deliver_(std::move(deliver)),
        on_room_(std::exchange(options.on_room, nullptr)),
        on_crash_(options.on_crash) {
    SG_CHECK(on_room_ && on_crash_ && !options.on_window && !options.protocol);
    const auto teller = [&home = away.home, self = std::weak_ptr(self_)](auto method) {
      return [&home, self, method](auto... arguments) { tell(home, self, method, std::move(arguments)...); };
    };
    options.on_crash = teller(&Decoder::on_crash);
    feed_->on_fed = teller(&Decoder::on_fed);
    away.thread.send([&away, feed = feed_, model = std::move(model), options = std::move(options),
                      pass_on = teller(&Decoder::deliver)] {
      feed->decoder = away.pool->open(model, options, [pass_on, &feed = *feed](CorrectionBatch batch) {
        pass_on(std::move(batch), feed.decoder->cores());
        feed.advance();
      });
    });
  }
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;
  ~Decoder() override {
    away_.thread.send([feed = feed_] { feed->decoder.reset(); });
  }

  void feed_under(const RoundBatch& batch, std::shared_ptr<const PoolModel> model) override {
    unfed_bytes_ += cost_of(batch);
    away_.thread.send(
        [&feed = *feed_, fed = Feed::Fed{batch, std::move(model)}]() mutable { feed.add(std::move(fed)); });
  }
  bool wants_more() const override { return unfed_bytes_ < kUnfedBytes; }
  double cores() const override { return cores_.units(away_.thread.loop().now()); }

 private:
  // Each calls a copy, since the call may destroy this.
  void deliver(CorrectionBatch batch, double cores) {
    cores_ = {};
    cores_.add_units(cores, away_.thread.loop().now());
    Deliver{deliver_}(std::move(batch));
  }
  void on_crash(const std::string& reason) const { std::function{on_crash_}(reason); }
  void on_fed(size_t bytes) {
    unfed_bytes_ -= bytes;
    std::function{on_room_}();
  }

  Away& away_;
  const Deliver deliver_;
  const std::function<void()> on_room_;
  const std::function<void(const std::string&)> on_crash_;
  const std::shared_ptr<Feed> feed_ = std::make_shared<Feed>();
  const std::shared_ptr<Decoder*> self_ = std::make_shared<Decoder*>(this);
  size_t unfed_bytes_ = 0;
  pool::CoresTaken cores_;  ///< As of the last delivery.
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
