#include <gtest/gtest-spi.h>
#include <srt/srt.h>

#include "hand_off/streams.h"
#include "plan/feeds.h"
#include "rtp/sdp.h"
#include "show/change.h"
#include "show/destination_numbers.h"
#include "show/reload.h"
#include "show/shows.h"
#include "show/srt_url.h"
#include "sidecar/jobs.h"
#include "support/scratch.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kKeys = R"(name = "bbc", port = 6100, url = "srt://far.example:9000?streamid=a b;$(c)d")";

std::string show_with(const std::string& keys, const std::string& twin = "") {
  return fmt::format(R"(name = "cup"
      {}format = "jpeg-xs 1280x720 4:2:2 10-bit"
      camera = [{{ name = "cam1", rtp = "239.1.1.1:5004" }}]
      {}
      [[hub]]
      name = "madrid"
      receiver = [{{ address = "10.2.2.1:7000" }}, {}]
      [[production]]
      name = "world"
      deliver = ["madrid"]
      [[production.output]]
      name = "out1"
      format = "jpeg-xs 1280x720 4:2:2 10-bit"
      layers = 2
      sound = {{ format = "L24/48000/2" }}
      hand_off = [{{ {} }}])",
                     venue_text(1, 1), hub_text("london", 1), twin, keys);
}

/// As the hand-off's process reads them, from the file that its receiver writes.
hand_off::Streams streams_of(const Show& show) {
  const Output& output = show.outputs.begin()->second;
  const HandOff& hand_off = output.hand_offs.at(0);
  return hand_off::read_streams(rtp::describe(show, output, *output.delivery_to(hand_off.receiver),
                                              hand_off.sdp, std::vector<rtp::Origin>(3)),
                                hand_off.listen);
}

Address at(std::string_view text) { return Address::parse(text).value(); }

TEST(HandOffInTheShowFile, ItsReceiverSendsItEveryLevelAndRunsIt) {
  const ShowPtr show = parse_show(show_with(kKeys));
  const hand_off::Streams streams = streams_of(*show);
  EXPECT_EQ(streams.layers.at(0).format, show->outputs.begin()->second.format);
  EXPECT_THAT(streams.layers.at(1).legs, ElementsAre(at("127.0.0.1:6102")));
  EXPECT_THAT(streams.sounds.at(0).legs, ElementsAre(at("127.0.0.1:6104")));

  const auto jobs = sidecar::jobs_of(*show, id_of("madrid/receiver"));
  ASSERT_EQ(jobs.size(), 1U);
  EXPECT_EQ(jobs[0].name, "world/out1/bbc");
  EXPECT_EQ(jobs[0].command.back(), "srt://far.example:9000?streamid=a b;$(c)d");
  EXPECT_TRUE(sidecar::jobs_of(*show, id_of("london/receiver")).empty());
}

TEST(HandOffInTheShowFile, BothTwinsSendToTheOneThatRunsIt) {
  const ShowPtr show = parse_show(show_with(kKeys + R"(, receiver = "madrid/receiver2")",
                                            R"({ address = "10.2.2.2:7000", twin_of = "receiver" })"));
  EXPECT_THAT(streams_of(*show).sounds.at(0).legs, ElementsAre(at("10.2.2.2:6104"), at("10.2.2.2:6110")));
  EXPECT_EQ(sidecar::jobs_of(*show, id_of("madrid/receiver2")).size(), 1U);
  EXPECT_TRUE(sidecar::jobs_of(*show, id_of("madrid/receiver")).empty());
}

TEST(HandOffInTheShowFile, KnownBugAtTwinsBehindPublishedPortsItListensOnlyOnTheOutsideAddress) {
  const ShowPtr show =
      parse_show(show_with(kKeys + R"(, receiver = "madrid/receiver2")",
                           R"({ address = "10.2.2.2:7000", bind = "0.0.0.0:7000", twin_of = "receiver" })"));
  const auto legs = streams_of(*show).sounds.at(0).legs;
  ASSERT_EQ(legs.size(), 2U);
  const auto is_inside = [](const Address& leg) { return leg.ip_string() != "10.2.2.2"; };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(std::ranges::any_of(legs, is_inside)), "is_inside");
}

TEST(HandOffInTheShowFile, KnownBugAtTwinsItsOutputCannotGainASoundLevelOnAir) {
  const auto refusal_at = [](const std::string& twin) {
    const std::string level = R"({ format = "L24/48000/2" })";
    const std::string text = replaced(show_with(kKeys, twin), "layers = 2", "layers = 1");
    const ShowPtr next = parse_show(replaced(text, level, fmt::format("[{0}, {0}]", level)));
    return refusal([&] { check_reload(*parse_show(text), *next, nullptr, std::nullopt); });
  };
  ASSERT_EQ(refusal_at(""), "nothing was refused");
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(refusal_at(R"({ address = "10.2.2.2:7000", twin_of = "receiver" })"), refusal_at("")),
      "would move");
}

TEST(HandOffInTheShowFile, MistakesAreNamedAndNoPassphraseIsQuoted) {
  const auto with = [](const std::string& more) { return show_with(kKeys + more); };
  const auto url = [](std::string_view options) { return show_with(replaced(kKeys, "streamid", options)); };
  const auto raw = [](const std::string& text) {
    return replaced(replaced(text, "jpeg-xs 1280", "raw 1280"), "jpeg-xs 1280", "raw 1280");
  };
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {url("passphrase=open-sesame&streamid"), "put the passphrase in a `passphrase_file`"},
           {url("passphrase=sesame&streamid"), "from 10 to 79"},
           {url("pasphrase=open-sesame&streamid"), "no option \"pasphrase\""},
           {url("latency"), "latency must be a whole number"},
           {url("mode"), "caller, listener or rendezvous"},
           {show_with(replaced(kKeys, "srt://", "file:")), "expected srt://HOST:PORT"},
           {show_with(replaced(kKeys, ":9000", "")), "expected srt://HOST:PORT"},
           {show_with(replaced(kKeys, "6100", "6101")), "must be even"},
           {with(", mbps = 8"), "video = \"h264\""},
           {with(", receiver = \"london/receiver\""), "is not delivered to it"},
           {raw(with(", video = \"jpeg-xs\"")), "can go only as h264"},
           {replaced(with(", video = \"h264\""), "L24", "AM824"), "AM824"},
           {with("}, {" + replaced(kKeys, "6100", "6200")), "world/out1/bbc"},
           {with("}, {" + replaced(replaced(kKeys, "6100", "6104"), "bbc", "itv")), "to 127.0.0.1:6104"}}) {
    EXPECT_THAT(refusal([&, &file = text] { parse_show(file); }),
                testing::AllOf(HasSubstr(cause), testing::Not(HasSubstr("sesame"))));
  }
}

TEST(HandOffInTheShowFile, WhatCannotWorkIsStillReadAndCheckNamesIt) {
  const auto mistakes_in = [](const std::string& text) {
    Findings findings;
    examine_feeds(*parse_show(text), findings);
    return findings.mistakes;
  };
  const auto url = [](const std::string& option) {
    return show_with(replaced(kKeys, "streamid", option + "&streamid"));
  };
  for (const std::string option : {"pbkeylen=128", "oheadbw=0", "pkt_size=1500", "ipttl=0", "ffs=8",
                                   "mss=9000", "latency=70000000", "kmpreannounce=9000000"})
    EXPECT_THAT(mistakes_in(url(option)),
                ElementsAre(HasSubstr("world/out1/bbc: its " + option.substr(0, option.find('=')))));
  EXPECT_THAT(mistakes_in(url("pbkeylen=32&oheadbw=-1&pkt_size=1456&maxbw=0")), testing::IsEmpty());
  EXPECT_THAT(mistakes_in(replaced(show_with(kKeys), "\n", "\nvideo.fps = \"15\"\n")),
              ElementsAre(HasSubstr("23 frames a second")));
}

TEST(HandOffInTheShowFile, ItStays51UntilTheDestinationThatSaidSoTakesThatBack) {
  const std::string plant = R"({ to = "239.2.2.2:5004", channel_order = ["51"] })";
  const std::string monitor = R"({ to = "239.2.2.3:5004" })";
  Pins pins;
  const auto is_5_1_with = [&](const std::string& destinations) {
    const std::string text =
        replaced(show_with(kKeys), "48000/2\"", "48000/6\", rtp = [" + destinations + "]");
    pins.destinations = destination_numbers(parse_pinned_show(text, "show.toml", nullptr, pins));
    return streams_of(parse_pinned_show(text, "show.toml", nullptr, pins)).sounds.at(0).is_5_1;
  };
  EXPECT_FALSE(is_5_1_with(monitor));
  EXPECT_TRUE(is_5_1_with(monitor + "," + plant));
  EXPECT_TRUE(is_5_1_with(monitor));
  EXPECT_TRUE(is_5_1_with(""));
  EXPECT_TRUE(is_5_1_with(plant));
  EXPECT_FALSE(is_5_1_with(replaced(plant, "51", "U06")));
}

TEST(HandOffInTheShowFile, ItStays51ThoughAnEarlierReleaseMadeTheVersionInForce) {
  const Scratch scratch;
  const ShowKey key = draw_show_key(scratch / "secrets");
  const auto file_with = [&](const std::string& keys) {
    return scratch.write("show.toml", replaced(show_with(kKeys), "48000/2\"", "48000/6\"" + keys));
  };
  Version old{key.id, 1,
              pack_show(file_with(R"(, rtp = { to = "239.2.2.2:5004", channel_order = ["51"] })"), nullptr)};
  for (DestinationNumber& pin : old.file.pins.destinations.at(id_of("madrid/receiver"))) pin.is_5_1 = false;
  EXPECT_TRUE(streams_of(*prepare_change(old, file_with(""), key, {}).to).sounds.at(0).is_5_1);
}

TEST(SrtUrl, IsReadAsFfmpegReadsIt) {
  const SrtUrl url =
      SrtUrl::parse("srt://[::1]:9000?latency=200000&passphrase=open:se+same&mode=listener&x=1");
  EXPECT_EQ(url.place(), "[::1]:9000");
  EXPECT_EQ(url.mode, SrtUrl::Mode::kListener);
  EXPECT_EQ(url.passphrase, "open:se same");
  EXPECT_EQ(url.numbers.at(SRTO_LATENCY), 200);
  EXPECT_THAT(url.unknown, ElementsAre("x"));
  EXPECT_EQ(SrtUrl::parse("srt://:9000?mode=listener").place(), "0.0.0.0:9000");
}

}  // namespace
}  // namespace framelock
