#include "node/model_search.h"

namespace seamgrid {

std::optional<Blob> ModelSearch::fetch(StreamId stream, std::vector<Holder> holders) const {
  // A node that was silent and is still lively may only have a poor link.
  for (const Duration timeout : {timeout_, kHangUpAfter}) {
    for (Holder& holder : std::exchange(holders, {})) {
      if (!lively_.get().contains(holder.hello.to)) continue;
      const Time start = Clock::now();
      const wire::Response response =
          ask_once(holder.address, tls_, holder.hello, wire::GetModel{stream}, kTransferTimeout, timeout);
      if (response.outcome == wire::Response::Outcome::kDone) return response.model;
      if (Clock::now() - start >= timeout) holders.push_back(std::move(holder));
    }
  }
  return std::nullopt;
}

}  // namespace seamgrid
