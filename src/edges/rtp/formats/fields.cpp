#include "rtp/formats/fields.h"

#include <algorithm>

#include "rtp/formats/payload.h"

namespace framelock::rtp {

Fields fields_of(const VideoFormat& format, Bytes picture) {
  Fields fields{picture};
  if (format.interlaced) {
    if (picture.size() < kFieldLengthBytes) return {};
    const Bytes both = picture.first(picture.size() - kFieldLengthBytes);
    const std::size_t first_bytes = load<kFieldLengthBytes>(picture, both.size());
    if (first_bytes > both.size()) return {};
    fields = {both.first(first_bytes), both.subspan(first_bytes)};
  }
  const auto fits = [&](Bytes field) {
    return payload_format(format.encoding).fits(format.field(), field, field.size());
  };
  return std::ranges::all_of(fields, fits) ? fields : Fields{};
}

std::array<std::size_t, 2> field_lengths(const VideoFormat& format, const Grain& picture) {
  if (!format.interlaced) return {picture.bytes, 0};
  if (picture.bytes < kFieldLengthBytes) return {};
  const std::size_t both = picture.bytes - kFieldLengthBytes;
  std::size_t first = 0;
  for (std::size_t at = both; at < picture.bytes; ++at)
    first = first << 8 | picture.symbols[at / picture.symbol_bytes][at % picture.symbol_bytes];
  return first <= both ? std::array{first, both - first} : std::array<std::size_t, 2>{};
}

void add_second_field(Pieces& first, const Pieces& second) {
  std::array<std::uint8_t, kFieldLengthBytes> length{};
  store<kFieldLengthBytes>(length, 0, first.size());
  first.add(second);
  first.add_copy(length);
}

void add_second_field(Buffer& first, Bytes second) {
  Pieces picture(first);
  add_second_field(picture, Pieces(second));
  first = picture.copy();
}

Buffer still_picture(const VideoFormat& format, Buffer field) {
  if (format.interlaced) add_second_field(field, Buffer(field));
  return field;
}

}  // namespace framelock::rtp
