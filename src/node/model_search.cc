#include "node/model_search.h"

namespace seamgrid {

std::optional<Blob> ModelSearch::fetch(StreamId stream, std::vector<Holder> holders) const {
  // A node that was silent and is still lively may only have a poor link.
  for (const Duration patience : {patience_, kHangUpAfter}) {
    for (Holder& holder : std::exchange(holders, {})) {
      if (!lively_.get().contains(holder.hello.to)) continue;
      const Time start = Clock::now();
      const wire::Answer answer =
          ask_once(holder.address, tls_, holder.hello, wire::GetModel{stream}, kTransferTimeout, patience);
      if (answer.outcome == wire::Answer::Outcome::kDone) return answer.model;
      if (Clock::now() - start >= patience) holders.push_back(std::move(holder));
    }
  }
  return std::nullopt;
}

}  // namespace seamgrid
