#include "job/streams/run_starts.h"

#include "job/policy.h"

namespace seamgrid {

namespace {

using Topic = GeneratorLinks::Topic;

/// An answer may have waited through a pause, and would then make the run seem younger.
constexpr Duration kLongestInTransit = JobPolicy::kClockSlack / 2;

}  // namespace

RunStarts::RunStarts(NodeId self, Loop& loop, GeneratorLinks& links)
    : self_(self), loop_(loop), links_(links) {
  links.listen(Topic::kClocks, {.on_mail = std::bind_front(&RunStarts::on_mail, this)});
}

void RunStarts::follow(const JobCatalog& catalog, bool is_current, int64_t unix_ms) {
  const Time now = loop_.now();
  clocks_.follow(catalog, is_current, unix_ms, now);
  const std::optional<Duration> every = clocks_.ask_every();
  if (!every || now < asked_at_ + *every) return;
  asked_at_ = now;
  const std::map<NodeId, Member>& members = catalog.members;
  auto next = members.upper_bound(self_);
  for (size_t asked = 1; asked < std::min(members.size(), JobPolicy::kMostClocksAsked); ++asked, ++next) {
    if (next == members.end()) next = members.begin();
    links_.send(Topic::kClocks, next->first, Mail{now.time_since_epoch().count()});
  }
}

void RunStarts::on_least_age(RunTag run, double seconds) {
  if (seconds > 0) clocks_.on_least_age(run, seconds, loop_.now());
}

void RunStarts::on_mail(NodeId from, ByteView bytes) {
  const Time now = loop_.now();
  const auto mail = unpack<Mail>(bytes);
  if (!mail.ages) {
    links_.send(Topic::kClocks, from, Mail{mail.asked_at_ns, clocks_.ages(now)});
  } else if (now < Time(Duration(mail.asked_at_ns)) + kLongestInTransit) {
    clocks_.on_answer(from, *mail.ages, now);
  }
}

}  // namespace seamgrid
