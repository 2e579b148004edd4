// Payload formats. A venue unpacks a frame's packets into a bare picture, which is what the fabric carries,
// and a receiver packs it afresh. So an output's packets do not depend on how its cameras cut theirs.
#pragma once

#include <string>

#include "media/pieces.h"
#include "rtp/formats/packet.h"
#include "show/video_format.h"
#include "time/rate.h"

namespace framelock::rtp {

/// A frame's payloads, in the order of their sequence numbers.
using Payloads = std::span<const Bytes>;

/// How a source differs from its setting, as a clause that follows the camera's name. Empty if it does not.
using Mismatch = std::optional<std::string>;

inline constexpr const char* kInterlaced = "sends interlaced video, but is set to progressive";

inline std::size_t divide_up(std::size_t whole, std::size_t part) { return (whole + part - 1) / part; }

/// How a picture is cut into payloads. Each leaves room for the mark, so a repeat has as many.
class Packets {
 public:
  /// A payload header, and then `length` bytes of the picture from `start`.
  struct Payload {
    Bytes header;
    std::size_t start = 0;
    std::size_t length = 0;

    std::size_t bytes() const { return header.size() + length; }
  };

  explicit Packets(std::size_t packet_bytes) : payload_bytes_(packet_bytes - kMarkedHeaderBytes) {}

  /// The most that one packet holds, payload header included.
  std::size_t payload_bytes() const { return payload_bytes_; }
  void add(const Payload& payload);
  void clear();

  std::size_t count() const { return entries_.size(); }
  Payload operator[](std::size_t index) const {
    const Entry& entry = entries_[index];
    return {Bytes(headers_).subspan(entry.header_start, entry.header_bytes), entry.start, entry.length};
  }

 private:
  struct Entry {
    std::uint32_t header_start;
    std::uint32_t start;
    std::uint16_t header_bytes;
    std::uint16_t length;
  };

  std::size_t payload_bytes_;
  Buffer headers_;
  std::vector<Entry> entries_;
};

/// Stateless. H.264 only comes in, and so has no `fits`, `pack` or `restamp`. Interlaced video is
/// sent field by field, so there a frame or a picture means one field (rtp/formats/fields.h).
struct PayloadFormat {
  /// Whether this is a frame's first payload. It is strict enough to tell the encodings apart.
  bool (*starts_frame)(Bytes payload);
  /// Replaces `picture` with views of the payloads. They have no gap, and the first starts a frame. This
  /// `format` is the camera's, where the others' is that of a field.
  Mismatch (*unpack)(const VideoFormat& format, Payloads payloads, Pieces& picture);
  /// Of a picture of that many `bytes`, which begins with `head`. False unless all its headers are in that.
  bool (*fits)(const VideoFormat& format, Bytes head, std::size_t bytes);
  /// Takes only a picture that fits.
  void (*pack)(const VideoFormat& format, Bytes head, std::size_t bytes, Packets& packets);
  /// Rewrites what a payload header says of its place in the stream.
  void (*restamp)(MutableBytes payload, FrameNumber frame, std::uint32_t sequence);
  /// Whether a payload holds none of the picture.
  bool (*is_blank)(Bytes payload) = [](Bytes payload) { return payload.empty(); };
  /// False if a frame cannot end with this payload, whatever its marker bit says.
  bool (*may_end_frame)(Bytes payload) = [](Bytes /*payload*/) { return true; };
  /// Whether such a payload bears out its marker bit.
  bool (*shows_end)(Bytes payload) = [](Bytes /*payload*/) { return true; };
  /// Adds one payload's part to the start of a picture, which is empty for the first. It checks nothing, so
  /// only `unpack` can say whether the picture is good. Null where a frame cannot leave in slices.
  void (*extend)(const VideoFormat& format, Bytes payload, Buffer& picture) = nullptr;
  // Null where there is no interlace.
  bool (*is_second_field)(Bytes payload) = nullptr;
  /// Marks a payload that `pack` made as one of field 0 or 1.
  void (*mark_field)(MutableBytes payload, int field) = nullptr;
};

extern const PayloadFormat kJpegXsPayload;  ///< RFC 9134. The picture is its boxes and codestream.
extern const PayloadFormat kJpegPayload;    ///< RFC 2435. The picture is a whole JPEG file.
extern const PayloadFormat kRawPayload;     ///< RFC 4175. The picture is its lines of pixel groups.
extern const PayloadFormat kH264Payload;    ///< RFC 6184. The picture is an access unit in Annex B's form.

const PayloadFormat& payload_format(Encoding encoding);

/// What a sender seems to be sending in place of `expected`, judged from packets that made no frame.
Mismatch identify_stranger(Encoding expected, Payloads payloads);

}  // namespace framelock::rtp
