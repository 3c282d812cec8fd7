#include "node/model_search.h"

namespace seamgrid {
namespace {

/// On a slow link, many at once would all seem silent, and the first stream would wait for the last model.
constexpr size_t kMostFetches = 4;

/// A named model that every holder says it lacks comes back empty. This is for a search that can't know that.
void leave_in_doubt(ModelSearch::Done& done) {
  done = [give = std::move(done)](const std::optional<Blob>& model) {
    give(model && model->size() != 0 ? model : std::nullopt);
  };
}

}  // namespace

void ModelSearch::fetch(const wire::GetModel& request, const std::vector<Holder>& holders, Done done) {
  Fetch& fetch = waiting_.emplace_back();
  fetch.request = request;
  fetch.done = std::move(done);
  if (request.named.empty()) leave_in_doubt(fetch.done);
  for (const Holder& holder : holders) fetch.attempts.push_back({holder});
  start_waiting();
}

void ModelSearch::start_waiting() {
  if (std::exchange(is_starting_, true)) return;
  while (!waiting_.empty() && fetches_.size() < kMostFetches) {
    fetches_.splice(fetches_.begin(), waiting_, waiting_.begin());
    ask_next(fetches_.begin());
  }
  is_starting_ = false;
}

void ModelSearch::ask_next(Fetches::iterator fetch) {
  std::deque<Attempt>& attempts = fetch->attempts;
  while (!attempts.empty() && !is_lively_(attempts.front().holder.hello.to)) {
    attempts.pop_front();
    leave_in_doubt(fetch->done);
  }
  if (attempts.empty()) return finish(fetch, Blob());
  const Attempt attempt = attempts.front();
  attempts.pop_front();
  const auto on_response = [this, fetch, attempt, start = loop_.now()](const wire::Response& response) {
    if (response.outcome == wire::Response::Outcome::kDone) return finish(fetch, response.model);
    if (response.outcome != wire::Response::Outcome::kLacksModel) leave_in_doubt(fetch->done);
    // A node that was silent and is still lively may only have a poor link.
    if (!attempt.is_last && loop_.now() - start >= timeout_)
      fetch->attempts.push_back({attempt.holder, true});
    ask_next(fetch);
  };
  const ModelTransfer::Options options{.address = attempt.holder.address,
                                       .hello = attempt.holder.hello,
                                       .silence = attempt.is_last ? kHangUpAfter : timeout_};
  fetch->transfer.emplace(loop_, network_, options, fetch->request, on_response);
}

void ModelSearch::finish(Fetches::iterator fetch, std::optional<Blob> model) {
  const Done done = std::move(fetch->done);
  fetches_.erase(fetch);
  done(std::move(model));
  start_waiting();
}

}  // namespace seamgrid
