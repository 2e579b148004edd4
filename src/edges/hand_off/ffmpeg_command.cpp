#include "hand_off/ffmpeg_command.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "show/input_error.h"
#include "show/untouched.h"
#include "sidecar/ffmpeg.h"
#include "sidecar/pixel_shape.h"

namespace framelock::hand_off {
namespace {

using sidecar::has_line;
using sidecar::pixel_shape;

constexpr int kKbpsPerChannel = 128;

/// Left to guess, ffmpeg takes one channel for low-frequency effects, of which AAC keeps only the bass. These
/// layouts have no such channel. Empty if ffmpeg's AAC has none of that size. It has one of 16, but a loud
/// frame of that is larger than the 8,191 bytes that ADTS or LATM can state.
std::string aac_layout(const Streams::Sound& track) {
  if (track.is_5_1) return "5.1";
  const std::map<int, std::string> layouts{{1, "mono"}, {2, "stereo"}, {3, "3.0"}, {4, "4.0"},
                                           {5, "5.0"},  {6, "6.0"},    {7, "7.0"}, {8, "octagonal"}};
  return layouts.contains(track.format.channels) ? layouts.at(track.format.channels) : "";
}

/// AAC has a number for a few layouts, and spells out the rest in a program config element. ffmpeg's ADTS has
/// that in the first frame alone, and its LATM repeats it, for a decoder that joins later.
bool is_for_latm(const std::vector<Streams::Sound>& tracks) {
  const auto needs_it = [](const auto& track) { return track.format.channels > 5 && !track.is_5_1; };
  return std::ranges::any_of(tracks, needs_it);
}

/// The scan and the colour are not in what ffmpeg is fed.
std::string picture_filter(const VideoFormat& format) {
  if (format.encoding == Encoding::kJpeg) return "scale=interl=0:out_range=tv";
  const bool is_wide = format.colour >= Colour::kBt2020;
  const std::string primaries = is_wide ? "bt2020" : format.colour == Colour::kBt601 ? "smpte170m" : "bt709";
  const std::string transfer = format.colour == Colour::kBt2100Hlg  ? "arib-std-b67"
                               : format.colour == Colour::kBt2100Pq ? "smpte2084"
                               : is_wide                            ? "bt2020-10"
                                                                    : primaries;
  const bool is_rgb = format.sampling == Sampling::kRgb;
  std::string filter = format.interlaced ? "setfield=tff,scale=interl=1" : "scale=interl=0";
  // H.264 in 4:2:0 needs an even count of columns, and of lines in each field.
  if (const int lines = 2 * format.fields(); format.width % 2 != 0 || format.height % lines != 0)
    filter.insert(0, fmt::format("pad=2*ceil(iw/2):{0}*ceil(ih/{0}),", lines));
  if (format.interlaced && format.encoding == Encoding::kJpegXs)
    filter.insert(
        0, fmt::format("weave=top,setsar={}/{},", pixel_shape(format).first, pixel_shape(format).second));
  // ffmpeg takes all RGB for full range.
  if (is_rgb && !format.full_range) {
    const int step = 1 << (format.depth - 8);
    filter.insert(0, fmt::format("lutrgb=r={0}:g={0}:b={0},",
                                 fmt::format("(val-{})*{}/{}+0.5", 16 * step, 256 * step - 1, 219 * step)));
  }
  if (!is_rgb) filter += format.full_range ? ":in_range=pc" : ":in_range=tv";
  return filter + fmt::format(
                      ":in_color_matrix={0}:out_color_matrix={0}:out_range=tv,format=yuv420p,"
                      "setparams=color_primaries={0}:color_trc={1}:colorspace={2}",
                      primaries, transfer, is_wide ? "bt2020nc" : primaries);
}

}  // namespace

void check_encodable(const Streams& streams, const std::string& codecs) {
  for (const Streams::Sound& sound : streams.sounds) {
    if (!sound.format.is_pcm())
      throw InputError(
          fmt::format("ffmpeg cannot decode {}: give that stream another `sdp`", sound.format.to_string()));
    if (aac_layout(sound).empty() && !has_line(codecs, "", " libopus"))
      throw InputError(
          "this ffmpeg has no libopus, which over 8 channels need: install one that has, as Debian's does");
  }
  if (streams.is_jpeg_xs() && streams.layers.front().format.sampling == Sampling::kRgb)
    throw InputError(std::string(kRgbOnlyUntouched));
  if (streams.is_jpeg_xs() && !has_line(codecs, " D", " jpegxs ")) {
    throw InputError(
        "this ffmpeg cannot decode JPEG XS: put FFmpeg 8.1 or later first on the PATH, built with "
        "--enable-libsvtjpegxs and --enable-libx264, or send the JPEG XS untouched");
  }
  if (!streams.layers.empty() && !has_line(codecs, "", " libx264"))
    throw InputError("this ffmpeg has no libx264: install one that has, as Debian's does");
}

/// Opus takes any number of unrelated channels, but ffmpeg cannot put them in MPEG-TS.
bool fits_mpeg_ts(const Streams& streams) {
  return std::ranges::none_of(streams.sounds, [](const auto& track) { return aac_layout(track).empty(); });
}

std::vector<std::string> ffmpeg_command(const Streams& streams, const std::string& video_rate,
                                        const std::string& destination) {
  std::vector<std::string> command;
  const auto add = [&](std::initializer_list<std::string> words) { command.insert(command.end(), words); };
  add({"ffmpeg", "-nostdin", "-hide_banner", "-nostats", "-loglevel", "error"});
  if (streams.is_jpeg_xs()) add({"-c:v", "jpegxs"});  // Matroska has no name for it.
  add({"-probesize", "32", "-f", "matroska", "-i", "pipe:0"});
  if (!streams.layers.empty()) {
    add({"-map", "0:v", "-fps_mode", "passthrough", "-enc_time_base:v", "1/90000", "-pix_fmt", "yuv420p"});
    add({"-vf", picture_filter(streams.layers.front().format)});
    add({"-c:v", "libx264", "-preset", "veryfast", "-tune", "zerolatency", "-g", "50"});
    // What ffmpeg makes of Matroska's rate is never 60000/1001.
    add({"-x264-params", "fps=" + streams.rate.to_string()});
    add({"-b:v", video_rate, "-maxrate", video_rate, "-bufsize", video_rate});
    if (streams.layers.front().format.interlaced) add({"-flags:v", "+ildct+ilme"});
  }
  for (std::size_t index = 0; index < streams.sounds.size(); ++index) {
    const auto of_track = [&](std::string_view option) { return fmt::format("{}:a:{}", option, index); };
    const std::string layout = aac_layout(streams.sounds[index]);
    // It puts silence in the place of any frame that is dropped, so that the sound keeps its place.
    const std::string filter = "aresample=async=1:min_hard_comp=0.0005";
    add({"-map", of_track("0"), of_track("-b"),
         fmt::format("{}k", kKbpsPerChannel * streams.sounds[index].format.channels)});
    if (layout.empty()) {
      add({of_track("-filter"), filter, of_track("-c"), "libopus", of_track("-mapping_family"), "255"});
    } else {
      add({of_track("-filter"), fmt::format("{},channelmap=channel_layout={}", filter, layout),
           of_track("-c"), "aac"});
    }
  }
  const bool is_mpeg_ts = fits_mpeg_ts(streams);
  if (is_mpeg_ts && is_for_latm(streams.sounds)) add({"-mpegts_flags", "latm"});
  is_mpeg_ts ? add({"-pcr_period", "20"}) : add({"-cluster_time_limit", "100"});
  add({"-flush_packets", "1", "-f", is_mpeg_ts ? "mpegts" : "matroska", "-y", destination});
  return command;
}

}  // namespace framelock::hand_off
