#include "node/renumbering.h"

#include "base/log.h"

namespace seamgrid {

void make_way_for(const StreamRecord& stream, roundlog::Service& log) {
  constexpr StreamId kPastAllRevisions = StreamId{1} << 63;
  if (!log.placement_version(stream.id)) return;
  const roundlog::Token token = log.placement(stream.id).token;
  const StreamId aside = kPastAllRevisions | token;
  // No recovery could name one without a label, so the log gives that up.
  if (token == 0 || token == stream.token || log.label(stream.id).size() == 0 || log.placement_version(aside))
    return;
  log_warning("the journal's stream {} is another history's, and waits for `seamgrid recover`", stream.id);
  log.renumber(stream.id, aside);
}

void take_catalogs_ids(const Catalog& catalog, roundlog::Service& log) {
  std::map<roundlog::Token, const StreamRecord*> by_token;
  for (const auto& [id, stream] : catalog.streams) {
    make_way_for(stream, log);
    by_token[stream.token] = &stream;
  }
  for (const StreamId id : log.streams()) {
    const auto listed = by_token.find(log.placement(id).token);
    if (listed != by_token.end() && !log.placement_version(listed->second->id))
      log.renumber(id, listed->second->id);
  }
}

}  // namespace seamgrid
