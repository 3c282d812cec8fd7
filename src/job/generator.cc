#include "job/generator.h"

#include "base/overloaded.h"
#include "job/host/policy.h"
#include "job/policy.h"

namespace seamgrid {
namespace {

using Topic = GeneratorLinks::Topic;

Member own_member(const GeneratorSetup& setup) { return ClusterFile{.nodes = setup.nodes}.node(setup.self); }

}  // namespace

JobGenerator::JobGenerator(const GeneratorSetup& setup, GeneratorMachine& machine)
    : self_(setup.self),
      is_witness_(setup.is_witness),
      machine_(machine),
      links_(loop_, machine.network(), setup.cluster, own_member(setup),
             std::bind_front(&JobGenerator::on_node_news, this)),
      stripe_post_(self_, loop_, links_,
                   [this](NodeId from, const StripeMail& mail) {
                     if (const auto run = runs_.find(mail.run); run != runs_.end() && run->second.share)
                       run->second.share->on_stripe_mail(from, mail);
                   }),
      taker_(self_, setup.replicas, loop_, links_),
      follower_(self_, loop_, links_,
                {.report = [this](const Visit& visit) { return report(visit); },
                 .on_lease =
                     [this](const RangeLease& lease) {
                       if (runs_.contains(lease.run) && loader_[lease.run].devices)
                         loader_[lease.run].devices->count(lease);
                     },
                 .take_results = [this] { return machine_.take_results(); },
                 .on_counts = std::bind_front(&JobGenerator::on_counts, this)}),
      election_(self_, loop_, links_, machine, loop_.now() + Policy::Ms(setup.lead_after_ms)),
      timer_(loop_.make_timer([this] { tick(); })) {
  links_.listen(Topic::kHost, {.on_mail = [this](NodeId from, ByteView mail) {
                  if (from == self_) on_host_mail(mail);
                }});
  timer_->set(loop_.now() + Policy::kStep);
}

// From its node.

void JobGenerator::on_node_news(const NodeNews& news) {
  heard_node_at_ = loop_.now();
  if (news.load) on_load(*news.load);
  for (const StreamNews& stream : news.streams) {
    const auto run = stream.cursor.tally.size() != 0 ? runs_.find(stream.run) : runs_.end();
    if (run != runs_.end() && run->second.share)
      starts_.on_least_age(stream.run, run->second.share->least_age(stream.index, stream.round));
  }
  taker_.on_news(news);
  follower_.on_news(news);
}

void JobGenerator::on_load(const NodeLoad& load) {
  load_ = load;
  ++loads_;
  for (const auto& [user, cores] : machine_.limit_streams(cores_left())) load_.users[user].cores += cores;
  for (const auto& [user, cores] : machine_.limit_gaps(cores_left())) load_.users[user].cores += cores;
}

std::map<std::string, double> JobGenerator::cores_left() const {
  std::map<std::string, double> left;
  for (const auto& [user, share] : catalog_->users) {
    const double taken = load_.users.contains(user) ? load_.users.at(user).cores : 0;
    if (share.cores != 0)
      left[user] = std::max(share.cores - taken, JobPolicy::kLeastShareOfCores * share.cores);
  }
  return left;
}

void JobGenerator::on_host_mail(ByteView mail) {
  auto message = unpack_own<FromHost>(mail);
  std::visit(Overloaded{[this](HostNews& news) { on_host_news(news); },
                        [this](SavedProgress& saved) { follower_.on_saved(saved.run, saved.news); },
                        [this](ChangeEnd& end) { election_.on_change_end(std::move(end)); }},
             message);
}

void JobGenerator::on_host_news(HostNews& news) {
  std::optional<JobCatalog> catalog = std::exchange(news.catalog, std::nullopt);
  if (const StreamChanges changes = std::exchange(news.streams, {}); catalog)
    catalog->streams = news.is_first ? changes.added : changes.applied_to(catalog_->streams);
  host_ = std::move(news);
  const bool is_current =
      host_.following && loop_.now() < Time(Duration(host_.made_at_ns)) + Policy::kNewsLifetime;
  if (is_current) followed_at_ = loop_.now();
  taker_.set_follows_catalog(host_.following);
  if (catalog) catalog_ = std::make_shared<const JobCatalog>(std::move(*catalog));
  starts_.follow(*catalog_, is_current, machine_.unix_ms());
  if (catalog) follow_runs();
  follower_.follow(catalog_, host_.revision);
}

void JobGenerator::follow_runs() {
  links_.set_members(catalog_->members);
  for (const auto& [user, share] : catalog_->users) machine_.limit_gaps_memory(user, share.model_bytes);
  machine_.keep_ranges_of(catalog_->stream_counts);
  std::map<RunTag, Run> ended = std::exchange(runs_, {});  // The taker has their shares until the step.
  for (const auto& [tag, streams] : catalog_->stream_counts) {
    if (runs_.insert(ended.extract(tag)).inserted) continue;
    runs_[tag].loads_before = loads_;
    if (const JobProgress* const saved = follower_.counts().progress(tag))
      on_counts(tag, ProgressNews::all_of(*saved));
  }
  step();
}

// With the lead.

void JobGenerator::on_counts(RunTag tag, const ProgressNews& news) {
  if (!runs_.contains(tag)) return;
  Run& run = runs_.at(tag);
  news.apply_to(run.counts);
  run.has_new_counts = true;
  starts_.on_least_age(tag, run.counts.led_seconds.value_or(0));
}

GeneratorReport JobGenerator::report(const Visit& visit) {
  // The machine's count includes a range until that ends. The lead would take each fall for a restart.
  cpu_seconds_ = std::max(cpu_seconds_, machine_.cpu_seconds());
  GeneratorReport all{.load = load_,
                      .unread_room = host_.unread_room,
                      .cpu_seconds = cpu_seconds_,
                      .is_slow = taker_.is_slow(),
                      .is_witness = is_witness_,
                      .split_method = kSplitMethod};
  for (const auto& [tag, run] : runs_) {
    RunReport& own = all.runs[tag] = report(tag, run);
    if (own.is_ready && visit.runs.contains(tag) && visit.runs.at(tag).wants_needs)
      own.needs = loader_[tag].needs;
  }
  return all;
}

RunReport JobGenerator::report(RunTag tag, const Run& run) const {
  const RunLoader::Run& loaded = loader_[tag];
  RunReport own{.is_loading = !loaded.missing.empty(), .is_unable = is_unable(tag)};
  if (!loaded.devices || own.is_loading)
    own.failure = std::ranges::count(host_.hopeless, tag) != 0 ? kFilesAreLost : loaded.failure;
  if (!loaded.planned) return own;
  // The node's loop takes in a catalog before it passes on the host's news of that. See
  // `GeneratorReport::load`.
  own.is_ready = loaded.devices && loads_ > run.loads_before;
  std::map<uint32_t, std::string> failures;
  std::set<StreamId> lost;
  if (run.share) {
    own.open_streams = run.share->open_streams();
    std::tie(own.backlog, own.lag_ms) = std::pair(run.pace.backlog, 1e3 * to_seconds(run.pace.lag));
    failures = run.share->failures();
    lost = run.share->lost_streams(follower_.counts().cursors(tag));
    own.lacks_of_room = run.share->lacks_of_room();
  }
  if (failures.empty() && lost.empty() && own.failure.empty()) return own;
  std::set<std::set<NodeId>> told;  // One stream that it can't load stands for all with the same replicas.
  for (const StreamRecord& stream : catalog_->streams) {
    if (stream.job_run != tag) continue;
    if (lost.contains(stream.id)) own.lost_streams.push_back(stream.id);
    if (failures.contains(stream.job_stream)) {
      own.stream_failures[stream.job_stream] = {failures.at(stream.job_stream), stream.replicas};
    } else if (!own.failure.empty() && !loaded.can_run(stream) &&
               told.emplace(stream.replicas.begin(), stream.replicas.end()).second) {
      own.stream_failures[stream.job_stream] = {own.failure, stream.replicas};
    }
  }
  return own;
}

// Steps.

void JobGenerator::tick() {
  const Time now = loop_.now();
  timer_->set(now + Policy::kStep);
  const WantedPieces before = std::exchange(wanted_pieces_, loader_.wanted_pieces());
  if (now >= pulsed_at_ + HostPolicy::kPulseEvery || wanted_pieces_ != before) {
    pulsed_at_ = now;
    links_.send(Topic::kHost, self_,
                ToHost(GeneratorPulse{follower_.holder(), taker_.is_slow(), wanted_pieces_}));
  }
  step();
}

void JobGenerator::step() {
  SG_CHECK(runs_.size() == catalog_->stream_counts.size());
  loader_.step(catalog_);
  for (auto& [tag, run] : runs_) tend(tag, run);
  stripe_post_.follow(catalog_->members, std::ranges::any_of(runs_, [this](const auto& run) {
                        return run.second.share && !loader_[run.first].planned->heads.empty();
                      }));
  for (const auto& [id, job] : catalog_->jobs) {
    // Its end may have to wait long for some stream's replicas.
    if (const JobRun& record = job.current();
        record.is_active() && record.cancelling && runs_.at(record.tag).share)
      runs_.at(record.tag).share->let_go();
  }
  std::vector<RunTag> forgone;
  for (const auto& [tag, run] : runs_) {
    if (!run.share && is_unable(tag)) forgone.push_back(tag);
  }
  taker_.forgo(std::move(forgone));
  taker_.follow(runnable_catalog(), ready_shares());
  if (!is_witness_) election_.step(state(), followed_at_, follower_.holder());
}

bool JobGenerator::is_unable(RunTag run) const {
  return is_witness_ || !host_.can_save_pieces || !loader_[run].failure.empty();
}

bool JobGenerator::may_have_missed_start(RunTag run) const {
  return loop_.now() > followed_at_ + Policy::kNodeSilence && !starts_.start_of(run);
}

void JobGenerator::tend(RunTag tag, Run& run) {
  const Time now = loop_.now();
  if (const RunLoader::Run& loaded = loader_[tag]; !run.share) {
    if (!loaded.devices || loaded.planned->streams.empty() || !loaded.missing.empty()) return;
    // Others wait for a first replica that is loading, but not for one that is ready.
    if (catalog_->stream_counts.at(tag) < loaded.planned->streams.size() &&
        loaded.loaded.size() < loaded.planned->plan.devices.size())
      return;
    run.share = loaded.devices->make_share();
    run.share->send_stripe_mail_by(stripe_post_.sender());
    for (const auto& [index, stream] : follower_.counts().cursors(tag))
      starts_.on_least_age(tag, run.share->least_age(index, stream.round));
  }
  if (std::exchange(run.has_new_counts, false)) run.share->on_progress(run.counts);
  if (const std::optional<Time> start = starts_.start_of(tag)) run.share->start(*start);
  if (now >= run.paced_at + JobPolicy::kCountEvery)
    std::tie(run.pace, run.paced_at) = std::pair(run.share->take_pace(), now);
  tell_join_ends(tag, run);
  if (now > heard_node_at_ + Policy::kNodeSilence || may_have_missed_start(tag)) run.share->let_go();
  if (now >= run.asked_for_counts_at + Policy::kAskForCountsEvery && run.share->lacks_counts(now)) {
    run.asked_for_counts_at = now;
    follower_.ask_for_counts(tag);
  }
}

void JobGenerator::tell_join_ends(RunTag tag, Run& run) {
  if (loop_.now() < run.told_join_ends_at + JobPolicy::kTellJoinEndEvery) return;
  for (const uint32_t head : loader_[tag].planned->heads) {
    if (!follower_.counts().is_done(tag, head)) continue;
    stripe_post_.sender()(std::nullopt, {tag, head, JoinEnd{}});
    run.told_join_ends_at = loop_.now();
  }
}

std::map<RunTag, Share*> JobGenerator::ready_shares() const {
  std::map<RunTag, Share*> ready;
  for (const auto& [id, job] : catalog_->jobs) {
    const JobRun& record = job.current();
    if (!record.is_active() || record.cancelling || !runs_.at(record.tag).share) continue;
    if (record.state == RunState::kRunning && !starts_.start_of(record.tag)) continue;
    if (may_have_missed_start(record.tag)) continue;
    ready[record.tag] = runs_.at(record.tag).share.get();
  }
  return ready;
}

std::shared_ptr<const JobCatalog> JobGenerator::runnable_catalog() {
  std::map<RunTag, std::set<uint32_t>> missing;
  for (const auto& [tag, run] : runs_) {
    if (run.share && !loader_[tag].missing.empty()) missing[tag] = loader_[tag].missing;
  }
  if (runnable_.whole == catalog_ && runnable_.missing == missing) return runnable_.part;
  runnable_ = {catalog_, catalog_, missing};
  if (missing.empty()) return catalog_;
  const auto part = std::make_shared<JobCatalog>(*catalog_);
  std::erase_if(part->streams, [&](const StreamRecord& stream) {
    return missing.contains(stream.job_run) && !loader_[stream.job_run].can_run(stream);
  });
  return runnable_.part = part;
}

GeneratorState JobGenerator::state() const {
  GeneratorState state{.catalog = catalog_,
                       .revision = host_.revision,
                       .majority_at = follower_.majority_at(),
                       .voters = host_.voters};
  for (const auto& [tag, run] : runs_) {
    if (loader_[tag].planned) state.runs[tag] = loader_[tag].planned;
    if (const std::optional<Time> start = starts_.start_of(tag)) state.starts[tag] = *start;
  }
  return state;
}

}  // namespace seamgrid
