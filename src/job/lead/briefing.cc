#include "job/lead/briefing.h"

#include "job/lead/policy.h"

namespace seamgrid {

void Briefing::Run::untell() {
  counting = 0;
  taken.reset();
  told.clear();
}

ProgressNews Briefing::tell(const LedRun& led, Run& run, size_t& bytes) {
  const JobProgress& progress = led.counts().progress;
  ProgressNews news = ProgressNews::of(progress);
  // Those that it was told longest ago come first, in case they can't all go before the next count.
  std::vector<std::pair<uint64_t, uint32_t>> changed;
  run.told.resize(progress.points.size());
  for (uint32_t point = 0; point < run.told.size(); ++point) {
    const uint64_t told = run.told[point];
    SG_CHECK(told <= led.countings());
    if (told < led.changed_at(point)) changed.emplace_back(told, point);
  }
  std::ranges::sort(changed);
  for (const auto& [told, point] : changed) {
    if (bytes == 0) return news;
    bytes -= std::min(bytes, news.add(progress, point));
    run.told[point] = led.countings();
  }
  run.counting = led.countings();
  return news;
}

void Briefing::write(const LedRuns& runs, Visit& visit) {
  visit.follower = follower_;
  std::vector<std::pair<uint64_t, RunTag>> behind;
  for (const auto& [tag, led] : runs) {
    Run& run = runs_[tag];
    visit.runs[tag].heard = run.heard;
    if (run.is_known && run.counting < led.countings()) behind.emplace_back(run.turn, tag);
  }
  // In turn, so that one that is never told whole holds up no other.
  std::ranges::sort(behind);
  size_t bytes = LeadPolicy::kMostMailBytes;
  for (const auto& [turn, tag] : behind) {
    if (bytes == 0) break;
    runs_.at(tag).turn = ++turns_;
    visit.runs.at(tag).progress = tell(runs.at(tag), runs_.at(tag), bytes);
  }
  SG_CHECK(runs_.size() == runs.size());
  has_more_ = bytes == 0;
}

void Briefing::on_reply(const VisitReply& reply) {
  if (std::exchange(follower_, reply.follower) != reply.follower) on_lost();
  for (auto& [tag, run] : runs_) {
    const auto answered = reply.runs.find(tag);
    if (answered == reply.runs.end()) {
      run = {};
      continue;
    }
    run.is_known = true;
    run.heard = answered->second.until;
    run.taken = run.counting;
  }
}

void Briefing::on_lost() {
  for (auto& [tag, run] : runs_) run.untell();
}

}  // namespace seamgrid
