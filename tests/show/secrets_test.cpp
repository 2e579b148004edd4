#include "show/secrets.h"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>
#include <unistd.h>

#include "setup/founding.h"
#include "show/private_file.h"
#include "show/setting.h"
#include "show/shows.h"
#include "support/scratch.h"
#include "wire/keyring.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class Secrets : public testing::Test {
 protected:
  Secrets() { write_missing_bundles(*show); }

  fs::path file(std::string_view node) const { return bundle_file(*show, show->nodes.at(id_of(node))); }
  Bundle bundle(std::string_view node) const { return load_bundle(*show, show->nodes.at(id_of(node))); }
  void add_venue() { show = parse_show(small_show() + venue_text(3, 1), scratch / "show.toml"); }
  /// Every bundle of an earlier version is written again, to name the show. These got a secret that the old
  /// one did not give.
  std::vector<std::string> bring_up_to_date() const {
    std::map<std::string, Bundle> before;
    for (const auto& [id, node] : show->nodes) before[node.name] = read_bundle(file(node.name)).bundle;
    write_missing_bundles(*show);
    std::vector<std::string> renewed;
    for (const auto& [id, node] : show->nodes) {
      EXPECT_EQ(load_identity(*show, node), read_show_key(show->secrets).value().identity());
      if (bundle(node.name).derive(node.key()) != before.at(node.name).derive(node.key()))
        renewed.push_back(node.name);
    }
    return renewed;
  }

  Scratch scratch;
  ShowPtr show = parse_show(small_show(), scratch / "show.toml");
};

TEST_F(Secrets, OnlyTheOwnerCanReadThem) {
  EXPECT_EQ(fs::status(show->secrets).permissions(), fs::perms::owner_all);
  for (const auto& entry : fs::recursive_directory_iterator(show->secrets)) {
    EXPECT_EQ(entry.status().permissions(),
              entry.is_directory() ? fs::perms::owner_all : fs::perms::owner_read | fs::perms::owner_write);
  }
}

TEST_F(Secrets, AVenueHoldsItsOwnSecretAndNoOther) {
  EXPECT_EQ(bundle("v1").secret, bundle("london/r1").derive(edge_key(id_of("v1")))->secret);
  EXPECT_NE(bundle("v1").secret, bundle("v2").secret);
  EXPECT_NE(bundle("v1").secret, bundle("london/r1").secret);
  EXPECT_NE(bundle("london/receiver").secret, bundle("london/r1").secret);
}

bool hears(const SessionCipher& listener, const SessionCipher& sender) {
  Buffer packet(3 + kTagBytes);
  sender.encrypt(1, {}, Buffer{1, 2, 3}, packet.data());
  Buffer plain(3);
  return listener.decrypt(1, {}, packet, plain.data()) && plain == Buffer{1, 2, 3};
}

TEST_F(Secrets, AreReplacedWhileNodesOneStepApartHearEachOtherAndThenTheOldOneOpensNothing) {
  const auto cipher_of = [](const Keyring& keyring) {
    return keyring.cipher(edge_key(id_of("v1")), {}, {}, 7).value();
  };
  const SessionCipher thief = cipher_of(bundle("v1"));
  std::map<std::string, Keyring> nodes{{"v1", bundle("v1")}, {"london/r1", bundle("london/r1")}};
  const SessionCipher venue = cipher_of(nodes.at("v1"));
  const SessionCipher router = cipher_of(nodes.at("london/r1"));
  for (const int step : {1, 1, 2, 2, 3, 3}) {
    replace_secrets(*show, step);
    for (auto& [name, keyring] : nodes) {
      keyring.replace(load_next_bundle(*show, show->nodes.at(id_of(name)), keyring.bundle()));
      EXPECT_TRUE(hears(venue, router) && hears(router, venue)) << name << " at step " << step;
    }
    EXPECT_EQ(hears(router, thief), step < 3);
    EXPECT_EQ(hears(thief, router), step < 2);
  }
}

TEST_F(Secrets, SoIsTheKeyBetweenADeskAndAGateway) {
  const auto cipher_of = [](const Keyring& keyring) {
    return keyring.cipher(key_between(edge_key(id_of("v1")), edge_key(id_of("london/desk"))), {}, {}, 7)
        .value();
  };
  const SessionCipher thief = cipher_of(bundle("london/desk"));
  std::map<std::string, Keyring> nodes{{"v1", bundle("v1")}, {"london/desk", bundle("london/desk")}};
  const SessionCipher venue = cipher_of(nodes.at("v1"));
  const SessionCipher desk = cipher_of(nodes.at("london/desk"));
  for (const int step : {1, 2, 3}) {
    replace_secrets(*show, step);
    for (auto& [name, keyring] : nodes) {
      keyring.replace(load_next_bundle(*show, show->nodes.at(id_of(name)), keyring.bundle()));
      EXPECT_TRUE(hears(venue, desk) && hears(desk, venue)) << name << " at step " << step;
    }
    EXPECT_EQ(hears(venue, thief), step < 3);
  }
}

TEST_F(Secrets, AStepOutOfTurnIsRefusedAndOneThatWasCutShortIsFinished) {
  const auto refused = [](const char* cause) { return testing::ThrowsMessage<InputError>(HasSubstr(cause)); };
  const Bundle first = bundle("v1");
  EXPECT_THAT([&] { replace_secrets(*show, 2); }, refused("step 1 comes next"));
  const std::string before = read_private_file(file("london/r1"));
  replace_secrets(*show, 1);
  const auto next = bundle("london/r1").spare;
  write_private_file(file("london/r1"), before);
  EXPECT_THAT([&] { replace_secrets(*show, 2); }, refused("step 1 comes next"));
  replace_secrets(*show, 1);
  EXPECT_EQ(bundle("london/r1").spare, next);
  EXPECT_THAT([&] { replace_secrets(*show, 3); }, refused("step 2 comes next"));
  replace_secrets(*show, 2);
  add_venue();
  write_missing_bundles(*show);
  EXPECT_TRUE(bundle("v3").spare);
  replace_secrets(*show, 3);
  EXPECT_THAT([&] { load_next_bundle(*show, show->nodes.at(id_of("v1")), first); },
              refused("no secret in common"));
}

TEST_F(Secrets, AReloadNeverGoesBackToTheOldOne) {
  std::vector<std::string> texts{read_private_file(file("v1"))};
  std::vector<Bundle> bundles{bundle("v1")};
  for (const int step : {1, 2, 3}) {
    replace_secrets(*show, step);
    texts.push_back(read_private_file(file("v1")));
    bundles.push_back(bundle("v1"));
  }
  for (const auto& [in_use, stale] : {std::pair(2, 0), {2, 1}, {3, 0}, {3, 1}, {3, 2}}) {
    write_private_file(file("v1"), texts[stale]);
    EXPECT_THROW(load_next_bundle(*show, show->nodes.at(id_of("v1")), bundles[in_use]), InputError)
        << "from step " << in_use << " to " << stale;
  }
}

TEST_F(Secrets, AFolderThatCannotBeReadIsARefusalAndNoCrash) {
  const Bundle in_use = bundle("v1");
  std::filesystem::remove_all(show->secrets);
  std::filesystem::create_symlink(show->secrets, show->secrets);  // Permissions would not stop root.
  for (const char* name : {"v1", "london/r1"}) {
    EXPECT_THROW(load_next_bundle(*show, show->nodes.at(id_of(name)), in_use), InputError) << name;
    EXPECT_THROW(bundle(name), InputError) << name;
  }
}

TEST_F(Secrets, EachReceiverHasItsOwn) {
  show = parse_show(three_hub_show(), scratch / "show.toml");
  write_missing_bundles(*show);
  EXPECT_NE(bundle("london/receiver").secret, bundle("madrid/receiver").secret);
  write_private_file(file("madrid/receiver"), read_private_file(file("london/receiver")));
  EXPECT_THAT(refusal([&] { bundle("madrid/receiver"); }), HasSubstr("was not made for madrid/receiver"));
}

/// The folder is as release 1.0.0 wrote it for this show.
class OldSecrets : public Secrets {
 protected:
  OldSecrets() {
    fs::remove_all(show->secrets);
    const fs::path fixture = SOURCE_DIR "/tests/show/fixtures/bundles-1";
    for (const auto& [id, node] : show->nodes)
      write_private_file(file(node.name), read_text_file(fixture / (node.name + ".bundle")));
  }
};

TEST_F(OldSecrets, OnlyAReceiversIsReplacedAndUntilThenEachSaysWhatToDo) {
  for (const char* name : {"london/receiver", "london/desk", "v1"})
    EXPECT_THAT(refusal([&] { bundle(name); }),
                testing::AllOf(HasSubstr("out of date"), HasSubstr("run `framelock secrets SHOW`")));
  EXPECT_THAT(bring_up_to_date(), ElementsAre("london/receiver"));
  for (const auto& [id, node] : show->nodes)
    EXPECT_EQ(bundle(node.name).secret, bundle("london/r1").derive(node.key())->secret) << node.name;
  EXPECT_THAT(write_missing_bundles(*show), testing::IsEmpty());
}

TEST_F(OldSecrets, TheOldReceiversSecretIsNoNodesKey) {
  const auto hex = [](const Bundle& of) { return fmt::format("{:02x}", fmt::join(of.secret, "")); };
  const std::string old = read_private_file(file("london/receiver"));
  ASSERT_THAT(old, HasSubstr(hex(*bundle("london/r1").derive(kRetiredKey))));
  write_missing_bundles(*show);
  for (const auto& [id, node] : show->nodes)
    EXPECT_THAT(old, testing::Not(HasSubstr(hex(bundle(node.name)))));
}

TEST_F(OldSecrets, AReceiversMachineCannotReplaceItsOwnAndLosesNothing) {
  const std::string old = read_private_file(file("london/receiver"));
  fs::remove_all(show->secrets);
  write_private_file(file("london/receiver"), old);
  EXPECT_THAT(refusal([&] { write_missing_bundles(*show); }), HasSubstr("a router's, and there is none"));
  EXPECT_EQ(read_private_file(file("london/receiver")), old);
}

TEST_F(Secrets, ANodeThatIsAddedLaterJoinsTheSameShow) {
  const Bundle hubs = bundle("london/r1");
  add_venue();
  EXPECT_THAT(refusal([&] { bundle("v3"); }), HasSubstr("framelock secrets"));
  EXPECT_THAT(write_missing_bundles(*show), ElementsAre(file("v3")));
  EXPECT_EQ(bundle("v3").secret, hubs.derive(edge_key(id_of("v3")))->secret);
}

TEST_F(Secrets, ARenamedVenueKeepsTheBundleThatItHas) {
  const Bundle before = bundle("v1");
  write_private_file(file("v2"), "damaged");
  show = parse_show(replaced(small_show(), "name = \"v1\"", "name = \"lyon\"\nid = \"v1\""),
                    scratch / "show.toml");
  EXPECT_EQ(bundle("v1").secret, before.secret);
  show = parse_show(replaced(small_show(), "name = \"v1\"", "name = \"lyon\""), scratch / "show.toml");
  EXPECT_THAT(refusal([&] { bundle("lyon"); }), HasSubstr("is missing"));
}

TEST_F(Secrets, ARenamedVenuesReceiverKeepsItsBundleToo) {
  const auto show_with = [&](const std::string& name) {
    const std::string venue = name + "\nreceiver = { address = \"10.1.1.2:7000\" }";
    return parse_show(replaced(small_show(), "name = \"v1\"", venue), scratch / "show.toml");
  };
  show = show_with("name = \"v1\"");
  write_missing_bundles(*show);
  const Bundle before = bundle("v1/receiver");
  show = show_with("name = \"lyon\"\nid = \"v1\"");
  EXPECT_EQ(bundle("v1/receiver"), before);
}

TEST_F(Secrets, AVenuesMachineCannotMakeMore) {
  fs::remove_all(show->secrets / "london");
  EXPECT_THAT(refusal([&] { write_missing_bundles(*show); }),
              HasSubstr("derive from a router's, and there is none"));
  EXPECT_FALSE(fs::exists(show->secrets / "london"));
}

TEST_F(Secrets, KnownBugAFolderWithTheKeyAndNoBundlesDrawsASecondRoot) {
  finish_founding(show->secrets);
  const Bundle root = bundle("london/r1");
  for (const auto& [id, node] : show->nodes) fs::remove(file(node.name));
  refusal([&] { write_missing_bundles(*show); });
  const bool has_another_root = fs::exists(file("london/r1")) && bundle("london/r1") != root;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_another_root), "has_another_root");
}

TEST_F(Secrets, RefusesABundleThatIsExposedMisplacedDamagedOrNewer) {
  const auto cause = [&] { return refusal([&] { bundle("v1"); }); };
  const std::string good = read_private_file(file("v1"));
  fs::permissions(file("v1"), fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(cause(), HasSubstr("is open to other users"));
  write_private_file(file("v1"), read_private_file(file("v2")));
  EXPECT_THAT(cause(), HasSubstr("was not made for v1"));
  write_private_file(file("v1"), replaced(good, "secret = \"", "secret = \"00"));
  EXPECT_THAT(cause(), HasSubstr("must be 64 hexadecimal digits"));
  write_private_file(file("v1"), replaced(good, "version = 5", "version = 6"));
  EXPECT_THAT(cause(), HasSubstr("reads up to version 5"));
}

/// The secrets are replaced while a node is away, and its bundle of before is put back when it returns.
class ReturningNode : public Secrets, public testing::WithParamInterface<std::tuple<std::string, int>> {
 protected:
  ReturningNode() {
    const auto [name, steps_taken] = GetParam();
    std::string kept;
    for (const int step : {1, 2, 3}) {
      if (step == steps_taken + 1) kept = read_private_file(file(name));
      replace_secrets(*show, step);
    }
    in_use = bundle("london/r1").secret;
    write_private_file(file(name), kept);
  }
  void expect_all_on_the_secret_in_use() const {
    for (const auto& [id, node] : show->nodes)
      EXPECT_EQ(bundle(node.name).secret, (Bundle{kRootKey, in_use}.derive(node.key())->secret)) << node.name;
  }

  Secret in_use{};
};

TEST_P(ReturningNode, NeverBringsTheRetiredSecretBack) {
  replace_secrets(*show, 1);
  expect_all_on_the_secret_in_use();
}

TEST_P(ReturningNode, IsNamedAndGetsANewBundleAsDoesANewNode) {
  EXPECT_THAT(find_retired_bundles(*show), ElementsAre(file(std::get<0>(GetParam()))));
  add_venue();
  EXPECT_EQ(write_missing_bundles(*show).size(), 2);
  expect_all_on_the_secret_in_use();
  EXPECT_THAT(find_retired_bundles(*show), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Each, ReturningNode,
                         testing::Combine(testing::Values("v1", "london/r1", "london/r2", "london/r3",
                                                          "london/desk", "london/receiver"),
                                          testing::Values(0, 1)));

TEST_F(Secrets, OneBundleInUseOutweighsAnyNumberThatItHasReplaced) {
  std::map<fs::path, std::string> retired;
  for (const auto& [id, node] : show->nodes) retired[file(node.name)] = read_private_file(file(node.name));
  for (const int step : {1, 2, 3}) replace_secrets(*show, step);
  const Bundle in_use = bundle("london/r1");
  retired.erase(file("london/r1"));
  for (const auto& [path, text] : retired) write_private_file(path, text);
  EXPECT_EQ(write_missing_bundles(*show).size(), retired.size());
  EXPECT_EQ(bundle("london/r1"), in_use);
  EXPECT_EQ(bundle("london/r2"), in_use);
}

TEST_F(Secrets, AGatewaysBundleInUseIsNotOverwrittenFromThoseThatItHasReplaced) {
  std::map<fs::path, std::string> retired;
  for (const auto& [id, node] : show->nodes) retired[file(node.name)] = read_private_file(file(node.name));
  for (const int step : {1, 2, 3}) replace_secrets(*show, step);
  const Bundle in_use = bundle("v1");
  retired.erase(file("v1"));
  for (const auto& [path, text] : retired) write_private_file(path, text);
  EXPECT_THAT(find_retired_bundles(*show), testing::IsEmpty());
  EXPECT_THAT(write_missing_bundles(*show), testing::IsEmpty());
  EXPECT_EQ(bundle("v1"), in_use);
}

TEST_F(Secrets, ThoseOfAnEarlierVersionCannotOutvoteAnother) {
  const Bundle in_use = bundle("london/r1");
  const fs::path fixture = SOURCE_DIR "/tests/show/fixtures/bundles-2-at-step-2";
  for (const auto& [id, node] : show->nodes) {
    if (node.name != "london/r1")
      write_private_file(file(node.name), read_text_file(fixture / (node.name + ".bundle")));
  }
  EXPECT_THAT(find_retired_bundles(*show), testing::IsEmpty());
  EXPECT_THAT(bring_up_to_date(), testing::IsEmpty());
  EXPECT_EQ(bundle("london/r1"), in_use);
}

TEST_F(Secrets, ThoseOfAnotherShowInAFolderBelowAreNeitherTakenNorDeleted) {
  const fs::path fixture = SOURCE_DIR "/tests/show/fixtures/bundles-2-at-step-2";
  for (const auto& [id, node] : show->nodes)
    write_private_file(file(node.name), read_text_file(fixture / (node.name + ".bundle")));
  Show rehearsal = *show;
  rehearsal.secrets /= "rehearsal";
  write_missing_bundles(rehearsal);
  EXPECT_EQ(find_bundle(*show, show->nodes.at(id_of("v1"))), file("v1"));
  replace_secrets(*show, 3);
  EXPECT_TRUE(fs::exists(rehearsal.secrets / "london/r1.bundle"));
}

TEST_F(Secrets, AHubsFolderMayBeALink) {
  fs::rename(show->secrets / "london", scratch / "elsewhere");
  fs::create_directory_symlink(scratch / "elsewhere", show->secrets / "london");
  add_venue();
  EXPECT_EQ(write_missing_bundles(*show).size(), 1);
}

TEST_F(Secrets, TwoSecretsWithAsManyNodesEachAreRefusedAndNothingIsWritten) {
  const std::string retired = read_private_file(file("london/r1"));
  fs::remove_all(show->secrets);
  write_missing_bundles(*show);
  const std::string in_use = read_private_file(file("london/r2"));
  fs::remove_all(show->secrets);
  write_private_file(file("london/r1"), retired);
  write_private_file(file("london/r2"), in_use);
  EXPECT_THAT(refusal([&] { replace_secrets(*show, 1); }), HasSubstr("different secrets"));
  EXPECT_THAT(refusal([&] { write_missing_bundles(*show); }), HasSubstr("different secrets"));
  EXPECT_EQ(read_private_file(file("london/r2")), in_use);
}

TEST_F(Secrets, AGatewayWithABundleUnderEachOfItsNamesTakesTheNewest) {
  const std::string retired = read_private_file(file("v1"));
  for (const int step : {1, 2, 3}) replace_secrets(*show, step);
  const Bundle newest = bundle("v1");
  fs::rename(file("v1"), show->secrets / "arena.bundle");
  write_private_file(file("v1"), retired);
  EXPECT_EQ(bundle("v1"), newest);
}

TEST_F(Secrets, WrittenByRootStillBelongToTheNodesUser) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can give a file away";
  constexpr uid_t kUser = 4321;
  ASSERT_EQ(chown(show->secrets.c_str(), kUser, 0), 0);
  for (const auto& entry : fs::recursive_directory_iterator(show->secrets))
    ASSERT_EQ(chown(entry.path().c_str(), kUser, 0), 0);
  show = parse_show(three_hub_show(), scratch / "show.toml");
  replace_secrets(*show, 1);
  for (const auto& entry : fs::recursive_directory_iterator(show->secrets)) {
    struct stat facts {};
    ASSERT_EQ(stat(entry.path().c_str(), &facts), 0);
    EXPECT_EQ(facts.st_uid, kUser) << entry.path();
  }
}

TEST_F(Secrets, ThoseOfVersionTwoFinishTheReplacementThatTheyWereIn) {
  fs::remove_all(show->secrets);
  const fs::path fixture = SOURCE_DIR "/tests/show/fixtures/bundles-2-at-step-2";
  for (const auto& [id, node] : show->nodes)
    write_private_file(file(node.name), read_text_file(fixture / (node.name + ".bundle")));
  const Bundle before = read_bundle(file("v1")).bundle;
  EXPECT_THAT(bring_up_to_date(), testing::IsEmpty());
  replace_secrets(*show, 3);
  EXPECT_EQ(bundle("v1").derive(before.key), (Bundle{before.key, before.secret}));
  EXPECT_EQ(root_marks(*show, show->nodes.at(id_of("london/r1"))).size(), 2);
}

}  // namespace
}  // namespace framelock
