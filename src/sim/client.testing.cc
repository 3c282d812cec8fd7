#include "sim/client.testing.h"

#include <algorithm>

#include "protocol/envelope.h"

namespace seamgrid::simulator {
namespace {

using Stage = Stream::Stage;

constexpr Duration kRequestTimeout = 30s;
constexpr Duration kZombieLife = 1s;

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

  void tick() {
    if (consumer_ && consumer_->is_done() && !is_zombie) stream_.stage = Stage::kDeleting;
    if (stream_.stage >= Stage::kDeleting) {
      consumer_.reset();
      producer_.reset();
      if (stream_.stage == Stage::kDeleting && !is_zombie) remove();
      return;
    }
    if (producer_ && producer_->is_fenced()) {
      producer_.reset();
      request_.reset();
    }
    if (consumer_ && (!stream_.is_read || consumer_->is_fenced())) consumer_.reset();
    if (!producer_ && !request_ && !is_zombie) create();
    if (producer_ && producer_->is_open()) {
      request_.reset();
      producer_->feed(/*may_close=*/!is_zombie);
      if (!consumer_ && stream_.is_read && !is_zombie) consumer_.emplace(world_, core_, stream_, record_);
    }
    if (consumer_) consumer_->confirm();
    timer_->set(stream_.next_batch_after(world_.now()));
  }

  void create() {
    const auto on_result = [this](const Result<StreamRecord>& result) {
      const StreamRecord* const record = value_of(result, checker_.name());
      if (record == nullptr) return request_.reset();
      record_ = *record;
      producer_.emplace(world_, core_, stream_, record_);
    };
    StreamRecord wanted = checker_.wanted();
    wanted.user = stream_.options.user;
    wanted.background = stream_.options.background;
    request_ = core_.catalog().create(wanted, checker_.shots().model().bytes(), timeout(), on_result);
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
  std::optional<Producer> producer_;
  std::optional<Consumer> consumer_;
};

class Client::Run {
 public:
  Run(Cluster& cluster, HostId host)
      : world_(cluster.world),
        process(std::make_shared<Process>(
            world_, fmt::format("client {}", host - kFirstClient),
            [](const std::exception_ptr& reason) { std::rethrow_exception(reason); })),
        network_(cluster.wires.attach(host, *process)),
        core_(*process, *network_, cluster.file.nodes, {.cluster = cluster.file.name},
              {cluster.file.replicas, process->random()}) {}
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

Client::Client(Cluster& cluster, HostId host) : cluster_(cluster), host_(host) {
  cluster.wires.host(host).tap_received = [&cluster](Bytes& frame) {
    if (wire::is_envelope(frame)) return;
    auto message = wire::decode<wire::FromNode>(frame);
    const auto* const declined = std::get_if<wire::Declined>(&message);
    if (declined != nullptr && declined->ask_again) cluster.world.count("early corrections withdrawn");
    auto* const corrections = std::get_if<wire::Corrections>(&message);
    if (corrections == nullptr || !corrections->is_early) return;
    cluster.world.count("early correction");
    corrections->is_early = cluster.options.bug != Bug::kDeliversEarly;
    frame = pack(message);
  };
  start();
}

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
