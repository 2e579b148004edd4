#include "as_run/volume_list.h"

#include <gtest/gtest.h>

namespace framelock {
namespace {

std::vector<VolumeId> ids_of(const VolumeList& list, const std::string& production) {
  std::vector<VolumeId> ids;
  for (const Volume* volume : list.of(production)) ids.push_back(volume->head.id);
  return ids;
}

TEST(VolumeList, FindsAProductionsVolumesAsTheyAreLearntSavedAndForgotten) {
  const ShowTime now(1000 * 24h);
  const VolumeId oldest{1};
  const VolumeId old{2};
  const VolumeId live{3};
  const VolumeId other{4};
  const auto volume = [&](VolumeId id, VolumeId previous, const std::string& production, Duration age) {
    return Volume{.head = {.id = id, .previous = previous, .root = oldest, .until = now - age},
                  .production = production};
  };
  VolatileRecords records;
  VolumeList list(records);
  list.learn(Volume{.head = {.id = live}});  // Its production is not yet known.
  list.learn(volume(oldest, {}, "home", 100 * 24h));
  list.learn(volume(old, oldest, "home", 90 * 24h));
  list.learn(volume(live, old, "home", 1h));
  list.learn(volume(other, {}, "away", 90 * 24h));
  EXPECT_EQ(ids_of(list, "home"), (std::vector{oldest, old, live}));
  EXPECT_TRUE(list.of("").empty());

  list.save();
  EXPECT_EQ(ids_of(VolumeList(records), "away"), std::vector{other});

  Show show;
  show.as_run_life = std::chrono::days(30);
  list.forget_old(show, now, {});
  EXPECT_EQ(ids_of(list, "home"), (std::vector{old, live}));
  EXPECT_TRUE(list.of("away").empty());
}

}  // namespace
}  // namespace framelock
