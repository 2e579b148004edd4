extern "C" {
#include <libavcodec/avcodec.h>
#include <libswscale/swscale.h>
}
#include <fmt/core.h>

#include <algorithm>
#include <memory>

#include "rtp/formats/image.h"
#include "rtp/formats/packet.h"

namespace framelock::rtp {
namespace {

constexpr std::int64_t kLargestSide = 8192;

template <class T>
auto own(T* object, void (*free)(T**)) {
  const auto deleter = [free](T* owned) { free(&owned); };
  return std::unique_ptr<T, decltype(deleter)>(object, deleter);
}

AVCodecID codec_of(Bytes file) {
  if (file.size() > 4 && load<4>(file, 0) == 0x89504e47) return AV_CODEC_ID_PNG;
  if (file.size() > 4 && load<3>(file, 0) == 0xffd8ff) return AV_CODEC_ID_MJPEG;
  throw std::invalid_argument("it is not a PNG or JPEG picture");
}

void decode(Bytes file, AVFrame& frame) {
  const auto decoder =
      own(avcodec_alloc_context3(avcodec_find_decoder(codec_of(file))), avcodec_free_context);
  decoder->max_pixels = (kLargestSide + 128) * kLargestSide;
  decoder->flags |= AV_CODEC_FLAG_BITEXACT;
  decoder->idct_algo = FF_IDCT_SIMPLE;  // The same on every processor.
  decoder->err_recognition = AV_EF_EXPLODE | AV_EF_CRCCHECK;
  decoder->log_level_offset = AV_LOG_TRACE;
  const auto packet = own(av_packet_alloc(), av_packet_free);
  const bool is_ready = avcodec_open2(decoder.get(), decoder->codec, nullptr) == 0 &&
                        av_new_packet(packet.get(), static_cast<int>(file.size())) == 0;
  if (is_ready) std::ranges::copy(file, packet->data);
  if (!is_ready || avcodec_send_packet(decoder.get(), packet.get()) != 0 ||
      avcodec_receive_frame(decoder.get(), &frame) != 0) {
    throw std::invalid_argument(
        fmt::format("it is damaged, cut short, or larger than {0}x{0} pixels", kLargestSide));
  }
}

}  // namespace

Image colour_bars(int width, int height) {
  constexpr std::array kColours{0xffffff, 0xbfbf00, 0x00bfbf, 0x00bf00, 0xbf00bf, 0xbf0000, 0x0000bf, 0};
  Image image{width, height};
  for (int pixel = 0; pixel < width * height; ++pixel)
    append_number<3>(image.rgb, kColours.at(pixel % width * kColours.size() / width));
  return image;
}

Image decode_image(Bytes file, int width, int height) {
  const auto source = own(av_frame_alloc(), av_frame_free);
  decode(file, *source);
  const auto scaled = own(av_frame_alloc(), av_frame_free);
  scaled->format = AV_PIX_FMT_RGBA;
  scaled->width = static_cast<int>(
      std::clamp<std::int64_t>(std::int64_t{source->width} * height / source->height, 1, width));
  scaled->height = static_cast<int>(
      std::clamp<std::int64_t>(std::int64_t{source->height} * width / source->width, 1, height));
  av_log_set_level(AV_LOG_ERROR);  // libswscale warns of every JPEG's layout.
  const std::unique_ptr<SwsContext, void (*)(SwsContext*)> scaler(
      sws_getContext(source->width, source->height, static_cast<AVPixelFormat>(source->format), scaled->width,
                     scaled->height, AV_PIX_FMT_RGBA,
                     SWS_BICUBIC | SWS_BITEXACT | SWS_ACCURATE_RND | SWS_FULL_CHR_H_INT | SWS_FULL_CHR_H_INP,
                     nullptr, nullptr, nullptr),
      sws_freeContext);
  if (!scaler || sws_scale_frame(scaler.get(), scaled.get(), source.get()) < 0)
    throw std::invalid_argument(fmt::format("it cannot be scaled to {}x{}", width, height));

  Image image{width, height, Buffer(std::size_t{3} * width * height)};
  for (std::ptrdiff_t y = 0; y < scaled->height; ++y) {
    const std::uint8_t* from = scaled->data[0] + y * scaled->linesize[0];
    auto to =
        image.rgb.begin() + 3 * ((y + (height - scaled->height) / 2) * width + (width - scaled->width) / 2);
    for (int x = 0; x < scaled->width; ++x, from += 4) {
      for (int primary = 0; primary < 3; ++primary) *to++ = from[primary] * from[3] / 255;
    }
  }
  return image;
}

}  // namespace framelock::rtp
