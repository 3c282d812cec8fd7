#include "job/job_catalog.h"

#include <algorithm>

namespace seamgrid {

StreamChanges StreamChanges::between(const std::vector<StreamRecord>& before,
                                     const std::vector<StreamRecord>& after) {
  StreamChanges changes;
  auto old = before.begin();
  for (const StreamRecord& stream : after) {
    for (; old != before.end() && old->id <= stream.id && *old != stream; ++old)
      changes.dropped.push_back(old->id);
    old != before.end() && old->id == stream.id ? void(++old) : changes.added.push_back(stream);
  }
  for (; old != before.end(); ++old) changes.dropped.push_back(old->id);
  return changes;
}

std::vector<StreamRecord> StreamChanges::applied_to(const std::vector<StreamRecord>& before) const {
  std::vector<StreamRecord> after;
  after.reserve(before.size() + added.size());
  std::ranges::copy_if(before, std::back_inserter(after), [&](const StreamRecord& stream) {
    return !std::ranges::binary_search(dropped, stream.id);
  });
  const auto first_added = after.insert(after.end(), added.begin(), added.end());
  std::ranges::inplace_merge(after, first_added, {}, &StreamRecord::id);
  return after;
}

}  // namespace seamgrid
