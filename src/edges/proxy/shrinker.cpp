#include "proxy/shrinker.h"

extern "C" {
#include <libavcodec/avcodec.h>
}
#include <turbojpeg.h>

#include <algorithm>
#include <utility>

#include "proxy/scaler.h"

namespace framelock::proxy {
namespace {

class JpegShrinker final : public Shrinker {
 public:
  explicit JpegShrinker(const VideoFormat& format) : scaler_(format.width, format.height) {
    // The decoder can leave out the finer detail, which is most of its work after the Huffman codes.
    int divisor = 8;
    while (divisor > 1 && format.width / divisor < scaler_.tile().width) divisor /= 2;
    layout_ = {AV_PIX_FMT_RGB24, (format.width + divisor - 1) / divisor,
               (format.height + divisor - 1) / divisor, true};
    pixels_.resize(std::size_t{3} * layout_.width * layout_.height + kSpareBytes);
  }

  bool shrink(const rtp::Picture& picture, const Sink& sink) override {
    if (tjDecompress2(decoder_.get(), picture.bytes().data(), picture.bytes().size(), pixels_.data(),
                      layout_.width, 0, layout_.height, TJPF_RGB,
                      TJFLAG_FASTUPSAMPLE | TJFLAG_STOPONWARNING) != 0 ||
        !scaler_.scale({layout_, {pixels_.data()}, {3 * layout_.width}})) {
      return false;
    }
    sink(picture.frame, scaler_.tile());
    return true;
  }

 private:
  Scaler scaler_;
  TurboJpeg decoder_{tjInitDecompress()};
  Planes::Layout layout_;
  Buffer pixels_;
};

/// Reads only about four pixels for each of the tile's, so its cost does not grow with the picture. Of an
/// interlaced one it reads the first field.
class RawShrinker final : public Shrinker {
 public:
  explicit RawShrinker(const VideoFormat& format)
      : format_(format),
        scaler_(format.width, format.height),
        step_(std::max(1, format.width / (2 * scaler_.tile().width))) {
    const bool rgb = format.sampling == Sampling::kRgb;
    planes_.layout = {rgb ? AV_PIX_FMT_GBRP : AV_PIX_FMT_YUV444P, format.width / step_,
                      std::max(1, format.field().height / step_), rgb || format.full_range,
                      !rgb && format.colour != Colour::kBt601};
    for (int plane = 0; plane < 3; ++plane) {
      samples_[plane].resize(static_cast<std::size_t>(planes_.layout.width) * planes_.layout.height +
                             kSpareBytes);
      planes_.data[plane] = samples_[plane].data();
      planes_.strides[plane] = planes_.layout.width;
      for (int x = 0; x < planes_.layout.width; ++x)
        bits_[plane].push_back(sample_of(x * step_, plane) * format.depth);
    }
  }

  bool shrink(const rtp::Picture& picture, const Sink& sink) override {
    for (int plane = 0; plane < 3; ++plane) {
      std::uint8_t* sample = samples_[plane].data();
      for (int y = 0; y < planes_.layout.height; ++y) {
        const Bytes line = picture.bytes().subspan(format_.line_bytes() * y * step_);
        // A sample's top 8 bits, which may lie across two bytes.
        for (const std::uint32_t bit : bits_[plane]) {
          *sample++ = (line[bit / 8] << 8 | line[(bit + 7) / 8]) >> (8 - bit % 8);
        }
      }
    }
    if (!scaler_.scale(planes_)) return false;
    sink(picture.frame, scaler_.tile());
    return true;
  }

 private:
  /// Lines run Cb Y Cr Y, or Cb Y Cr, or R G B. The planes are Y, Cb, Cr, or G, B, R.
  int sample_of(int pixel, int plane) const {
    if (format_.sampling == Sampling::kRgb) return 3 * pixel + (plane + 1) % 3;
    const int chroma = 2 * (plane - 1);
    if (format_.sampling == Sampling::k444) return 3 * pixel + (plane == 0 ? 1 : chroma);
    return plane == 0 ? 2 * pixel + 1 : pixel / 2 * 4 + chroma;
  }

  VideoFormat format_;
  Scaler scaler_;
  int step_;
  Planes planes_;
  std::array<Buffer, 3> samples_;
  std::array<std::vector<std::uint32_t>, 3> bits_;  ///< Where each sample starts in its line.
};

class H264Shrinker final : public Shrinker {
 public:
  explicit H264Shrinker(const VideoFormat& format) : scaler_(format.width, format.height) {
    // Room for the coded size, and a bound on what a stream can make the decoder allocate.
    decoder_->max_pixels = std::int64_t{format.width + 128} * (format.height + 128);
    decoder_->log_level_offset = AV_LOG_TRACE;  // Bad input is counted, not logged.
    avcodec_open2(decoder_.get(), decoder_->codec, nullptr);
  }

  bool shrink(const rtp::Picture& picture, const Sink& sink) override {
    if (picture.is_again) {
      // The decoder has had it, and may have yet to yield it.
      if (yielded_ == picture.frame - 1) sink(picture.frame, scaler_.tile());
      shown_twice_.push_back(picture.frame - 1);
      return true;
    }
    // Otherwise the decoder would patch the hole with older pictures, and so mix instants.
    if (std::exchange(next_sequence_, picture.packets.end) != picture.packets.first)
      avcodec_flush_buffers(decoder_.get());
    if (av_new_packet(packet_.get(), static_cast<int>(picture.bytes().size())) != 0) return false;
    std::copy(picture.bytes().begin(), picture.bytes().end(), packet_->data);
    packet_->pts = picture.frame;
    const bool taken = avcodec_send_packet(decoder_.get(), packet_.get()) == 0;
    av_packet_unref(packet_.get());

    while (avcodec_receive_frame(decoder_.get(), frame_.get()) == 0) {
      Planes planes{{static_cast<AVPixelFormat>(frame_->format), frame_->width, frame_->height,
                     frame_->color_range == AVCOL_RANGE_JPEG, frame_->colorspace == AVCOL_SPC_BT709}};
      std::copy_n(frame_->data, planes.data.size(), planes.data.begin());
      std::copy_n(frame_->linesize, planes.strides.size(), planes.strides.begin());
      if (frame_->decode_error_flags != 0 || !scaler_.scale(planes)) return false;
      sink(yielded_ = frame_->pts, scaler_.tile());
      if (std::ranges::count(shown_twice_, yielded_) > 0) sink(yielded_ + 1, scaler_.tile());
    }
    return taken;
  }

 private:
  template <class T, void (*Free)(T**)>
  struct Deleter {
    void operator()(T* object) const { Free(&object); }
  };
  template <class T, void (*Free)(T**)>
  using Owned = std::unique_ptr<T, Deleter<T, Free>>;

  Scaler scaler_;
  std::uint16_t next_sequence_ = 0;
  FrameNumber yielded_ = 0;
  boost::circular_buffer<FrameNumber> shown_twice_{16};  ///< As many as H.264 may hold back.
  Owned<AVCodecContext, avcodec_free_context> decoder_{
      avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264))};
  Owned<AVPacket, av_packet_free> packet_{av_packet_alloc()};
  Owned<AVFrame, av_frame_free> frame_{av_frame_alloc()};
};

}  // namespace

std::unique_ptr<Shrinker> make_shrinker(const VideoFormat& format) {
  if (format.encoding == Encoding::kJpeg) return std::make_unique<JpegShrinker>(format);
  if (format.encoding == Encoding::kRaw) return std::make_unique<RawShrinker>(format);
  if (format.encoding == Encoding::kH264) return std::make_unique<H264Shrinker>(format);
  return nullptr;
}

}  // namespace framelock::proxy
