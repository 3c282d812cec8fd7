#include "base/cgroup.h"

#include <gtest/gtest.h>

namespace seamgrid {
namespace {

class Cgroup : public testing::Test {
 protected:
  void write(const Path& name, std::string_view text) {
    std::filesystem::create_directories((mounts_.path() / name).parent_path());
    replace_file(mounts_.path() / name, bytes_of(text));
  }
  CgroupLimits limits_of(std::string_view membership) {
    return read_cgroup_limits(membership, mounts_.path());
  }

 private:
  const TemporaryDirectory mounts_;
};

TEST_F(Cgroup, AStepHasTheLeastLimitsOfItselfAndItsJob) {
  write("slurm/job/memory.max", "4096\n");
  write("slurm/job/cpu.max", "800000 100000\n");
  write("slurm/job/step/memory.max", "max\n");
  write("slurm/job/step/cpu.max", "250000 100000\n");
  write("other/cpu.max", "max 100000\n");
  EXPECT_EQ(limits_of("0::/slurm/job/step\n"), (CgroupLimits{3, 4096}));
  EXPECT_EQ(limits_of("0::/slurm/job\n"), (CgroupLimits{8, 4096}));
  EXPECT_EQ(limits_of("0::/other\n"), CgroupLimits{});
  EXPECT_EQ(limits_of(""), CgroupLimits{});
}

TEST_F(Cgroup, AContainerOfVersion1SeesItsOwnAtTheTop) {
  write("cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  write("cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  write("memory/memory.limit_in_bytes", "8192\n");
  const std::string_view membership = "5:memory:/docker/a:b\n4:cpu,cpuacct:/docker/a:b\n1:name=systemd:/\n";
  EXPECT_EQ(limits_of(membership), (CgroupLimits{1, 8192}));
  write("cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(limits_of(membership), (CgroupLimits{std::nullopt, 8192}));
}

}  // namespace
}  // namespace seamgrid
