#include "job/lead/known_counts.h"

#include "job/lead/policy.h"

namespace seamgrid {

void KnownCounts::note(Run& run, const Change& change) {
  run.changes.erase(std::exchange(run.numbers[change.item], ++last_number_));
  run.changes.emplace_hint(run.changes.end(), last_number_, change);
  SG_CHECK(run.changes.size() == run.numbers.size());
}

void KnownCounts::on_news(const NodeNews& news) {
  for (const StreamNews& stream : news.streams) {
    Run& run = runs_[stream.run];
    run.revision = news.revision;
    const auto [place, is_first] = run.streams.try_emplace(stream.index);
    StreamSighting& kept = place->second;
    if (stream.id < kept.id) continue;  // It has been replaced.
    const bool is_new = is_first || stream.id != kept.id;
    if (is_new) kept = {};
    const JobCursor cursor{stream.cursor.done,
                           stream.cursor.tally.size() != 0 ? stream.cursor.tally : kept.cursor.tally};
    if (!is_new && stream.round == kept.round && cursor.fields() == std::as_const(kept.cursor).fields())
      continue;
    kept = {stream.run, stream.index, stream.id, stream.round, 0, cursor};
    note(run, {{false, stream.index}});
  }
}

void KnownCounts::on_progress(RunTag tag, const ProgressNews& news, uint64_t lead) {
  Run& run = runs_[tag];
  for (const uint32_t point : news.apply_to(run.progress)) note(run, {{true, point}, lead});
}

void KnownCounts::follow(const JobCatalog& catalog, uint64_t revision) {
  std::erase_if(runs_, [&](const auto& run) {
    return !catalog.is_active(run.first) && run.second.revision <= revision;
  });
}

const JobProgress* KnownCounts::progress(RunTag run) const {
  return runs_.contains(run) ? &runs_.at(run).progress : nullptr;
}

const std::map<uint32_t, StreamSighting>& KnownCounts::cursors(RunTag run) const {
  static const std::map<uint32_t, StreamSighting> none;
  return runs_.contains(run) ? runs_.at(run).streams : none;
}

bool KnownCounts::is_done(RunTag run, uint32_t stream) const {
  return runs_.contains(run) && runs_.at(run).streams.contains(stream) &&
         runs_.at(run).streams.at(stream).cursor.done;
}

void KnownCounts::add_changes(const std::map<RunTag, uint64_t>& heard, VisitReply& reply) const {
  // The oldest changes come first, so that one busy run holds up no other.
  std::multimap<uint64_t, RunTag> in_turn;
  for (const auto& [run, number] : heard) in_turn.emplace(number, run);
  size_t bytes = LeadPolicy::kMostMailBytes;
  for (const auto& [number, run] : in_turn) reply.runs[run] = changes(run, number, reply.lead, bytes);
  reply.has_more = bytes == 0;
}

VisitReply::Run KnownCounts::changes(RunTag tag, uint64_t heard, uint64_t lead, size_t& bytes) const {
  constexpr size_t kStreamBytes = 40;  // Without its tally.
  VisitReply::Run found{.until = heard};
  if (!runs_.contains(tag)) return found;
  const Run& run = runs_.at(tag);
  found.progress = ProgressNews::of(run.progress);
  for (auto at = run.changes.upper_bound(heard); at != run.changes.end() && bytes != 0; ++at) {
    found.until = at->first;
    const auto& [item, told_by] = at->second;
    if (told_by == lead) continue;
    const size_t size =
        item.is_point
            ? found.progress.add(run.progress, item.index)
            : kStreamBytes + found.streams.emplace_back(run.streams.at(item.index)).cursor.tally.size();
    bytes -= std::min(bytes, size);
  }
  return found;
}

}  // namespace seamgrid
