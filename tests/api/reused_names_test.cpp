// A token is for a production, and not for whichever has its name.
#include "access/grant_in_show.h"
#include "desk/api/authorizer.h"
#include "show/shows.h"
#include "show/version.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ReusedNames : public testing::Test {
 protected:
  void apply(bool has_gallery) {
    file = pack_show_text(
        small_show() + (has_gallery ? "[[production]]\nname = \"gallery\"\noutputs = 1" : ""), &file);
    follow();
  }
  /// Its hash is its operator's name.
  void issue(Grant grant) {
    bind_to_productions(grant, file.pins);
    grants[grant.name] = grant;
    follow();
  }
  void follow() { desk.follow({std::make_shared<Grants>(grants)}, read_show({.file = file}), 0); }
  std::vector<std::string> who_sees_the_gallery() const {
    std::vector<std::string> operators;
    for (const auto& [hash, grant] : desk.grants()) {
      if (grant.may_see("gallery")) operators.push_back(hash);
    }
    return operators;
  }

  ShowFile file = pack_show_text(small_show());
  Grants grants;
  Authorizer desk{false};
};

TEST_F(ReusedNames, EachTeamHasOnlyItsOwnProduction) {
  issue({"ahead", {"gallery"}});
  apply(true);
  issue({"early", {"gallery"}});
  issue({.name = "viewer", .watches = {"gallery"}});
  issue({"engineer", {kEveryProduction}});
  apply(false);
  // They may still read its log.
  EXPECT_THAT(who_sees_the_gallery(), ElementsAre("ahead", "early", "engineer", "viewer"));
  issue({"between", {"gallery"}});
  apply(true);
  issue({"late", {"gallery"}});
  EXPECT_THAT(who_sees_the_gallery(), ElementsAre("between", "engineer", "late"));
  apply(false);
  EXPECT_THAT(who_sees_the_gallery(), ElementsAre("between", "engineer", "late"));
  apply(true);
  EXPECT_THAT(who_sees_the_gallery(), ElementsAre("engineer"));
  EXPECT_THAT(std::string(desk.lapse_of("early")), HasSubstr("earlier production"));
  EXPECT_THROW(desk.admit(MonoTime(), "early", 1), ApiError);
}

TEST_F(ReusedNames, ATokenOfAProductionThatEndedUncountedIsNotForTheNext) {
  grants["before"] = {"before", {"gallery"}};
  apply(false);
  EXPECT_THAT(who_sees_the_gallery(), ElementsAre("before"));
  issue({"after", {"gallery"}});
  apply(true);
  EXPECT_THAT(who_sees_the_gallery(), ElementsAre("after"));
}

TEST_F(ReusedNames, ATokenKeepsItsOtherProductions) {
  apply(true);
  issue({"both", {"gallery", "world"}});
  apply(false);
  apply(true);
  const Grant& left = desk.admit(MonoTime(), "both", 1);
  EXPECT_THAT(left.productions, ElementsAre("world"));
  EXPECT_TRUE(has_lost_name(left, "gallery"));
}

}  // namespace
}  // namespace framelock
