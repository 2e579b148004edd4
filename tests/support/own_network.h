#pragma once

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <functional>

namespace framelock {

/// Runs `ip` commands, one on each line.
inline void ip(const std::string& commands) {
  const std::string line = "echo '" + commands + "' | PATH=$PATH:/usr/sbin ip -batch -";
  EXPECT_EQ(std::system(line.c_str()), 0) << commands;  // NOLINT(concurrency-mt-unsafe)
}

/// Runs `test` in a process that has two networks of its own: `wan`, at 10.1.0.1 and fd01::1 with the default
/// routes, and `plant`, at 10.2.0.1 and fd02::1. Nothing else is on either.
inline void in_own_network(const std::function<void()>& test) {
  constexpr int kNoNamespace = 77;
  const pid_t child = fork();
  if (child == 0) {
    const std::string user = std::to_string(getuid());
    if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) _exit(kNoNamespace);
    std::ofstream("/proc/self/uid_map") << "0 " + user + " 1";
    ip(R"(link set lo up
          link add wan up type veth peer name wan-end
          link add plant up type veth peer name plant-end
          link set wan-end up
          link set plant-end up
          address add 10.1.0.1/24 dev wan
          address add 10.2.0.1/24 dev plant
          address add fd01::1/64 dev wan nodad
          address add fd02::1/64 dev plant nodad
          route add default dev wan
          route add ::/0 dev wan)");
    EXPECT_NO_THROW(test());
    _exit(testing::Test::HasFailure() ? 1 : 0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  if (WEXITSTATUS(status) == kNoNamespace) GTEST_SKIP() << "This machine does not let users make namespaces.";
  EXPECT_EQ(status, 0);
}

}  // namespace framelock
