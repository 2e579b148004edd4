#include "show/changes/change.h"
#include "show/changes/redeal.h"
#include "show/shows.h"
#include "support/scratch.h"

namespace framelock {
namespace {

TEST(DrainedTwin, IsNotLeftAloneByAFileThatIsNotForced) {
  const Scratch scratch;
  const ShowKey key = draw_show_key(scratch / "secrets");
  const auto file_with = [&](const std::vector<int>& gateways) {
    std::string text = small_show() + "[[venue]]\nname = \"v3\"\ncameras = 1\n";
    for (const int number : gateways)
      text += fmt::format("[[venue.gateway]]\nname = \"g{0}\"\naddress = \"10.1.3.{0}:7000\"\n", number);
    return scratch.write("show.toml", text);
  };
  const Version first{key.id, 1, pack_show(file_with({1, 2}), nullptr)};
  const Version drained{key.id, 2,
                        prepare_redeal(first, scratch / "show.toml", key, {.drain = {id_of("v3/g1")}}).file};

  EXPECT_THAT(refusal([&] { prepare_change(drained, file_with({1}), key, {}); }),
              testing::HasSubstr("v3/g1 is drained"));
  EXPECT_NO_THROW(prepare_change(drained, file_with({1}), key, {.force = true}));
  EXPECT_NO_THROW(prepare_change(drained, file_with({2}), key, {}));
}

TEST(DrainedCarrier, MustLeaveTwoInAsManyHubs) {
  const Scratch scratch;
  const ShowKey key = draw_show_key(scratch / "secrets");
  const auto drain = [&](const std::string& carriers, const std::string& router) {
    const auto file = scratch.write(
        "show.toml", small_show() + "carriers = [" + carriers + "]\n" + hub_text("paris", 2, 5));
    return refusal([&] {
      prepare_redeal({key.id, 1, pack_show(file, nullptr)}, file, key, {.drain = {id_of(router)}});
    });
  };
  const std::string advice = "add another router of paris to its `carriers`";
  EXPECT_THAT(drain(R"("london/r1", "london/r2", "paris/r4")", "paris/r4"), testing::HasSubstr(advice));
  EXPECT_THAT(drain(R"("paris/r4", "paris/r5")", "paris/r4"), testing::HasSubstr(advice));
  EXPECT_EQ(drain(R"("london/r1", "paris/r4", "paris/r5")", "paris/r4"), "nothing was refused");
}

}  // namespace
}  // namespace framelock
