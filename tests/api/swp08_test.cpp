#include "desk/api/panels/swp08.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <rapidcheck/gtest.h>

#include "tally/sender.h"
#include "tally/tsl.h"

namespace framelock::swp08 {
namespace {

RC_GTEST_PROP(Swp08, MessagesSurviveJunkAndAnySplit, ()) {
  const auto awkward = rc::gen::element<std::uint8_t>(0x10, 0x02, 0x03, 0x06, 0x15, 0xff);
  const Buffer data = *rc::gen::container<Buffer>(awkward);
  Buffer stream{0x55, 0x10, 0x06, 0x10};
  std::ranges::copy(framed(data), std::back_inserter(stream));
  const auto split = *rc::gen::inRange<std::size_t>(0, stream.size());
  Deframer deframer;
  RC_ASSERT(deframer.feed(Bytes(stream).first(split)).empty());
  RC_ASSERT(deframer.feed(Bytes(stream).subspan(split)) == std::vector{std::optional(data)});
}

TEST(Swp08, AnEndlessMessageIsDamagedAndTheNextIsRead) {
  Buffer stream{0x10, 0x02};
  stream.resize(100'000, 1);
  stream.insert(stream.end(), {0x10, 0x03, 0x10, 0x02, 0x61, 0x01, 0x9e, 0x10, 0x03});
  EXPECT_THAT(Deframer().feed(stream), testing::ElementsAre(std::nullopt, Buffer{0x61}));
}

TEST(Swp08, ShortRequestsAndOtherMatricesAreNotServed) {
  EXPECT_TRUE(parse(Buffer{0x02, 0x00, 0x01, 0x1d, 0x3f}));
  EXPECT_FALSE(parse(Buffer{0x02, 0x00, 0x01, 0x1d}));
  EXPECT_FALSE(parse(Buffer{0x02, 0x10, 0x01, 0x1d, 0x3f}));
  EXPECT_FALSE(parse(Buffer{0x04, 0x00, 0x01, 0x1d, 0x3f}));
}

TEST(Swp08, LevelsPast15GetTheExtendedForm) {
  EXPECT_EQ(crosspoint(Command::kConnected, {15, 1, 2}, false), framed(Buffer{0x04, 15, 0, 1, 2}));
  EXPECT_EQ(crosspoint(Command::kConnected, {16, 1, 2}, false), framed(Buffer{0x84, 0, 16, 0, 1, 0, 2}));
}

TEST(Swp08, NumbersPast1023GetTheExtendedForm) {
  EXPECT_EQ(crosspoint(Command::kTally, {0, 300, 1023}, false), framed(Buffer{0x03, 0, 0x27, 44, 127}));
  EXPECT_EQ(crosspoint(Command::kTally, {0, 300, 1024}, false), framed(Buffer{0x83, 0, 0, 1, 44, 4, 0}));
}

TEST(Swp08, ADumpSkipsWhatIsNotKnown) {
  EXPECT_THAT(Deframer().feed(dump({}, {5, std::nullopt, 256, 7})),
              testing::ElementsAre(Buffer{0x17, 0, 1, 0, 0, 0, 5}, Buffer{0x17, 0, 2, 0, 2, 1, 0, 0, 7}));
}

TEST(Swp08, SalvoAndProtectRequestsAreReadInBothForms) {
  for (const Buffer& data : {Buffer{0x78, 1, 0x12, 3, 4, 127}, Buffer{0xf8, 0, 1, 0, 131, 1, 4, 127}}) {
    const Request request = parse(data).value();
    EXPECT_THAT(request.point, testing::FieldsAre(1, 131, 260));
    Buffer echo = data;
    echo[0] += 2;
    EXPECT_EQ(stored(request), framed(echo));
  }
  for (const Buffer& data : {Buffer{0x0c, 1, 0x12, 3, 4}, Buffer{0x8e, 0, 1, 0, 131, 1, 4}}) {
    EXPECT_THAT(parse(data).value().point, testing::FieldsAre(1, 131, 0));
    EXPECT_EQ(parse(data).value().device, 260);
  }
  EXPECT_EQ(parse(Buffer{0xfc, 5, 1, 2}).value().index, 258);
  EXPECT_EQ(parse(Buffer{0x13, 0, 1, 2}).value().point.destination, 258);
  // A go must never be guessed at.
  for (const Buffer& data : {Buffer{0x79, 0}, {0x79, 2, 0}, {0x79, 0, 128}, {0xf9, 0, 0}, {0x78, 0, 0, 0, 0}})
    EXPECT_FALSE(parse(data));
}

TEST(Swp08, AProtectsDeviceGoesWhereThereIsRoomForIt) {
  const Protect large{Protect::By::kPanel, 1024};
  EXPECT_EQ(protect(Command::kProtected, {0, 2}, large, false), framed(Buffer{0x8d, 0, 0, 3, 0, 2, 4, 0}));
  EXPECT_EQ(protect_dump({}, {std::nullopt, large, Protect{}}),
            framed(Buffer{0x14, 0, 2, 0, 1, 0x33, 0xff, 0, 0}));
}

TEST(Swp08, EveryCommandThatIsServedIsListed) {
  const Buffer list = Deframer().feed(command_list()).at(0).value();
  Buffer served;
  for (int command = 1; command < 256; ++command) {
    const Buffer data{static_cast<std::uint8_t>(command), 0, 0, 0, 0, 0, 0, 0};
    if (parse(data) && command != 0xe1) served.push_back(data[0]);
  }
  EXPECT_EQ(Buffer(list.begin() + 3 + list[1], list.end()), served);
}

TEST(Tsl, ANameWithAccentsGoesAsUtf16) {
  EXPECT_EQ(tsl_display(258, Lamp::kGreen, "é1"),
            (Buffer{14, 0, 0, 1, 0, 0, 2, 1, 0xea, 0, 4, 0, 0xe9, 0, '1', 0}));
}

TEST(Tsl, AMixersPacketMayHaveManyDisplaysWithAnyLampLit) {
  using testing::ElementsAre;
  using testing::Pair;
  // Screen 1: the left lamp green, the right one amber, and then the text's green beside the left one's red.
  const Buffer packet{24,  0, 0, 0,    1, 0, 7, 0, 0x20, 0,    2, 0, 'A',
                      'B', 8, 0, 0x03, 0, 0, 0, 9, 0,    0x18, 0, 0, 0};
  EXPECT_THAT(read_tsl(packet, 1).value(),
              ElementsAre(Pair(7, Lamp::kGreen), Pair(8, Lamp::kRed), Pair(9, Lamp::kRed)));
  EXPECT_THAT(read_tsl(packet, 0).value(), testing::IsEmpty());
  for (std::size_t size = 0; size < packet.size(); ++size)
    EXPECT_FALSE(read_tsl(Bytes(packet).first(size), 1));
  EXPECT_FALSE(read_tsl(Buffer{10, 0, 0, 0, 0, 0, 7, 0, 1, 0, 200, 0}, 0)) << "its text runs past the end";
}

TEST(Tsl, TallyGoesToABroadcastAddressAndARefusalRaisesAnAlarm) {
  const UdpSocket lamps(Address{.ip = {127, 255, 255, 255}});
  sockaddr_storage bound{};
  socklen_t size = sizeof bound;
  getsockname(lamps.fd(), reinterpret_cast<sockaddr*>(&bound), &size);
  const Address to = from_sockaddr(bound);
  TallySender sender("tally_packets_total");
  const auto alarms_after = [&](const Buffer& datagram, const std::vector<TallyConfig>& listeners) {
    sender.send(to, {datagram});
    sender.forget_all_but(listeners);
    Status status;
    sender.report(status);
    return status.alarms;
  };
  const Buffer too_long(70'000);
  EXPECT_THAT(alarms_after(too_long, {{to}}),
              testing::ElementsAre(testing::Field(&Alarm::kind, "tally_unsent")));
  EXPECT_THAT(alarms_after(tsl_display(0, Lamp::kRed, "a"), {{to}}), testing::IsEmpty());
  pollfd heard{lamps.fd(), POLLIN};
  EXPECT_EQ(poll(&heard, 1, 10'000), 1);
  EXPECT_THAT(alarms_after(too_long, {}), testing::IsEmpty());
}

}  // namespace
}  // namespace framelock::swp08
