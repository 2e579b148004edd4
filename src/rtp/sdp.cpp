#include "rtp/sdp.h"

#include <fmt/core.h>

#include <cmath>

#include "rtp/output.h"
#include "show/address_kind.h"

namespace framelock::rtp {
namespace {

std::string network_address(const Address& address) {
  return fmt::format("IN {} {}", address.v6 ? "IP6" : "IP4", address.ip_string());
}

/// The parameters that RFC 4175 and RFC 9134 share, as ST 2110 has them.
std::string picture_parameters(const VideoFormat& format, Rate rate) {
  const std::string sampling =
      format.sampling == Sampling::kRgb ? "RGB" : fmt::format("YCbCr-{}", name_of(format.sampling));
  return fmt::format("sampling={}; width={}; height={}; exactframerate={}; depth={}; colorimetry={}; TCS=SDR",
                     sampling, format.width, format.height, rate.to_string(), format.depth,
                     format.is_high_definition() ? "BT709" : "BT601");
}

std::vector<std::string> format_lines(const VideoFormat& format, Rate rate) {
  const int type = payload_type_of(format.encoding);
  if (format.encoding == Encoding::kJpeg) {
    return {fmt::format("a=rtpmap:{} JPEG/90000", type),
            fmt::format("a=x-dimensions:{},{}", format.width, format.height)};
  }
  const bool raw = format.encoding == Encoding::kRaw;
  return {
      fmt::format("a=rtpmap:{} {}/90000", type, raw ? "raw" : "jxsv"),
      fmt::format("a=fmtp:{} {}; {}; TP=2110TPW", type, picture_parameters(format, rate),
                  raw ? "PM=2110GPM; SSN=ST2110-20:2017" : "packetmode=0; transmode=1; SSN=ST2110-22:2019")};
}

/// ST 2110-22 asks for a compressed stream's rate. This is that of the output's hungriest camera.
double highest_kbps(const Show& show, const VideoFormat& format) {
  constexpr double kWithHeaders = 1.06;
  double mbps = 0;
  for (const auto& [id, camera] : show.cameras) {
    if (format_of(camera) == format) mbps = std::max(mbps, camera.mbps);
  }
  return std::ceil(mbps * 1000 * kWithHeaders);
}

}  // namespace

std::string describe(const Show& show, const framelock::Output& output, const Delivery& delivery) {
  const NodeConfig& receiver = show.nodes.at(delivery.receiver);
  const RtpOutput& setting = delivery.rtp.value();
  const VideoFormat& format = output.format.value();
  std::string text;
  const auto line = [&](std::string_view content) { text.append(content).append("\r\n"); };
  line("v=0");
  line(fmt::format("o=- {} 1 {}", static_cast<std::uint32_t>(output.id),
                   network_address(receiver.paths[kLan].address)));
  line("s=" + output.name);
  line("t=0 0");
  for (std::size_t layer = 0; layer < setting.layers.size(); ++layer) {
    const Address& to = setting.layers[layer];
    line(fmt::format("m=video {} RTP/AVP {}", to.port, payload_type_of(format.encoding)));
    line(fmt::format("i=layer {}", layer + 1));
    line("c=" + network_address(to) + (is_multicast(to) && !to.v6 ? fmt::format("/{}", setting.ttl) : ""));
    if (format.encoding == Encoding::kJpegXs) line(fmt::format("b=AS:{:.0f}", highest_kbps(show, format)));
    for (const std::string& content : format_lines(format, show.rate)) line(content);
    line(fmt::format("a=framerate:{:.4g}", show.rate.per_second()));
    line(fmt::format("a=extmap:{} {}", kRepeatExtension, kRepeatUri));
    // RFC 7273. Show time is traceable only where it follows a host that has PTP or GNSS.
    line(receiver.clock == ClockSource::kHost ? "a=ts-refclk:ptp=IEEE1588-2008:traceable"
                                              : "a=ts-refclk:private");
    line("a=mediaclk:direct=0");
  }
  return text;
}

}  // namespace framelock::rtp
