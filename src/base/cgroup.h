#pragma once

#include <optional>

#include "base/file.h"

namespace seamgrid {

/// What a container or a batch system allows a process: the least limits of its cgroup and those above it.
struct CgroupLimits {
  std::optional<uint64_t> cores;  ///< The CPU quota, rounded up.
  std::optional<uint64_t> memory_bytes;
  bool operator==(const CgroupLimits&) const = default;
};

/// For either version of cgroups. `membership` is the text of /proc/PID/cgroup.
CgroupLimits read_cgroup_limits(std::string_view membership, const Path& mounts = "/sys/fs/cgroup");

/// This process's, as they were at the first call.
const CgroupLimits& own_cgroup_limits();

}  // namespace seamgrid
