#include <gtest/gtest.h>

#include <regex>
#include <set>

#include "show/setting.h"

namespace framelock {
namespace {

void collect(const std::filesystem::path& file, const std::regex& form, std::set<std::string>& kinds) {
  const std::string text = read_text_file(file);
  kinds.insert(std::sregex_token_iterator(text.begin(), text.end(), form, 1), std::sregex_token_iterator());
}

TEST(AlarmsPage, SaysWhatToDoAtEachAlarmAndHasNoOther) {
  const std::regex raising(R"re(alarm\(\s*"(\w+)")re");
  const std::regex choosing(R"re(alarm\([^";]*"\w+"\s*:\s*"(\w+)")re");
  // A camera's input names its alarms before they are raised.
  const std::regex naming(R"re((?:alarms\.emplace_back\(|return |[?:] )"(rtp_\w+)")re");
  std::set<std::string> raised;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SOURCE_DIR "/src")) {
    if (!entry.is_regular_file()) continue;
    collect(entry, raising, raised);
    collect(entry, choosing, raised);
    collect(entry, naming, raised);
  }
  std::set<std::string> listed;
  collect(SOURCE_DIR "/docs/alarms.md", std::regex(R"(\n\| `(\w+)` \|)"), listed);

  ASSERT_TRUE(raised.contains("path_down"));
  for (const auto& kind : raised) EXPECT_TRUE(listed.contains(kind)) << "docs/alarms.md lacks " << kind;
  for (const auto& kind : listed) EXPECT_TRUE(raised.contains(kind)) << "nothing raises " << kind;
}

}  // namespace
}  // namespace framelock
