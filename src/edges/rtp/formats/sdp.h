#pragma once

#include <span>
#include <string>

#include "rtp/out/origin.h"
#include "show/show.h"

namespace framelock::rtp {

/// Names the header extension that marks repeats.
inline constexpr std::string_view kRepeatUri = "urn:x-framelock:rtp-hdrext:repeat";

/// The session description (RFC 8866) of an output's streams that name the `file`: one medium, and one
/// origin, for each layer or level. A twin's also has the other's leg.
std::string describe(const Show& show, const framelock::Output& output, const Delivery& delivery,
                     const std::filesystem::path& file, std::span<const Origin> origins);

/// `fresh`, with the version that it must have to replace `old`: a higher one if anything else differs
/// (RFC 8866, section 5.2). `old` may be any text.
std::string with_next_version(const std::string& old, const std::string& fresh);

/// One medium of a session.
struct SentLayer {
  std::size_t stream = 0;  ///< In Delivery::rtp.
  std::size_t layer = 0;
  Origin origin;
};

/// Likewise, of just these. A description that has changed must have a higher `version`.
std::string describe(const Show& show, const framelock::Output& output, const Delivery& delivery,
                     std::span<const SentLayer> media, std::int64_t version);

// As ST 2110-20 spells them.
std::string sampling_name(const VideoFormat& format);
std::string colorimetry_name(const VideoFormat& format);
std::string transfer_name(const VideoFormat& format);

/// A stream's rate on the wire, over that of its frames.
inline constexpr double kWithHeaders = 1.06;
/// ST 2110-22 asks for a compressed stream's rate. This is that of the hungriest camera with the format.
double highest_kbps(const Show& show, const VideoFormat& format);

}  // namespace framelock::rtp
