#include "client/client.h"

#include "client/consumer.h"
#include "client/known_models.h"
#include "client/producer.h"
#include "control/http.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Outcome = wire::Answer::Outcome;

constexpr Duration kPatience = 60s;

std::shared_ptr<const Model> model_of(const std::shared_ptr<KnownModels::Entry>& entry) {
  return {entry, &entry->model};
}

}  // namespace

struct Client::State {
  explicit State(const ClusterFile& cluster) : hub(std::make_shared<Hub>(cluster)) {}

  std::optional<StreamRecord> find(const StreamName& name, const Patience& patience) const {
    const size_t affinity = std::hash<std::string>()(name.name);
    return hub->questions().ask_any(wire::Find{name.user, name.name}, affinity, patience).answer.stream;
  }

  /// One node gets the model, and the stream's replicas fetch it from there.
  Questions::Answered ask_with_model(const wire::Open& open, KnownModels::Entry& model,
                                     const Patience& patience, std::vector<NodeId> holder = {}) const {
    for (size_t affinity = wire::affinity_of_model(model.id());;) {
      const Time asked = Clock::now();
      Questions::Answered answered = hub->questions().ask_any(open, affinity, patience, holder);
      if (answered.answer.outcome == Outcome::kDone) return answered;
      if (upload(answered.by, model, asked, patience)) {
        holder = {answered.by};
      } else {
        holder.clear();
        affinity++;
      }
    }
  }

  /// An upload by another thread, that ended after the node was `asked`, counts as this one's.
  bool upload(NodeId node, KnownModels::Entry& model, Time asked, const Patience& patience) const {
    const std::lock_guard lock(model.uploading);
    KnownModels::Upload& last = model.uploads[node];
    if (last.ended <= asked) {
      const wire::Answer answer = ask_apart(node, wire::PutModel{model.id(), model.model.bytes()}, patience);
      last = {Clock::now(), answer.outcome == Outcome::kDone};
    }
    return last.worked;
  }

  /// Moves `open.as_of` on as far as it must.
  StreamRecord create(wire::Open& open, KnownModels::Entry& model, const Patience& patience) const {
    for (std::vector<NodeId> holder;;) {
      const auto [node, answer] = ask_with_model(open, model, patience, holder);
      if (answer.stream) return *answer.stream;
      open.as_of = answer.revision;
      holder = {node};
    }
  }

  std::shared_ptr<KnownModels::Entry> download_model(const StreamRecord& stream, const Patience& patience) {
    const std::lock_guard lock(downloading);
    if (auto known = models.find(stream.model_id)) return known;
    for (size_t affinity = stream.id;; affinity++) {
      const auto [node, has] = hub->questions().ask_any(wire::HasModel{stream.id}, affinity, patience);
      if (has.outcome != Outcome::kDone) {
        std::this_thread::sleep_for(5ms);
        continue;
      }
      const wire::Answer answer = ask_apart(node, wire::GetModel{stream.id}, patience);
      if (answer.outcome != Outcome::kDone) continue;
      auto entry = models.of(Model(answer.model));
      if (entry->id() == stream.model_id) return entry;
    }
  }

  wire::Answer ask_apart(NodeId node, wire::Question::Body question, const Patience& patience) const {
    wire::Answer answer = hub->questions().ask_apart(node, std::move(question), patience);
    if (answer.outcome != Outcome::kDone) std::this_thread::sleep_for(20ms);
    return answer;
  }

  [[noreturn]] void throw_no_majority(const StreamName& name) const {
    throw Unavailable("can't open stream \"{}\": no majority of its replicas answers{}", name.name,
                      hub->questions().troubles());
  }

  const std::shared_ptr<Hub> hub;
  KnownModels models;
  std::mutex downloading;
};

Client::Client(const Path& cluster_file) : state_(std::make_shared<State>(read_cluster_file(cluster_file))) {}

Client::~Client() = default;

std::unique_ptr<Producer> Client::open_producer(const StreamName& name, const Model& model,
                                                const StreamOptions& options) {
  if (model.bytes().size() > wire::kMaxModelBytes) {
    throw Error(
        "the compiled model has {} bytes, and a cluster takes at most {}: let its rounds repeat in a loop, "
        "or "
        "decode it without a cluster",
        model.bytes().size(), wire::kMaxModelBytes);
  }
  const Patience patience(kPatience);
  const auto known = state_->models.of(model);
  const StreamRecord wanted{.user = name.user,
                            .name = name.name,
                            .model_id = known->id(),
                            .rule = static_cast<uint8_t>(options.rule),
                            .rule_version = kRuleVersion,
                            .background = options.background};
  wire::Open open{wanted, state_->hub->questions().revision_heard()};
  auto producer =
      std::make_unique<StreamProducer>(state_->hub, state_->create(open, *known, patience), model_of(known));
  while (!producer->wait_until_open(patience.for_one_try())) {
    if (patience.left() <= patience.for_one_try()) state_->throw_no_majority(name);
    state_->ask_with_model(open, *known, patience);  // The one node that had the model may have gone.
  }
  return producer;
}

std::unique_ptr<Consumer> Client::open_consumer(const StreamName& name, std::function<void()> on_readable) {
  return open_consumer_on_grid(name, std::nullopt, std::move(on_readable));
}

std::unique_ptr<Consumer> Client::open_consumer_on_grid(const StreamName& name, std::optional<GridShape> grid,
                                                        std::function<void()> on_readable) {
  const Patience patience(kPatience);
  const std::optional<StreamRecord> stream = state_->find(name, patience);
  if (!stream) throw Error("there is no stream \"{}\": open its producer first", name.name);
  auto known = state_->models.find(stream->model_id);
  if (!known) known = state_->download_model(*stream, patience);
  auto consumer =
      std::make_unique<StreamConsumer>(state_->hub, *stream, model_of(known), std::move(on_readable), grid);
  if (!consumer->wait_until_open(patience.left())) state_->throw_no_majority(name);
  return consumer;
}

void Client::delete_stream(const StreamName& name) {
  const Patience patience(kPatience);
  if (const auto stream = state_->find(name, patience)) {
    // Only a replica can add the stream's rounds to the cluster's count.
    state_->hub->questions().ask_any(wire::Delete{stream->id}, stream->id, patience, stream->replicas);
  }
}

std::map<NodeId, double> Client::server_cpu_seconds() {
  Questions& questions = state_->hub->questions();
  std::map<NodeId, double> seconds;
  for (const auto& [node, answer] : questions.ask_all(wire::GetCpuTime{}, Clock::now() + 1s)) {
    seconds[node] = answer.cpu_seconds;
  }
  return seconds;
}

}  // namespace seamgrid
