#pragma once

#include "media/grain.h"
#include "rtp/formats/payload.h"

namespace framelock::rtp {

/// A picture as the payloads of an output's packets. It holds the picture, and reads only its headers until a
/// payload is asked for.
class PackedPicture {
 public:
  PackedPicture(const VideoFormat& format, Rate rate, std::size_t packet_bytes)
      : format_(format), rate_(rate), packets_(packet_bytes) {}

  /// False, and it has no packets, if the picture is of another format.
  bool pack(GrainPtr picture);
  /// Lets go of the picture.
  void clear();

  std::size_t count() const { return packets_.count(); }
  /// All of them, in progressive video.
  std::size_t first_field_count() const { return first_field_count_; }
  std::size_t payload_bytes(std::size_t packet) const { return packets_[packet].bytes(); }
  /// Returns the payload, where it now lies in `out`.
  MutableBytes append_payload(std::size_t packet, Buffer& out) const;

 private:
  /// What is sent of it is `boxes`, and then the picture from `start`.
  struct Field {
    Buffer boxes;
    std::size_t start = 0;
  };

  bool pack_field(Field& field, std::size_t start, std::size_t bytes);

  VideoFormat format_;
  Rate rate_;
  GrainPtr picture_;
  std::array<Field, 2> fields_;
  Packets packets_;
  std::size_t first_field_count_ = 0;
  Buffer head_;  ///< Kept for its memory.
};

/// A copy of a picture that is in no pool.
GrainPtr grain_of(Bytes picture);

}  // namespace framelock::rtp
