// A desk's edits of operators' pages, against the folders of three routers that come and go.
#include "desk/pages.h"

#include <fstream>

#include "access/page_folder.h"
#include "link/rig.h"
#include "support/scratch.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;
using enum DeskPages::Failure;

const Pages kGoals{{"Goals", {Id{1}, Id{2}}}};
const Pages kBenches{{"Benches", {Id{3}}}};
const Pages kBoth{*kGoals.begin(), *kBenches.begin()};

class PagesOfAnOperator : public testing::Test {
 protected:
  PagesOfAnOperator() {
    for (const char* name : {"london/r1", "london/r2", "london/r3"}) {
      rig_.start(name).idle = {id_of("london/desk")};
      desk_.idle.push_back(id_of(name));
      up_.insert(name);
    }
    rig_.world.run_for(2s);
  }

  /// Makes all the edits at once, and gives the outcome of the last.
  std::pair<DeskPages::Failure, Pages> edit(const std::vector<Pages>& edits = {{}}) {
    std::vector<std::pair<DeskPages::Failure, Pages>> outcomes;
    for (const Pages& each : edits)
      pages_.edit(now(), "anna", each,
                  [&](auto failure, const Pages& pages) { outcomes.emplace_back(failure, pages); });
    while (outcomes.size() < edits.size()) {
      pages_.poll(now());
      rig_.world.run_for(10ms);
      for (const char* name : {"london/r1", "london/r2", "london/r3"}) serve(name);
    }
    return outcomes.back();
  }

  Scratch scratch_;
  std::set<std::string> up_;

 private:
  MonoTime now() { return rig_.machine("london/desk").now(); }
  void serve(const std::string& router) {
    for (const Message& message : std::exchange(rig_.node(router).inbox, {})) {
      if (message.topic != Topic::kPages || !up_.contains(router)) continue;
      PageExchange exchange = *decode<PageExchange>(message.body);
      exchange.book = PageFolder(scratch_.path() / router).keep_newer(exchange.operator_name, exchange.book);
      EXPECT_TRUE(pages_.on_message(now(), {id_of(router), Topic::kPages, encode(exchange)}));
    }
  }

  Rig rig_{small_show()};
  BareNode& desk_ = rig_.start("london/desk");
  DeskPages pages_{desk_};
};

TEST_F(PagesOfAnOperator, OutlastTheLossOfEachRoutersDiskInTurn) {
  EXPECT_EQ(edit({kGoals}), std::pair(kNone, kGoals));
  for (const std::string& router : up_) {
    fs::remove_all(scratch_.path() / router);
    EXPECT_EQ(edit(), std::pair(kNone, kGoals));
  }
}

TEST_F(PagesOfAnOperator, AreNotBroughtBackByARouterThatMissedTheirDeletion) {
  edit({kBoth});
  up_ = {"london/r1", "london/r2"};
  EXPECT_EQ(edit({{{"Goals", {}}}}), std::pair(kNone, kBenches));
  up_ = {"london/r2", "london/r3"};
  EXPECT_EQ(edit(), std::pair(kNone, kBenches));
}

TEST_F(PagesOfAnOperator, AreNeitherReadNorChangedOnOneRoutersWord) {
  up_ = {"london/r1"};
  EXPECT_EQ(edit({kGoals}).first, kNoRouters);
  up_.insert("london/r2");
  EXPECT_EQ(edit(), std::pair(kNone, Pages{}));
}

TEST_F(PagesOfAnOperator, TakeEditsThatOverlapAndSixtyReadersAtOnce) {
  std::vector<Pages> edits{kGoals, kBenches};
  edits.resize(62);
  EXPECT_EQ(edit(edits), std::pair(kNone, kBoth));
}

TEST_F(PagesOfAnOperator, AreLimitedInNumber) {
  Pages most;
  while (most.size() < kMaxPages) most[std::to_string(most.size())] = {Id{1}};
  edit({most});
  EXPECT_EQ(edit({kGoals}).first, kTooManyPages);
  EXPECT_EQ(edit(), std::pair(kNone, most));
}

TEST(PageFolder, PassesOverADamagedFileAndKeepsOnlySoManyOperators) {
  const Scratch scratch;
  const PageFolder folder(scratch.path(), 2);
  folder.keep_newer("anna", {5, kGoals});
  const fs::path file = *fs::directory_iterator(scratch.path());
  std::fstream(file).seekp(-1, std::ios::end).put(9);
  EXPECT_EQ(folder.keep_newer("anna", {}), PageBook{});

  folder.keep_newer("anna", {5, kGoals});
  fs::last_write_time(file, fs::last_write_time(file) - 1h);
  for (const char* name : {"ben", "../carla"}) folder.keep_newer(name, {1, kBenches});
  EXPECT_EQ(folder.keep_newer("anna", {}), PageBook{});
  EXPECT_EQ(folder.keep_newer("../carla", {}).pages, kBenches);
}

}  // namespace
}  // namespace framelock
