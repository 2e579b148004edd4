#include <turbojpeg.h>

#include <cmath>
#include <memory>

#include "rtp/formats/bit_writer.h"
#include "rtp/formats/fields.h"
#include "rtp/formats/image.h"
#include "rtp/formats/jpeg_header.h"
#include "rtp/formats/jpeg_xs_encoder.h"
#include "rtp/formats/packet.h"

namespace framelock::rtp {
namespace {

using Triple = std::array<double, 3>;

double dot(const Triple& one, const Triple& other) {
  return one[0] * other[0] + one[1] * other[1] + one[2] * other[2];
}

/// From light, with white as 1. In HDR that is the white of graphics (ITU-R BT.2408): 75% in HLG, and 203
/// cd/m2 in PQ. The curves are BT.2100's.
double signal_for(double light, Colour colour) {
  if (colour == Colour::kBt2100Hlg) {
    const double scene = 12 * 0.265 * std::pow(light, 1 / 1.2);
    return scene <= 1 ? std::sqrt(scene) / 2 : 0.17883277 * std::log(scene - 0.28466892) + 0.55991073;
  }
  if (colour != Colour::kBt2100Pq) return std::pow(light, 1 / 2.4);
  const double power = std::pow(light * 203 / 10'000, 0.1593017578125);
  return std::pow((0.8359375 + 18.8515625 * power) / (1 + 18.6875 * power), 78.84375);
}

/// A pixel's three components in the format, from 0 to 1, or for chroma from -0.5 to 0.5.
Triple convert(Bytes pixel, const VideoFormat& format) {
  Triple rgb{pixel[0] / 255.0, pixel[1] / 255.0, pixel[2] / 255.0};
  const bool is_wide = format.colour >= Colour::kBt2020;
  if (is_wide) {  // ITU-R BT.2087.
    constexpr std::array<Triple, 3> kToWide{
        {{0.6274, 0.3293, 0.0433}, {0.0691, 0.9195, 0.0114}, {0.0164, 0.0880, 0.8956}}};
    const Triple light{std::pow(rgb[0], 2.4), std::pow(rgb[1], 2.4), std::pow(rgb[2], 2.4)};
    for (int primary = 0; primary < 3; ++primary)
      rgb.at(primary) = signal_for(dot(kToWide.at(primary), light), format.colour);
  }
  if (format.sampling == Sampling::kRgb) return rgb;
  const Triple weights = is_wide                           ? Triple{0.2627, 0.6780, 0.0593}
                         : format.colour == Colour::kBt709 ? Triple{0.2126, 0.7152, 0.0722}
                                                           : Triple{0.299, 0.587, 0.114};
  const double luma = dot(weights, rgb);
  return {luma, (rgb[2] - luma) / (2 - 2 * weights[2]), (rgb[0] - luma) / (2 - 2 * weights[0])};
}

int quantize(double value, bool is_chroma, const VideoFormat& format) {
  const int top = (1 << format.depth) - 1;
  const int unit = 1 << (format.depth - 8);
  const int range = format.full_range ? top : (is_chroma ? 224 : 219) * unit;
  const int zero = is_chroma ? 128 * unit : format.full_range ? 0 : 16 * unit;
  return std::min(top, zero + static_cast<int>(std::lround(value * range)));
}

/// Chroma is sited on the first of two pixels across, and between two lines.
Plane subsample(const Plane& whole, std::size_t down) {
  Plane half{whole.width / 2};
  for (std::size_t y = 0; y + down <= whole.samples.size() / whole.width; y += down) {
    for (std::size_t x = 0; x + 1 < whole.width; x += 2) {
      const auto line = [&](std::size_t row) {
        return whole.at(x == 0 ? 1 : x - 1, row) + 2 * whole.at(x, row) + whole.at(x + 1, row);
      };
      half.samples.push_back((line(y) + line(y + down - 1) + 4) / 8);
    }
  }
  return half;
}

std::array<Plane, 3> planes_of(const Image& image, const VideoFormat& format) {
  std::array<Plane, 3> planes;
  planes.fill({static_cast<std::size_t>(image.width)});
  Triple components{};
  for (std::size_t at = 0; at < image.rgb.size(); at += 3) {
    if (at == 0 || load<3>(image.rgb, at) != load<3>(image.rgb, at - 3))
      components = convert(Bytes(image.rgb).subspan(at, 3), format);
    for (int component = 0; component < 3; ++component) {
      planes.at(component).samples.push_back(
          quantize(components.at(component), component > 0 && format.sampling != Sampling::kRgb, format));
    }
  }
  if (format.sampling == Sampling::k422 || format.sampling == Sampling::k420) {
    for (Plane& chroma : std::span(planes).subspan(1))
      chroma = subsample(chroma, format.sampling == Sampling::k420 ? 2 : 1);
  }
  return planes;
}

/// RFC 4175, section 4.3: Cb Y Cr Y, or Cb Y Cr, or R G B.
Buffer encode_raw(const VideoFormat& format, const std::array<Plane, 3>& planes) {
  const bool is_rgb = format.sampling == Sampling::kRgb;
  const std::size_t across = format.sampling == Sampling::k422 ? 2 : 1;
  BitWriter picture;
  for (std::size_t at = 0; at < planes[1].samples.size(); ++at) {
    const int first = planes[0].samples[at * across];
    picture.put(is_rgb ? first : planes[1].samples[at], format.depth);
    picture.put(is_rgb ? planes[1].samples[at] : first, format.depth);
    picture.put(planes[2].samples[at], format.depth);
    if (across == 2) picture.put(planes[0].samples[at * across + 1], format.depth);
  }
  return std::move(picture.bytes);
}

/// libjpeg's tables are RFC 2435's, so only the layout of the header has to change.
Buffer encode_jpeg(const Image& image, int quality) {
  const std::unique_ptr<void, int (*)(void*)> encoder(tjInitCompress(), tjDestroy);
  Buffer file(tjBufSize(image.width, image.height, TJSAMP_420));
  unsigned char* data = file.data();
  unsigned long size = file.size();  // NOLINT(google-runtime-int): libjpeg's type.
  if (tjCompress2(encoder.get(), image.rgb.data(), image.width, 0, image.height, TJPF_RGB, &data, &size,
                  TJSAMP_420, quality, TJFLAG_NOREALLOC | TJFLAG_ACCURATEDCT) != 0)
    throw std::invalid_argument(tjGetErrorStr2(encoder.get()));
  constexpr std::uint32_t kStartOfScan = 0xffda;
  std::size_t scan = 2;
  for (std::uint32_t marker = 0; marker != kStartOfScan; scan += 2 + load<2>(file, scan + 2))
    marker = load<2>(file, scan);
  Buffer picture;
  JpegHeader{image.width, image.height, true, 0, standard_quantization(quality)}.write(picture);
  append(picture, Bytes(file).first(size).subspan(scan));
  return picture;
}

/// Every other line, from the top one for field 0.
Image field_of(const Image& image, int field) {
  const std::size_t line_bytes = std::size_t{3} * image.width;
  Image half{image.width, image.height / 2};
  for (int line = field; line < image.height; line += 2)
    append(half.rgb, Bytes(image.rgb).subspan(line * line_bytes, line_bytes));
  return half;
}

}  // namespace

Buffer encode_image(const Image& image, const VideoFormat& format, std::size_t most_bytes) {
  if (format.interlaced) {
    const std::size_t field_bytes = (most_bytes - kFieldLengthBytes) / 2;
    Buffer picture = encode_image(field_of(image, 0), format.field(), field_bytes);
    add_second_field(picture, encode_image(field_of(image, 1), format.field(), field_bytes));
    return picture;
  }
  if (format.encoding == Encoding::kRaw) return encode_raw(format, planes_of(image, format));
  if (format.encoding == Encoding::kJpegXs)
    return jpeg_xs::encode(format, planes_of(image, format), most_bytes);
  for (int quality = 90;; quality -= 10) {
    Buffer picture = encode_jpeg(image, quality);
    if (picture.size() <= most_bytes || quality == 10) return picture;
  }
}

}  // namespace framelock::rtp
