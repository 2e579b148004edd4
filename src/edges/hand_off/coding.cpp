#include "hand_off/coding.h"

#include "rtp/formats/jpeg_xs_picture.h"

namespace framelock::hand_off {

Buffer coding_of(const Streams& streams, const Frame& frame) {
  namespace xs = rtp::jpeg_xs;
  Buffer coding;
  if (!streams.is_jpeg_xs()) return coding;
  for (const auto& picture : frame.layers) {
    const Bytes field = picture->front();
    // After the codestream's first marker, each has a length.
    for (std::size_t at = xs::box_bytes(field) + 2, end = 0; at + 4 <= field.size(); at = end) {
      const std::uint32_t marker = rtp::load<2>(field, at);
      end = at + 2 + rtp::load<2>(field, at + 2);
      if (marker == xs::kSliceHeader || end > field.size()) break;
      const std::size_t start =
          at + (marker == xs::kPictureHeader ? 8 : 4);  // That begins with the frame's size.
      const bool is_of_coding =
          marker == xs::kCapabilities || (marker >= xs::kPictureHeader && marker <= xs::kWeightsTable);
      if (is_of_coding && start < end) rtp::append(coding, field.subspan(start, end - start));
    }
  }
  return coding;
}

}  // namespace framelock::hand_off
