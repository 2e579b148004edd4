#include "show/video_format.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <regex>
#include <span>
#include <stdexcept>

#include "show/show.h"

namespace framelock {
namespace {

constexpr std::array<std::string_view, 4> kEncodings{"jpeg-xs", "jpeg", "raw", "h264"};
constexpr std::array<std::string_view, 4> kSamplings{"4:2:2", "4:2:0", "4:4:4", "rgb"};
constexpr std::array<std::string_view, 5> kColours{"bt601", "bt709", "bt2020", "bt2100-hlg", "bt2100-pq"};
constexpr int kSmallestSide = 16;
constexpr int kLargestSide = 8192;
constexpr std::size_t kLongestText = 64;

template <class Enum>
Enum named(std::span<const std::string_view> names, std::string_view name) {
  return static_cast<Enum>(std::find(names.begin(), names.end(), name) - names.begin());
}

void require(bool holds, const std::string& cause) {
  if (!holds) throw std::invalid_argument(cause);
}

}  // namespace

std::string_view name_of(Encoding encoding) { return kEncodings.at(static_cast<std::size_t>(encoding)); }
std::string_view name_of(Sampling sampling) { return kSamplings.at(static_cast<std::size_t>(sampling)); }

bool states_sampling(Encoding encoding) {
  return encoding == Encoding::kJpegXs || encoding == Encoding::kRaw;
}

VideoFormat VideoFormat::parse(std::string_view text) {
  static const std::regex kGrammar(
      R"((jpeg-xs|jpeg|raw|h264) (\d{1,5})x(\d{1,5})(i)?(?: (4:2:2|4:2:0|4:4:4|rgb) (8|10|12)-bit)?)"
      R"((?: (?!full-range)(\S+))?( full-range)?)");
  std::cmatch words;
  require(text.size() <= kLongestText && std::regex_match(text.begin(), text.end(), words, kGrammar),
          R"(expected a format such as "jpeg-xs 1920x1080 4:2:2 10-bit", "raw 1280x720 rgb 8-bit" or )"
          R"("jpeg 1280x720": other encodings, such as long-GOP video, cannot be cut on any frame)");

  VideoFormat format{named<Encoding>(kEncodings, words.str(1)), std::stoi(words[2]), std::stoi(words[3])};
  require(std::min(format.width, format.height) >= kSmallestSide &&
              std::max(format.width, format.height) <= kLargestSide,
          fmt::format("width and height must be from {} to {}", kSmallestSide, kLargestSide));
  format.interlaced = words[4].matched;
  require(format.height % format.fields() == 0, "an interlaced frame must have an even number of lines");
  if (!states_sampling(format.encoding)) {
    require(!format.interlaced, "only raw video and JPEG XS may be interlaced");
    require(!words[5].matched && !words[7].matched && !words[8].matched,
            fmt::format("{} takes a size and nothing more", name_of(format.encoding)));
    return format;
  }
  require(words[5].matched, R"(a sampling and a depth must follow the size, such as "4:2:2 10-bit")");
  format.sampling = named<Sampling>(kSamplings, words.str(5));
  format.depth = std::stoi(words[6]);
  if (words[7].matched) {
    require(std::ranges::count(kColours, words.str(7)) == 1,
            fmt::format("only a colour may follow the depth: {}", fmt::join(kColours, ", ")));
    format.colour = named<Colour>(kColours, words.str(7));
  }
  format.full_range = words[8].matched;
  if (format.encoding == Encoding::kRaw) {
    require(format.sampling != Sampling::k420, "raw video must be 4:2:2, 4:4:4 or rgb");
    require(format.width % format.pixel_group().pixels == 0,
            fmt::format("the width must be a multiple of {}", format.pixel_group().pixels));
    require(format.raw_bytes() <= kMaxFrameBytes,
            fmt::format("a frame has {} bytes, and the limit is {}", format.raw_bytes(), kMaxFrameBytes));
  }
  return format;
}

std::string VideoFormat::to_string() const {
  std::string text = fmt::format("{} {}x{}{}", name_of(encoding), width, height, interlaced ? "i" : "");
  if (!states_sampling(encoding)) return text;
  text += fmt::format(" {} {}-bit", name_of(sampling), depth);
  if (colour != usual_colour()) text += fmt::format(" {}", kColours.at(static_cast<std::size_t>(colour)));
  return full_range ? text + " full-range" : text;
}

Colour VideoFormat::usual_colour() const {
  // JPEG XS states its colour, and encoders say BT.709 at any size but those of standard definition.
  const bool is_standard_definition =
      encoding == Encoding::kJpegXs ? height == 480 || height == 486 || height == 576 : height < 720;
  return is_standard_definition ? Colour::kBt601 : Colour::kBt709;
}

VideoFormat VideoFormat::field() const {
  VideoFormat field = *this;
  field.height /= fields();
  field.interlaced = false;
  return field;
}

PixelGroup VideoFormat::pixel_group() const {
  if (sampling == Sampling::k422) return {2, 4 * depth / 8};
  const int pixels = 8 / std::gcd(3 * depth, 8);
  return {pixels, pixels * 3 * depth / 8};
}

std::size_t VideoFormat::line_bytes() const {
  const PixelGroup group = pixel_group();
  return static_cast<std::size_t>(width / group.pixels) * static_cast<std::size_t>(group.bytes);
}

}  // namespace framelock
