// What the cameras send: JPEG XS headers, a label, and noise that differs for every camera and frame.
#pragma once

#include <cstring>

#include "rtp/streams.h"

namespace framelock::bench {

struct Label {
  FrameNumber frame = 0;
  Id camera{};
  std::uint32_t bytes = 0;  ///< Of the whole picture.
};

class Pictures {
 public:
  /// What one of a camera's packets holds.
  static constexpr std::size_t kBlockBytes = 1428;

  /// The picture from `offset` to the end of that block. It is good until the next call.
  Bytes from(const Label& label, std::size_t offset) {
    const std::size_t block = offset / kBlockBytes;
    const std::size_t bytes = std::min(kBlockBytes, label.bytes - block * kBlockBytes);
    const std::size_t place = XXH3_64bits_withSeed(&label, sizeof label, block) % kPlaces;
    const Bytes noise = Bytes(noise_).subspan(place, bytes);
    if (block > 0) return noise.subspan(offset % kBlockBytes);
    first_.assign(noise.begin(), noise.end());
    std::ranges::copy(header_, first_.begin());
    std::memcpy(&first_.at(header_.size()), &label, sizeof label);
    return Bytes(first_).subspan(offset);
  }

  Label label_in(Bytes start) const {
    Label label;
    if (start.size() >= header_.size() + sizeof label)
      std::memcpy(&label, &start[header_.size()], sizeof label);
    return label;
  }

 private:
  /// Few enough for the noise to stay in cache, so that the instruments leave the memory to the nodes.
  static constexpr std::size_t kPlaces = 1 << 16;

  Buffer header_ = rtp::jpeg_xs_header(rtp::kXs);
  Buffer noise_ = rtp::noise_picture(rtp::kXs, 1, kPlaces + kBlockBytes);
  Buffer first_;
};

}  // namespace framelock::bench
