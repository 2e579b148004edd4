#include "rtp/formats/sdp.h"

#include <fmt/ranges.h>

#include <charconv>
#include <cmath>

#include "rtp/formats/media_clock.h"
#include "rtp/out/level_output.h"
#include "show/address_kind.h"

namespace framelock::rtp {
namespace {

std::string network_address(const Address& address) {
  return fmt::format("IN {} {}", address.v6 ? "IP6" : "IP4", address.ip_string());
}

/// The parameters that RFC 4175 and RFC 9134 share, as ST 2110 has them.
std::string picture_parameters(const VideoFormat& format, Rate rate) {
  // The range is narrow unless stated, but BT.2100 should state it (ST 2110-20, section 7.5).
  const char* range = format.full_range                     ? "; RANGE=FULL"
                      : format.colour >= Colour::kBt2100Hlg ? "; RANGE=NARROW"
                                                            : "";
  return fmt::format(
      "sampling={}; width={}; height={}; exactframerate={}; depth={}; colorimetry={}; TCS={}{}{}",
      sampling_name(format), format.width, format.height, rate.to_string(), format.depth,
      colorimetry_name(format), transfer_name(format), range, format.interlaced ? "; interlace" : "");
}

/// ST 2110-21's TROFF: how far into a period a device may start to read a raw frame, in microseconds.
std::int64_t read_offset_us(Rate rate, Duration playout) {
  return (playout + scaled(rate.period(), Pacer::kLongestHold)) % rate.period() / 1us;
}

/// ST 2110-10, section 8.7: which instant a timestamp gives, and how long after it its first packet leaves.
std::string stamp_parameters(const RtpOutput& stream, Duration playout) {
  const bool is_new = stream.stamp == Stamping::kPlayout;
  const Duration delay = (is_new ? 0ns : playout) + span_of(stream.packet_samples, kSampleRate);
  return fmt::format("TSMODE={}; TSDELAY={}", is_new ? "NEW" : "SAMP", delay / 1us);
}

/// The rate is stated in one way only (ST 2110-22, section 7.4).
std::vector<std::string> format_lines(const VideoFormat& format, Rate rate, Duration playout,
                                      const std::string& stamps) {
  const int type = payload_type_of(format.encoding);
  if (format.encoding == Encoding::kJpeg) {
    return {fmt::format("a=rtpmap:{} JPEG/90000", type), fmt::format("a=fmtp:{} {}", type, stamps),
            fmt::format("a=x-dimensions:{},{}", format.width, format.height),
            fmt::format("a=framerate:{:.5g}", rate.per_second())};
  }
  const bool raw = format.encoding == Encoding::kRaw;
  return {
      fmt::format("a=rtpmap:{} {}/90000", type, raw ? "raw" : "jxsv"),
      fmt::format("a=fmtp:{} {}; {}; TP=2110TPW; {}", type, picture_parameters(format, rate),
                  raw ? fmt::format("PM=2110GPM; SSN=ST2110-20:2017; TROFF={}", read_offset_us(rate, playout))
                      : "packetmode=0; transmode=1; SSN=ST2110-22:2019",
                  stamps)};
}

/// ST 2110-31, table 1, has only two decimals, so 125 us is 0.12 there.
double packet_time_ms(const SoundFormat& format, int samples) {
  const double exact = 1000.0 * samples / kSampleRate;
  return format.is_pcm() ? exact : std::floor(exact * 100) / 100;
}

/// What a medium's first lines say of its essence, and the attributes that do.
struct Medium {
  std::string kind = "video";
  int payload_type = 0;
  std::string title;
  std::optional<double> kbps;
  std::vector<std::string> attributes;
};

Medium medium_of(const Show& show, const RtpOutput& stream, std::size_t layer, Duration playout) {
  const std::string stamps = stamp_parameters(stream, playout);
  if (const auto* const video = std::get_if<VideoFormat>(&stream.format)) {
    return {.payload_type = payload_type_of(video->encoding),
            .title = fmt::format("layer {}", layer + 1),
            .kbps = video->encoding == Encoding::kJpegXs ? std::optional(highest_kbps(show, *video))
                                                         : std::nullopt,
            .attributes = format_lines(*video, show.rate, playout, stamps)};
  }
  if (const auto* const sound = std::get_if<SoundFormat>(&stream.format)) {
    return {"audio",
            kSoundPayloadType,
            stream.name,
            {},
            {fmt::format("a=rtpmap:{} {}", kSoundPayloadType, sound->to_string()),
             fmt::format("a=fmtp:{} channel-order=SMPTE2110.({}); {}", kSoundPayloadType,
                         stream.channel_order, stamps),
             fmt::format("a=ptime:{:g}", packet_time_ms(*sound, stream.packet_samples))}};
  }
  // It names no DID_SDID, since any may come (RFC 8331, section 3.1).
  return {.payload_type = kDataPayloadType,
          .title = stream.name,
          .attributes = {fmt::format("a=rtpmap:{} smpte291/90000", kDataPayloadType),
                         fmt::format("a=fmtp:{} exactframerate={}; SSN=ST2110-40:2018; {}", kDataPayloadType,
                                     show.rate.to_string(), stamps)}};
}

/// RFC 8866, section 5.2: no two sessions share one. No two streams have both ends the same, and a rename
/// changes neither.
std::uint32_t session_id(const RtpOutput& first, std::size_t layer) {
  return static_cast<std::uint32_t>(
      id_of(fmt::format("{} {} {}", first.first_name, first.layers[layer].to_string(),
                        first.from ? first.from->ip_string() : "")));
}

/// As ST 2110-10's example names them. Further media add their number.
std::string medium_id(std::size_t medium, std::size_t leg) {
  return (leg == 0 ? "primary" : "secondary") + (medium == 0 ? "" : std::to_string(medium + 1));
}

}  // namespace

std::string sampling_name(const VideoFormat& format) {
  return format.sampling == Sampling::kRgb ? "RGB" : fmt::format("YCbCr-{}", name_of(format.sampling));
}

std::string colorimetry_name(const VideoFormat& format) {
  constexpr std::array kByColour{"BT601", "BT709", "BT2020", "BT2100", "BT2100"};
  return kByColour.at(static_cast<std::size_t>(format.colour));
}

std::string transfer_name(const VideoFormat& format) {
  constexpr std::array kByColour{"SDR", "SDR", "SDR", "HLG", "PQ"};
  return kByColour.at(static_cast<std::size_t>(format.colour));
}

double highest_kbps(const Show& show, const VideoFormat& format) {
  double mbps = 0;
  for (const auto& [id, camera] : show.cameras) {
    if (format_of(camera) == format) mbps = std::max(mbps, camera.mbps);
  }
  return std::ceil(mbps * 1000 * kWithHeaders);
}

std::string with_next_version(const std::string& old, const std::string& fresh) {
  // "o=- ID VERSION ..." has the first spaces.
  const std::size_t begin = fresh.find(' ', fresh.find(' ') + 1) + 1;
  const std::string head = fresh.substr(0, begin);
  const std::string rest = fresh.substr(fresh.find(' ', begin));
  if (!old.starts_with(head)) return fresh;
  std::uint64_t version = 0;
  const char* const old_rest = std::from_chars(old.data() + begin, old.data() + old.size(), version).ptr;
  return head + std::to_string(rest == old_rest ? version : version + 1) + rest;
}

std::string describe(const Show& show, const framelock::Output& output, const Delivery& delivery,
                     const std::filesystem::path& file, std::span<const Origin> origins) {
  std::vector<SentLayer> media;
  for (std::size_t stream = 0; stream < delivery.rtp.size(); ++stream) {
    if (delivery.rtp[stream].sdp != file) continue;
    for (std::size_t layer = 0; layer < delivery.rtp[stream].layers.size(); ++layer)
      media.push_back({stream, layer, origins[media.size()]});
  }
  return describe(show, output, delivery, media, 1);
}

std::string describe(const Show& show, const framelock::Output& output, const Delivery& delivery,
                     std::span<const SentLayer> media, std::int64_t version) {
  const Duration playout = show.productions.at(output.production).final_delay() + delivery.window;
  // Both twins must list the legs in one order.
  const auto senders = show.nodes.at(delivery.receiver).with_twin();
  const bool is_pair = senders.size() > 1;
  std::string text;
  const auto line = [&](std::string_view content) { text.append(content).append("\r\n"); };
  const auto describe_leg = [&](const RtpOutput& leg, std::size_t layer, const Origin& origin) {
    const Address& to = leg.layers[layer];
    const Medium medium = medium_of(show, leg, layer, playout);
    line(fmt::format("m={} {} RTP/AVP {}", medium.kind, to.port, medium.payload_type));
    line("i=" + medium.title);
    line("c=" + network_address(to) + (is_multicast(to) && !to.v6 ? fmt::format("/{}", leg.ttl) : ""));
    if (medium.kbps) line(fmt::format("b=AS:{:.0f}", *medium.kbps));
    // Of its twin's source, a receiver knows only what the show file says.
    const std::optional<Address> source = is_pair ? leg.from : origin.address;
    if (source && (is_multicast(to) || is_pair))
      line(fmt::format("a=source-filter: incl {} {}", network_address(to), source->ip_string()));
    for (const std::string& content : medium.attributes) line(content);
    if (leg.mark_repeats) line(fmt::format("a=extmap:{} {}", kRepeatExtension, kRepeatUri));
    // ST 2110-10, section 8.2. Only the engineer can say that a host's clock comes from PTP.
    line(leg.ptp.empty() ? fmt::format("a=ts-refclk:localmac={:02X}", fmt::join(origin.mac, "-"))
                         : "a=ts-refclk:ptp=IEEE1588-2008:" + leg.ptp);
    line("a=mediaclk:direct=0");
  };

  const NodeConfig& first = show.nodes.at(senders.front());
  line("v=0");
  line(fmt::format(
      "o=- {} {} {}",
      session_id(output.delivery_to(first.id)->rtp.at(media.front().stream), media.front().layer), version,
      network_address(is_pair ? first.paths[kLan].address : media.front().origin.address)));
  line("s=" + output.name);
  line("t=0 0");
  for (std::size_t medium = 0; is_pair && medium < media.size(); ++medium)
    line(fmt::format("a=group:DUP {} {}", medium_id(medium, 0), medium_id(medium, 1)));  // RFC 7104.
  for (std::size_t medium = 0; medium < media.size(); ++medium) {
    const auto& [stream, layer, origin] = media[medium];
    for (std::size_t leg = 0; leg < senders.size(); ++leg) {
      describe_leg(output.delivery_to(senders[leg])->rtp.at(stream), layer, origin);
      if (is_pair) line("a=mid:" + medium_id(medium, leg));
    }
  }
  return text;
}

}  // namespace framelock::rtp
