// Random lives of a show, with restores, lost hubs and further shows. Whatever stays in the engineer's files
// keeps its number and its labels, no number comes to mean something else, and a dead token never works
// again.
#include "show/succession.h"

#include <fmt/format.h>

#include <random>

#include "access/grant_in_show.h"
#include "desk/api/panels/labels.h"
#include "show/shows.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using Names = std::set<std::string>;

// They are alike, so that their labels clash.
const std::vector<std::string> kCameras{"madrid/main",    "madrid/mast",    "madrid/goal", "marseille/main",
                                        "marseille/mast", "marseille/goal", "malaga/main", "malaga/mast"};
const std::vector<std::string> kProductions{"gallery1", "gala", "games"};

struct Edition {
  Names cameras{kCameras.front()};
  Names productions;
  bool has_lamps = true;

  std::string text() const {
    std::map<std::string, std::vector<std::string>> venues;
    for (const std::string& name : cameras)
      venues[name.substr(0, name.find('/'))].push_back('"' + name.substr(name.find('/') + 1) + '"');
    std::string text = "name = \"plant\"\n" + venue_text(1, 1);
    for (const auto& [venue, own] : venues) {
      text +=
          fmt::format("[[venue]]\nname = \"{}\"\ncameras = [{}]\naddress = \"10.3.{}.1:7000\"\n{}\n", venue,
                      fmt::join(own, ", "), int{venue[2]}, venue == "malaga" ? "label = \"AG\"" : "");
    }
    text += replaced(hub_text("london", 1), "desk = {",
                     has_lamps ? R"(desk = { tally = { to = "10.2.1.9:8900" },)" : "desk = {");
    text += "[[production]]\nname = \"world\"\noutputs = 1\n";
    for (const std::string& name : productions)
      text += fmt::format("[[production]]\nname = \"{}\"\noutputs = 2\n", name);
    return text;
  }
};

class Life {
 public:
  explicit Life(unsigned seed) : random_(seed) { found(0); }

  void step() {
    switch (const auto draw = random_() % 20) {
      case 0:  // Every router and desk is restored from a backup, and the order is given.
        return run(newest_of(backups_.at(random_() % backups_.size()), in_force_));
      case 1:  // A hub that has an earlier version takes the show back, and the file is applied again.
        in_force_ = taken_back(backups_.at(random_() % backups_.size()), in_force_);
        if (has_all_of_the_edition(in_force_)) return apply();
        in_force_ = backups_.back();
        return;
      case 2:
        return found(random_() | 1);
      case 3:
      case 4:
        edition_.has_lamps = !edition_.has_lamps;
        return apply();
      default:
        if (draw < 8) return issue(pick(kProductions));
        draw < 13 ? toggle_production(pick(kProductions)) : toggle(edition_.cameras, pick(kCameras));
        return apply();
    }
  }

  int dead_tokens_tried = 0;
  int buttons_tried = 0;

 private:
  struct Token {
    Grant grant;
    int team = 0;
  };
  struct Button {
    std::size_t number = 0;
    std::vector<std::string> labels;

    bool operator==(const Button&) const = default;
  };

  const std::string& pick(const std::vector<std::string>& names) {
    return names.at(random_() % names.size());
  }
  static void toggle(Names& names, const std::string& name) {
    if (names.erase(name) == 0) names.insert(name);
  }
  void toggle_production(const std::string& name) {
    if (edition_.productions.contains(name)) ++teams_[name];
    toggle(edition_.productions, name);
  }
  /// A production that the old file has and the new one lacks would end a second time.
  bool has_all_of_the_edition(const Version& version) const {
    return std::ranges::all_of(kProductions, [&](const std::string& name) {
      return version.file.pins.routers.contains(id_of(name)) == edition_.productions.contains(name);
    });
  }

  void found(std::uint64_t token_series) {
    for (const std::string& name : kProductions) ++teams_[name];
    buttons_.clear();
    backups_.clear();
    in_force_ = {.file = {.pins = {.token_series = token_series}}};
    apply();
  }
  void apply() { run({.file = pack_show_text(edition_.text(), &in_force_.file)}); }
  void issue(const std::string& production) {
    Token& token = tokens_.emplace_back(Token{{.productions = {production}}, teams_[production]});
    bind_to_productions(token.grant, in_force_.file.pins);
  }

  void run(Version next) {
    next.number = in_force_.number + 1;
    in_force_ = backups_.emplace_back(decode<Version>(encode(next)).value());
    const ShowPtr show = read_show(in_force_);
    ASSERT_EQ(in_force_.file.text, edition_.text());
    check_tokens(*show);
    const ApiConfig& desk = show->nodes.at(id_of("london/desk")).api;
    check_buttons(*show, "source", desk.cameras, desk.camera_history);
    check_buttons(*show, "destination", desk.outputs, desk.output_history);
  }

  void check_tokens(const Show& show) {
    for (const auto& [grant, team] : tokens_) {
      const std::string& name = grant.productions.front();
      if (!edition_.productions.contains(name)) continue;
      ASSERT_EQ(grant_in(show, grant).may_cut(name), team == teams_[name]) << "a token for " << name;
      dead_tokens_tried += team != teams_[name] ? 1 : 0;
    }
  }

  void check_buttons(const Show& show, const std::string& kind, const std::vector<Id>& things,
                     const NumberHistory& history) {
    std::vector<std::string> all = names(show, things);
    std::ranges::replace(all, show.name_of(Id{}), "");
    const auto short_labels = label_numbers(all, history, show.labels, 4);
    const auto long_labels = label_numbers(all, history, show.labels, 8);
    for (std::size_t number = 0; number < all.size(); ++number) {
      if (all[number].empty()) continue;
      const Button now{number, {short_labels[number], long_labels[number]}};
      const Button& first = buttons_[kind].try_emplace(all[number], now).first->second;
      ASSERT_EQ(now.number, first.number) << all[number];
      ASSERT_EQ(now.labels, first.labels) << all[number];
      for (const auto& [other, button] : buttons_[kind])
        ASSERT_TRUE(other == all[number] || button.number != number)
            << all[number] << " has the number of " << other;
      ++buttons_tried;
    }
  }

  std::mt19937 random_;
  Edition edition_;
  Version in_force_;
  std::vector<Version> backups_;
  std::map<std::string, int> teams_;  ///< By name: which team has the production, or will have the next.
  std::vector<Token> tokens_;
  std::map<std::string, std::map<std::string, Button>> buttons_;
};

/// With --gtest_shuffle or --gtest_random_seed, it plays other lives.
TEST(Succession, NoButtonMovesAndNoDeadTokenReturns) {
  constexpr int kLives = 50;
  const bool is_fresh = GTEST_FLAG_GET(shuffle) || GTEST_FLAG_GET(random_seed) != 0;
  const int first = is_fresh ? kLives * testing::UnitTest::GetInstance()->random_seed() : 0;
  int dead_tokens = 0;
  int buttons = 0;
  for (int seed = first; seed < first + kLives; ++seed) {
    Life life(seed);
    for (int step = 0; step < 60; ++step) {
      life.step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    dead_tokens += life.dead_tokens_tried;
    buttons += life.buttons_tried;
  }
  EXPECT_GT(dead_tokens, 500);
  EXPECT_GT(buttons, 5000);
}

TEST(Succession, WhatTakesAnothersNumberChoosesItsLabelLast) {
  EXPECT_THAT(label_numbers({"marseille/main", "madrid/main"}, {.reused = {0}}, {}, 4),
              testing::ElementsAre("MRma", "MAma"));
}

TEST(Succession, ATokenOutlastsACopyThatAnEarlierReleaseSaved) {
  const Grant whole{
      .name = "anna", .productions = {"gala"}, .endings = {{"gala", 2}}, .may_be_undated = true, .series = 7};
  const Grant stripped{.name = "anna", .productions = {"gala"}};
  for (const auto& [one, other] : {std::pair{whole, stripped}, {stripped, whole}}) {
    TokenTable table{{{"hash", one}}};
    table.merge({{{"hash", other}}});
    EXPECT_EQ(table, (TokenTable{{{"hash", whole}}}));
  }
}

}  // namespace
}  // namespace framelock
