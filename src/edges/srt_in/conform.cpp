#include "srt_in/conform.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

#include "show/input_error.h"
#include "sidecar/ffmpeg.h"
#include "sidecar/pixel_shape.h"

namespace framelock::srt_in {
namespace {

/// The whole picture is kept, on black if its shape is another.
std::string picture_filter(const Target& target, Unstated unstated) {
  const VideoFormat& format = target.picture;
  const bool is_jpeg = format.encoding == Encoding::kJpeg;
  const char* sampling = format.sampling == Sampling::k420   ? "420"
                         : format.sampling == Sampling::k422 ? "422"
                                                             : "444";
  // A field is brought to its frame's height, and then a top one is raised by a line.
  const char* frames = unstated.is_fields ? "scale=iw:2*ih,crop=h=ih-2:y='mod(round(t*90000),2)':exact=1"
                                          : "yadif=mode=send_field:deint=interlaced";
  std::string shape = unstated.is_fields ? "(iw*sar/2/(ih+2))" : "dar";
  // Standard definition that comes in the camera's own size is left as it is, be it 4:3 or 16:9.
  if (const auto [wide, high] = sidecar::pixel_shape(format); wide != high)
    shape = fmt::format("if(eq(iw,{0})*lte(abs(ih-{1}),2),{0}/{1},{2}*{3}/{4})", format.width, format.height,
                        shape, high, wide);
  return fmt::format(
      "{6}{7},fps={2},scale=w='2*trunc(min({0},{1}*{8}+0.01)/2)':h='2*trunc(min({1},{0}/{8}+0.01)/2)':"
      "out_color_matrix={3}:out_range={4},format={5},pad={0}:{1}:-1:-1,setsar=1",
      format.width, format.height, target.rate.to_string(),
      is_jpeg || format.colour == Colour::kBt601 ? "bt601" : "bt709",
      is_jpeg || format.full_range ? "pc" : "tv",
      is_jpeg ? "yuvj420p"
              : fmt::format("yuv{}p{}", sampling, format.depth > 8 ? std::to_string(format.depth) : ""),
      unstated.is_bt709 ? "setparams=colorspace=bt709," : "", frames, shape);
}

/// Channels keep their places, and those that the stream lacks are silent.
std::string channel_filter(int channels) {
  std::string filter = fmt::format("pan={}C", channels);
  for (int channel = 0; channel < channels; ++channel) filter += fmt::format("|c{0}=c{0}", channel);
  return filter;
}

/// Before the bytes of each picture, or run of samples, it writes a line with their time and their size.
std::vector<std::string> command_with(Duration longest_analysis, const std::vector<std::string>& conversion) {
  std::vector<std::string> command{"ffmpeg",    "-nostdin", "-hide_banner", "-nostats",
                                   "-loglevel", "error",    "-copyts"};
  const auto add = [&](std::initializer_list<std::string> words) { command.insert(command.end(), words); };
  // By default it reads 5 s of a transport stream before it gives anything.
  add({"-scan_all_pmts", "0", "-analyzeduration", std::to_string(longest_analysis / 1us), "-fpsprobesize",
       "0"});
  // It would search 5 MB of ST 302 for another codec. LATM is known by its third frame.
  add({"-max_probe_packets", "8"});
  // Each thread of a decoder holds a frame back.
  add({"-threads", "2", "-f", "mpegts", "-i", "pipe:0", "-map", "0:0"});
  command.insert(command.end(), conversion.begin(), conversion.end());
  add({"-f", "tee", "[f=framecrc:flush_packets=1]pipe:1|[f=data:flush_packets=1]pipe:1"});
  return command;
}

}  // namespace

void check_codecs(const Target& target, const std::string& codecs) {
  if (target.picture.encoding == Encoding::kJpegXs && !sidecar::has_line(codecs, " DE", " jpegxs ")) {
    throw InputError(
        "this ffmpeg cannot encode JPEG XS: put FFmpeg 8.1 or later first on the PATH, built with "
        "--enable-libsvtjpegxs");
  }
}

std::vector<std::string> picture_command(const Target& target, Unstated unstated) {
  const VideoFormat& format = target.picture;
  std::vector<std::string> words{"-vf", picture_filter(target, unstated), "-fps_mode", "passthrough"};
  const auto add = [&](std::initializer_list<std::string> more) { words.insert(words.end(), more); };
  const std::string rate = fmt::format("{:.0f}k", target.mbps * 1000);
  if (format.encoding == Encoding::kJpeg) {
    add({"-c:v", "mjpeg", "-huffman", "default", "-threads", "1", "-b:v", rate});
    // By itself that is a mean since the start. Now it can save up no more than three frames' bits.
    add({"-maxrate", rate, "-bufsize", fmt::format("{:.0f}", 3e6 * target.mbps / target.rate.per_second())});
  } else if (format.encoding == Encoding::kJpegXs) {
    add({"-c:v", "libsvtjpegxs", "-b:v", rate});
  } else if (format.depth == 8) {
    add({"-c:v", "rawvideo", "-pix_fmt", "uyvy422", "-threads", "1"});
  } else {
    add({"-c:v", "bitpacked", "-threads", "1"});
  }
  return command_with(1us, words);
}

std::vector<std::string> sound_command(const Target& target) {
  const SoundFormat format = target.sound.value();
  // Between equal counts ffmpeg goes by the channels' names, and loses the last two of ST 302.
  // The analysis ends once the format is known, which LATM states only now and then.
  return command_with(5s, {"-af",
                           fmt::format("{},{},aresample={}", channel_filter(kMaxChannels),
                                       channel_filter(format.channels), kSampleRate),
                           "-c:a", fmt::format("pcm_s{}be", 8 * format.word_bytes())});
}

std::size_t read_decoded(Bytes output, const DecodedSink& sink) {
  Bytes rest = output;
  for (auto end = rest.end(); (end = std::ranges::find(rest, '\n')) != rest.end();) {
    // The track, two times, the duration and the size. A heading has none.
    std::array<std::int64_t, 5> numbers{};
    std::istringstream line(std::string(rest.begin(), end));
    for (std::int64_t& number : numbers) (line >> number).ignore();
    const Bytes after(end + 1, rest.end());
    const auto size = static_cast<std::size_t>(numbers[4]);
    if (after.size() < size) break;
    if (size > 0) sink(numbers[2], after.first(size));
    rest = after.subspan(size);
  }
  return output.size() - rest.size();
}

}  // namespace framelock::srt_in
