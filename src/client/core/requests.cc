#include "client/core/requests.h"

#include <set>

#include "base/error.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Outcome = wire::Response::Outcome;

// How long to wait before asking another node, if the last one asked...
constexpr Duration kAfterUnavailable = 50ms;  // ...said so,
constexpr Duration kAfterSuspicion = 100ms;   // ...or has fallen silent.

}  // namespace

/// A request's place in `waiting_`. It acts only from its timer, so a callback may destroy anything.
class Requests::Waiter {
 public:
  explicit Waiter(Requests& requests)
      : requests_(requests),
        number_(++requests.last_number_),
        timer_(requests.loop_.make_timer([this] { advance(requests_.loop_.now()); })) {
    requests_.waiting_[number_] = this;
    requests_.on_request_();
    wake();
  }
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;
  virtual ~Waiter() { requests_.waiting_.erase(number_); }

  void wake() { timer_->set(requests_.loop_.now()); }

  std::vector<Response> responses;

 protected:
  template <class Value>
  void finish(Callback<Value>& done, std::type_identity_t<Result<Value>> result) {
    requests_.waiting_.erase(number_);
    std::exchange(done, nullptr)(std::move(result));
  }

  Requests& requests_;
  const uint64_t number_;
  const std::unique_ptr<Timer> timer_;

 private:
  /// Sets the timer again, or finishes.
  virtual void advance(Time now) = 0;
};

class Requests::AnyNode final : public Waiter {
 public:
  AnyNode(Requests& requests, Request request, Callback<Response> done)
      : Waiter(requests), request_(std::move(request)), done_(std::move(done)) {}

 private:
  void advance(Time now) override {
    Links& links = requests_.links_;
    for (Response& response : std::exchange(responses, {})) {
      if (response.answer.outcome == Outcome::kRefused) return fail(Error("{}", response.answer.reason));
      if (response.answer.outcome != Outcome::kUnavailable) return finish(done_, std::move(response));
      last_reason_ = response.answer.reason;
      owing_.erase(response.from);
      if (response.from == asked_) ask_again_ = now + kAfterUnavailable;
    }
    if (const auto rejection = links.rejection()) return fail(Error("{}", *rejection));
    if (now >= request_.timeout.deadline) {
      return fail(Unavailable("the cluster doesn't answer ({}{}). Check it with `seamgrid status`",
                              last_reason_, links.troubles()));
    }
    // A stream's model may be on unfit nodes alone.
    const bool is_for_model = std::holds_alternative<wire::HasModel>(request_.body);
    std::vector<NodeId> usable = is_for_model ? links.usable() : links.usable_for_catalog();
    if (asked_ && !roundlog::contains(usable, *asked_)) {
      ask_again_ = std::min(ask_again_, asked_at_ + kAfterSuspicion);
    }
    if (now >= ask_again_ && !usable.empty()) ask_one_of(std::move(usable), now);
    timer_->set(std::min(ask_again_ > now ? ask_again_ : now + kAfterSuspicion, request_.timeout.deadline));
  }

  void ask_one_of(std::vector<NodeId> nodes, Time now) {
    const auto owes = [&](NodeId node) { return owing_.contains(node); };
    if (!std::ranges::all_of(nodes, owes)) std::erase_if(nodes, owes);
    const auto favourite = std::ranges::find_first_of(request_.preferred, nodes);
    asked_ = favourite != request_.preferred.end() ? *favourite : nodes[request_.affinity++ % nodes.size()];
    std::erase(request_.preferred, *asked_);
    owing_.insert(*asked_);
    asked_at_ = now;
    ask_again_ =
        now + request_.timeout.for_attempt(now);  // It may seem well, but be cut off from the others.
    requests_.links_.send(*asked_, wire::Request{number_, request_.body});
  }

  template <class Failure>
  void fail(const Failure& failure) {
    finish(done_, std::make_exception_ptr(failure));
  }

  Request request_;
  Callback<Response> done_;
  std::optional<NodeId> asked_;  ///< The last.
  std::set<NodeId> owing_;
  Time asked_at_;
  Time ask_again_;
  std::string last_reason_ = "no answer";
};

class Requests::AllNodes final : public Waiter {
 public:
  AllNodes(Requests& requests, std::vector<NodeId> nodes, const wire::Request::Body& body, Time deadline,
           Callback<std::vector<Response>> done, size_t enough)
      : Waiter(requests),
        deadline_(deadline),
        enough_(enough),
        asked_(std::move(nodes)),
        done_(std::move(done)) {
    for (const NodeId node : asked_) requests.links_.send(node, wire::Request{number_, body});
  }

 private:
  void advance(Time now) override {
    const auto answered = [&](NodeId node) {
      return !roundlog::contains(asked_, node) || std::ranges::count(responses, node, &Response::from) != 0;
    };
    if (now >= deadline_ || responses.size() >= enough_ ||
        std::ranges::all_of(requests_.links_.reachable(), answered)) {
      return finish(done_, std::move(responses));
    }
    timer_->set(deadline_);
  }

  const Time deadline_;
  const size_t enough_;
  std::vector<NodeId> asked_;
  Callback<std::vector<Response>> done_;
};

Pending Requests::ask_any(Request request, Callback<Response> done) {
  return std::make_shared<AnyNode>(*this, std::move(request), std::move(done));
}

Pending Requests::ask_all(const wire::Request::Body& body, Time deadline,
                          Callback<std::vector<Response>> done) {
  links_.keep_all();
  return ask_each(links_.reachable(), body, deadline, std::move(done));
}

Pending Requests::ask_each(std::vector<NodeId> nodes, const wire::Request::Body& body, Time deadline,
                           Callback<std::vector<Response>> done, size_t enough) {
  return std::make_shared<AllNodes>(*this, std::move(nodes), body, deadline, std::move(done), enough);
}

void Requests::on_answer(NodeId from, wire::Response answer) {
  revision_heard_ = answer.revision;
  const auto found = waiting_.find(answer.number);
  if (found == waiting_.end()) return;
  found->second->responses.push_back({from, std::move(answer)});
  found->second->wake();
}

void Requests::review() {
  for (const auto& [number, waiter] : waiting_) waiter->wake();
}

}  // namespace seamgrid
