#include "srt_in/conform.h"

#include <fmt/core.h>

#include "show/input_error.h"
#include "sidecar/ffmpeg.h"

namespace framelock::srt_in {
namespace {

/// The whole picture is kept, on black if its shape is another.
std::string picture_filter(const Target& target) {
  const VideoFormat& format = target.picture;
  const bool is_jpeg = format.encoding == Encoding::kJpeg;
  const char* sampling = format.sampling == Sampling::k420   ? "420"
                         : format.sampling == Sampling::k422 ? "422"
                                                             : "444";
  return fmt::format(
      "yadif=mode=send_field:deint=interlaced,fps={2}:start_time=0,"
      "scale=w='2*trunc(min({0},{1}*dar)/2)':h='2*trunc(min({1},{0}/dar)/"
      "2)':out_color_matrix={3}:out_range={4},"
      "format={5},pad={0}:{1}:-1:-1",
      format.width, format.height, target.rate.to_string(),
      is_jpeg || format.colour == Colour::kBt601 ? "bt601" : "bt709",
      is_jpeg || format.full_range ? "pc" : "tv",
      is_jpeg ? "yuvj420p"
              : fmt::format("yuv{}p{}", sampling, format.depth > 8 ? std::to_string(format.depth) : ""));
}

/// Channels keep their places, and those that the stream lacks are silent.
std::string sound_filter(SoundFormat format) {
  std::string filter = fmt::format("aresample={}:async=1:min_hard_comp=0.01:first_pts=0,pan={}c", kSampleRate,
                                   format.channels);
  for (int channel = 0; channel < format.channels; ++channel) filter += fmt::format("|c{0}=c{0}", channel);
  return filter;
}

}  // namespace

void check_codecs(const Target& target, const std::string& codecs) {
  if (target.picture.encoding == Encoding::kJpegXs && !sidecar::has_line(codecs, " DE", " jpegxs ")) {
    throw InputError(
        "this ffmpeg cannot encode JPEG XS: put FFmpeg 8.1 or later first on the PATH, built with "
        "--enable-libsvtjpegxs");
  }
}

std::vector<std::string> conform_command(const Target& target) {
  const VideoFormat& format = target.picture;
  std::vector<std::string> command;
  const auto add = [&](std::initializer_list<std::string> words) { command.insert(command.end(), words); };
  add({"ffmpeg", "-nostdin", "-hide_banner", "-nostats", "-loglevel", "error"});
  // By default it reads 5 s of a transport stream before it gives a picture.
  add({"-analyzeduration", "500000"});
  // Each thread of a decoder holds a frame back.
  add({"-threads", "2", "-f", "mpegts", "-i", "pipe:0", "-map", "0:v:0", "-vf", picture_filter(target)});
  if (format.encoding == Encoding::kJpeg) {
    const std::string rate = fmt::format("{:.0f}k", target.mbps * 1000);
    add({"-c:v", "mjpeg", "-huffman", "default", "-threads", "1", "-b:v", rate});
  } else if (format.encoding == Encoding::kJpegXs) {
    add({"-c:v", "libsvtjpegxs", "-b:v", fmt::format("{:.0f}k", target.mbps * 1000), "-tag:v", "JXS "});
  } else if (format.depth == 8) {
    add({"-c:v", "rawvideo", "-pix_fmt", "uyvy422"});
  } else {
    add({"-c:v", "bitpacked", "-threads", "1", "-tag:v", "BITP"});
  }
  if (target.sound) {
    add({"-map", "0:a:0?", "-af", sound_filter(*target.sound), "-c:a",
         fmt::format("pcm_s{}le", 8 * target.sound->word_bytes())});
  }
  // A sound that stops must not hold the picture up for long.
  add({"-max_interleave_delta", "100000", "-flush_packets", "1", "-f", "avi", "pipe:1"});
  return command;
}

}  // namespace framelock::srt_in
