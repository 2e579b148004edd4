#include "srt_in/picture_header.h"

#include <algorithm>
#include <array>
#include <utility>

namespace framelock::srt_in {
namespace {

constexpr std::uint8_t kH264Type = 0x1b;
constexpr std::uint8_t kHevcType = 0x24;

/// A NAL unit's bits, and then ones without end, which read as zeros when they are coded numbers.
class UnitBits {
 public:
  explicit UnitBits(Bytes unit) {
    for (std::size_t at = 0; at < unit.size(); ++at) {
      if (at < 2 || unit[at] != 3 || unit[at - 1] != 0 || unit[at - 2] != 0) bytes_.push_back(unit[at]);
    }
  }

  bool is_overrun() const { return at_ > 8 * bytes_.size(); }
  void skip(std::size_t count) { at_ += count; }
  bool flag() {
    const std::size_t at = at_++;
    return is_overrun() || (bytes_[at / 8] << at % 8 & 0x80) != 0;
  }
  std::size_t bits(std::size_t count) {
    std::size_t value = 0;
    while (count-- > 0) value = value << 1 | (flag() ? 1 : 0);
    return value;
  }
  /// Exp-Golomb. None that matters here has over 16 bits.
  std::size_t number() {
    std::size_t zeros = 0;
    while (!flag()) ++zeros;
    return ((std::size_t{1} << std::min<std::size_t>(zeros, 16)) - 1 + bits(zeros)) & 0xffff;
  }
  void skip_numbers(std::size_t count) {
    while (count-- > 0 && !is_overrun()) number();
  }

 private:
  Buffer bytes_;
  std::size_t at_ = 0;
};

bool is_hd(std::size_t width, std::size_t height) { return width >= 1280 || height > 576; }

/// Both codecs' VUI begins so (annex E).
bool read_colour(UnitBits& in) {
  constexpr std::size_t kOwnAspect = 255;
  constexpr std::size_t kUnspecified = 2;
  bool states_colour = false;
  if (in.flag() && in.bits(8) == kOwnAspect) in.skip(32);
  if (in.flag()) in.skip(1);  // Overscan.
  if (in.flag() && in.bits(5) % 2 == 1) states_colour = in.bits(24) % 256 != kUnspecified;
  if (in.flag()) in.skip_numbers(2);  // The chroma's place.
  return states_colour;
}

void skip_h264_scaling_lists(UnitBits& in, int lists) {
  for (int list = 0; list < lists; ++list) {
    std::size_t scale = in.flag() ? 8 : 0;
    for (int entry = 0; entry < (list < 6 ? 16 : 64) && scale != 0; ++entry) {
      const std::size_t code = in.number();
      scale = (code % 2 == 1 ? scale + (code + 1) / 2 : scale - code / 2) % 256;
    }
  }
}

/// H.264, section 7.3.2.1.1.
SequenceHeader read_h264_sequence(UnitBits& in) {
  const std::size_t profile = in.bits(24) >> 16;
  in.number();
  if (profile != 66 && profile != 77 && profile != 88) {
    const bool is_444 = in.number() == 3;
    in.skip(is_444 ? 1 : 0);
    in.skip_numbers(2);  // The depths.
    in.skip(1);
    if (in.flag()) skip_h264_scaling_lists(in, is_444 ? 12 : 8);
  }
  in.number();
  if (const std::size_t order_type = in.number(); order_type == 0) {
    in.number();
  } else if (order_type == 1) {
    in.skip(1);
    in.skip_numbers(2);
    in.skip_numbers(in.number());
  }
  in.number();
  in.skip(1);
  const std::size_t width = 16 * (in.number() + 1);
  const std::size_t height = 16 * (in.number() + 1);
  const bool has_only_frames = in.flag();
  in.skip(has_only_frames ? 1 : 2);
  if (in.flag()) in.skip_numbers(4);  // Cropping.
  return {is_hd(width, has_only_frames ? height : 2 * height), in.flag() && read_colour(in)};
}

/// H.265, section 7.3.3.
void skip_hevc_profiles(UnitBits& in, std::size_t sub_layers) {
  in.skip(96);
  std::size_t bits = sub_layers > 0 ? 2 * (8 - sub_layers) : 0;
  for (std::size_t layer = 0; layer < sub_layers; ++layer) {
    bits += in.flag() ? 88 : 0;
    bits += in.flag() ? 8 : 0;
  }
  in.skip(bits);
}

/// Section 7.3.4.
void skip_hevc_scaling_lists(UnitBits& in) {
  for (const auto& [lists, numbers] : {std::pair(6, 16), {6, 64}, {6, 65}, {2, 65}}) {
    for (int list = 0; list < lists; ++list) in.skip_numbers(in.flag() ? numbers : 1);
  }
}

/// Section 7.3.7.
void skip_hevc_reference_sets(UnitBits& in) {
  for (std::size_t set = 0, sets = in.number(), pictures = 0; set < sets && !in.is_overrun(); ++set) {
    if (set > 0 && in.flag()) {
      in.skip(1);
      in.number();
      for (std::size_t left = std::exchange(pictures, 0) + 1; left > 0; --left) {
        const bool is_used = in.flag();
        pictures += is_used || in.flag() ? 1 : 0;
      }
      continue;
    }
    pictures = in.number();
    pictures += in.number();
    for (std::size_t picture = 0; picture < pictures; ++picture) {
      in.number();
      in.skip(1);
    }
  }
}

/// Section 7.3.2.2.1.
SequenceHeader read_hevc_sequence(UnitBits& in) {
  const std::size_t sub_layers = in.bits(8) >> 1 & 7;
  skip_hevc_profiles(in, sub_layers);
  in.number();
  in.skip(in.number() == 3 ? 1 : 0);
  const std::size_t width = in.number();
  const std::size_t height = in.number();
  if (in.flag()) in.skip_numbers(4);  // Cropping.
  in.skip_numbers(2);                 // The depths.
  const std::size_t order_bits = in.number() + 4;
  in.skip_numbers(3 * (in.flag() ? sub_layers + 1 : 1) + 6);  // Buffering, and the sizes of blocks.
  if (const bool is_scaled = in.flag(); is_scaled && in.flag()) skip_hevc_scaling_lists(in);
  in.skip(2);
  if (in.flag()) {  // PCM.
    in.skip(8);
    in.skip_numbers(2);
    in.skip(1);
  }
  skip_hevc_reference_sets(in);
  if (in.flag()) in.skip(in.number() * (order_bits + 1));  // Long-term pictures.
  in.skip(2);
  SequenceHeader header;
  if (in.flag()) {
    header.states_colour = read_colour(in);
    header.is_fields = in.bits(2) % 2 == 1;
  }
  header.is_hd = is_hd(width, header.is_fields ? 2 * height : height);
  return header;
}

/// Section D.2.3, and table D.2. It means nothing unless the pictures are fields.
bool says_top_field(UnitBits in) {
  constexpr std::size_t kPictureTiming = 1;
  const auto sum_of_bytes = [&] {
    std::size_t sum = 0;
    for (std::size_t byte = 255; byte == 255 && !in.is_overrun(); sum += byte) byte = in.bits(8);
    return sum;
  };
  while (!in.is_overrun()) {
    const std::size_t kind = sum_of_bytes();
    const std::size_t bytes = sum_of_bytes();
    if (kind == kPictureTiming) return std::ranges::count(std::array{1U, 9U, 11U}, in.bits(4)) > 0;
    in.skip(8 * bytes);
  }
  return false;
}

}  // namespace

PictureHeader read_picture_header(std::uint8_t type, Bytes start) {
  constexpr std::array<std::uint8_t, 3> kStartCode{0, 0, 1};
  constexpr int kHevcMessages = 39;
  const bool is_hevc = type == kHevcType;
  PictureHeader header;
  if (!is_hevc && type != kH264Type) return {.has_slice = true};
  const auto next_code = [&](Bytes::iterator from) {
    return std::search(from, start.end(), kStartCode.begin(), kStartCode.end());
  };
  for (auto code = next_code(start.begin()); start.end() - code > std::ssize(kStartCode);) {
    const auto first = code + std::ssize(kStartCode);
    const int kind = is_hevc ? *first >> 1 & 63 : *first & 31;
    header.has_slice = kind < (is_hevc ? 32 : 6);
    if (header.has_slice) break;
    code = next_code(first);
    const Bytes unit(first + std::min<std::ptrdiff_t>(is_hevc ? 2 : 1, code - first), code);
    if (kind == kHevcMessages && says_top_field(UnitBits(unit))) header.is_top_field = true;
    if (kind != (is_hevc ? 33 : 7)) continue;
    UnitBits bits(unit);
    const SequenceHeader sequence = is_hevc ? read_hevc_sequence(bits) : read_h264_sequence(bits);
    if (!bits.is_overrun()) header.sequence = sequence;
  }
  return header;
}

}  // namespace framelock::srt_in
