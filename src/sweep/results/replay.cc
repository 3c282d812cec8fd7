#include "sweep/results/replay.h"

#include "catalog/record.h"
#include "sweep/results/drafts.h"

namespace seamgrid {

Path Replay::path_in(const Path& results, const std::string& strong_id, uint32_t run) {
  return results / "replays" / fmt::format("{:.16}-run{}", strong_id, run);
}

Replay Replay::read(const Path& path) try {
  return std::filesystem::exists(path) ? read_record<Replay>(text_of(read_file(path))) : Replay();
} catch (const Error& error) {
  throw Error("can't read {}: {}. Fetch the job into another directory", path.string(), error.what());
}

void Replay::write(const Path& path) const {
  make_directories(path.parent_path());
  replace_result(path, write_record(*this, ClusterVersion::k4));
}

ShotSource Replay::source(const NoiseKey& key) const {
  if (!has_rule(kRuleVersion, rule) || shot_length == kEndless) throw Error("a replay is malformed");
  return {std::make_shared<const SimulatedDevice>(SimulatedDevice::checked(device.view(), {shot_length})),
          rule, shot_length, key};
}

}  // namespace seamgrid
