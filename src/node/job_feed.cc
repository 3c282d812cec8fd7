#include "node/job_feed.h"

#include "base/prefetch.h"
#include "node/channel.h"

namespace seamgrid {

using namespace std::chrono_literals;

JobFeed::JobFeed(Loop& loop, NodeId self, HeldStreams& streams, JobService& host, Sources sources)
    : loop_(loop),
      self_(self),
      streams_(streams),
      host_(host),
      port_(self,
            {.on_link = [this] { on_link(); }, .on_own_mail = std::bind_front(&JobService::on_mail, &host)}),
      sources_(std::move(sources)) {}

void JobFeed::on_link() {
  untold_.reset();
  ticks_told_ = 0;
  link_ = port_.own() != nullptr ? std::make_shared<int>() : nullptr;
  if (!link_) return host_.on_link(nullptr);
  host_.on_link([this, &loop = loop_, link = std::weak_ptr(link_)](Blob mail) {
    loop.post([this, link, mail = std::move(mail)] {
      if (!link.expired()) port_.own()->send(wire::JobMail{wire::JobMail::kOfHost, mail, self_});
    });
  });
}

void JobFeed::tick(Time now) {
  take_changes();
  Channel* const generator = port_.own();
  if (generator == nullptr) {
    if (replicas_.empty()) due_.clear();
  } else if (generator->queued_bytes() < Policy::kMostQueuedBytes) {
    generator->send(next_news(now));
  }
}

void JobFeed::take_changes() {
  std::vector<JobReplica> changed;
  const std::vector<HeldStreams::JobChange> changes = streams_.take_job_changes(Policy::kMostStreamsPerTick);
  changed.reserve(changes.size());
  for (const HeldStreams::JobChange& change : changes) {
    if (const auto found = replicas_.find(change.id); found != replicas_.end())
      prefetch_object(&found->second);
  }
  for (const auto [id, has_changed] : changes) {
    const HeldStream* const held = streams_.find(id);
    if (held == nullptr) {
      replicas_.erase(id);
      continue;
    }
    Replica& replica = replicas_[id];
    StreamNews& news = replica.news;
    std::tie(news.run, news.index, news.id, news.committed, replica.used_at) = std::tie(
        held->record.job_run, held->record.job_stream, id, held->view.committed.round, held->last_used);
    news.is_cold = held->view.catching_up || held->model_bytes == 0;
    make_due(replica);
    if (has_changed) read_cursor(replica);
    changed.push_back({{news.run, news.index, id, news.round, 0, {.rest = replica.state}}, replica.used_at});
  }
  if (host_has_all_ && replicas_.empty()) return;
  host_has_all_ |= streams_.has_given_all_job_streams();
  host_.on_replicas(std::move(changed), host_has_all_);
}

void JobFeed::read_cursor(Replica& replica) const {
  const roundlog::SavedCursor cursor = sources_.cursor(replica.news.id);
  // Blobs never change, so one that is still held has the same bytes.
  const Blob& state = cursor.state;
  if (state.view().data() != replica.state.view().data() || state.size() != replica.state.size()) {
    replica.state = state;
    replica.news.cursor = read_job_cursor(state, StreamSighting::Detail::kTally);
    replica.tally_is_due = true;
  }
  replica.news.round = replica.news.cursor.joined.value_or(cursor.progress.position.round);
}

void JobFeed::make_due(Replica& replica) {
  if (!std::exchange(replica.is_due, true)) due_.push_back(replica.news.id);
}

NodeNews JobFeed::next_news(Time now) {
  NodeNews news{.made_at_ns = now.time_since_epoch().count(),
                .revision = sources_.revision(),
                .write_s = to_seconds(sources_.write_time()),
                .busy = sources_.busy(),
                .speed = sources_.speed()};
  if (ticks_told_++ % Policy::kTicksPerLoad == 0) news.load = sources_.load();
  const auto tell = [&](Replica& replica, bool with_tally) {
    StreamNews& told = news.streams.emplace_back(replica.news);
    told.unused_ms = static_cast<uint32_t>(std::min<Duration>(now - replica.used_at, 24h) / 1ms);
    if (!std::exchange(replica.tally_is_due, false) && !with_tally) told.cursor.tally = {};
  };
  if (!untold_ && streams_.has_given_all_job_streams()) {
    untold_.emplace();
    for (const auto& [id, replica] : replicas_) untold_->push_back(id);
    std::ranges::sort(*untold_, std::greater());
  }
  for (; untold_ && !untold_->empty() && news.streams.size() < Policy::kMostStreamsPerTick;
       untold_->pop_back()) {
    if (const auto found = replicas_.find(untold_->back()); found != replicas_.end())
      tell(found.value(), true);
  }
  for (; !due_.empty() && news.streams.size() < Policy::kMostStreamsPerTick; due_.pop_front()) {
    const auto found = replicas_.find(due_.front());
    if (found != replicas_.end() && std::exchange(found.value().is_due, false)) tell(found.value(), false);
  }
  news.is_whole = untold_ && untold_->empty();
  return news;
}

}  // namespace seamgrid
