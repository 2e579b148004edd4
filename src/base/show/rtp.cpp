#include "show/rtp.h"

#include <fmt/core.h>

#include <algorithm>

#include "show/address_kind.h"
#include "show/draft.h"
#include "show/srt_url.h"

namespace framelock {
namespace {

/// Enough to put right a camera that takes UTC for TAI.
constexpr Duration kMaxOffset = 60s;

/// The table's own setting, or else the one that it shares.
Setting own_or_shared(const Setting& table, const Setting& shared, std::string_view key) {
  const Setting inherited = shared[key];
  return table[key] || !inherited ? table[key] : inherited;
}

VideoFormat read_format(const Setting& setting) {
  try {
    return VideoFormat::parse(setting.text());
  } catch (const std::invalid_argument& error) {
    setting.fail(error.what());
  }
}

VideoFormat read_program_format(const Setting& setting) {
  const VideoFormat format = read_format(setting);
  if (format.encoding == Encoding::kH264) {
    setting.fail("H.264 is long-GOP, and cannot be cut on any frame: it can serve only as a camera's proxy");
  }
  return format;
}

/// Streams may share a group and port only if each joins it for a source of its own.
void claim_input(Draft& draft, const Setting& place, const RtpInput& input, std::string_view venue) {
  const std::string port = fmt::format("{} at {}", input.listen.to_string(), venue);
  const bool is_source_specific = is_multicast(input.listen) && input.sender;
  if (!is_source_specific || draft.source_specific_groups.insert(port).second) draft.claim(port, place);
  if (is_source_specific) draft.claim(fmt::format("{} from {}", port, input.sender->ip_string()), place);
}

Address read_sender(const Setting& setting, const Address& listen) {
  std::optional<Address> sender = Address::parse_ip(setting.text());
  if (!sender) sender = Address::parse(setting.text());
  if (!sender || sender->v6 != listen.v6)
    setting.fail("must be an IP address of the same kind as rtp's, with or without a port");
  return *sender;
}

Duration read_late(const Setting& table) { return table["late_ms"].milliseconds(0s, kMaxOffset, 0s); }

SrtInput read_srt_input(const Setting& camera, const RtpInput& picture) {
  const Setting table = camera["srt"];
  const auto& format = std::get<VideoFormat>(picture.format);
  for (const Setting& stream : {camera, camera["sound"]}) {
    if (stream && !is_loopback(stream["rtp"].address()))
      stream["rtp"].fail(
          R"(the gateway decodes SRT to this address, so it must be such as "127.0.0.1:5100")");
    if (stream["timing"].text("arrival") != "arrival")
      stream["timing"].fail(R"(must be "arrival", since it comes as SRT)");
  }
  const bool is_packed_by_ffmpeg = format.sampling == Sampling::k422 && format.depth <= 10;
  if (format.interlaced || format.colour >= Colour::kBt2020 ||
      (format.encoding == Encoding::kRaw ? !is_packed_by_ffmpeg : format.sampling == Sampling::kRgb))
    table.fail(
        fmt::format("cannot be made into {}: it takes progressive BT.709 or BT.601, as jpeg, jpeg-xs in "
                    "YCbCr, or raw 4:2:2 of 8 or 10 bits",
                    format.to_string()));
  return {read_srt_url(table["url"]), table["passphrase_file"] ? table["passphrase_file"].path() : ""};
}

}  // namespace

RtpInput read_rtp_input(Draft& draft, const Setting& table, const Setting& venue, RtpInput input) {
  input.listen = table["rtp"].address();
  input.interface = table["interface"].text(input.interface);
  const Timing inherited = input.timing;
  input.timing = table["timing"].choice<Timing>(
      {{"st2110", Timing::kSt2110}, {"ntp-64", Timing::kNtp64}, {"arrival", Timing::kArrival}}, input.timing);
  input.ntp_extension = table["ntp_extension"].count(1, 255, input.ntp_extension);
  const bool is_video = std::holds_alternative<VideoFormat>(input.format);
  if (!is_video && input.timing != inherited) input.offset = {};
  if (is_video && table["late_ms"]) {
    if (input.timing != Timing::kArrival) table["late_ms"].fail(R"(needs timing = "arrival")");
    const Duration late = read_late(table);
    input.offset = table["offset_ms"].milliseconds(late, late + kMaxDelay / 2, late) - late;
  } else if (input.timing == Timing::kArrival) {
    // Nothing else says how late a free-running stream is, unless it is its camera's sound or data.
    const bool has_default = !is_video && inherited == Timing::kArrival;
    input.offset = table["offset_ms"].milliseconds(0s, kMaxDelay / 2,
                                                   has_default ? std::optional(input.offset) : std::nullopt);
  } else {
    input.offset = table["offset_ms"].milliseconds(-kMaxOffset, kMaxOffset, input.offset);
  }
  if (std::holds_alternative<SoundFormat>(input.format)) {
    const Setting offset = table["media_clock_offset"];
    input.media_clock_offset = static_cast<std::uint32_t>(offset.integer(0, UINT32_MAX, 0));
    if (offset && input.timing != Timing::kSt2110)
      offset.fail(R"(is for a source that follows PTP, so it needs timing = "st2110")");
  }
  if (table["sender"]) input.sender = read_sender(table["sender"], input.listen);
  claim_input(draft, table["rtp"], input, venue["name"].text());
  input.second_leg.reset();
  if (const Setting leg = table["second_leg"]) {
    input.second_leg = {leg["rtp"].address(), leg["interface"].text("")};
    if (leg["sender"]) input.second_leg->sender = read_sender(leg["sender"], input.second_leg->listen);
    if (input.second_leg->sender.has_value() != input.sender.has_value())
      leg["sender"].fail("must be given for both legs, or for neither");
    claim_input(draft, leg["rtp"], input.on_leg(1), venue["name"].text());
  }
  return input;
}

RtpInput RtpInput::on_leg(std::size_t leg) const {
  RtpInput alone = *this;
  alone.second_leg.reset();
  if (leg == 0) return alone;
  const SecondLeg& second = second_leg.value();
  std::tie(alone.listen, alone.interface, alone.sender) =
      std::tie(second.listen, second.interface, second.sender);
  return alone;
}

RtpInput as_taken_by(const NodeConfig& gateway, RtpInput input) {
  if (gateway.rtp_bind && is_wildcard(input.listen) && gateway.rtp_bind->v6 == input.listen.v6)
    input.listen.ip = gateway.rtp_bind->ip;
  return input;
}

bool RtpOutput::sends_the_same_as(RtpOutput other) const {
  other.name = name;
  other.sdp = sdp;
  other.number = number;
  other.names_sdp = names_sdp;
  other.switched_off = switched_off;
  return other == *this;
}

RtpSource read_rtp_source(Draft& draft, const Setting& camera, const Setting& venue) {
  RtpSource source;
  source.picture = read_rtp_input(draft, camera, venue,
                                  {.format = read_program_format(own_or_shared(camera, venue, "format")),
                                   .timing = camera["srt"] ? Timing::kArrival : Timing::kSt2110});
  source.late = read_late(camera);
  if (camera["srt"]) source.srt = read_srt_input(camera, source.picture);
  if (const Setting proxy = camera["proxy"]) {
    RtpInput inherited = source.picture;
    if (inherited.sender) inherited.sender->port = 0;  // The second stream comes from a port of its own.
    if (inherited.format.emplace<VideoFormat>(read_format(proxy["format"])).encoding == Encoding::kJpegXs)
      proxy["format"].fail("a proxy stream must be jpeg, h264 or raw");
    source.proxy = read_rtp_input(draft, proxy, venue, inherited);
  }
  source.picture.is_half_rate = camera["half_rate"].flag(false);
  if (source.proxy) source.proxy->is_half_rate = source.picture.is_half_rate;
  if (source.picture.is_half_rate && source.srt)
    camera["half_rate"].fail("is of no use, since SRT is brought to the show's rate as it is decoded");
  if (source.picture.is_half_rate && std::get<VideoFormat>(source.picture.format).interlaced)
    camera["half_rate"].fail("needs a progressive format, since fields that are shown twice go back in time");
  return source;
}

void read_rtp_outputs(Draft& draft, const Setting& table, const Setting& production, Output& output) {
  const Setting format = own_or_shared(table, production, "format");
  if (format || table["rtp"] || table["hand_off"]) output.format = read_program_format(format);
  for (const Setting& hand_off : table["hand_off"].list()) draft.hand_offs.emplace_back(output.id, hand_off);
  for (const Id camera : output.initial) {
    if (camera == Id{}) continue;
    if (const auto conflict = format_conflict(output, draft.show.cameras.at(camera)))
      table["initial"].fail(*conflict);
  }
  if (output.format)
    read_rtp_destinations(
        draft, table["rtp"],
        {.flow = output.id, .name = output.name, .format = *output.format, .first_name = output.first_name},
        output);
}

std::optional<VideoFormat> format_of(const Camera& camera) {
  if (const auto* const output = std::get_if<OutputSource>(&camera.source)) return output->format;
  const auto* const source = std::get_if<RtpSource>(&camera.source);
  return source != nullptr ? std::optional(std::get<VideoFormat>(source->picture.format)) : std::nullopt;
}

Duration stated_latency(const Camera& camera) {
  const auto* rtp = std::get_if<RtpSource>(&camera.source);
  return rtp != nullptr ? stated_latency(rtp->picture) : 0ns;
}

Duration stated_latency(const RtpInput& input) {
  // An encoder on the wrong timescale stamps 18 s (GPS less UTC) or more ahead, and its offset only undoes
  // that.
  constexpr Duration kLeastEpochError = 18s;
  const bool corrects_clock = input.timing != Timing::kArrival && input.offset >= kLeastEpochError;
  return corrects_clock ? 0ns : std::max(input.offset, 0ns);
}

bool can_show(const Output& output, const Camera& camera) {
  return !output.format || format_of(camera) == output.format;
}

std::optional<std::string> format_conflict(const Output& output, const Camera& camera) {
  if (can_show(output, camera)) return std::nullopt;
  const auto format = format_of(camera);
  const bool is_output = std::holds_alternative<OutputSource>(camera.source);
  return fmt::format("{} is {}, but {} is {}", output.name, output.format->to_string(), camera.name,
                     format      ? format->to_string()
                     : is_output ? "of no stated format"
                                 : "a test signal");
}

}  // namespace framelock
