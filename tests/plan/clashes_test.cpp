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

std::string with_paths(const std::string& one, const std::string& other) {
  return replaced(small_show(), R"(address = "10.1.1.1:7000")",
                  fmt::format("path = [{{ {} }}, {{ {} }}]", one, other)) +
         "[network]\npaths = 2\n";
}

TEST(Clashes, AWildcardTakesItsPortsAtEveryAddress) {
  for (const char* other : {R"(bind = "10.1.1.1:7001")", R"(bind = "0.0.0.0:7000", interface = "b")"})
    EXPECT_THAT(mistakes(with_paths(R"(bind = "0.0.0.0:7000")", other)), ElementsAre(HasSubstr("clashes")));
  EXPECT_THAT(mistakes(with_paths(R"(bind = "0.0.0.0:7000", interface = "a")",
                                  R"(bind = "0.0.0.0:7000", interface = "b")")),
              IsEmpty());

  const std::string apart =
      replaced(replaced(small_show(), "10.2.1.1:7000\"", "10.2.1.1:7000\"\nmetrics = \"[::]:9100\""),
               "10.2.1.2:7000\"", "10.2.1.2:7000\"\nmetrics = \"0.0.0.0:9100\"");
  EXPECT_THAT(mistakes(apart), IsEmpty());
  EXPECT_THAT(mistakes(replaced(apart, "10.2.1.2:7000", "10.2.1.1:8000")), ElementsAre(HasSubstr("clashes")));
}

TEST(CheckOfNetworks, FindsWhatNoOtherMachineOrNoKernelWouldUnderstand) {
  for (const auto& [keys, words] :
       {std::pair(R"("127.0.0.1:7000")", "is a loopback address"),
        {R"("239.1.1.1:7000")", "multicast"},
        {"\"10.2.1.1:7000\"\ninterface = \"eth0.10@eth0\"", R"("eth0.10" may be)"},
        {"\"10.2.1.1:7000\"\nstore = \"~/x\"", "is not expanded"},
        {"\"10.2.1.1:7000\"\nstore = \"${DATA}/x\"", "is not expanded"}})
    EXPECT_THAT(mistakes(replaced(small_show(), R"("10.2.1.1:7000")", keys)), ElementsAre(HasSubstr(words)));
}

TEST(CheckOfNetworks, WarnsOfPathsThatLeaveByOneCarrier) {
  const auto warnings = [](const std::string& text) { return examine(*parse_show(text)).warnings; };
  const auto warns = testing::Contains(HasSubstr("v1: paths 1 and 2 leave by one carrier"));
  EXPECT_THAT(warnings(with_paths(R"(address = "10.1.1.1:7000")", R"(address = "10.9.1.1:7000")")), warns);
  const std::string first = R"(bind = "0.0.0.0:7000", interface = "a")";
  EXPECT_THAT(warnings(with_paths(first, R"(bind = "0.0.0.0:7100", interface = "a")")), warns);
  EXPECT_THAT(warnings(with_paths(first, R"(bind = "0.0.0.0:7100", interface = "b")")), Not(warns));
  EXPECT_THAT(warnings(small_show()), Not(warns));
}

TEST(Clashes, AnSrtListenerCannotUseAPortOfItsGatewayOrOfACamera) {
  const auto at = [](const std::string& place) {
    return mistakes(
        replaced(with_camera("127.0.0.1:5100"), R"(name = "a",)",
                 R"(name = "a", late_ms = 900, srt.url = "srt://)" + place + R"(?mode=listener",)"));
  };
  for (const char* place : {":7004", ":5100"}) EXPECT_THAT(at(place), ElementsAre(HasSubstr("its srt")));
  EXPECT_THAT(at(":9000"), IsEmpty());
}

}  // namespace
}  // namespace framelock
