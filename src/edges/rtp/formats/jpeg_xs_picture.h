// A JPEG XS picture as RFC 9134 carries it: boxes that describe it, and then its codestream.
#pragma once

#include "rtp/formats/payload.h"

namespace framelock::rtp::jpeg_xs {

// The codestream's markers (ISO/IEC 21122-1, annex A).
inline constexpr std::uint16_t kStartOfCodestream = 0xff10;
inline constexpr std::uint16_t kEndOfCodestream = 0xff11;
inline constexpr std::uint16_t kPictureHeader = 0xff12;
inline constexpr std::uint16_t kComponentTable = 0xff13;
inline constexpr std::uint16_t kWeightsTable = 0xff14;
inline constexpr std::uint16_t kSliceHeader = 0xff20;
inline constexpr std::uint16_t kCapabilities = 0xff50;

inline constexpr std::uint32_t kVideoSupportBox = 0x6a707673;  // "jpvs"

/// How the picture's own header and colour box differ from the format. An interlaced one has a field here.
Mismatch compare(const VideoFormat& format, Bytes picture);

/// Enough of its start to hold its headers, or else all of it.
Bytes head_of(const Pieces& picture);
std::size_t box_bytes(Bytes picture);

/// A stream's boxes must keep one layout (RFC 9134, section 4.4), whichever camera is on air. This is the
/// least one: a video support box of 42 bytes, and a colour box of 18. They replace `boxes`. The picture
/// must have the format, that many `bytes`, and all its headers in `head`.
void write_standard_boxes(const VideoFormat& format, Rate rate, Bytes head, std::size_t bytes, Buffer& boxes);

}  // namespace framelock::rtp::jpeg_xs
