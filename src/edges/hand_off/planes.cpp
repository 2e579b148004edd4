#include "hand_off/planes.h"

#include <array>
#include <boost/endian/conversion.hpp>

namespace framelock::hand_off {
namespace {

/// Deals the picture's samples out to the planes that `kOrder` names, over and over.
template <int kDepth, int... kOrder>
void deal(Bytes picture, std::array<std::uint8_t*, 3> planes) {
  const std::uint8_t* next = picture.data();
  std::uint32_t bits = 0;
  int held = 0;
  const auto deal_one = [&](std::uint8_t*& plane) {
    for (; held < kDepth; held += 8) bits = bits << 8 | *next++;
    held -= kDepth;
    const auto sample = static_cast<std::uint16_t>(bits >> held & ((1U << kDepth) - 1));
    if constexpr (kDepth == 8) {
      *plane++ = static_cast<std::uint8_t>(sample);
    } else {
      boost::endian::store_little_u16(plane, sample);
      plane += 2;
    }
  };
  for (std::size_t rounds = picture.size() * 8 / kDepth / sizeof...(kOrder); rounds > 0; --rounds)
    (deal_one(planes[kOrder]), ...);
}

template <int kDepth>
void deal(Sampling sampling, Bytes picture, const std::array<std::uint8_t*, 3>& planes) {
  if (sampling == Sampling::k422) return deal<kDepth, 1, 0, 2, 0>(picture, planes);  // Cb, Y, Cr, Y.
  if (sampling == Sampling::k444) return deal<kDepth, 1, 0, 2>(picture, planes);
  deal<kDepth, 2, 0, 1>(picture, planes);  // The planes are green, blue and red.
}

}  // namespace

std::string planes_code(const VideoFormat& format) {
  const auto depth = static_cast<char>(format.depth);
  const bool is_422 = format.sampling == Sampling::k422;
  if (format.sampling == Sampling::kRgb) return {'G', '3', 0, depth};
  if (depth == 8) return is_422 ? "Y42B" : "444P";
  return {'Y', '3', static_cast<char>(is_422 ? 10 : 0), depth};
}

void append_planes(const VideoFormat& format, Bytes picture, Buffer& out) {
  const auto first = static_cast<std::size_t>(format.width) * format.height * (format.depth == 8 ? 1 : 2);
  const std::size_t other = format.sampling == Sampling::k422 ? first / 2 : first;
  const std::size_t start = out.size();
  out.resize(start + first + 2 * other);
  const std::array planes{&out[start], &out[start + first], &out[start + first + other]};
  format.depth == 8    ? deal<8>(format.sampling, picture, planes)
  : format.depth == 10 ? deal<10>(format.sampling, picture, planes)
                       : deal<12>(format.sampling, picture, planes);
}

}  // namespace framelock::hand_off
