#include "control/striped_status.h"

#include <algorithm>

#include "catalog/stripe_sets.h"

namespace seamgrid {
namespace {

/// Adds a whole set to the report of the sets before it.
void add_set(std::span<const StreamStatus> set, bool is_first, StreamReport& total) {
  const SubstreamPlace& place = *set.front().record.place;
  const Striping& striping = place.striping;
  const Round start = striping.start.round;
  std::vector<Round> saved(striping.substreams);
  for (size_t i = 0; i < set.size(); ++i) saved[i] = set[i].report.acknowledged;
  total.acknowledged = striping.joint_end(saved);
  total.closed = place.is_end;
  for (uint64_t StreamReport::*const count : {&StreamReport::delivered, &StreamReport::confirmed}) {
    if (!is_first && total.*count < start) continue;
    total.*count = total.acknowledged;
    for (uint32_t i = 0; i < set.size(); ++i) {
      const Round local = set[i].report.*count;
      total.*count = std::min(total.*count, std::max(striping.begin(striping.stripe_at(i, local)),
                                                     striping.whole_round(i, local)));
    }
  }
}

}  // namespace

void gather_substreams(std::vector<StreamStatus>& streams) {
  std::map<uint64_t, StreamStatus*> heads;
  for (StreamStatus& stream : streams) {
    if (stream.record.substreams != 0) heads[stream.record.token] = &stream;
  }
  const auto has_head = [&](const StreamStatus& stream) {
    return stream.record.place && heads.contains(stream.record.place->head_token);
  };
  for (const StreamStatus& stream : streams) {
    if (has_head(stream)) heads.at(stream.record.place->head_token)->substreams.push_back(stream);
  }
  for (const auto& [token, head] : heads) {
    std::ranges::sort(head->substreams, {}, [](const StreamStatus& each) {
      return std::pair(each.record.place->set, each.record.place->index);
    });
    const std::span<const StreamStatus> all = head->substreams;
    StreamReport& total = head->report;
    for (size_t i = 0; i < all.size(); ++i) {
      const SubstreamPlace& place = *all[i].record.place;
      total.unread_bytes += all[i].report.unread_bytes;
      total.refusals += all[i].report.refusals;
      total.cores += all[i].report.cores;
      total.lag_ms = std::max(total.lag_ms, all[i].report.lag_ms);
      if (const size_t size = size_of_set(place); place.index == 0 && i + size <= all.size())
        add_set(all.subspan(i, size), i == 0, total);
    }
  }
  std::erase_if(streams, has_head);
}

}  // namespace seamgrid
