#include <fmt/core.h>
#include <gmock/gmock.h>

#include <regex>
#include <set>
#include <sstream>

#include "show/setting.h"
#include "support/scratch.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

struct ManualPage {
  std::set<std::string> anchors;
  std::vector<std::string> links;  // The relative ones.
};

// As GitHub makes it.
std::string anchor_of(const std::string& heading) {
  std::string anchor;
  for (const unsigned char letter : heading) {
    if (letter == ' ') anchor += '-';
    if (std::isalnum(letter) != 0 || letter == '-' || letter == '_')
      anchor += static_cast<char>(std::tolower(letter));
  }
  return anchor;
}

ManualPage parse_page(const std::string& text) {
  static const std::regex fence(R"(^\s*```)");
  static const std::regex heading(R"(^#+ (.*))");
  static const std::regex code("`[^`]*`");
  static const std::regex link(R"(\]\((?!\w+:)([^)\s]+))");
  ManualPage page;
  std::istringstream lines(text);
  bool fenced = false;
  for (std::string line; std::getline(lines, line);) {
    if (std::regex_search(line, fence)) fenced = !fenced;
    if (fenced) continue;
    if (std::smatch title; std::regex_search(line, title, heading)) page.anchors.insert(anchor_of(title[1]));
    const std::string prose = std::regex_replace(line, code, "");
    page.links.insert(page.links.end(), std::sregex_token_iterator(prose.begin(), prose.end(), link, 1), {});
  }
  return page;
}

bool leads_somewhere(const fs::path& from, const std::string& link) {
  const auto hash = link.find('#');
  const fs::path target = hash == 0 ? from : from.parent_path() / link.substr(0, hash);
  if (!fs::exists(target)) return false;
  return hash == std::string::npos ||
         parse_page(read_text_file(target)).anchors.contains(link.substr(hash + 1));
}

std::vector<fs::path> pages_in(const fs::path& folder) {
  std::vector<fs::path> pages;
  for (const auto& entry : fs::directory_iterator(folder)) {
    if (entry.path().extension() == ".md") pages.push_back(entry.path());
  }
  return pages;
}

void expect_no_dead_link(const fs::path& top) {
  for (const fs::path& folder : {top, top / "docs", top / "docs/internals", top / "journal"}) {
    for (const auto& page : pages_in(folder)) {
      for (const auto& link : parse_page(read_text_file(page)).links) {
        EXPECT_TRUE(leads_somewhere(page, link)) << page << " links to " << link;
      }
    }
  }
}

TEST(Manual, APageIsReadWithoutItsCodeOrOutsideLinks) {
  const ManualPage page = parse_page(
      "## `[network]` and the desk's `slack_ms`\n"
      "[a](a.md#b), ![c](c.png), [d](https://example.com) and `e[0](f)`\n"
      "```\n# a comment\n[g](g.md)\n```\n");
  EXPECT_THAT(page.anchors, testing::ElementsAre("network-and-the-desks-slack_ms"));
  EXPECT_THAT(page.links, testing::ElementsAre("a.md#b", "c.png"));
}

TEST(Manual, AMissingFileOrHeadingIsADeadLink) {
  const fs::path from = SOURCE_DIR "/README.md";
  EXPECT_TRUE(leads_somewhere(from, "docs/glossary.md#glossary"));
  EXPECT_FALSE(leads_somewhere(from, "docs/glossary.md#no-such-heading"));
  EXPECT_FALSE(leads_somewhere(from, "docs/no-such-page.md"));
  EXPECT_FALSE(leads_somewhere(from, "#no-such-heading"));
}

TEST(Manual, NoLinkIsDead) { expect_no_dead_link(SOURCE_DIR); }

TEST(Manual, NoLinkIsDeadOnceItIsInstalled) {
  const Scratch prefix;
  const fs::path build = fs::path(FRAMELOCK_PROGRAM).parent_path();
  const std::string install = fmt::format("cmake --install '{}' --component manual --prefix '{}' >/dev/null",
                                          build.string(), prefix.path().string());
  ASSERT_EQ(std::system(install.c_str()), 0);
  expect_no_dead_link(prefix / "share/doc/framelock");
}

TEST(Manual, TheReadmeListsEveryPage) {
  const std::string readme = read_text_file(SOURCE_DIR "/README.md");
  const auto listed = parse_page(readme.substr(readme.find("\n## Manual\n"))).links;
  for (const std::string folder : {"docs/", "docs/internals/"}) {
    for (const auto& page : pages_in(SOURCE_DIR "/" + folder)) {
      EXPECT_THAT(listed, testing::Contains(folder + page.filename().string()));
    }
  }
}

}  // namespace
}  // namespace framelock
