#include "sim/client.testing.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/core/consumer_core.h"

namespace seamgrid::simulator {
namespace {

using Stage = Stream::Stage;
using ProducerState = ProducerCore::State;

constexpr Duration kRequestTimeout = 30s;
constexpr Duration kZombieLife = 1s;
/// A generator that is further ahead of the acknowledgements waits, and catches up later.
constexpr Round kMostUnacknowledged = 20'000;

/// Nothing after a timeout. Throws `Violation` for a refusal.
template <class Value>
const Value* value_of(const Result<Value>& result, const std::string& stream) {
  try {
    if (result.index() == 1) std::rethrow_exception(std::get<1>(result));
  } catch (const Unavailable&) {
    return nullptr;
  } catch (const Error& error) {
    throw Violation(fmt::format("a request about {} was refused: {}", stream, error.what()));
  }
  return &std::get<0>(result);
}

}  // namespace

/// One run's work on one stream: both its ends, as a sweep has them.
class Client::Device {
 public:
  Device(World& world, ClientCore& core, Stream& stream)
      : world_(world), core_(core), stream_(stream), timer_(core.loop().make_timer([this] { tick(); })) {
    timer_->set(world.now());
  }

  bool is_steady() const {
    return stream_.stage == Stage::kDeleted || (producer_ && !request_ && !stream_.closing);
  }
  /// It starts nothing new, and gives up an end that is fenced.
  bool is_zombie = false;

 private:
  Timeout timeout() const { return {world_.now(), kRequestTimeout}; }
  /// When the rounds before this one have all been measured.
  Time due(Round end) const {
    return stream_.opened_at + stream_.options.batch_period * int64_t(end) / stream_.options.batch_rounds;
  }

  void tick() {
    if (stream_.stage >= Stage::kDeleting) {
      consumer_.reset();
      producer_.reset();
      if (stream_.stage == Stage::kDeleting && !is_zombie) remove();
      return;
    }
    if (is_fenced(producer_.get())) producer_.reset();
    if (!stream_.is_read || is_fenced(consumer_.get())) consumer_.reset();
    if (!producer_ && !request_ && !is_zombie) create();
    if (producer_) produce();
    if (!consumer_ && end_ && stream_.is_read && !is_zombie) open_consumer();
    if (consumer_) confirm();
    const Duration period = stream_.options.batch_period;
    timer_->set(world_.now() + period - (world_.now() - stream_.opened_at) % period);
  }

  bool is_fenced(const StreamEnd* end) {
    if (end == nullptr || end->failure().empty()) return false;
    require(end->failure().starts_with("a newer") && stream_.openings > 1, "{} has failed: {}",
            checker_.name(), end->failure());
    world_.count("stream's end fenced");
    return true;
  }

  void create() {
    end_.reset();
    is_closing_ = false;
    stream_.openings++;
    request_ = core_.catalog().create(
        checker_.wanted(), checker_.shots().model().bytes(), timeout(),
        [this](const Result<StreamRecord>& result) { on_created(value_of(result, checker_.name())); });
  }

  void on_created(const StreamRecord* record) {
    if (record == nullptr) return request_.reset();
    checker_.on_record(*record);
    spdlog::info("{} is stream {}, on {}", checker_.name(), record->id, fmt::join(record->replicas, " "));
    record_ = *record;
    refused_ = 0;
    producer_ = std::make_unique<ProducerCore>(
        core_, record_, [this, before = checker_.acknowledged()] { on_producer(before); });
  }

  void on_producer(const Position& before) {
    const ProducerCore::Status& status = producer_->status();
    if (!producer_->failure().empty() || status.state == ProducerState::kOpening) return;
    if (status.refusal) checker_.on_refusal(*status.refusal);
    stream_.refused_rounds += status.refused - std::exchange(refused_, status.refused);
    if (!end_ || std::exchange(seals_, status.seals) != status.seals) {
      const Position found = status.last ? status.last->end() : Position();
      checker_.on_producer_open(found, end_ ? acknowledged_ : before);
      spdlog::info("{} goes on from round {}", checker_.name(), found.round);
      checker_.on_acknowledged(found);
      end_ = acknowledged_ = found;
      seals_ = status.seals;
      is_sealing_ = false;
      request_.reset();
    }
    if (stream_.stage == Stage::kOpening) {
      stream_.stage = Stage::kRunning;
      stream_.opened_at = world_.now();
    }
    if (status.state == ProducerState::kOpen && !is_sealing_ && status.acknowledged > acknowledged_.round) {
      acknowledged_ =
          Extent{acknowledged_, 0, checker_.shots().length()}.at(status.acknowledged - acknowledged_.round);
      checker_.on_acknowledged(acknowledged_);
    }
  }

  void produce() {
    const ProducerState state = producer_->status().state;
    if (!end_ || is_sealing_ || is_closing_ || state == ProducerState::kClosed) return;
    const bool closes = stream_.closing && !is_zombie && acknowledged_ == *end_;
    if (closes || state == ProducerState::kInterrupted) {
      if (!closes) world_.count("shot sealed by the nodes");
      is_sealing_ = true;
      is_closing_ = closes;
      return producer_->seal(closes);
    }
    const uint32_t rounds = stream_.options.batch_rounds;
    while (!stream_.closing && due(end_->round + rounds) <= world_.now() &&
           end_->round < acknowledged_.round + kMostUnacknowledged) {
      RoundBatch batch = checker_.batch(*end_, rounds);
      end_ = batch.extent.end();
      producer_->append(std::move(batch), ProducerCore::Code::kExact);
    }
  }

  void open_consumer() {
    next_.reset();
    if (std::exchange(has_read_, true)) stream_.openings++;
    consumer_ = std::make_unique<ConsumerCore>(
        core_, record_,
        ConsumerCore::Options{
            .windowing = checker_.shots().model().windowing(),
            .on_corrections = [this](const CorrectionBatch& batch) { on_corrections(batch); },
            .on_change = [this, before = checker_.confirmed()] { on_consumer(before); }});
  }

  void on_consumer(const Position& before) {
    const ConsumerCore::Status& status = consumer_->status();
    if (!status.start || !consumer_->failure().empty()) return;
    require(status.undecodable.empty(), "{}: {}", checker_.name(), status.undecodable);
    if (!next_) {
      next_ = confirmed_ = *status.start;
      tally_ = status.saved.state.size() == 0 ? Tally() : unpack<Tally>(status.saved.state.view());
      checker_.on_consumer_open(*next_, tally_, before);
      if (next_->round != 0) world_.count("consumer resumed from its cursor");
    }
    checker_.on_cursor_saved(status.saved.progress.position);
    if (status.ended && !is_zombie) {
      require(stream_.closing, "{} has ended, though nobody closed it", checker_.name());
      checker_.on_end(*next_);
      stream_.stage = Stage::kDeleting;
    }
  }

  void on_corrections(const CorrectionBatch& batch) {
    require(next_.has_value(), "{}: corrections came before the cursor", checker_.name());
    if (batch.extent.end() > checker_.delivered() && !stream_.closing)
      stream_.lags.push_back(world_.now() - due(batch.depends_until));
    checker_.on_corrections(*next_, batch, tally_);
    next_ = batch.extent.end();
    unreported_cost_ += wire::cost_of(batch);
  }

  void confirm() {
    if (!next_ || *next_ == confirmed_ || world_.now() < next_confirmation_) return;
    next_confirmation_ = world_.now() + stream_.options.confirm_period;
    confirmed_ = *next_;
    consumer_->confirm({{confirmed_, first_needed_round(checker_.shots().model().windowing(), confirmed_)},
                        Blob(pack(tally_))});
    if (unreported_cost_ >= ConsumerCore::kRoom / 4) consumer_->make_room(std::exchange(unreported_cost_, 0));
  }

  void remove() {
    const StreamId id = checker_.record().value().id;
    request_ = core_.requests().ask_any({wire::Delete{id}, timeout(), id},
                                        [this](const Result<Requests::Response>& result) {
                                          if (value_of(result, checker_.name()) == nullptr) return remove();
                                          stream_.stage = Stage::kDeleted;
                                          world_.count("stream deleted");
                                        });
  }

  World& world_;
  ClientCore& core_;
  Stream& stream_;
  StreamChecker& checker_ = stream_.checker;
  const std::unique_ptr<Timer> timer_;
  Pending request_;
  StreamRecord record_;

  std::unique_ptr<ProducerCore> producer_;
  std::optional<Position> end_;  ///< Of all that it has appended. Set once it is open.
  Position acknowledged_;
  uint64_t seals_ = 0;
  Round refused_ = 0;
  bool is_sealing_ = false;
  bool is_closing_ = false;

  std::unique_ptr<ConsumerCore> consumer_;
  std::optional<Position> next_;  ///< Set once it is open.
  Tally tally_;
  Position confirmed_;
  Time next_confirmation_;
  int64_t unreported_cost_ = 0;
  bool has_read_ = false;
};

class Client::Run {
 public:
  Run(Cluster& cluster, HostId host)
      : world_(cluster.world),
        process(std::make_shared<Process>(
            world_, fmt::format("client {}", host - kFirstClient),
            [](const std::exception_ptr& reason) { std::rethrow_exception(reason); })),
        network_(cluster.wires.attach(host, *process)),
        core_(*process, *network_, cluster.file.nodes, {.cluster = cluster.file.name}) {}
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  ~Run() { process->end(); }

  void add(Stream& stream) { devices.emplace_back(world_, core_, stream); }

 private:
  World& world_;

 public:
  const std::shared_ptr<Process> process;

 private:
  const std::unique_ptr<Network> network_;
  ClientCore core_;

 public:
  std::list<Device> devices;
};

Client::Client(Cluster& cluster, HostId host) : cluster_(cluster), host_(host) { start(); }

Client::~Client() = default;

Stream& Client::open(const StreamOptions& options) {
  Stream& stream =
      streams_.emplace_back(fmt::format("stream {}.{}", host_ - kFirstClient, streams_.size()), options);
  stream.asked_at = cluster_.world.now();
  if (is_up()) run_->add(stream);
  return stream;
}

void Client::start() {
  if (is_up()) return;
  cluster_.wires.host(host_).powered = true;
  run_ = std::make_unique<Run>(cluster_, host_);
  for (Stream& stream : streams_) {
    if (stream.stage != Stage::kDeleted) run_->add(stream);
  }
}

void Client::kill() { run_.reset(); }

void Client::lose_power() {
  cluster_.wires.host(host_).powered = false;
  zombie_.reset();
  kill();
}

std::shared_ptr<void> Client::pause() {
  if (!is_up()) return nullptr;
  run_->process->pause();
  return {nullptr, [process = run_->process](void*) { process->resume(); }};
}

bool Client::leave_zombie(Duration span) {
  if (!is_up() || zombie_ || !std::ranges::all_of(run_->devices, &Device::is_steady)) return false;
  for (Device& device : run_->devices) device.is_zombie = true;
  cluster_.hold(span, pause());
  zombie_ = std::move(run_);
  cluster_.world.after(span + kZombieLife, [this] { zombie_.reset(); });
  start();
  return true;
}

}  // namespace seamgrid::simulator
