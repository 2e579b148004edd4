#include "io/queued_log.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <array>

#include "io/descriptor.h"

namespace framelock {
namespace {

TEST(QueuedLog, KeepsTheFirstLinesForAReaderThatStallsAndCountsTheRest) {
  const auto usual = spdlog::default_logger();
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const Descriptor reader(ends[0]);
  const Descriptor writer(ends[1]);
  const QueuedLog log("node", writer.get());
  constexpr std::size_t kLineBytes = 1000;
  constexpr std::size_t kLines = 2 * QueuedLog::kMostBytes / kLineBytes;
  for (std::size_t line = 0; line < kLines; ++line) spdlog::error("{}", std::string(kLineBytes, 'x'));

  std::string text;
  const auto read_up_to = [&](std::string_view end) {
    std::array<char, 1 << 16> some{};
    while (!text.ends_with(end))
      text.append(some.data(), checked(read(reader.get(), some.data(), some.size()), "the pipe"));
  };
  read_up_to("since the log took none\n");
  const std::size_t kept = std::ranges::count(text, '\n') - 1;
  EXPECT_GT(text.size(), QueuedLog::kMostBytes);
  EXPECT_THAT(text.substr(text.size() - kLineBytes),
              testing::HasSubstr(fmt::format("[node] [warning] {} lines were dropped", kLines - kept)));
  spdlog::error("it goes on");
  read_up_to("[node] [error] it goes on\n");
  spdlog::set_default_logger(usual);
}

}  // namespace
}  // namespace framelock
