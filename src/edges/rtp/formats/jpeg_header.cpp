#include "rtp/formats/jpeg_header.h"

#include <algorithm>
#include <cstdio>  // jpeglib.h needs it first.

#include <jpeglib.h>

#include "rtp/formats/packet.h"

namespace framelock::rtp {
namespace {

constexpr std::size_t kTableBytes = 64;
constexpr std::array<std::size_t, 2> kTableOffsets{7, 76};  // After SOI and each DQT's five bytes.

// What follows the tables, and the places in it that vary.
constexpr auto kTail = std::to_array<std::uint8_t>({
    0xff, 0xc0, 0, 17, 8, 0, 0, 0, 0,    3, 1,    0, 0,  2, 0x11, 1, 3, 0x11, 1,  // SOF0
    0xff, 0xdd, 0, 4,  0, 0,                                                      // DRI
    0xff, 0xda, 0, 12, 3, 1, 0, 2, 0x11, 3, 0x11, 0, 63, 0,                       // SOS
});
constexpr std::size_t kHeightAt = 5;
constexpr std::size_t kWidthAt = 7;
constexpr std::size_t kLumaSamplingAt = 11;
constexpr std::size_t kRestartAt = 23;

/// SOI, two DQT and four DHT. RFC 2435's tables are those of libjpeg, which saves listing them here.
Buffer standard_tables(int quality) {
  Buffer tables(1024);
  unsigned char* data = tables.data();
  unsigned long size = tables.size();  // NOLINT(google-runtime-int): libjpeg's type.
  jpeg_error_mgr errors{};
  jpeg_compress_struct compressor{};
  compressor.err = jpeg_std_error(&errors);
  jpeg_create_compress(&compressor);
  jpeg_mem_dest(&compressor, &data, &size);
  compressor.input_components = 3;
  compressor.in_color_space = JCS_YCbCr;
  jpeg_set_defaults(&compressor);
  jpeg_set_quality(&compressor, quality, TRUE);
  jpeg_write_tables(&compressor);
  jpeg_destroy_compress(&compressor);
  tables.resize(size - 2);  // Less its EOI.
  return tables;
}

const Buffer& blank_header() {
  static const Buffer kBlank = [] {
    Buffer blank = standard_tables(50);
    append(blank, kTail);
    return blank;
  }();
  return kBlank;
}

QuantizationTables tables_in(Bytes file) {
  QuantizationTables tables{};
  std::copy_n(&file[kTableOffsets[0]], kTableBytes, tables.begin());
  std::copy_n(&file[kTableOffsets[1]], kTableBytes, tables.begin() + kTableBytes);
  return tables;
}

}  // namespace

QuantizationTables standard_quantization(int quality) { return tables_in(standard_tables(quality)); }

std::size_t JpegHeader::size() { return blank_header().size(); }

void JpegHeader::write(Buffer& file) const {
  file = blank_header();
  std::copy_n(tables.begin(), kTableBytes, &file[kTableOffsets[0]]);
  std::copy_n(tables.begin() + kTableBytes, kTableBytes, &file[kTableOffsets[1]]);
  const MutableBytes tail = MutableBytes(file).last(kTail.size());
  store<2>(tail, kHeightAt, height);
  store<2>(tail, kWidthAt, width);
  tail[kLumaSamplingAt] = halves_chroma_rows ? 0x22 : 0x21;
  store<2>(tail, kRestartAt, restart_interval);
}

std::optional<JpegHeader> JpegHeader::read(Bytes file) {
  if (file.size() <= size()) return std::nullopt;
  const Bytes tail = file.first(size()).last(kTail.size());
  const JpegHeader header{.width = static_cast<int>(load<2>(tail, kWidthAt)),
                          .height = static_cast<int>(load<2>(tail, kHeightAt)),
                          .halves_chroma_rows = tail[kLumaSamplingAt] == 0x22,
                          .restart_interval = static_cast<std::uint16_t>(load<2>(tail, kRestartAt)),
                          .tables = tables_in(file)};
  Buffer expected;
  header.write(expected);
  if (!std::equal(expected.begin(), expected.end(), file.begin())) return std::nullopt;
  return header;
}

}  // namespace framelock::rtp
