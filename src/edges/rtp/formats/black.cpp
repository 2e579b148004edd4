#include "rtp/formats/black.h"

#include "rtp/formats/bit_writer.h"
#include "rtp/formats/fields.h"
#include "rtp/formats/jpeg_header.h"
#include "rtp/formats/jpeg_xs_encoder.h"
#include "rtp/formats/packet.h"

namespace framelock::rtp {
namespace {

/// Black's sample in 8 bits. Other depths have the same top bits.
int black_level(const VideoFormat& format, int component) {
  if (component > 0 && format.sampling != Sampling::kRgb) return 128;
  return format.full_range ? 0 : 16;
}

Buffer black_raw(const VideoFormat& format) {
  // RFC 4175, section 4.3: Cb Y Cr Y, or Cb Y Cr, or R G B.
  const std::vector order =
      format.sampling == Sampling::k422 ? std::vector{1, 0, 2, 0} : std::vector{1, 0, 2};
  BitWriter line;
  while (line.bytes.size() < format.line_bytes()) {
    for (const int component : order)
      line.put(black_level(format, component) << format.depth >> 8, format.depth);
  }
  Buffer picture;
  for (int row = 0; row < format.height; ++row) append(picture, line.bytes);
  return picture;
}

/// 4:2:0. A block codes its mean as a step from the last block's, so only the first has anything to say.
Buffer black_jpeg(const VideoFormat& format) {
  JpegHeader header{.width = format.width, .height = format.height, .halves_chroma_rows = true};
  header.tables.fill(16);
  BitWriter scan;  // The codes are those of ITU-T T.81, tables K.3 to K.6. These make no 0xff to escape.
  for (int unit = 0; unit < divide_up(format.width, 16) * divide_up(format.height, 16); ++unit) {
    for (int block = 0; block < 4; ++block) {
      const bool is_first = unit == 0 && block == 0;
      scan.put(is_first ? 0b11110'0111111 : 0b00, is_first ? 12 : 2);  // A step of -64, or none.
      scan.put(0b1010, 4);                                             // The end of the block.
    }
    scan.put(0, 8);  // Two chroma blocks, likewise.
  }
  scan.put(0xff, static_cast<int>(scan.spare));
  Buffer picture;
  header.write(picture);
  append(picture, scan.bytes);
  append_number<2>(picture, 0xffd9);
  return picture;
}

Buffer black_field(const VideoFormat& format) {
  if (format.encoding == Encoding::kJpegXs) {
    const auto level = [&](int component) { return black_level(format, component); };
    return jpeg_xs::encode_flat(format, {level(0), level(1), level(2)});
  }
  return format.encoding == Encoding::kJpeg ? black_jpeg(format) : black_raw(format);
}

}  // namespace

Buffer black_picture(const VideoFormat& format) { return still_picture(format, black_field(format.field())); }

}  // namespace framelock::rtp
