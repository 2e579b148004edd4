#include "show/secrets.h"

#include "show/private_file.h"
#include "show/shows.h"
#include "support/scratch.h"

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
  EXPECT_EQ(bundle("v1").secret, bundle("london/r1").for_circle(id_of("v1"))->secret);
  EXPECT_NE(bundle("v1").secret, bundle("v2").secret);
  EXPECT_NE(bundle("v1").secret, bundle("london/r1").secret);
  EXPECT_NE(bundle("london/receiver").secret, bundle("london/r1").secret);
}

TEST_F(Secrets, ANodeThatIsAddedLaterJoinsTheSameShow) {
  const Bundle hubs = bundle("london/r1");
  add_venue();
  EXPECT_THAT(refusal([&] { bundle("v3"); }), HasSubstr("framelock secrets"));
  EXPECT_THAT(write_missing_bundles(*show), ElementsAre(file("v3")));
  EXPECT_EQ(bundle("v3").secret, hubs.for_circle(id_of("v3"))->secret);
}

TEST_F(Secrets, AVenuesMachineCannotMakeMore) {
  fs::remove_all(show->secrets / "london");
  EXPECT_THAT(refusal([&] { write_missing_bundles(*show); }),
              HasSubstr("derive from a router's or a desk's"));
  EXPECT_FALSE(fs::exists(show->secrets / "london"));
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
  write_private_file(file("v1"), replaced(good, "version = 1", "version = 2"));
  EXPECT_THAT(cause(), HasSubstr("reads version 1"));
}

}  // namespace
}  // namespace framelock
