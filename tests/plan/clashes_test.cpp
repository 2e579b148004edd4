#include "plan/findings.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> mistakes(const std::string& text) { return examine(*parse_show(text)).mistakes; }

std::string with_camera(const std::string& rtp) {
  return replaced(small_show(), "cameras = 4",
                  R"(camera = { name = "a", format = "jpeg 640x360", rtp = ")" + rtp + "\" }");
}

TEST(Clashes, ACameraCannotUseAPortOfItsGateway) {
  for (const char* rtp : {"10.1.1.1:7004", "0.0.0.0:7004"})
    EXPECT_THAT(mistakes(with_camera(rtp)), ElementsAre(HasSubstr("is one of the ports of v1")));
  for (const char* rtp : {"10.1.1.1:5004", "10.1.1.2:7004", "239.1.1.1:7004"})
    EXPECT_THAT(mistakes(with_camera(rtp)), IsEmpty());
}

TEST(Clashes, RoutersOfOneMachineCannotShareAStore) {
  const std::string apart =
      replaced(replaced(small_show(), "10.2.1.1:7000\"", "10.2.1.1:7000\"\nstore = \"/s\""),
               "10.2.1.2:7000\"", "10.2.1.2:7000\"\nstore = \"/s\"");
  EXPECT_THAT(mistakes(apart), IsEmpty());
  EXPECT_THAT(mistakes(replaced(apart, "10.2.1.2:7000", "10.2.1.1:8000")),
              ElementsAre(HasSubstr("its own `store`")));
}

TEST(Clashes, TwoOutputsCannotShareAnSdpFile) {
  const std::string shared = replaced(with_camera("239.1.1.1:5004"), "outputs = 3", R"(output = [
      { name = "one", format = "jpeg 640x360", rtp = { to = "239.2.2.1:5004", sdp = "x.sdp" } },
      { name = "two", format = "jpeg 640x360", rtp = { to = "239.2.2.2:5004", sdp = "x.sdp" } }])");
  EXPECT_THAT(mistakes(shared), ElementsAre(HasSubstr("its own `sdp`")));
  EXPECT_THAT(mistakes(replaced(shared, "x.sdp", "y.sdp")), IsEmpty());
}

}  // namespace
}  // namespace framelock
