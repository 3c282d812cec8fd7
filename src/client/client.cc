#include "client/client.h"

#include "client/consumer.h"
#include "client/producer.h"
#include "client/recutting_producer.h"
#include "client/stored_stream.h"
#include "model/upgrade.h"

namespace seamgrid {
namespace {

using Response = Requests::Response;

class ClusterProducer final : public Producer {
 public:
  explicit ClusterProducer(const std::shared_ptr<ProducerHandle>& handle) : handle_(handle) {}

  Position next() const override { return handle_->next(); }
  std::optional<Refusal> offer(const RoundBatch& batch) override { return handle_->offer(batch); }
  Round acknowledged() const override { return handle_->acknowledged(); }
  Round refused() const override { return handle_->refused(); }
  bool flush(Duration timeout) override { return recheck(timeout) && handle_->flush(timeout); }
  void abandon() override { handle_->abandon(); }
  std::optional<Position> seal(Duration timeout) override {
    return recheck(timeout) ? handle_->seal(false, timeout) : std::nullopt;
  }
  std::optional<Position> close(Duration timeout) override {
    return recheck(timeout) ? handle_->seal(true, timeout) : std::nullopt;
  }

 private:
  /// Leaves in `timeout` what remains of it.
  bool recheck(Duration& timeout) const {
    if (handle_->recheck_room(Duration::zero())) return true;
    const Time start = Clock::now();
    const bool is_known = handle_->recheck_room(timeout);
    timeout -= std::min(timeout, Clock::now() - start);
    return is_known;
  }

  OwnedHandle<ProducerHandle> handle_;
};

class ClusterConsumer final : public Consumer {
 public:
  explicit ClusterConsumer(const std::shared_ptr<ConsumerHandle>& handle) : handle_(handle) {}

  const Model& model() const override { return handle_->model(); }
  Cursor saved() const override {
    const roundlog::SavedCursor saved = handle_->saved();
    const ByteView state = saved.state.view();
    return {saved.progress.position, Bytes(state.begin(), state.end())};
  }
  std::optional<CorrectionBatch> read(Duration timeout) override { return handle_->read(timeout); }
  bool finished() const override { return handle_->finished(); }
  void confirm(Cursor cursor) override { handle_->confirm(std::move(cursor), /*is_bare=*/true); }
  bool flush(Duration timeout) override { return handle_->flush(timeout); }

 private:
  OwnedHandle<ConsumerHandle> handle_;
};

std::shared_ptr<const Model> model_of(const std::shared_ptr<KnownModels::Entry>& entry) {
  return {entry, &entry->model};
}

std::shared_ptr<KnownModels::Entry> model_of_stream(ClientState& state, const StreamRecord& stream,
                                                    const Timeout& timeout) {
  const std::function<void()>& check_interrupt = state.options().check_interrupt;
  const auto download = [&] {
    const Call<Model> call(state.first_thread(), [&](ClientCore& core, Callback<Model> done) {
      return core.catalog().download_model(stream, timeout, std::move(done));
    });
    return call.get(check_interrupt);
  };
  return state.models().find_or_fetch(stream.model_id, download, check_interrupt);
}

template <class Handle>
void wait_until_open(ClientState& state, Handle& handle, Duration timeout = Client::kCatalogTimeout) {
  if (handle.wait_until_open(timeout)) return;
  std::string troubles;
  state.first_thread().run([&] { troubles = state.first_thread().core().links().troubles(); });
  throw Unavailable("can't open {}: no majority of its replicas answers{}", handle.title(), troubles);
}

std::shared_ptr<ProducerHandle> open_as(const std::shared_ptr<ClientState>& state, StreamRecord wanted,
                                        const Model& model, std::optional<Round> shot_length,
                                        const Timeout& timeout,
                                        const std::function<void(const Model&)>& before_fencing) {
  if (wanted.substreams != 0)
    Striping::of(model, shot_length.value_or(model.source_length()), wanted.substreams);
  const auto known = state->models().of(model);
  wanted.model_id = known->id();
  wanted.rule_version = model.version();
  const Call<StreamRecord> creation(
      state->first_thread(), [&](ClientCore& core, Callback<StreamRecord> done) {
        return core.catalog().create(wanted, model.bytes(), timeout, std::move(done));
      });
  const StreamRecord stream = creation.get(state->options().check_interrupt);
  if (before_fencing) before_fencing(model);
  auto handle = std::make_shared<ProducerHandle>(state, stream, model_of(known), shot_length);
  wait_until_open(*state, *handle);
  return handle;
}

}  // namespace

/// The client in one process. A forked child makes its own, and leaks its parent's.
struct Client::InProcess {
  ProcessLocal<ClientState> state;
};

Client::Client(const Path& cluster_file, ClientOptions options)
    : Client(read_cluster_file(std::filesystem::absolute(cluster_file)), std::move(options)) {}

Client::Client(ClusterFile cluster, ClientOptions options)
    : cluster_(std::move(cluster)), options_(std::move(options)), in_process_(connect(cluster_.nodes)) {}

Client::~Client() { delete in_process_.load(); }

Client::InProcess* Client::connect(const std::vector<Member>& members) const {
  ClusterFile cluster = cluster_;
  cluster.nodes = members;
  return new InProcess{ProcessLocal(std::make_shared<ClientState>(cluster, options_))};
}

const std::shared_ptr<ClientState>& Client::state() {
  // No lock, since another thread might hold it during a fork.
  if (InProcess* seen = in_process_; seen->state.inherited()) {
    InProcess* const own = connect(seen->state.get()->members());
    if (!in_process_.compare_exchange_strong(seen, own)) delete own;
  }
  return in_process_.load()->state.get();
}

std::unique_ptr<Producer> Client::open_producer(const StreamName& name, const Model& model,
                                                const StreamOptions& options) {
  const std::shared_ptr<ProducerHandle> handle = open_producer_handle(name, model, options);
  auto producer = std::make_unique<ClusterProducer>(handle);
  if (!has_same_rounds(handle->model(), model)) {
    return recut_producer(std::move(producer), handle->model(), model,
                          std::bind_front(&ProducerHandle::watch, handle), options.on_acknowledged);
  }
  if (options.on_acknowledged) handle->watch(options.on_acknowledged);
  return producer;
}

std::shared_ptr<ProducerHandle> Client::open_producer_handle(
    const StreamName& name, const Model& model, const StreamOptions& options,
    const std::function<void(const Model&)>& before_fencing) {
  if (model.bytes().size() > wire::kMaxModelBytes) {
    throw Error(
        "the compiled model has {} bytes, and a cluster takes at most {}: let its rounds repeat in a loop, "
        "or decode it without a cluster",
        model.bytes().size(), wire::kMaxModelBytes);
  }
  const Timeout timeout(Clock::now(), kCatalogTimeout);
  StreamRecord wanted{.user = name.user,
                      .name = name.name,
                      .rule = static_cast<uint8_t>(options.rule.value_or(kDefaultRule)),
                      .background = options.background,
                      .temporary = options.temporary,
                      .low_latency = options.low_latency};
  if (options.substreams.value_or(1) != 1) {
    if (options.substreams == 0) throw Error("a stream has 1 to {} substreams, not 0", kMostSubstreams);
    // An earlier release's node would create an ordinary stream.
    if (stored(name).cluster_version(timeout) < ClusterVersion::k6) throw Error("{}", kStripesNeedUpgrade);
    wanted.substreams = *options.substreams;
  }
  const auto open_with = [&](const Model& form) {
    return open_as(state(), wanted, form, options.shot_length, timeout, before_fencing);
  };
  try {
    return open_with(model);
  } catch (const Unavailable&) {
    throw;
  } catch (const Error&) {
    // The stream may exist, with another rule or more substreams than the default, or under an older version
    // of the rules.
    const std::optional<StreamRecord> existing = stored(name).find(timeout);
    if (!existing) throw;
    const StreamRecord refused = wanted;
    if (!options.substreams) wanted.substreams = existing->substreams;
    if (!options.rule) wanted.rule = existing->rule;
    for (const Model* former = model.former(); former != nullptr; former = former->former()) {
      if (former->id() == existing->model_id) return open_with(*former);
    }
    // No earlier release had other ratios for the same graph, and those comparisons don't see them.
    if (existing->rule_version < model.version() && !model.has_ratios()) {
      const auto stored = model_of_stream(*state(), *existing, timeout);
      if (is_same_circuit(stored->model, model) || is_same_circuit_in_other_rounds(stored->model, model))
        return open_with(stored->model);
    }
    if (wanted == refused) throw;
  }
  return open_with(model);
}

std::unique_ptr<Consumer> Client::open_consumer(const StreamName& name, std::function<void()> on_readable) {
  return open_consumer_on_grid(name, std::nullopt, std::move(on_readable));
}

std::unique_ptr<Consumer> Client::open_consumer_on_grid(const StreamName& name, std::optional<GridShape> grid,
                                                        std::function<void()> on_readable) {
  return std::make_unique<ClusterConsumer>(open_consumer_handle(name, grid, std::move(on_readable)));
}

std::shared_ptr<ConsumerHandle> Client::open_consumer_handle(
    const StreamName& name, std::optional<GridShape> grid, std::function<void()> on_readable,
    const std::function<void(const Model&)>& check_model, ProducerHandle* producer) {
  const std::shared_ptr<ClientState>& state = this->state();
  const Timeout timeout(Clock::now(), kCatalogTimeout);
  const std::optional<StreamRecord> stream = stored(name).find(timeout);
  if (!stream) throw StreamDeleted("there is no stream \"{}\": open its producer first", name.name);
  const std::shared_ptr<const Model> model = model_of(model_of_stream(*state, *stream, timeout));
  if (check_model) check_model(*model);
  auto handle = std::make_shared<ConsumerHandle>(state, *stream, model, std::move(on_readable), grid,
                                                 /*waits=*/false, producer);
  wait_until_open(*state, *handle);
  return handle;
}

Client::AwaitEnds Client::take_over(const StreamRecord& stream, const std::shared_ptr<const Model>& model,
                                    std::function<void()> on_readable,
                                    const std::function<void(Round)>& on_acknowledged, Duration timeout,
                                    bool waits, double load) {
  const std::shared_ptr<ClientThread> chosen = state()->thread_of(stream, load);
  const Timeout in_all(Clock::now(), timeout);
  // Whichever wins first, the cursor is within what the producer finds: only saved rounds are corrected.
  const auto producer = std::make_shared<ProducerHandle>(state(), stream, model);
  const auto consumer =
      std::make_shared<ConsumerHandle>(state(), stream, model, std::move(on_readable), std::nullopt, waits);
  producer->watch(on_acknowledged);
  return [client = state(), producer, consumer, in_all, waits](Duration patience) -> std::optional<Ends> {
    if (Clock::now() >= in_all.deadline) {
      wait_until_open(*client, *producer, {});
      wait_until_open(*client, *consumer, {});
    } else if (!producer->wait_until_open(patience) || !consumer->wait_until_open(patience)) {
      return std::nullopt;
    }
    Ends ends{std::make_unique<ClusterConsumer>(consumer), std::make_unique<ClusterProducer>(producer),
              producer->last()};
    if (waits) ends.read_from = std::bind_front(&ConsumerHandle::read_from, consumer.get());
    return ends;
  };
}

bool Client::approach(const StreamRecord& stream, double load) {
  ClientThread& thread = *state()->thread_of(stream, load);
  size_t prompt = 0;
  thread.run([&] {
    Links& links = thread.core().links();
    for (const NodeId node : stream.replicas) {
      links.keep(node);
      prompt += links.view().prompt(node) ? 1 : 0;
    }
  });
  return 2 * prompt > stream.replicas.size();
}

StoredStream Client::stored(const StreamName& name) { return {state(), name}; }

bool Client::check_stream(const StreamName& name, const std::function<void(const wire::Glance&)>& check) {
  return stored(name).check(check);
}

bool Client::has_stream(const StreamName& name) { return stored(name).find().has_value(); }

void Client::delete_stream(const StreamName& name, Duration timeout) { stored(name).remove(timeout); }

std::vector<std::shared_ptr<StreamHandle>> Client::handles() {
  const ProcessLocal<ClientState>& state = in_process_.load()->state;
  if (state.inherited()) return {};
  return StreamHandle::enrolled(state.get().get());
}

bool Client::reaches_cluster() {
  ClientThread& thread = state()->first_thread();
  bool reaches = false;
  thread.run([&] { reaches = !thread.core().links().reachable().empty(); });
  return reaches;
}

std::map<NodeId, double> Client::server_cpu_seconds() {
  using Responses = std::vector<Response>;
  const Call<Responses> call(state()->first_thread(), [](ClientCore& core, Callback<Responses> done) {
    return core.requests().ask_all(wire::GetCpuTime{}, core.loop().now() + std::chrono::seconds(1),
                                   std::move(done));
  });
  std::map<NodeId, double> seconds;
  for (const auto& [node, answer] : call.get(options_.check_interrupt)) seconds[node] = answer.cpu_seconds;
  return seconds;
}

}  // namespace seamgrid
