#include "job/stream_taker.h"

#include <spdlog/spdlog.h>

#include "job/policy.h"

namespace seamgrid {

using Topic = GeneratorLinks::Topic;

StreamTaker::StreamTaker(NodeId self, Loop& loop, GeneratorLinks& links)
    : self_(self), loop_(loop), links_(links), timer_(loop.make_timer([this] { step(); })) {
  links.listen(Topic::kStreams, {.on_mail = std::bind_front(&StreamTaker::on_mail, this)});
  timer_->set(loop.now());
}

void StreamTaker::follow(std::shared_ptr<const JobCatalog> catalog, std::map<RunTag, Share*> ready) {
  ready_ = std::move(ready);
  const auto before = std::exchange(catalog_, catalog);
  if (before == catalog) return;
  std::set<NodeId> peers;
  for (const StreamRecord& stream : catalog->streams)
    peers.insert(stream.replicas.begin(), stream.replicas.end());
  links_.keep(Topic::kStreams, std::move(peers));
  // A stream's news may come before the catalog that has it.
  for (const auto& [run, streams] : before->stream_counts) {
    if (catalog->stream_counts.contains(run)) continue;
    std::erase_if(replicas_, [run = run](const auto& each) { return each.second.sighting.run == run; });
  }
}

void StreamTaker::on_news(const NodeNews& news) {
  news_at_ = news.is_whole ? std::optional(news.made_at()) : std::nullopt;
  for (const StreamNews& stream : news.streams) {
    replicas_[stream.id] = {{stream.run, stream.index, stream.id, stream.round, 0, {stream.cursor.done}},
                            news.made_at() - JobPolicy::Ms(stream.unused_ms)};
  }
}

std::optional<StreamTaker::Answer> StreamTaker::answer() const {
  if (!news_at_ || loop_.now() > *news_at_ + JobPolicy::kAnswerLifetime) return std::nullopt;
  Answer answer;
  for (const StreamRecord& stream : catalog_->streams) {
    const auto replica = replicas_.find(stream.id);
    if (replica == replicas_.end()) continue;
    answer.streams.emplace_back(replica->second.sighting).unused_ms =
        static_cast<uint32_t>((*news_at_ - replica->second.used_at) / JobPolicy::Ms(1));
  }
  for (const auto& [run, share] : ready_) answer.ready.push_back(run);
  return answer;
}

void StreamTaker::on_mail(NodeId from, ByteView mail) {
  const Mail message = unpack<Mail>(mail);
  if (const auto* const theirs = std::get_if<Answer>(&message)) {
    takeover_.on_answer(from, theirs->streams, {theirs->ready.begin(), theirs->ready.end()}, loop_.now());
  } else if (std::optional<Answer> own = answer()) {
    links_.send(Topic::kStreams, from, Mail(*std::move(own)));
  }
}

void StreamTaker::step() {
  const Time now = loop_.now();
  timer_->set(now + JobPolicy::kPoll);
  const std::optional<Answer> own = answer();
  if (!own) return;
  takeover_.on_answer(self_, own->streams, {}, now);
  std::vector<Takeover::Candidate> candidates;
  for (const auto& [id, job] : catalog_->jobs) {
    const JobRun& record = job.current();
    if (!ready_.contains(record.tag)) continue;
    const Share& share = *ready_.at(record.tag);
    const std::set<uint32_t> not_wanted = share.not_wanted(now);
    for (const StreamRecord& stream : catalog_->streams) {
      if (stream.job_run != record.tag || not_wanted.contains(stream.job_stream)) continue;
      const Round cursor = replicas_.contains(stream.id) ? replicas_.at(stream.id).sighting.round : 0;
      candidates.push_back({&stream, record.started_ms != 0, share.backlog(stream.job_stream, cursor, now)});
    }
  }
  const auto [bids, to_ask] = takeover_.decide(candidates, now);
  for (const auto& [stream, last_heard] : bids) ready_.at(stream->job_run)->bid(*stream, last_heard);
  if (!bids.empty()) spdlog::info("bidding for {} streams, such as {}", bids.size(), bids[0].record->name);
  for (const NodeId node : to_ask) links_.send(Topic::kStreams, node, Mail(Question{}));
}

}  // namespace seamgrid
