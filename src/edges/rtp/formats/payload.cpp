#include "rtp/formats/payload.h"

#include <fmt/core.h>

#include <algorithm>

namespace framelock::rtp {
namespace {

bool is_transport_stream(Bytes payload) {
  return !payload.empty() && payload.size() % 188 == 0 && payload[0] == 0x47;
}

/// RFC 7798, section 1.1.4: layer 0, a temporal id, and a type of at most 50.
bool is_h265_unit(Bytes payload) {
  return payload.size() > 2 && payload[0] % 2 == 0 && payload[0] >> 1 <= 50 && payload[1] >= 1 &&
         payload[1] <= 7;
}

std::optional<std::string_view> long_gop_name(Payloads payloads) {
  if (std::all_of(payloads.begin(), payloads.end(), is_transport_stream)) return "an MPEG transport stream";
  if (std::all_of(payloads.begin(), payloads.end(), is_h265_unit)) return "H.265";
  if (kH264Payload.starts_frame(payloads[0])) return "H.264";
  return std::nullopt;
}

}  // namespace

void Packets::add(const Payload& payload) {
  entries_.push_back({static_cast<std::uint32_t>(headers_.size()), static_cast<std::uint32_t>(payload.start),
                      static_cast<std::uint16_t>(payload.header.size()),
                      static_cast<std::uint16_t>(payload.length)});
  append(headers_, payload.header);
}

void Packets::clear() {
  headers_.clear();
  entries_.clear();
}

const PayloadFormat& payload_format(Encoding encoding) {
  static constexpr std::array kFormats{&kJpegXsPayload, &kJpegPayload, &kRawPayload, &kH264Payload};
  return *kFormats.at(static_cast<std::size_t>(encoding));
}

Mismatch identify_stranger(Encoding expected, Payloads payloads) {
  if (payloads.empty() || payload_format(expected).starts_frame(payloads[0])) return std::nullopt;
  for (const Encoding other : {Encoding::kJpegXs, Encoding::kRaw, Encoding::kJpeg}) {
    if (payload_format(other).starts_frame(payloads[0])) {
      return fmt::format("sends {}, but is set to {}", name_of(other), name_of(expected));
    }
  }
  const auto name = long_gop_name(payloads);
  if (!name) return std::nullopt;
  return fmt::format("sends {}, but is set to {}: long-GOP video cannot be cut on any frame", *name,
                     name_of(expected));
}

}  // namespace framelock::rtp
