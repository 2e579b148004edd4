#include "rtp/formats/jpeg_xs_encoder.h"

#include <algorithm>
#include <bit>

#include "rtp/formats/bit_writer.h"
#include "rtp/formats/jpeg_xs_picture.h"

namespace framelock::rtp::jpeg_xs {
namespace {

constexpr int kComponents = 3;
constexpr int kWaveletBits = 20;  ///< Samples are transformed at this depth, with mid-grey as zero.
constexpr int kFractionBits = 8;  ///< Of those, the coefficients lose this many.
constexpr int kCoarsest = 12;     ///< The most bit planes that are ever left out.
constexpr int kLevelsAcross = 5;
constexpr int kPrecinctLines = 4;
constexpr int kSlicePrecincts = 4;
constexpr int kGroupSize = 4;         ///< Coefficients that share a count of bit planes.
constexpr int kSignificanceSize = 8;  ///< Groups that share a flag.

/// The low or high half of a wavelet level, in one direction.
struct Filter {
  int level = 0;
  bool high = false;

  int extent(int size) const {
    return high ? divide_up(size, 1 << (level - 1)) / 2 : divide_up(size, 1 << level);
  }
  /// Where a transform in place leaves that coefficient.
  int place(int index) const { return (index << level) + (high ? 1 << (level - 1) : 0); }
};

struct Band {
  int component = 0;
  Filter across;
  Filter down;
  int gain = 0;    ///< It keeps this many more bit planes than the finest bands.
  int packet = 0;  ///< That holds its first line of a precinct. A second line comes three packets later.
  int width = 0;
  int lines = 0;
  int precinct_lines = 0;
  std::vector<std::int16_t> coefficients;  ///< Each line is filled to whole groups. Empty if all are zero.

  int groups() const { return divide_up(width, kGroupSize); }
};
constexpr int kPrecinctPackets = 10;

std::vector<Band> bands_of(const VideoFormat& format) {
  constexpr std::array<std::pair<Filter, Filter>, 10> kFilters{{{{5, false}, {2, false}},
                                                                {{5, true}, {2, false}},
                                                                {{4, true}, {2, false}},
                                                                {{3, true}, {2, false}},
                                                                {{2, true}, {2, false}},
                                                                {{2, false}, {2, true}},
                                                                {{2, true}, {2, true}},
                                                                {{1, true}, {1, false}},
                                                                {{1, false}, {1, true}},
                                                                {{1, true}, {1, true}}}};
  constexpr std::array kGains{4, 3, 3, 2, 2, 2, 1, 1, 1, 0};
  const bool halves_width = format.sampling == Sampling::k422 || format.sampling == Sampling::k420;
  std::vector<Band> bands;
  for (int type = 0; type < std::ssize(kFilters); ++type) {
    for (int component = 0; component < kComponents; ++component) {
      auto [across, down] = kFilters.at(type);
      const int halvings = component > 0 && format.sampling == Sampling::k420 ? 1 : 0;
      const int levels_down = 2 - halvings;
      if (down.high && down.level > levels_down) continue;
      down.level = std::min(down.level, levels_down);
      const int width = component > 0 && halves_width ? format.width / 2 : format.width;
      bands.push_back({.component = component,
                       .across = across,
                       .down = down,
                       .gain = kGains.at(type),
                       .packet = std::max(0, type - 3),
                       .width = across.extent(width),
                       .lines = down.extent(format.height >> halvings),
                       .precinct_lines = 1 << (levels_down - down.level)});
    }
  }
  return bands;
}

/// One level of the 5/3 wavelet (annex E), in place, on samples that lie `step` apart.
void lift(std::span<int> samples, std::size_t step) {
  if (samples.size() <= step) return;
  const auto beside = [&](std::size_t at) {
    return samples[at < step ? at + step : at - step] +
           samples[at + step < samples.size() ? at + step : at - step];
  };
  for (std::size_t at = step; at < samples.size(); at += 2 * step) samples[at] -= beside(at) >> 1;
  for (std::size_t at = 0; at < samples.size(); at += 2 * step) samples[at] += (beside(at) + 2) >> 2;
}

void transform(Plane& plane, int depth, int levels_down) {
  for (int& sample : plane.samples) sample = (sample << (kWaveletBits - depth)) - (1 << (kWaveletBits - 1));
  const std::span samples(plane.samples);
  for (int level = 0; level < kLevelsAcross; ++level) {
    for (std::size_t x = 0; level < levels_down && x < plane.width; x += 1 << level)
      lift(samples.subspan(x), plane.width << level);
    for (std::size_t at = 0; at < samples.size(); at += plane.width << std::min(level, levels_down))
      lift(samples.subspan(at, plane.width), 1 << level);
  }
}

void fill(Band& band, const Plane& transformed) {
  for (int y = 0; y < band.lines; ++y) {
    for (int x = 0; x < band.groups() * kGroupSize; ++x) {
      const int value = x < band.width ? transformed.at(band.across.place(x), band.down.place(y)) : 0;
      band.coefficients.push_back(
          static_cast<std::int16_t>((value + (1 << (kFractionBits - 1))) >> kFractionBits));
    }
  }
}

struct Subpackets {
  BitWriter significance;
  BitWriter plane_counts;
  BitWriter data;

  /// Annex C.5. The lowest `dropped` bit planes are left out.
  void add_line(const Band& band, int line, int dropped) {
    const auto groups = [&](int first, int count) {
      if (band.coefficients.empty()) return std::span<const std::int16_t>();
      return std::span(band.coefficients)
          .subspan(std::size_t{kGroupSize} * (line * band.groups() + first),
                   std::size_t{kGroupSize} * std::min(count, band.groups() - first));
    };
    const auto planes_of = [&](std::span<const std::int16_t> values) {
      unsigned bits = 0;
      for (const int value : values) bits |= std::abs(value);
      return static_cast<int>(std::bit_width(bits >> dropped));
    };
    bool is_blank = false;
    for (int group = 0; group < band.groups(); ++group) {
      if (group % kSignificanceSize == 0) {
        is_blank = planes_of(groups(group, kSignificanceSize)) == 0;
        significance.put(is_blank ? 1 : 0, 1);
      }
      if (is_blank) continue;
      const auto values = groups(group, 1);
      const int planes = planes_of(values);
      plane_counts.put(~1U, planes + 1);  // In unary.
      if (planes == 0) continue;
      for (const int value : values) data.put(value < 0 ? 1 : 0, 1);
      for (int plane = dropped + planes - 1; plane >= dropped; --plane) {
        for (const int value : values) data.put(std::abs(value) >> plane, 1);
      }
    }
  }
};

/// Annex C.3. A packet that would hold no line is left out.
void append_packet(Buffer& precinct, const std::vector<Band>& bands, int row, int packet, int quantization) {
  Subpackets parts;
  bool has_lines = false;
  for (const Band& band : bands) {
    const int line = packet == band.packet ? 0 : packet == band.packet + 3 ? 1 : band.precinct_lines;
    if (line >= std::min(band.precinct_lines, band.lines - row * band.precinct_lines)) continue;
    has_lines = true;
    parts.add_line(band, row * band.precinct_lines + line, std::max(0, quantization - band.gain));
  }
  const auto& [significance, plane_counts, data] = parts;
  if (!has_lines) return;
  append_number<2>(precinct, data.bytes.size());
  append_number<3>(precinct, plane_counts.bytes.size() << 11);
  for (const BitWriter* part : {&significance, &plane_counts, &data}) append(precinct, part->bytes);
}

/// Annex C.2.
void append_precinct(Buffer& codestream, const std::vector<Band>& bands, int row, int quantization) {
  Buffer packets;
  for (int packet = 0; packet < kPrecinctPackets; ++packet)
    append_packet(packets, bands, row, packet, quantization);
  BitWriter modes;
  for (std::size_t band = 0; band < bands.size(); ++band)
    modes.put(0b10, 2);  // With flags, and no prediction.
  append_number<3>(codestream, packets.size());
  append_number<2>(codestream, quantization << 8);  // No band is refined.
  append(codestream, modes.bytes);
  append(codestream, packets);
}

Buffer write_codestream(const VideoFormat& format, const std::vector<Band>& bands, int quantization) {
  Buffer codestream;
  const auto words = [&](std::initializer_list<int> values) {
    for (const int value : values) append_number<2>(codestream, value);
  };
  const int chroma = format.sampling == Sampling::k420   ? 0x22
                     : format.sampling == Sampling::k422 ? 0x21
                                                         : 0x11;
  words({kStartOfCodestream, kCapabilities, 4, format.sampling == Sampling::k420 ? 0x0800 : 0});
  const std::size_t length_at = codestream.size() + 4;
  // No profile or level is claimed. The last four words are the standard precisions, and the wavelet's
  // levels.
  words({kPictureHeader, 26, 0, 0, 0, 0, format.width, format.height, 0, kSlicePrecincts,
         kComponents << 8 | kGroupSize, kSignificanceSize << 8 | kWaveletBits, 0x8400, 0x5200});
  words(
      {kComponentTable, 8, format.depth << 8 | 0x11, format.depth << 8 | chroma, format.depth << 8 | chroma});
  words({kWeightsTable, 2 + 2 * static_cast<int>(bands.size())});
  for (int priority = 0; priority < std::ssize(bands); ++priority)
    words({std::min(bands[priority].gain, quantization) << 8 | priority});
  for (int row = 0; row < divide_up(format.height, kPrecinctLines); ++row) {
    if (row % kSlicePrecincts == 0) words({kSliceHeader, 4, row / kSlicePrecincts});
    append_precinct(codestream, bands, row, quantization);
  }
  words({kEndOfCodestream});
  store<4>(codestream, length_at, codestream.size());
  return codestream;
}

}  // namespace

Buffer encode(const VideoFormat& format, std::array<Plane, 3> planes, std::size_t most_bytes) {
  std::vector<Band> bands = bands_of(format);
  for (const Band& lowest : std::span(bands).first(kComponents)) {
    Plane& plane = planes.at(lowest.component);
    transform(plane, format.depth, lowest.down.level);
  }
  for (Band& band : bands) fill(band, planes.at(band.component));
  for (int quantization = 0;; ++quantization) {
    Buffer codestream = write_codestream(format, bands, quantization);
    if (codestream.size() <= most_bytes || quantization == kCoarsest) return codestream;
  }
}

/// It has coefficients only in its lowest bands, and they are all the same.
Buffer encode_flat(const VideoFormat& format, const std::array<int, 3>& levels) {
  std::vector<Band> bands = bands_of(format);
  for (Band& band : std::span(bands).first(kComponents)) {
    const int value = (levels.at(band.component) - 128) << (kWaveletBits - kFractionBits - 8);
    band.coefficients.assign(std::size_t{kGroupSize} * band.groups() * band.lines,
                             static_cast<std::int16_t>(value));
  }
  return write_codestream(format, bands, 0);
}

}  // namespace framelock::rtp::jpeg_xs
