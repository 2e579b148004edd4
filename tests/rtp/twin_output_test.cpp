#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "rtp/formats/black.h"
#include "rtp/formats/sdp.h"
#include "rtp/streams.h"
#include "show/shows.h"

namespace framelock::rtp {
namespace {

using testing::HasSubstr;

RC_GTEST_PROP(CountPackets, ForeseesWhatAnOutputSends, (std::uint8_t seed)) {
  const VideoFormat format =
      *rc::gen::element(kXs, kJpeg, kRaw, VideoFormat::parse("raw 1280x18 4:2:2 10-bit"));
  const auto packet_bytes = *rc::gen::element<std::size_t>(528, 1232, 1452, 8952);
  Buffer picture =
      noise_picture(format, seed, 700 + *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, 6000)));
  if (format == kXs && seed % 3 == 1) picture.erase(picture.begin(), picture.begin() + 60);
  if (format == kXs && seed % 3 == 2) {
    Buffer long_box{0, 0, 8, 0, 'f', 'r', 'e', 'e'};
    long_box.resize(0x800);
    picture.insert(picture.begin() + 60, long_box.begin(), long_box.end());
  }
  Grain grain{.bytes = picture.size(), .symbol_bytes = 464};
  for (std::size_t at = 0; at < picture.size(); at += grain.symbol_bytes)
    grain.symbols.push_back(&picture[at]);
  const auto sent = [&](Bytes shown) {
    return Recorder(format, {}, 1, packet_bytes).play(1, {shown}).size();
  };
  RC_ASSERT(count_packets(format, {}, packet_bytes, &grain) == sent(picture));
  Recorder from_symbols(format, {}, 1, packet_bytes);
  from_symbols.output.play_grains({}, 1, false, std::array{std::make_shared<const Grain>(grain)}, {}, {});
  for (MonoTime due; due != kNever;) due = from_symbols.output.poll(due);
  RC_ASSERT(from_symbols.sent == Recorder(format, {}, 1, packet_bytes).play(1, {picture}));
  RC_ASSERT(count_packets(format, {}, packet_bytes, nullptr) == sent(black_picture(format)));
  if (format.encoding != Encoding::kRaw)
    RC_ASSERT(count_packets(format == kXs ? kJpeg : kXs, {}, packet_bytes, &grain) == 0U);
}

std::string twins_text() {
  return "name = \"real\"\n" + hub_text("london", 1) + venue_text(1, 1) + R"(
[[venue.camera]]
name = "main"
rtp = "239.1.1.1:5004"
format = "jpeg 640x360"
[[hub]]
name = "madrid"
receiver = [{ address = "10.2.2.1:7000" }, { address = "10.2.2.2:7000", twin_of = "receiver" }]
[[production]]
name = "world"
deliver = "madrid/receiver2"
[[production.output]]
name = "main"
format = "jpeg 640x360"
rtp = { to = "239.2.0.1:5004", from = "10.8.0.1", twin = { to = "239.3.0.1:5004" } }
)";
}

TEST(TwinSettings, EitherTwinWritesOneSdpWithBothLegs) {
  const ShowPtr show = parse_show(twins_text(), "/shows/show.toml");
  const framelock::Output& output = show->outputs.at(id_of("world/main"));
  ASSERT_EQ(output.deliveries.size(), 2U);
  for (const Delivery& delivery : output.deliveries) {
    EXPECT_EQ(delivery.rtp.at(0).sdp, "/shows/sdp/madrid/receiver/world/main.sdp");
    const Origin own{show->nodes.at(delivery.receiver).paths[kLan].address};
    EXPECT_THAT(
        describe(*show, output, delivery, delivery.rtp[0].sdp, std::array{own}),
        testing::MatchesRegex("v=0\r\no=- [0-9]+ 1 IN IP4 10.2.2.1\r\n.*t=0 0\r\n"
                              "a=group:DUP primary secondary\r\n"
                              "m=video 5004 .*c=IN IP4 239.2.0.1/16\r\n"
                              "a=source-filter: incl IN IP4 239.2.0.1 10.8.0.1\r\n.*a=mid:primary\r\n"
                              "m=video 5004 .*c=IN IP4 239.3.0.1/16\r\na=rtpmap.*a=mid:secondary\r\n"));
  }
}

TEST(TwinSettings, EachTwinHasAKeyThatNoOtherReceiverHas) {
  const ShowPtr show = parse_show(twins_text());
  const auto key = [&](const char* name) { return show->nodes.at(id_of(name)).key(); };
  EXPECT_NE(key("madrid/receiver2"), key("madrid/receiver"));
  EXPECT_NE(key("madrid/receiver"), key("london/receiver"));
}

TEST(TwinSettings, MistakesAreNamed) {
  const std::vector<std::array<std::string, 3>> mistakes{
      {"twin_of = \"receiver\"", "twin_of = \"receiver2\"", "lists before this one"},
      {"twin_of = \"receiver\"", "twin_of = \"nobody\"", "lists before this one"},
      {"\"receiver\" }]", R"("receiver" }, { address = "10.2.2.3:7000", twin_of = "receiver2" }])",
       "is already the twin of madrid/receiver"},
      {", twin_of = \"receiver\"", "", "madrid/receiver2 has no twin"},
      {", twin = { to = \"239.3.0.1:5004\" }", "", "madrid/receiver2 sends a second leg"},
      {"239.3.0.1", "239.2.0.1", "is the first leg's too"},
      {"10.8.0.1", "::1", "of the same kind"},
      {"twin = { to", "twin = { ttl = 3, to", "ttl"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT(refusal([&] { parse_show(replaced(twins_text(), mistake[0], mistake[1])); }),
                testing::AllOf(HasSubstr("show.toml:"), HasSubstr(mistake[2])));
  }
}

}  // namespace
}  // namespace framelock::rtp
