#include <gmock/gmock.h>

#include <fstream>

#include "io/machine_watch.h"
#include "support/scratch.h"

namespace framelock {
namespace {

class CpuQuotas : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) const {
    std::filesystem::create_directories((root_ / name).parent_path());
    std::ofstream(root_ / name) << text;
  }
  std::optional<CpuQuota> read() const { return read_cpu_quota(root_ / ""); }

 private:
  Scratch root_;
};

TEST_F(CpuQuotas, AreTheLeastOfAGroupAndThoseAboveIt) {
  write("proc/self/cgroup", "0::/pod/node\n");
  write("sys/fs/cgroup/pod/node/cpu.max", "max 100000\n");
  EXPECT_FALSE(read());
  write("sys/fs/cgroup/pod/node/cpu.max", "400000 100000\n");
  write("sys/fs/cgroup/pod/cpu.max", "150000 100000\n");
  write("sys/fs/cgroup/pod/cpu.stat", "usage_usec 9\nnr_throttled 2\nthrottled_usec 70000\n");
  EXPECT_EQ(read().value().cores, 1.5);
  EXPECT_EQ(read().value().throttled, 70ms);
}

TEST_F(CpuQuotas, AreFoundAtTheTopOfAContainerUnderVersionOne) {
  write("proc/self/cgroup", "5:cpuset:/docker/1f\n4:cpu,cpuacct:/docker/1f\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_FALSE(read());
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000\n");
  write("sys/fs/cgroup/cpu/cpu.stat", "nr_periods 9\nthrottled_time 3000000\n");
  EXPECT_EQ(read().value().cores, 0.5);
  EXPECT_EQ(read().value().throttled, 3ms);
}

TEST(ThrottleWatch, RaisesAnAlarmOnlyWhileThrottlingIsRecent) {
  ThrottleWatch watch;
  const auto alarms_in = [&](int looks, Duration throttled) {
    Status status;
    while (looks-- > 0) watch.report("v1", CpuQuota{2, throttled}, status);
    return status.alarms.size();
  };
  EXPECT_EQ(alarms_in(5, 1s), 0) << "that was before it started";
  EXPECT_EQ(alarms_in(30, 2s), 10);
}

}  // namespace
}  // namespace framelock
