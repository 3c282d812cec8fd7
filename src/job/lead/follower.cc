#include "job/lead/follower.h"

#include "base/overloaded.h"
#include "job/host/messages.h"
#include "job/lead/policy.h"

namespace seamgrid {

using Topic = GeneratorLinks::Topic;

Follower::Follower(NodeId self, Loop& loop, GeneratorLinks& links, Handlers handlers)
    : self_(self), loop_(loop), links_(links), handlers_(std::move(handlers)) {
  links.listen(Topic::kFollower, {.on_mail = std::bind_front(&Follower::on_mail, this),
                                  .on_up = [this](NodeId) { answer_visits(); },
                                  .on_down = std::bind_front(&Follower::on_down, this)});
}

void Follower::on_news(const NodeNews& news) {
  counts_.on_news(news);
  has_all_cursors_ = news.is_whole;
  answer_visits();
}

void Follower::on_saved(RunTag run, const ProgressNews& news) {
  counts_.on_progress(run, news, 0);
  handlers_.on_counts(run, news);
}

void Follower::follow(std::shared_ptr<const JobCatalog> catalog, uint64_t revision) {
  const auto has_new_sign = [this](const auto& job) {
    const auto before = catalog_->jobs.find(job.first);
    return before != catalog_->jobs.end() && job.second.majority_signs > before->second.majority_signs;
  };
  if (catalog_ && catalog != catalog_ && std::ranges::any_of(catalog->jobs, has_new_sign))
    majority_at_ = loop_.now();
  catalog_ = std::move(catalog);
  counts_.follow(*catalog_, revision);
  answer_visits();
}

std::optional<NodeId> Follower::holder() const {
  return loop_.now() < held_until_ ? std::optional(holder_) : std::nullopt;
}

void Follower::on_down(NodeId node) {
  if (node == holder_) held_until_ = Time::min();
  if (node != self_) return;
  instance_ = loop_.random();  // Its node may have missed some progress.
  catalog_ = nullptr;
  has_all_cursors_ = false;
}

void Follower::ask_for_counts(RunTag run) {
  if (!catalog_) return;
  std::set<NodeId> others;
  for (const StreamRecord& stream : catalog_->streams) {
    if (stream.job_run == run) others.insert(stream.replicas.begin(), stream.replicas.end());
  }
  others.erase(self_);
  if (others.empty()) return;
  const auto next = others.upper_bound(asked_);
  asked_ = next != others.end() ? *next : *others.begin();
  links_.send(Topic::kFollower, asked_, ToFollower(CountsWanted{run}));
}

void Follower::on_mail(NodeId from, ByteView mail) {
  std::visit(Overloaded{[&](Visit&& visit) {
                          waiting_[from] = std::move(visit);
                          answer_visits();
                        },
                        [&](CountsWanted&& wanted) {
                          const JobProgress* const progress = counts_.progress(wanted.run);
                          if (progress == nullptr) return;
                          RelayedCounts counts{wanted.run, ProgressNews::all_of(*progress)};
                          for (auto& [index, point] : counts.progress.points)
                            point = {point.shots, point.errors};
                          links_.send(Topic::kFollower, from, ToFollower(std::move(counts)));
                        },
                        [&](RelayedCounts&& counts) { handlers_.on_counts(counts.run, counts.progress); }},
             unpack<ToFollower>(mail));
}

void Follower::answer_visits() {
  if (!catalog_ || !has_all_cursors_) return;
  std::set<NodeId> awaited;
  for (auto at = waiting_.begin(); at != waiting_.end();) {
    if (links_.is_up(at->first)) {
      answer(at->first, at->second);
      at = waiting_.erase(at);
    } else {
      awaited.insert(at++->first);
    }
  }
  links_.keep(Topic::kFollower, std::move(awaited));
}

bool Follower::yield_to(NodeId lead, bool holds) {
  if (holder().value_or(lead) != lead && !(holds && lead < holder_)) return false;
  holder_ = lead;
  held_until_ = holds ? loop_.now() + LeadPolicy::kTimeout : Time::min();
  return true;
}

void Follower::answer(NodeId from, const Visit& visit) {
  VisitReply reply{visit.lead, visit.number, instance_, yield_to(from, visit.holds)};
  if (visit.has_majority) majority_at_ = loop_.now();
  reply.report = handlers_.report(visit);
  std::ranges::copy_if(visit.sought, std::back_inserter(reply.report.found),
                       [this](NodeId node) { return links_.reaches(node); });
  std::map<RunTag, uint64_t> heard;
  for (const auto& [tag, run] : visit.runs) {
    if (catalog_->is_active(tag)) heard[tag] = visit.follower == instance_ ? run.heard : 0;
  }
  counts_.add_changes(heard, reply);
  for (const auto& [tag, run] : visit.runs) {
    if (!run.progress || !heard.contains(tag)) continue;
    counts_.on_progress(tag, *run.progress, visit.lead);
    links_.send(Topic::kHost, self_, ToHost(SavedProgress{tag, *run.progress}));
    handlers_.on_counts(tag, *run.progress);
  }
  if (reply.accepted) {
    for (const RangeLease& lease : visit.leases) handlers_.on_lease(lease);
    reply.results = handlers_.take_results();
  }
  links_.send(Topic::kLead, from, reply);
}

}  // namespace seamgrid
