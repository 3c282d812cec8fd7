#include "sim/generator.testing.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "job/policy.h"

namespace seamgrid::simulator {
namespace {

constexpr uint32_t kUnloggedPoint = 1;
constexpr Duration kShotTime = 5ms;

std::vector<StreamSighting> with_read_cursors(std::vector<StreamSighting> streams) {
  for (StreamSighting& stream : streams) {
    if (stream.cursor.rest.size() != 0) stream.cursor = unpack<JobCursor>(stream.cursor.rest.view());
  }
  return streams;
}

}  // namespace

Generator::Generator(Job& job, Cluster& cluster, Server& server)
    : job_(job),
      cluster_(cluster),
      server_(server),
      network_(cluster.wires.attach(self_, server.process())),
      timer_(server.process().make_timer([this] { step(); })) {
  timer_->set(world_.now() + JobPolicy::kPoll);
}

template <class... Args>
std::function<void(Args...)> Generator::guarded(std::function<void(Args...)> task) {
  return [alive = std::weak_ptr(alive_), task = std::move(task)](Args... args) {
    if (!alive.expired()) task(args...);
  };
}

void Generator::step() {
  timer_->set(world_.now() + JobPolicy::kPoll);
  if (job_.is_over() && !core_) return;
  const Catalog catalog = server_.control().catalog->read([](const IndexedCatalog& copy) { return *copy; });
  if (catalog.jobs.empty()) return;
  const JobRecord& job = catalog.jobs.begin()->second;
  if (!core_) {
    const auto members = catalog.members | std::views::values;
    core_.emplace(server_.process(), *network_, std::vector<Member>(members.begin(), members.end()),
                  wire::Hello{.cluster = cluster_.file.name});
    share_.emplace(job_, cluster_, *core_);
    links_.emplace(server_.process(), *network_, cluster_.file.name, Cluster::member(self_),
                   [this](const NodeNews& news) { taker_->on_news(news); });
    taker_.emplace(self_, server_.process(), *links_);
  }
  take_streams(catalog);

  const Time now = world_.now();
  const bool has_better_lead = best_lead_ < self_ && now < lead_seen_at_ + JobPolicy::kLeadTimeout;
  if (has_better_lead || !server_.control().follows_catalog()) free_since_ = now;
  now > free_since_ + JobPolicy::kLeadTurn* self_ ? lead(catalog, job) : lead_.reset();
}

void Generator::ask(NodeId node, Visit visit, std::function<void(const Reply&)> on_reply) {
  const auto send = [&cluster = cluster_](NodeId from, NodeId to, const Loop::Task& task) {
    cluster.server(from).control_requests++;
    cluster.world.after(cluster.world.between(200us, 3ms), [&cluster, from, to, task] {
      const bool is_connected = cluster.wires.carries(from, to) && cluster.wires.carries(to, from);
      if (is_connected && cluster.server(to).is_up()) cluster.server(to).process().run_input(task);
    });
  };
  send(self_, node,
       [send, &job = job_, &asked = cluster_.server(node), self = self_, visit = std::move(visit),
        on_reply = guarded(std::move(on_reply))] {
         asked.control().survey_jobs([=, &job, node = asked.id()](const JobSurvey& survey) {
           Generator* const generator = job.generator_on(node);
           Reply reply = generator != nullptr ? generator->answer(visit) : Reply();
           reply.streams = with_read_cursors(survey.streams);
           send(node, self, [on_reply, reply] { on_reply(reply); });
         });
       });
}

Generator::Reply Generator::answer(const Visit& visit) {
  if (!visit.lead) return {.has_generator = true};
  saved_.merge(visit.progress);
  if (*visit.lead > best_lead_ && world_.now() < lead_seen_at_ + JobPolicy::kLeadTimeout) return {};
  best_lead_ = *visit.lead;
  lead_seen_at_ = world_.now();
  for (const RangeLease& lease : visit.leases) decode(lease);
  return {
      .has_generator = true, .accepted = true, .progress = saved_, .results = std::exchange(results_, {})};
}

// Streams with a clock.

void Generator::take_streams(const Catalog& catalog) {
  const JobRun& run = catalog.jobs.begin()->second.current();
  JobCatalog part{catalog.revision, catalog.members, catalog.jobs};
  std::map<RunTag, Share*> ready;
  run.is_active() ? void(ready[run.tag] = &*share_) : share_->let_go();
  for (const auto& [id, record] : catalog.streams) {
    if (!run.is_active() || record.job_run == 0 || !record.is_on(self_)) continue;
    server_.store_model(job_.streams()[record.job_stream].checker.shots().model());
    part.streams.push_back(record);
  }
  links_->set_members(catalog.members);
  taker_->follow(std::make_shared<const JobCatalog>(std::move(part)), ready);
}

// The point without a clock.

void Generator::decode(const RangeLease& lease) {
  Tally tally;
  while (tally.shots < lease.shots && tally.errors != lease.max_errors)
    tally.errors += Job::is_error(lease.first + tally.shots++) ? 1 : 0;
  const Duration time = from_seconds(server_.slowness * double(tally.shots) * to_seconds(kShotTime));
  tally.seconds = to_seconds(time);
  decoding_until_ = std::max(decoding_until_, world_.now()) + time;
  server_.process().after(decoding_until_ - world_.now(), guarded<>(std::function([this, lease, tally] {
                            results_.push_back({lease, {tally}});
                          })));
}

// The lead.

void Generator::lead(const Catalog& catalog, const JobRecord& job) {
  if (!lead_) {
    world_.count("generator leads");
    lead_ = std::make_shared<Lead>();
    lead_->dealer.add_run(job_.planned().tag, job_.planned().points);
  }
  if (world_.now() < lead_->next_visit || job_.is_over()) return;
  lead_->next_visit = world_.now() + JobPolicy::kVisitEvery;
  size_t present = 0;
  for (const auto& [node, member] : catalog.members) {
    const bool is_present = world_.now() < lead_->accepted_at[node] + JobPolicy::kLeadTimeout;
    present += is_present ? 1 : 0;
    visit(node, is_present && job.current().state == RunState::kRunning);
  }
  if (2 * present > catalog.members.size() && !lead_->is_changing) advance(catalog, job);
}

void Generator::visit(NodeId node, bool deals) {
  const RunTag tag = job_.planned().tag;
  const RangeCount count = lead_->dealer.points_of(tag).at(kUnloggedPoint)->count();
  Visit visit{self_, {.points = {{}, {count.tally.shots, count.tally.errors, 0, Blob(pack(count))}}}};
  if (deals) visit.leases = lead_->dealer.deal({node, 1, {tag}}, {}, world_.now());
  ask(node, std::move(visit), [this, node, tag, weak = std::weak_ptr(lead_)](const Reply& reply) {
    const std::shared_ptr<Lead> lead = weak.lock();
    if (!lead || !reply.accepted) return;
    lead->accepted_at[node] = world_.now();
    LeasedPoint& point = *lead->dealer.points_of(tag).at(kUnloggedPoint);
    auto saved = unpack<RangeCount>(reply.progress.points.at(kUnloggedPoint).unlogged.view());
    if (cluster_.options.bug == Bug::kAddsASavedCountToItsOwn &&
        saved.tally.shots < point.count().tally.shots)
      saved.tally += point.count().tally;
    point.adopt(saved);
    for (const RangeResult& result : reply.results) lead->dealer.on_result(node, result);
    for (const StreamSighting& stream : reply.streams) lead->counts.add(stream);
  });
}

void Generator::advance(const Catalog& catalog, const JobRecord& job) {
  const PlannedRun& planned = job_.planned();
  const auto step = [&](auto to) { change(JobChange{job.id, std::move(to), {Caller::Role::kNode}}); };
  DeleteStreams existing;
  for (const auto& [id, record] : catalog.streams) {
    if (record.job_run != 0) existing.acknowledged[id] = 0;
  }
  const LeasedPoint& point = *lead_->dealer.points_of(planned.tag).at(kUnloggedPoint);
  const RunState state = job.current().state;
  if (state == RunState::kQueued) {
    step(AdvanceRun{planned.tag, RunState::kOpening});
  } else if (state == RunState::kOpening && existing.acknowledged.size() < planned.streams.size()) {
    CreateRunStreams creation{planned.tag};
    for (uint32_t i = 0; i < planned.streams.size(); i++)
      creation.streams.push_back(planned.wanted_stream(i));
    step(creation);
  } else if (state == RunState::kOpening) {
    step(AdvanceRun{planned.tag, RunState::kRunning, world_.now().time_since_epoch() / 1ms});
  } else if (state != RunState::kRunning) {
    change(existing, [&job = job_] { job.on_streams_deleted(); });
  } else if (lead_->counts.all_streams_done(planned) && point.is_done()) {
    std::vector<Tally> counts = lead_->counts.logged_tallies(planned);
    counts[kUnloggedPoint] = point.count().tally;
    job_.on_result(counts);
    step(AdvanceRun{planned.tag, RunState::kDone});
  }
}

void Generator::change(const CatalogChange& change, const std::function<void()>& then) {
  lead_->is_changing = true;
  server_.control().change({}, change,
                           [then, weak = std::weak_ptr(lead_)](const CatalogResult& result, const Catalog&) {
                             require(result.outcome != CatalogResult::Outcome::kRefused,
                                     "a step of the job was refused: {}", result.reason);
                             if (result.outcome == CatalogResult::Outcome::kDone) then();
                             if (const auto lead = weak.lock()) lead->is_changing = false;
                           });
}

}  // namespace seamgrid::simulator
