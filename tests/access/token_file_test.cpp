#include "access/token_file.h"

#include <nlohmann/json.hpp>

#include "show/private_file.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "show/shows.h"
#include "support/scratch.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TokenFiles : public testing::Test {
 protected:
  TokenFiles() { write_missing_bundles(*show); }

  std::map<std::string, Grant> by_name() const {
    std::map<std::string, Grant> grants;
    for (const auto& [hash, grant] : read_tokens(*show).in_force()) grants[grant.name] = grant;
    return grants;
  }
  void save_at_desk(const TokenTable& table) const {
    write_token_copy(desk, root_marks(*show, desk).front(), table);
  }

  Scratch scratch;
  ShowPtr show = parse_show(small_show(), scratch / "show.toml");
  const NodeConfig& desk = show->nodes.at(id_of("london/desk"));
};

TEST_F(TokenFiles, AFileThatIsSetAsideLeavesOnlyItsWithdrawals) {
  issue_tokens(*show, {{"anna", {"world"}}, {"ben", {"world"}}});
  const std::set<std::string> withdrawn = withdraw_token(*show, "ben");
  const auto aside = set_tokens_aside(show->secrets);
  EXPECT_THAT(by_name(), IsEmpty());
  EXPECT_EQ(read_tokens(*show).shared.withdrawn, withdrawn);
  EXPECT_EQ(parse_tokens(read_text_file(aside.value())).in_force().size(), 1);
  EXPECT_EQ(set_tokens_aside(show->secrets), std::nullopt);
}

TEST_F(TokenFiles, TheFirstReleasesFileLoadsAndItsTokensStayLocalThroughEdits) {
  write_private_file(token_file(show->secrets),
                     read_text_file(SOURCE_DIR "/tests/access/fixtures/tokens-1.json"));
  issue_tokens(*show, {{"ben", {"world"}}});
  withdraw_token(*show, "maya");
  const auto grants = by_name();
  EXPECT_EQ(grants.size(), 3);
  EXPECT_TRUE(grants.at("anna").may_cut("world"));
  EXPECT_FALSE(grants.at("anna").may_see("news"));
  EXPECT_TRUE(grants.at("press-room").sees_all());
  EXPECT_FALSE(grants.at("press-room").may_cut("world"));
  const TokenTable shared = read_tokens(*show).shared;
  ASSERT_EQ(shared.grants.size(), 1);
  EXPECT_EQ(shared.grants.begin()->second.name, "ben");
  EXPECT_EQ(shared.withdrawn.size(), 1);
}

TEST_F(TokenFiles, ATokenThatWasAddedAtAnotherDeskCanBeListedAndWithdrawnHere) {
  save_at_desk({{{"hash", {"anna", {"world"}}}}});
  EXPECT_TRUE(by_name().contains("anna"));
  EXPECT_THAT(refusal([&] { issue_tokens(*show, {{"anna"}}); }), HasSubstr("has a token already"));
  EXPECT_THAT(withdraw_token(*show, "anna"), ElementsAre("hash"));
  EXPECT_THAT(by_name(), IsEmpty());
}

TEST_F(TokenFiles, ARestoredFileUndoesNoWithdrawal) {
  const std::string token = issue_tokens(*show, {{"anna", {"world"}}}).front();
  save_at_desk({.withdrawn = {hash_token(token)}});
  EXPECT_THAT(by_name(), IsEmpty());
}

TEST_F(TokenFiles, AStoreFromAnotherSecretGivesOnlyItsWithdrawals) {
  save_at_desk({{{"hash", {"anna", {"*"}}}}, {"gone"}});
  fs::remove_all(show->secrets);
  write_missing_bundles(*show);
  EXPECT_THAT(by_name(), IsEmpty());
  EXPECT_THAT(read_tokens(*show).shared.withdrawn, ElementsAre("gone"));
}

TEST_F(TokenFiles, AStoreKeepsItsTokensWhileItsNodeSleepsThroughTwoReplacements) {
  save_at_desk({{{"hash", {"anna", {"world"}}}}});
  for (const int step : {1, 2, 3, 1, 2, 3}) replace_secrets(*show, step);
  EXPECT_TRUE(read_token_copy(*show, desk).grants.contains("hash"));
}

TEST_F(TokenFiles, DeletingWhatATokenWatchesWithdrawsIt) {
  save_at_desk({{{"hash", {"ben", {"world"}, false, {"news"}}}}});
  write_private_file(
      token_file(show->secrets),
      R"([{"operator": "ben", "productions": ["world"], "supervisor": false, "sha256": "hash"}])");
  EXPECT_THAT(by_name(), IsEmpty());
}

TEST_F(TokenFiles, DeletingATokensEntryWithdrawsIt) {
  const std::string token = issue_tokens(*show, {{"anna", {"world"}}, {"ben", {"world"}}}).front();
  save_at_desk(read_tokens(*show).shared);
  auto entries =
      nlohmann::json::parse(read_text_file(token_file(show->secrets))).get<nlohmann::json::array_t>();
  std::erase_if(entries, [](const nlohmann::json& entry) { return entry.value("operator", "") == "anna"; });
  write_private_file(token_file(show->secrets), nlohmann::json(entries).dump());
  EXPECT_THAT(by_name(), ElementsAre(testing::Key("ben")));
  EXPECT_THAT(read_token_file(show->secrets).shared.withdrawn, ElementsAre(hash_token(token)));
}

TEST_F(TokenFiles, AFileThatIsRestoredOrLostWithdrawsNoToken) {
  issue_tokens(*show, {{"anna", {"world"}}});
  const std::string backup = read_text_file(token_file(show->secrets));
  issue_tokens(*show, {{"ben", {"world"}}});
  save_at_desk(read_tokens(*show).shared);
  write_private_file(token_file(show->secrets), backup);
  EXPECT_EQ(by_name().size(), 2);
  fs::remove(token_file(show->secrets));
  EXPECT_EQ(by_name().size(), 2);
}

TEST_F(TokenFiles, AnOldTokenDoesNotPassForAutomaticCutsOrAPanel) {
  write_private_file(token_file(show->secrets), R"([
      {"operator": "fallback", "productions": ["world"], "supervisor": false, "sha256": "one"},
      {"operator": "panel 10.0.5.20", "productions": ["world"], "supervisor": false, "sha256": "two", "watches": []}])");
  EXPECT_THAT(by_name(),
              ElementsAre(testing::Key("fallback (token)"), testing::Key("panel 10.0.5.20 (token)")));
  EXPECT_THAT(withdraw_token(*show, "fallback"), ElementsAre("one"));
  EXPECT_THAT(withdraw_token(*show, "panel 10.0.5.20 (token)"), ElementsAre("two"));
}

TEST_F(TokenFiles, ACopyThatItsGroupCanReadKeepsItsTokensAndWithdrawals) {
  issue_tokens(*show, {{"anna", {"world"}}});
  const std::string first = read_private_file(token_file(show->secrets));
  withdraw_token(*show, "anna");
  issue_tokens(*show, {{"ben", {"world"}}});
  save_at_desk(read_tokens(*show).shared);
  write_private_file(token_file(show->secrets), first);
  for (const auto& copy : fs::directory_iterator(desk.store))
    fs::permissions(copy, fs::perms::group_read | fs::perms::group_write, fs::perm_options::add);
  EXPECT_THAT(by_name(), ElementsAre(testing::Key("ben")));
}

TEST_F(TokenFiles, ADamagedCopyDoesNotStopAWithdrawal) {
  issue_tokens(*show, {{"anna", {"world"}}});
  write_private_file(desk.store / "tokens-0.json", "[{");
  withdraw_token(*show, "anna");
  EXPECT_THAT(by_name(), IsEmpty());
}

TEST_F(TokenFiles, NoOneDamagedFileOfAStoreLosesAWithdrawal) {
  const TokenTable table{.withdrawn = {"gone"}};
  save_at_desk(table);
  for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(desk.store), {})) {
    save_at_desk(table);
    write_private_file(file, "[{");
    EXPECT_THAT(read_token_copy(*show, desk).withdrawn, ElementsAre("gone")) << file;
  }
}

TEST_F(TokenFiles, AnEngineersTokenThatHasNoEndGetsOneWhichOldCopiesDoNotUndo) {
  const std::string token = issue_tokens(*show, {{"engineer", {"*"}, true}}).front();
  write_private_file(local_token_file(show->secrets), token + "\n");
  TokenTable old = read_tokens(*show).shared;
  save_at_desk(old);
  EXPECT_TRUE(limit_local_token(*show));
  EXPECT_TRUE(by_name().at("engineer").expires);
  old.merge(read_token_file(show->secrets).shared);
  EXPECT_EQ(old, read_tokens(*show).shared);
  EXPECT_FALSE(limit_local_token(*show));
}

TEST_F(TokenFiles, ATableTooLargeToSendIsRefusedAndNothingChanges) {
  const Grant huge{"anna", std::vector<std::string>(100'000, std::string(30, 'x'))};
  EXPECT_THAT(refusal([&] { issue_tokens(*show, {huge}); }), HasSubstr("at most 2 MiB"));
  EXPECT_THAT(by_name(), IsEmpty());
}

}  // namespace
}  // namespace framelock
