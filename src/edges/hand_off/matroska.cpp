#include "hand_off/matroska.h"

#include <bit>
#include <cmath>

#include "hand_off/planes.h"
#include "rtp/formats/jpeg_xs_picture.h"
#include "sidecar/pixel_shape.h"

namespace framelock::hand_off {
namespace {

using rtp::append;

enum class Tag : std::uint32_t {
  kEbml = 0x1a45dfa3,
  kDocType = 0x4282,
  kDocTypeVersion = 0x4287,
  kDocTypeReadVersion = 0x4285,
  kSegment = 0x18538067,
  kInfo = 0x1549a966,
  kTimestampScale = 0x2ad7b1,
  kMuxingApp = 0x4d80,
  kWritingApp = 0x5741,
  kDuration = 0x4489,
  kSeekHead = 0x114d9b74,
  kSeek = 0x4dbb,
  kSeekId = 0x53ab,
  kSeekPosition = 0x53ac,
  kVoid = 0xec,
  kTags = 0x1254c367,
  kTag = 0x7373,
  kTargets = 0x63c0,
  kSimpleTag = 0x67c8,
  kTagName = 0x45a3,
  kTagString = 0x4487,
  kCues = 0x1c53bb6b,
  kCuePoint = 0xbb,
  kCueTime = 0xb3,
  kCueTrackPositions = 0xb7,
  kCueTrack = 0xf7,
  kCueClusterPosition = 0xf1,
  kTracks = 0x1654ae6b,
  kTrackEntry = 0xae,
  kTrackNumber = 0xd7,
  kTrackUid = 0x73c5,
  kTrackType = 0x83,
  kDefaultDuration = 0x23e383,
  kCodecId = 0x86,
  kVideo = 0xe0,
  kPixelWidth = 0xb0,
  kPixelHeight = 0xba,
  kDisplayWidth = 0x54b0,
  kDisplayHeight = 0x54ba,
  kFlagInterlaced = 0x9a,
  kFieldOrder = 0x9d,
  kUncompressedFourCc = 0x2eb524,
  kAudio = 0xe1,
  kSamplingFrequency = 0xb5,
  kChannels = 0x9f,
  kBitDepth = 0x6264,
  kCluster = 0x1f43b675,
  kTimestamp = 0xe7,
  kSimpleBlock = 0xa3,
};
using enum Tag;

/// A length of eight bytes has this mark, and one whose other bits are all set is unknown.
constexpr std::uint64_t kLongLength = std::uint64_t{1} << 56;

/// Where the segment's content begins, from which Matroska counts places.
constexpr std::uint64_t kSegmentStart = 78;

std::int64_t microseconds(Ticks time) { return time * 1000 / (kTicksPerSecond / 1000); }

/// Returns where the element's content begins. Its length is unknown so far.
std::size_t open(Buffer& out, Tag tag) {
  const auto id = static_cast<std::uint32_t>(tag);
  for (int shift = 24; shift >= 0; shift -= 8) {
    if (id >> shift != 0) rtp::append_number<1>(out, id >> shift);
  }
  out.insert(out.end(), {1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff});
  return out.size();
}

void add(Buffer& out, Tag tag, const auto& add_content) {
  const std::size_t start = open(out, tag);
  add_content();
  boost::endian::store_big_u64(&out[start - 8], kLongLength | (out.size() - start));
}

void add_text(Buffer& out, Tag tag, std::string_view text) {
  add(out, tag, [&] { out.insert(out.end(), text.begin(), text.end()); });
}

void add_number(Buffer& out, Tag tag, std::uint64_t number) {
  add(out, tag, [&] {
    rtp::append_number<4>(out, number >> 32);
    rtp::append_number<4>(out, number);
  });
}

void add_picture_track(Buffer& out, const VideoFormat& format, Rate rate) {
  constexpr int kInterlaced = 1;
  constexpr int kProgressive = 2;
  constexpr int kTopFieldFirst = 1;
  const bool is_raw = format.encoding == Encoding::kRaw;
  add_number(out, kTrackType, 1);
  add_number(out, kDefaultDuration, std::llround(1e9 / rate.per_second() / (is_raw ? 1 : format.fields())));
  add_text(out, kCodecId,
           is_raw                               ? "V_UNCOMPRESSED"
           : format.encoding == Encoding::kJpeg ? "V_MJPEG"
                                                : "V_JPEGXS");
  add(out, kVideo, [&] {
    add_number(out, kPixelWidth, format.width);
    const VideoFormat picture = is_raw ? format : format.field();
    add_number(out, kPixelHeight, picture.height);
    const auto [wide, high] = sidecar::pixel_shape(picture);
    add_number(out, kDisplayWidth, picture.width * wide / high);
    add_number(out, kDisplayHeight, picture.height);
    add_number(out, kFlagInterlaced, picture.interlaced ? kInterlaced : kProgressive);
    if (picture.interlaced) add_number(out, kFieldOrder, kTopFieldFirst);
    if (is_raw) add_text(out, kUncompressedFourCc, planes_code(format));
  });
}

void add_sound_track(Buffer& out, SoundFormat format) {
  add_number(out, kTrackType, 2);
  add_text(out, kCodecId, "A_PCM/INT/BIG");
  add(out, kAudio, [&] {
    add_number(out, kSamplingFrequency, std::bit_cast<std::uint64_t>(double{kSampleRate}));
    add_number(out, kChannels, format.channels);
    add_number(out, kBitDepth, 8 * format.word_bytes());
  });
}

/// Each block has a cluster to itself, since its own time has only 16 bits.
void add_block(Buffer& out, int track, Ticks time, const auto& add_content) {
  constexpr std::uint8_t kKeyFrame = 0x80;
  add(out, kCluster, [&] {
    add_number(out, kTimestamp, microseconds(time));
    add(out, kSimpleBlock, [&] {
      out.insert(out.end(), {static_cast<std::uint8_t>(0x80 | track), 0, 0, kKeyFrame});
      add_content();
    });
  });
}

Buffer woven(const VideoFormat& format, const Picture& fields) {
  Buffer frame;
  frame.reserve(format.raw_bytes());
  for (int line = 0; line < format.height; ++line)
    append(frame, Bytes(fields[line % 2]).subspan(line / 2 * format.line_bytes(), format.line_bytes()));
  return frame;
}

void add_tags(Buffer& out, const MatroskaFile& file) {
  add(out, kTag, [&] {
    add(out, kTargets, [] {});
    for (const auto& tag : file.tags) {
      add(out, kSimpleTag, [&] {
        add_text(out, kTagName, tag.first);
        add_text(out, kTagString, tag.second);
      });
    }
  });
}

/// Until there is an index, it only keeps the room.
void add_way_to_index(Buffer& out, const MatroskaFile& file) {
  constexpr std::size_t kBytesOfEmptyVoid = 9;
  Buffer way;
  add(way, kSeekHead, [&] {
    add(way, kSeek, [&] {
      add(way, kSeekId, [&] { rtp::append_number<4>(way, static_cast<std::uint32_t>(kCues)); });
      add_number(way, kSeekPosition, file.index_at - kSegmentStart);
    });
  });
  file.index_at != 0 ? append(out, way)
                     : add_text(out, kVoid, std::string(way.size() - kBytesOfEmptyVoid, '\0'));
}

}  // namespace

Buffer matroska_index(const MatroskaFile& file) {
  Buffer out;
  add(out, kCues, [&] {
    for (const auto& entry : file.index) {
      add(out, kCuePoint, [&] {
        add_number(out, kCueTime, microseconds(entry.first));
        add(out, kCueTrackPositions, [&] {
          add_number(out, kCueTrack, 1);
          add_number(out, kCueClusterPosition, entry.second - kSegmentStart);
        });
      });
    }
  });
  return out;
}

Buffer matroska_header(const Streams& streams, const MatroskaFile* file) {
  Buffer out;
  add(out, kEbml, [&] {
    add_text(out, kDocType, "matroska");
    add_number(out, kDocTypeVersion, 4);
    add_number(out, kDocTypeReadVersion, 2);
  });
  open(out, kSegment);
  add(out, kInfo, [&] {
    add_number(out, kTimestampScale, 1us / 1ns);
    for (const Tag tag : {kMuxingApp, kWritingApp}) add_text(out, tag, "framelock");
    if (file != nullptr)
      add_number(out, kDuration,
                 std::bit_cast<std::uint64_t>(static_cast<double>(microseconds(file->duration))));
  });
  int track = 0;
  const auto add_track = [&](const auto& add_rest) {
    add(out, kTrackEntry, [&] {
      add_number(out, kTrackNumber, ++track);
      add_number(out, kTrackUid, track);
      add_rest();
    });
  };
  add(out, kTracks, [&] {
    for (const Streams::Layer& layer : streams.layers)
      add_track([&] { add_picture_track(out, layer.format, streams.rate); });
    for (const Streams::Sound& sound : streams.sounds) add_track([&] { add_sound_track(out, sound.format); });
  });
  if (file != nullptr) {
    add(out, kTags, [&] { add_tags(out, *file); });
    add_way_to_index(out, *file);
  }
  return out;
}

void write_matroska(const Streams& streams, const Frame& frame, Buffer& bytes) {
  bytes.clear();
  int track = 0;
  for (const auto& picture : frame.layers) {
    const VideoFormat& format = streams.layers.at(track++).format;
    if (format.encoding == Encoding::kRaw) {
      add_block(bytes, track, frame.time, [&] {
        format.interlaced ? append_planes(format, woven(format, *picture), bytes)
                          : append_planes(format, picture->front(), bytes);
      });
      continue;
    }
    for (Ticks time = frame.time; const Buffer& field : *picture) {
      add_block(bytes, track, time, [&] {
        append(bytes, Bytes(field).subspan(streams.is_jpeg_xs() ? rtp::jpeg_xs::box_bytes(field) : 0));
      });
      time += 2;  // No more, since ffmpeg's `weave` gives a frame its second field's time.
    }
  }
  for (const Buffer& sound : frame.sounds)
    add_block(bytes, ++track, frame.sound_time, [&] { append(bytes, sound); });
}

}  // namespace framelock::hand_off
