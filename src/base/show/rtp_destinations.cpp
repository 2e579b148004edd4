// Reads the `rtp` of an output, and of each of its levels.
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>

#include "show/placing/dealer.h"

namespace framelock {
namespace {

constexpr std::size_t kMaxDestinations = 16;

/// RFC 7273, section 4.8.
std::string read_ptp(const Setting& setting, const NodeConfig& receiver) {
  static const std::regex kGrammar(R"(traceable|([0-9A-F]{2}-){7}[0-9A-F]{2}:(\d\d?|1[01]\d|12[0-7]))");
  std::string clock = setting.text();
  if (!std::regex_match(clock, kGrammar))
    setting.fail(
        R"(must be "traceable", or a grandmaster and its domain, such as "39-A7-94-FF-FE-07-CB-D0:127")");
  if (receiver.clock != ClockSource::kHost)
    setting.fail(fmt::format(R"({} follows its host's PTP only if it has clock = "host")", receiver.name));
  return clock;
}

/// Streams that share an SDP file each send RTCP to the next port up.
void claim_rtcp(Draft& draft, const Setting& place, const NodeConfig& receiver,
                const std::vector<RtpOutput>& earlier, const RtpOutput& added) {
  const auto claim = [&](const RtpOutput& stream) {
    for (std::size_t layer = 0; layer < stream.layers.size(); ++layer) {
      const Address& to = stream.layers[layer];
      if (to.port % 2 != 0)
        place.fail(fmt::format("streams that share an `sdp` need even ports, with RTCP above each; {} is odd",
                               to.to_string()));
      draft.sent_streams.emplace_back(rtcp_of(sent_stream(stream, layer, receiver.id)), place);
    }
  };
  const auto sharing = std::ranges::count(earlier, added.sdp, &RtpOutput::sdp);
  if (sharing == 1) claim(*std::ranges::find(earlier, added.sdp, &RtpOutput::sdp));
  if (sharing > 0) claim(added);
}

/// What one receiver sends. `leg` has the keys in which twins may differ, and `entry` those that they share.
const RtpOutput& read_leg(Draft& draft, const Setting& leg, const Setting& entry, const NodeConfig& receiver,
                          RtpOutput rtp, Output& output) {
  const auto delivery = std::ranges::find(output.deliveries, receiver.id, &Delivery::receiver);
  if (delivery == output.deliveries.end())
    entry["receiver"].fail(fmt::format("{} is not delivered to it", output.name));

  for (const Setting& to : leg["to"].list()) {
    rtp.layers.push_back(to.address());
    if (rtp.layers.back().v6 != rtp.layers.front().v6) to.fail("must be all IPv4 or all IPv6");
  }
  const bool is_picture = rtp.flow == output.id;
  if (!is_picture && rtp.layers.size() != 1)
    leg["to"].fail("must be one address; for more destinations, make `rtp` a list of tables");
  if (is_picture && rtp.layers.size() != output.initial.size()) {
    leg["to"].fail(fmt::format("must give an address for each layer, and {} has {}", output.name,
                               output.initial.size()));
  }
  if (const Setting from = leg["from"]) {
    if (is_dealt(draft, output.id, receiver))
      from.fail(fmt::format("is one machine's, and {} is dealt to any receiver; name one in `deliver`",
                            output.name));
    rtp.from = Address::parse_ip(from.text());
    if (!rtp.from || rtp.from->v6 != rtp.layers.front().v6)
      from.fail("must be an IP address of the same kind as to's, without a port");
  }
  rtp.interface = leg["interface"].text(entry["interface"].text(""));
  rtp.ttl = entry["ttl"].count(0, 255, rtp.ttl);
  rtp.dscp = entry["dscp"].count(0, 63, rtp.dscp);
  rtp.mark_repeats = is_picture && entry["mark_repeats"].flag(true);
  if (entry["ptp"]) rtp.ptp = read_ptp(entry["ptp"], receiver);
  for (std::size_t layer = 0; layer < rtp.layers.size(); ++layer)
    draft.sent_streams.emplace_back(sent_stream(rtp, layer, receiver.id), leg["to"]);
  claim_rtcp(draft, leg["to"], receiver, delivery->rtp, rtp);
  return delivery->rtp.emplace_back(std::move(rtp));
}

/// ST 2110-10, section 8.5: two legs differ in their destination or their source, and the SDP must show it.
void check_legs_differ(const Setting& place, const RtpOutput& one, const RtpOutput& other) {
  if (one.from && other.from && one.from != other.from) return;
  for (const Address& to : other.layers) {
    if (std::ranges::count(one.layers, to) > 0)
      place["to"].fail(
          "is the first leg's too; give it another address, or give each leg a `from` of its own");
  }
}

std::string read_channel_order(const Setting& setting, const SoundFormat& format) {
  std::vector<std::string> groups;
  if (!setting) {
    const int known = format.is_pcm() ? format.channels : 0;
    return known == 1 ? "M" : known == 2 ? "ST" : fmt::format("U{:02}", format.channels);
  }
  for (const Setting& group : setting.list()) {
    if (channels_in(groups.emplace_back(group.text())) == 0)
      group.fail("must be M, DM, ST, LtRt, 51, 71, 222, SGRP or AES3, or from U01 to U64");
  }
  int channels = 0;
  for (const std::string& group : groups) channels += channels_in(group);
  if (channels != format.channels)
    setting.fail(fmt::format("has {} channels, but the level has {}", channels, format.channels));
  return fmt::format("{}", fmt::join(groups, ","));
}

/// Level A, which every device has, wherever it will do.
int read_packet_samples(const Setting& setting, const SoundFormat& format) {
  constexpr std::size_t kMaxPayloadBytes = 1440;
  constexpr int kLevelAChannels = 8;
  const auto samples_in = [](int microseconds) { return microseconds * kSampleRate / 1'000'000; };
  const auto fits = [&](int microseconds) {
    return samples_in(microseconds) * format.sample_bytes() <= kMaxPayloadBytes;
  };
  const int time = setting.count(125, 1000, format.channels <= kLevelAChannels && fits(1000) ? 1000 : 125);
  if (time != 125 && time != 1000) setting.fail("must be 1000 or 125");
  if (!fits(time)) {
    setting.fail(fmt::format("{} us of {} is more than the {} bytes that a packet holds", time,
                             format.to_string(), kMaxPayloadBytes));
  }
  return samples_in(time);
}

}  // namespace

void RtpOutput::set_number(int given) {
  number = given;
  if (names_sdp) return;
  sdp.replace_filename(fmt::format("{}{}.sdp", name.substr(name.rfind('/') + 1),
                                   number == 1 ? "" : fmt::format(".{}", number)));
}

int channels_in(const std::string& group) {
  static const std::map<std::string, int> kGroups{{"M", 1},  {"DM", 2},   {"ST", 2},   {"LtRt", 2}, {"51", 6},
                                                  {"71", 8}, {"222", 24}, {"SGRP", 4}, {"AES3", 2}};
  static const std::regex kUndefined(R"(U\d\d)");
  if (std::regex_match(group, kUndefined)) return std::stoi(group.substr(1));
  return kGroups.contains(group) ? kGroups.at(group) : 0;
}

void read_sound_packing(const Setting& packet_us, const Setting& channel_order, RtpOutput& rtp) {
  rtp.packet_samples = read_packet_samples(packet_us, std::get<SoundFormat>(rtp.format));
  rtp.channel_order = read_channel_order(channel_order, std::get<SoundFormat>(rtp.format));
}

void read_rtp_destinations(Draft& draft, const Setting& entries, const RtpOutput& level, Output& output) {
  if (entries.list().size() > kMaxDestinations)
    entries.fail(fmt::format("may have at most {} destinations", kMaxDestinations));
  for (const Setting& entry : entries.list()) {
    const NodeConfig& first = draft.show.nodes.at(output.deliveries[0].receiver);
    const bool implied = !entry["receiver"] && output.deliveries.size() == (first.has_twin() ? 2 : 1);
    const NodeConfig& receiver = implied ? first : named(draft.show.nodes, entry["receiver"], "receiver");
    if (receiver.has_twin() && !entry["twin"]) {
      entry["twin"].fail(fmt::format(R"({} sends a second leg, which needs twin = {{ to = "ADDRESS:PORT" }})",
                                     draft.show.name_of(receiver.twin)));
    }
    if (entry["twin"] && !receiver.has_twin()) entry["twin"].fail(receiver.name + " has no twin");

    RtpOutput rtp = level;
    const Delivery* const delivery = output.delivery_to(receiver.id);
    const auto earlier =
        delivery != nullptr ? std::ranges::count(delivery->rtp, level.flow, &RtpOutput::flow) : 0;
    rtp.names_sdp = static_cast<bool>(entry["sdp"]);
    rtp.sdp = entry["sdp"].path(fmt::format("sdp/{}/{}.sdp", receiver.name, level.name));
    rtp.set_number(static_cast<int>(earlier) + 1);
    rtp.stamp = entry["stamp"].choice<Stamping>(
        {{"capture", Stamping::kCapture}, {"playout", Stamping::kPlayout}}, rtp.stamp);
    const auto is_out_of_step = [&](const RtpOutput& other) {
      return other.sdp == rtp.sdp && other.stamp != rtp.stamp;
    };
    if (delivery != nullptr && std::ranges::any_of(delivery->rtp, is_out_of_step))
      entry["stamp"].fail("must be the same for all streams that share an `sdp`, or they would play apart");
    if (std::holds_alternative<SoundFormat>(level.format))
      read_sound_packing(entry["packet_us"], entry["channel_order"], rtp);
    const RtpOutput& leg = read_leg(draft, entry, entry, receiver, rtp, output);
    if (!receiver.has_twin()) continue;
    check_legs_differ(entry["twin"], leg,
                      read_leg(draft, entry["twin"], entry, draft.show.nodes.at(receiver.twin), rtp, output));
  }
}

void check_sent_streams(const Draft& draft) {
  const Show& show = draft.show;
  std::map<Address, std::vector<const std::pair<SentStream, Setting>*>> users;
  for (const auto& user : draft.sent_streams) {
    const auto& [stream, place] = user;
    for (const auto* earlier : users[stream.to]) {
      const auto& [other, other_place] = *earlier;
      if (!collide(show, stream, other)) continue;
      place.fail(fmt::format(
          "{} would send {} to {}, where {} already sends {} ({}); give each stream an address of its own",
          show.name_of(stream.receiver), stream.name, stream.to.to_string(), show.name_of(other.receiver),
          other.name, other_place.place()));
    }
    users[stream.to].push_back(&user);
  }
}

}  // namespace framelock
