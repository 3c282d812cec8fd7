#include "client/client.h"

#include "client/consumer.h"
#include "client/producer.h"
#include "client/recutting_producer.h"
#include "model/upgrade.h"
#include "rounds/named_model.h"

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

Response ask(ClientState& state, const Requests::Request& request) {
  const Call<Response> call(state.first_thread(), [&](ClientCore& core, Callback<Response> done) {
    return core.requests().ask_any(request, std::move(done));
  });
  return call.get(state.options().check_interrupt);
}

std::optional<StreamRecord> find(ClientState& state, const StreamName& name, const Timeout& timeout) {
  return ask(state, {wire::Find{name.user, name.name}, timeout, std::hash<std::string>()(name.name)})
      .answer.stream;
}

/// Those with the most acknowledged rounds come first, going by a majority if one answers soon.
std::vector<NodeId> fullest_replicas(ClientState& state, const StreamRecord& stream, const Timeout& timeout) {
  using Responses = std::vector<Response>;
  const Call<Responses> call(state.first_thread(), [&](ClientCore& core, Callback<Responses> done) {
    const Time now = core.loop().now();
    const Time deadline = now + std::min<Duration>(std::chrono::seconds(2), (timeout.deadline - now) / 2);
    return core.requests().ask_each(stream.replicas,
                                    wire::HasModel{.stream = stream.id, .wants_rounds = true}, deadline,
                                    std::move(done), stream.replicas.size() / 2 + 1);
  });
  Responses responses = call.get(state.options().check_interrupt);
  std::ranges::stable_sort(responses, std::greater(),
                           [](const Response& each) { return each.answer.rounds; });
  std::vector<NodeId> nodes;
  for (const Response& response : responses) nodes.push_back(response.from);
  return nodes;
}

/// The furthest cursor and the furthest end among a majority.
std::optional<wire::Glance> glance_at(ClientState& state, const StreamRecord& stream) {
  const size_t majority = stream.replicas.size() / 2 + 1;
  for (const size_t enough : {majority, stream.replicas.size()}) {
    std::vector<wire::Glance> all;
    for (const Response& response :
         ask_replicas(state.first_thread(), stream.replicas,
                      wire::HasModel{.stream = stream.id, .wants_rounds = true, .wants_glance = true}, enough,
                      state.options().check_interrupt)) {
      if (response.answer.glance) all.push_back(*response.answer.glance);
    }
    if (all.size() < majority) continue;
    wire::Glance found = std::ranges::max(all, {}, [](const wire::Glance& each) {
      return std::pair(each.last ? each.last->end() : Position{}, each.notes.has_value());
    });
    found.cursor = std::ranges::max(all, {}, [](const wire::Glance& each) {
                     return each.cursor.progress.position;
                   }).cursor;
    found.is_settled = std::ranges::all_of(all, &wire::Glance::is_settled);
    return found;
  }
  return std::nullopt;
}

void discard(ClientState& state, const StreamRecord& stream, const Timeout& timeout) {
  // The node that deletes it adds its own copy's rounds to the cluster's count.
  ask(state,
      {wire::Delete{stream.id, stream.token}, timeout, stream.id, fullest_replicas(state, stream, timeout)});
}

bool may_have_side_streams(const StreamRecord& stream) {
  try {
    check_name("name", side_stream_name(stream.name, 0));
  } catch (const Error&) {
    return false;
  }
  return suits_programs(stream.rule_version);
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
                                        const Model& model, const Timeout& timeout) {
  const auto known = state->models().of(model);
  wanted.model_id = known->id();
  wanted.rule_version = model.version();
  const Call<StreamRecord> creation(
      state->first_thread(), [&](ClientCore& core, Callback<StreamRecord> done) {
        return core.catalog().create(wanted, model.bytes(), timeout, std::move(done));
      });
  const StreamRecord stream = creation.get(state->options().check_interrupt);
  auto handle = std::make_shared<ProducerHandle>(state, stream, model_of(known));
  wait_until_open(*state, *handle);
  return handle;
}

/// The side stream only names the model in the catalog, so none of its own replicas needs to answer.
void spread_model(ClientState& state, const StreamName& side_name, const Model& model) {
  const StreamRecord wanted{.user = side_name.user,
                            .name = side_name.name,
                            .model_id = model.id(),
                            .rule_version = model.version(),
                            .background = true};
  const Call<StreamRecord> creation(state.first_thread(), [&](ClientCore& core, Callback<StreamRecord> done) {
    return core.catalog().create(wanted, model.bytes(), {core.loop().now(), Client::kCatalogTimeout},
                                 std::move(done));
  });
  const StreamRecord side = creation.get(state.options().check_interrupt);
  const Timeout timeout(Clock::now(), Client::kCatalogTimeout);
  const auto program = find(state, {side_name.user, stream_beside(side_name.name).value()}, timeout);
  if (!program) throw Error("the stream was deleted");
  const Call<std::monostate> call(state.first_thread(), [&](ClientCore& core, Callback<std::monostate> done) {
    return core.catalog().spread_model(*program, side, model.bytes(), timeout, std::move(done));
  });
  call.get(state.options().check_interrupt);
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
    const std::function<void(const Model&)>& check_older) {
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
  try {
    return open_as(state(), wanted, model, timeout);
  } catch (const Unavailable&) {
    throw;
  } catch (const Error&) {
    // The stream may exist, with another rule than the default, or under an older version of the rules.
    const std::optional<StreamRecord> existing = find(*state(), name, timeout);
    if (!existing) throw;
    const uint8_t refused_rule = wanted.rule;
    if (!options.rule) wanted.rule = existing->rule;
    const auto open_older = [&](const Model& stored) {
      if (check_older) check_older(stored);
      return open_as(state(), wanted, stored, timeout);
    };
    for (const Model* former = model.former(); former != nullptr; former = former->former()) {
      if (former->id() == existing->model_id) return open_older(*former);
    }
    // No earlier release had other ratios for the same graph, and those comparisons don't see them.
    if (existing->rule_version < model.version() && !model.has_ratios()) {
      const auto stored = model_of_stream(*state(), *existing, timeout);
      if (is_same_circuit(stored->model, model) || is_same_circuit_in_other_rounds(stored->model, model))
        return open_older(stored->model);
    }
    if (wanted.rule == refused_rule) throw;
  }
  return open_as(state(), wanted, model, timeout);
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
    const std::function<void(const Model&)>& check_model) {
  const std::shared_ptr<ClientState>& state = this->state();
  const Timeout timeout(Clock::now(), kCatalogTimeout);
  const std::optional<StreamRecord> stream = find(*state, name, timeout);
  if (!stream) throw StreamDeleted("there is no stream \"{}\": open its producer first", name.name);
  const std::shared_ptr<const Model> model = model_of(model_of_stream(*state, *stream, timeout));
  if (check_model) check_model(*model);
  auto handle = std::make_shared<ConsumerHandle>(state, *stream, model, std::move(on_readable), grid);
  wait_until_open(*state, *handle);
  return handle;
}

Client::Ends Client::take_over(const StreamRecord& stream, const std::shared_ptr<const Model>& model,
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
  wait_until_open(*state(), *producer, in_all.deadline - Clock::now());
  wait_until_open(*state(), *consumer, in_all.deadline - Clock::now());
  Ends ends{std::make_unique<ClusterConsumer>(consumer), std::make_unique<ClusterProducer>(producer),
            producer->last()};
  if (waits) ends.read_from = std::bind_front(&ConsumerHandle::read_from, consumer.get());
  return ends;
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

bool Client::check_stream(const StreamName& name, const std::function<void(const wire::Glance&)>& check) {
  const std::optional<StreamRecord> stream = find(*state(), name, Timeout(Clock::now(), kCatalogTimeout));
  if (!stream) return false;
  // A replica hears late that rounds are committed. A stream that stays unsettled for so long is in use.
  const Time deadline = Clock::now() + std::chrono::seconds(3);
  for (ChangeSignal never; const std::optional<wire::Glance> glance = glance_at(*state(), *stream);) {
    const bool is_sure = glance->is_settled || Clock::now() > deadline;
    try {
      check(*glance);
      if (is_sure || glance->notes || !glance->last) break;
    } catch (const Error&) {
      if (is_sure) throw;
    }
    never.wait(
        std::chrono::milliseconds(20), [] { return false; }, options_.check_interrupt);
  }
  return true;
}

bool Client::has_stream(const StreamName& name) {
  return find(*state(), name, Timeout(Clock::now(), kCatalogTimeout)).has_value();
}

void Client::delete_stream(const StreamName& name, Duration in_all) {
  const Timeout timeout(Clock::now(), in_all);
  const std::optional<StreamRecord> stream = find(*state(), name, timeout);
  if (!stream) return;
  // Its side streams go first, so that trying again finds any that are left.
  for (uint32_t side = 0; side < kSideStreams && may_have_side_streams(*stream); side++) {
    if (const auto kept = find(*state(), {name.user, side_stream_name(name.name, side)}, timeout))
      discard(*state(), *kept, timeout);
  }
  discard(*state(), *stream, timeout);
}

void ProducerHandle::replace_side_stream(const StreamName& name, const Model& model,
                                         const std::function<void()>& check_owner) {
  const Timeout timeout(Clock::now(), Client::kCatalogTimeout);
  const std::optional<StreamRecord> old = find(*client_, name, timeout);
  if (!old || old->model_id != model.id()) {
    check_owner();
    if (old) discard(*client_, *old, timeout);
  }
  spread_model(*client_, name, model);
}

bool ProducerHandle::has_side_stream_with(const StreamName& name, const Model& model) {
  const Timeout timeout(Clock::now(), Client::kCatalogTimeout);
  for (uint32_t side = 0; side < kSideStreams; side++) {
    const auto kept = find(*client_, {name.user, side_stream_name(name.name, side)}, timeout);
    if (kept && kept->model_id == model.id()) return true;
  }
  return false;
}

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
