#include "client/core/catalog_client.h"

#include "base/error.h"
#include "base/hash.h"
#include "protocol/placement.h"

namespace seamgrid {
namespace {

using Outcome = wire::Response::Outcome;
using Response = Requests::Response;

constexpr Duration kAfterFailedTransfer = std::chrono::milliseconds(20);

/// An operation that asks a node, perhaps moves a model, and may have to start over at another node.
template <class Value>
class Retrying {
 public:
  Retrying(const Retrying&) = delete;
  Retrying& operator=(const Retrying&) = delete;
  virtual ~Retrying() = default;

 protected:
  Retrying(Loop& loop, Requests& requests, Timeout timeout, size_t affinity, Callback<Value> done)
      : loop_(loop),
        timeout_(timeout),
        requests_(requests),
        affinity_(affinity),
        done_(std::move(done)),
        timer_(loop.make_timer([this] { start(); })) {
    start_after({});
  }

  void start_after(Duration wait) { timer_->set(loop_.now() + wait); }
  void start_elsewhere_after(Duration wait) {
    affinity_++;
    start_after(wait);
  }

  void ask(wire::Request::Body body, std::vector<NodeId> preferred = {}) {
    step_ = requests_.ask_any(
        {std::move(body), timeout_, affinity_, std::move(preferred)}, [this](Result<Response> result) {
          if (result.index() == 0) return on_response(std::get<0>(result));
          finish(timed_out_ && loop_.now() >= timeout_.deadline ? timed_out_ : std::get<1>(result));
        });
  }

  /// The node didn't do what was asked.
  void try_elsewhere(const wire::Response& answer) {
    if (answer.outcome == Outcome::kRefused)
      return finish(std::make_exception_ptr(Error("{}", answer.reason)));
    start_elsewhere_after(kAfterFailedTransfer);
  }

  /// The timeout is for a cluster that doesn't answer, so a transfer that succeeds takes none of it.
  ModelTransfer::Done off_the_clock(ModelTransfer::Done done) {
    return [this, start = loop_.now(), done = std::move(done)](const wire::Response& answer) {
      if (answer.outcome == Outcome::kDone) timeout_.deadline += loop_.now() - start;
      done(answer);
    };
  }

  bool finished() const { return !done_; }
  void finish(Result<Value> result) {
    if (!finished()) std::exchange(done_, nullptr)(std::move(result));
  }

  Loop& loop_;
  Timeout timeout_;
  Pending step_;
  std::exception_ptr timed_out_;  ///< If set, it says why the time runs out, although nodes answer.

 private:
  virtual void start() = 0;
  virtual void on_response(const Response& response) = 0;

  Requests& requests_;
  size_t affinity_;
  Callback<Value> done_;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace

class CatalogClient::Creation final : public Retrying<StreamRecord> {
 public:
  Creation(CatalogClient& client, StreamRecord wanted, Blob model, Timeout timeout,
           Callback<StreamRecord> done)
      : Retrying(client.loop_, client.requests_, timeout, wire::affinity_of_model(wanted.model_id),
                 std::move(done)),
        client_(client),
        model_{wanted.model_id, std::move(model)},
        open_{std::move(wanted), client.requests_.revision_heard()} {}

 private:
  void start() override {
    open_.near = client_.links_.near(loop_.now());
    ask(open_, std::exchange(holder_, {}));
  }

  void on_response(const Response& response) override {
    const wire::Response& answer = response.answer;
    if (answer.outcome == Outcome::kLacksModel) {
      const auto on_uploaded = [this, node = response.from](const wire::Response& uploaded) {
        uploaded.outcome == Outcome::kDone ? start_at(node) : try_elsewhere(uploaded);
      };
      step_ = client_.upload(response.from, model_, timeout_, off_the_clock(on_uploaded));
    } else if (answer.stream) {
      // If the stream doesn't open by then, its replicas may not reach the node that has the model.
      start_elsewhere_after(timeout_.for_attempt(loop_.now()));
      finish(*answer.stream);
    } else if (!finished()) {  // Once the stream has existed, its deletion must stand.
      open_.as_of = answer.revision;
      start_at(response.from);
    }
  }

  void start_at(NodeId holder) {
    holder_ = {holder};
    start();
  }

  CatalogClient& client_;
  const wire::PutModel model_;
  wire::Open open_;
  std::vector<NodeId> holder_;  ///< The node that is known to have the model, if any.
};

class CatalogClient::Download final : public Retrying<Model> {
 public:
  Download(CatalogClient& client, const StreamRecord& stream, Timeout timeout, Callback<Model> done)
      : Retrying(client.loop_, client.requests_, timeout, stream.id, std::move(done)),
        links_(client.links_),
        stream_(stream.id),
        model_id_(stream.model_id),
        placement_(placement_of(stream)) {}

 private:
  void start() override { ask(wire::HasModel{stream_}); }

  void on_response(const Response& response) override {
    timed_out_ =
        response.answer.outcome != Outcome::kLacksModel
            ? nullptr
            : std::make_exception_ptr(Unavailable(
                  "the nodes lack the stream's model; opening a producer of the stream gives it to them"));
    // Only the replicas keep the model, and they may be in none of the client's cells.
    if (response.answer.outcome == Outcome::kLacksModel) {
      if (const auto& record = response.answer.stream; record && record->placement > placement_.version)
        placement_ = placement_of(*record);
      for (const NodeId replica : placement_.members()) links_.keep(replica);
    }
    if (response.answer.outcome != Outcome::kDone) return try_elsewhere(response.answer);
    step_ = links_.transfer(response.from, wire::GetModel{stream_}, timeout_,
                            [this](const wire::Response& answer) {
                              answer.outcome == Outcome::kDone ? check(answer.model) : try_elsewhere(answer);
                            });
  }

  /// Off the loop, since a large model takes long.
  void check(const Blob& bytes) {
    const auto checked = std::make_shared<std::optional<Result<Model>>>();
    const auto work = [checked, bytes, id = model_id_] {
      try {
        if (content_id(bytes.view()) == id) checked->emplace(Model(bytes));
      } catch (const Error&) {
        checked->emplace(std::current_exception());
      }
    };
    step_ = std::make_shared<bool>();
    loop_.offload(work, [this, checked, wanted = std::weak_ptr(step_)] {
      if (wanted.expired()) return;
      *checked ? finish(std::move(**checked)) : try_elsewhere({.outcome = Outcome::kUnavailable});
    });
  }

  Links& links_;
  const StreamId stream_;
  const std::string model_id_;
  roundlog::Placement placement_;
};

class CatalogClient::Supply final : public Retrying<std::monostate> {
 public:
  Supply(CatalogClient& client, const StreamRecord& stream, Blob model, Timeout timeout,
         Callback<std::monostate> done)
      : Retrying(client.loop_, client.requests_, timeout, stream.id, std::move(done)),
        client_(client),
        stream_(stream.id),
        model_{stream.model_id, std::move(model)} {}

 private:
  void start() override { ask(wire::HasModel{stream_}); }

  void on_response(const Response& response) override {
    if (response.answer.outcome != Outcome::kLacksModel) return finish({});
    step_ = client_.upload(response.from, model_, timeout_, [this](const wire::Response& uploaded) {
      uploaded.outcome == Outcome::kDone ? finish({}) : try_elsewhere(uploaded);
    });
  }

  CatalogClient& client_;
  const StreamId stream_;
  const wire::PutModel model_;
};

class CatalogClient::Spread {
 public:
  Spread(CatalogClient& client, const StreamRecord& program, const StreamRecord& side, Blob model,
         Timeout timeout, Callback<std::monostate> done)
      : client_(client),
        replicas_(program.replicas),
        side_(side.id),
        model_{side.model_id, std::move(model)},
        timeout_(timeout),
        done_(std::move(done)),
        timer_(client.loop_.make_timer([this] { advance(); })) {
    timer_->set(client.loop_.now());
  }

 private:
  void advance() {
    const Time now = client_.loop_.now();
    if (2 * holders_.size() > replicas_.size()) return finish({});
    if (2 * refusals_.size() > replicas_.size()) {
      return finish(std::make_exception_ptr(
          Error("the stream's replicas refuse its new noise: {}", refusals_.begin()->second)));
    }
    if (now >= timeout_.deadline)
      return finish(std::make_exception_ptr(Unavailable(
          "no majority of the stream's replicas takes its new noise{}", client_.links_.troubles())));
    for (const NodeId node : replicas_) {
      if (holders_.contains(node) || !busy_.insert(node).second) continue;
      steps_[node] =
          client_.requests_.ask_each({node}, wire::HasModel{side_}, now + timeout_.for_attempt(now),
                                     [this, node](const Result<std::vector<Response>>& answers) {
                                       on_answers(node, std::get<0>(answers));
                                     });
    }
    timer_->set(now + kAfterFailedTransfer);
  }

  void on_answers(NodeId node, const std::vector<Response>& answers) {
    if (answers.empty()) return end_step(node, {.outcome = Outcome::kUnavailable});
    if (answers.front().answer.outcome != Outcome::kLacksModel) return end_step(node, answers.front().answer);
    steps_[node] = client_.upload(node, model_, timeout_, std::bind_front(&Spread::end_step, this, node));
  }

  void end_step(NodeId node, const wire::Response& answer) {
    busy_.erase(node);
    if (answer.outcome == Outcome::kRefused) refusals_[node] = answer.reason;
    if (answer.outcome != Outcome::kDone) return;
    holders_.insert(node);
    timer_->set(client_.loop_.now());
  }

  void finish(Result<std::monostate> result) {
    steps_.clear();
    std::exchange(done_, nullptr)(std::move(result));
  }

  CatalogClient& client_;
  const std::vector<NodeId> replicas_;
  const StreamId side_;
  const wire::PutModel model_;
  const Timeout timeout_;
  Callback<std::monostate> done_;
  const std::unique_ptr<Timer> timer_;
  std::map<NodeId, Pending> steps_;
  std::set<NodeId> busy_;
  std::set<NodeId> holders_;
  std::map<NodeId, std::string> refusals_;
};

struct CatalogClient::Upload {
  Pending transfer;
  std::vector<std::weak_ptr<ModelTransfer::Done>> waiters;
};

Pending CatalogClient::create(StreamRecord wanted, Blob model, Timeout timeout, Callback<StreamRecord> done) {
  return std::make_shared<Creation>(*this, std::move(wanted), std::move(model), timeout, std::move(done));
}

Pending CatalogClient::find_striped(const StreamRecord& head, Callback<wire::Response> done) {
  return requests_.ask_any(
      {wire::Find{head.user, head.name, /*knows_stripes=*/true}, for_ever(loop_.now()), head.id},
      [done = std::move(done)](Result<Response> result) {
        result.index() == 0 ? done(std::move(std::get<0>(result).answer)) : done(std::get<1>(result));
      });
}

Pending CatalogClient::download_model(const StreamRecord& stream, Timeout timeout, Callback<Model> done) {
  return std::make_shared<Download>(*this, stream, timeout, std::move(done));
}

Pending CatalogClient::supply_model(const StreamRecord& stream, Blob model, Timeout timeout,
                                    Callback<std::monostate> done) {
  return std::make_shared<Supply>(*this, stream, std::move(model), timeout, std::move(done));
}

Pending CatalogClient::spread_model(const StreamRecord& program, const StreamRecord& side, Blob model,
                                    Timeout timeout, Callback<std::monostate> done) {
  return std::make_shared<Spread>(*this, program, side, std::move(model), timeout, std::move(done));
}

Pending CatalogClient::upload(NodeId node, const wire::PutModel& model, const Timeout& timeout,
                              ModelTransfer::Done done) {
  std::erase_if(uploads_, [](const auto& entry) { return entry.second.expired(); });
  const std::pair key(node, model.id);
  std::shared_ptr<Upload> upload = uploads_[key].lock();
  if (!upload) {
    uploads_[key] = upload = std::make_shared<Upload>();
    upload->transfer = links_.transfer(node, model, timeout, [this, key](const wire::Response& answer) {
      const std::shared_ptr<Upload> ended = uploads_.extract(key).mapped().lock();
      for (const auto& waiter : ended->waiters) {
        if (const auto tell = waiter.lock()) (*tell)(answer);
      }
    });
  }
  const auto share =
      std::make_shared<std::pair<std::shared_ptr<Upload>, ModelTransfer::Done>>(upload, std::move(done));
  upload->waiters.emplace_back(std::shared_ptr<ModelTransfer::Done>(share, &share->second));
  return share;
}

}  // namespace seamgrid
