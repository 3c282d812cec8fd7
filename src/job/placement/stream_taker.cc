#include "job/placement/stream_taker.h"

#include "job/host/messages.h"
#include "job/placement/takeover_policy.h"

namespace seamgrid {

using Topic = GeneratorLinks::Topic;

StreamTaker::StreamTaker(NodeId self, uint32_t replicas, Loop& loop, GeneratorLinks& links)
    : self_(self),
      cell_size_(replicas),
      loop_(loop),
      links_(links),
      takeover_(
          self, [&links](NodeId to, const TakeoverMail& mail) { links.send(Topic::kStreams, to, mail); },
          [&links, self](const ReplaceReplica& move) { links.send(Topic::kHost, self, ToHost(move)); },
          loop.now()),
      timer_(loop.make_timer([this] { tick(); })),
      hurry_(loop.make_timer([this] { takeover_.hurry(loop_.now()); })) {
  const auto on_mail = [this](NodeId from, ByteView mail) {
    // Mail comes on the other's link, so the last of a generator that has ended may follow the news of that.
    if (links_.is_up(from)) takeover_.on_mail(from, unpack<TakeoverMail>(mail), loop_.now());
    if (takeover_.has_news()) hurry_->set(loop_.now());
  };
  const auto on_down = [this](NodeId node) {
    takeover_.on_down(node, loop_.now());
    hurry_->set(loop_.now());
  };
  links.listen(Topic::kStreams, {.on_mail = on_mail, .on_down = on_down});
  timer_->set(loop.now());
}

void StreamTaker::follow(std::shared_ptr<const JobCatalog> catalog, std::map<RunTag, Share*> ready) {
  if (catalog == catalog_ && ready == ready_) return;
  for (const auto& [run, streams] : catalog_->stream_counts) {
    if (catalog->stream_counts.contains(run)) continue;
    std::erase_if(replicas_, [run = run](const auto& each) { return each.second.run == run; });
  }
  if (catalog->members != catalog_->members) takeover_.set_cells(Cells(catalog->members, cell_size_));
  catalog_ = std::move(catalog);
  ready_ = std::move(ready);
  std::map<RunTag, Takeover::Run> runs;
  for (const auto& [id, job] : catalog_->jobs) {
    const JobRun& run = job.current();
    if (!run.is_active() || run.cancelling) continue;
    Share* const share = ready_.contains(run.tag) ? ready_.at(run.tag) : nullptr;
    runs[run.tag] = {share, run.started_ms != 0};
    if (share == nullptr) continue;
    share->serve(self_, [&loop = loop_, alive = std::weak_ptr(alive_)] {
      loop.post([alive] {
        if (const auto takeover = alive.lock()) (*takeover)->look_at_shares();
      });
    });
  }
  const Time now = loop_.now();
  takeover_.follow(catalog_->streams, runs, now);
  for (const auto& [stream, replica] : replicas_) tell(stream, replica, now);
  links_.keep(Topic::kStreams, takeover_.peers());
}

void StreamTaker::on_news(const NodeNews& news) {
  const Time now = loop_.now();
  takeover_.on_node({from_seconds(news.write_s), news.busy, news.speed});
  for (const StreamNews& stream : news.streams) {
    tell(stream.id,
         replicas_[stream.id] = {stream.run, stream.committed, stream.cursor.done,
                                 news.made_at() - TakeoverPolicy::Ms(stream.unused_ms), stream.is_cold},
         now);
  }
}

void StreamTaker::tell(StreamId stream, const Replica& replica, Time now) {
  takeover_.on_replica(stream, {replica.committed, replica.is_done, now - replica.used_at, replica.is_cold},
                       now);
}

void StreamTaker::tick() {
  timer_->set(loop_.now() + TakeoverPolicy::kTick);
  takeover_.tick(loop_.now());
}

}  // namespace seamgrid
