#include "base/cgroup.h"

#include <fstream>
#include <sstream>

namespace seamgrid {
namespace {

/// The file's `index`-th word. Nothing for "max", for -1 and for a controller that isn't there.
std::optional<uint64_t> number_in(const Path& file, int index = 0) {
  std::ifstream words(file);
  int64_t number = 0;
  for (int i = 0; i <= index; i++) words >> number;
  return words && number > 0 ? std::optional<uint64_t>(number) : std::nullopt;
}

void lower(std::optional<uint64_t>& limit, std::optional<uint64_t> amount, std::optional<uint64_t> unit = 1) {
  if (amount && unit) limit = std::min(limit.value_or(UINT64_MAX), (*amount + *unit - 1) / *unit);
}

}  // namespace

CgroupLimits read_cgroup_limits(std::string_view membership, const Path& mounts) {
  CgroupLimits limits;
  std::istringstream lines{std::string(membership)};
  std::string controllers;  // Empty in version 2.
  for (std::string id, path;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    // A container may see only its own cgroup, at the top, so the folders below may be missing.
    for (Path group = Path(path).relative_path();; group = group.parent_path()) {
      const Path folder = mounts / controllers / group;
      lower(limits.cores, number_in(folder / "cpu.max"), number_in(folder / "cpu.max", 1));
      lower(limits.cores, number_in(folder / "cpu.cfs_quota_us"), number_in(folder / "cpu.cfs_period_us"));
      lower(limits.memory_bytes, number_in(folder / "memory.max"));
      lower(limits.memory_bytes, number_in(folder / "memory.limit_in_bytes"));
      if (group.empty()) break;
    }
  }
  return limits;
}

const CgroupLimits& own_cgroup_limits() {
  static const CgroupLimits limits = [] {
    std::ostringstream membership;
    membership << std::ifstream("/proc/self/cgroup").rdbuf();
    return read_cgroup_limits(membership.str());
  }();
  return limits;
}

}  // namespace seamgrid
