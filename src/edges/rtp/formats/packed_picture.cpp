#include "rtp/formats/packed_picture.h"

#include "rtp/formats/fields.h"
#include "rtp/formats/jpeg_xs_picture.h"

namespace framelock::rtp {
namespace {

/// Most pictures' headers are shorter.
constexpr std::size_t kUsualHeadBytes = 1024;

template <class Visit>
void for_each_piece(const Grain& picture, std::size_t start, std::size_t bytes, const Visit& visit) {
  std::size_t skipped = start % picture.symbol_bytes;
  for (std::size_t symbol = start / picture.symbol_bytes; bytes > 0; ++symbol, skipped = 0) {
    const std::size_t count = std::min(bytes, picture.symbol_bytes - skipped);
    visit(Bytes(picture.symbols[symbol] + skipped, count));
    bytes -= count;
  }
}

}  // namespace

bool PackedPicture::pack(GrainPtr picture) {
  clear();
  picture_ = std::move(picture);
  const auto [first, second] = field_lengths(format_, *picture_);
  bool fits = pack_field(fields_[0], 0, first);
  first_field_count_ = count();
  fits = fits && (!format_.interlaced || pack_field(fields_[1], first, second));
  if (!fits) clear();
  return fits;
}

void PackedPicture::clear() {
  picture_.reset();
  packets_.clear();
  first_field_count_ = 0;
}

bool PackedPicture::pack_field(Field& field, std::size_t start, std::size_t bytes) {
  const PayloadFormat& payload = payload_format(format_.encoding);
  head_.clear();
  // Doubling finds the end of the headers in a few steps, however long they are.
  for (bool fits = false; !fits; fits = payload.fits(format_.field(), head_, bytes)) {
    if (head_.size() == bytes) return false;
    const std::size_t more = std::min(std::max(head_.size(), kUsualHeadBytes), bytes - head_.size());
    for_each_piece(*picture_, start + head_.size(), more, [&](Bytes piece) { append(head_, piece); });
  }
  std::size_t own_box_bytes = 0;
  if (format_.encoding == Encoding::kJpegXs) {
    own_box_bytes = jpeg_xs::box_bytes(head_);
    jpeg_xs::write_standard_boxes(format_, rate_, head_, bytes, field.boxes);
  }
  field.start = start + own_box_bytes;
  payload.pack(format_.field(), head_, field.boxes.size() + bytes - own_box_bytes, packets_);
  return true;
}

MutableBytes PackedPicture::append_payload(std::size_t packet, Buffer& out) const {
  const Packets::Payload payload = packets_[packet];
  const Field& field = fields_.at(packet < first_field_count_ ? 0 : 1);
  append(out, payload.header);
  const std::size_t end = payload.start + payload.length;
  const std::size_t after_boxes = std::clamp(field.boxes.size(), payload.start, end);
  if (after_boxes > payload.start) append(out, Bytes(field.boxes).first(after_boxes).subspan(payload.start));
  const std::size_t start = field.start + after_boxes - field.boxes.size();
  for_each_piece(*picture_, start, end - after_boxes, [&](Bytes piece) { append(out, piece); });
  return MutableBytes(out).last(payload.bytes());
}

GrainPtr grain_of(Bytes picture) {
  const auto copy = std::make_shared<const Buffer>(picture.begin(), picture.end());
  return std::make_shared<const Grain>(Grain{
      .bytes = copy->size(), .symbol_bytes = copy->size(), .symbols = {copy->data()}, .owners = {copy}});
}

}  // namespace framelock::rtp
