#include "node/subscriptions.h"

#include "base/prefetch.h"

namespace seamgrid {

void Subscriptions::handle(const wire::Subscribe& subscribe) {
  by_stream_.erase(subscribe.stream);
  auto stream = parts_.streams.use(subscribe.stream, parts_.loop.now());
  if (stream && stream->record.token == subscribe.token) {
    by_stream_.emplace(subscribe.stream, std::make_unique<Subscription>(parts_, channel_, watched_,
                                                                        std::move(stream), subscribe));
    return;
  }
  const bool deleted = parts_.is_deleted(subscribe.stream);
  channel_.send(wire::Declined{.stream = subscribe.stream,
                               .subscription = subscribe.subscription,
                               .reason = deleted ? "it was deleted" : "it isn't on this node",
                               .everywhere = deleted});
}

void Subscriptions::handle(const wire::Credit& credit) {
  if (Subscription* const subscription = find(credit.stream)) subscription->add_credit(credit.more);
}

void Subscriptions::handle(const wire::Cancel& cancel) {
  const Subscription* const subscription = find(cancel.stream);
  if (subscription != nullptr && subscription->number() == cancel.subscription)
    by_stream_.erase(cancel.stream);
}

void Subscriptions::pump() {
  for (const auto& [stream, subscription] : by_stream_) subscription->pump();
}

void Subscriptions::review(Time now) {
  std::vector<StreamId> streams = std::exchange(watched_, {});
  std::ranges::sort(streams);
  streams.erase(std::unique(streams.begin(), streams.end()), streams.end());
  for (const StreamId stream : streams) prefetch_object(find(stream));
  std::map<NodeId, wire::Reading> backlogs;
  for (const StreamId stream : streams) {
    Subscription* const subscription = find(stream);
    if (subscription == nullptr) continue;
    subscription->ended() ? void(by_stream_.erase(stream)) : subscription->report_backlog(backlogs, now);
  }
  for (const auto& [node, backlog] : backlogs) parts_.peers.send_backlog(node, backlog);
}

}  // namespace seamgrid
