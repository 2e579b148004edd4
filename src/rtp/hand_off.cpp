#include "rtp/hand_off.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>
#include <span>
#include <sstream>

#include "show/address_kind.h"
#include "show/input_error.h"

namespace framelock::rtp {
namespace {

constexpr int kKbpsPerChannel = 128;
/// RFC 2435 has no room for more, and ffmpeg does not read `a=x-dimensions`.
constexpr int kMostJpegPixels = 2040;
/// What may wait to leave, for each stream: two or three seconds' worth.
constexpr std::size_t kQueuedPackets = 128;

/// The session's lines, and then each medium's. None tells of twins' groups.
std::vector<std::string> sections_of(const std::string& sdp) {
  std::vector<std::string> sections(1);
  std::istringstream lines(sdp);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("m=")) sections.emplace_back();
    if (!line.starts_with("a=group:")) sections.back() += line + '\n';
  }
  return sections;
}

std::string field(const std::string& section, const char* pattern) {
  std::smatch found;
  return std::regex_search(section, found, std::regex(pattern)) ? found.str(1) : "";
}

Address destination_of(const std::string& medium) {
  const auto address = Address::parse_ip(field(medium, R"(\nc=IN IP[46] ([^/\s]+))"));
  const std::string port = field(medium, R"(^m=\w+ (\d{1,5}) )");
  if (!address || port.empty()) throw InputError("a stream in the SDP file has no address and port");
  return address->plus(std::stoi(port));
}

SoundFormat sound_format_of(const std::string& encoding) try {
  return SoundFormat::parse(encoding);
} catch (const std::invalid_argument& error) {
  throw InputError(fmt::format("the SDP file's sound \"{}\": {}", encoding, error.what()));
}

std::string parameter(const std::string& medium, const std::string& name) {
  return field(medium, (R"(\na=fmtp:.*[ ;])" + name + R"(=([^;\s]+))").c_str());
}

void add_picture(HandOffLeg& leg, const std::string& medium, const std::string& encoding) {
  const std::string samples = parameter(medium, "sampling") + " of " + parameter(medium, "depth") + " bits";
  const std::set<std::string> readable{"YCbCr-4:2:2 of 8 bits", "YCbCr-4:2:2 of 10 bits",
                                       "YCbCr-4:2:0 of 8 bits", "RGB of 8 bits"};
  if (encoding.starts_with("raw") && !readable.contains(samples)) {
    throw InputError(
        fmt::format("ffmpeg cannot decode raw {}. It can decode {}", samples, fmt::join(readable, ", ")));
  }
  for (const char* side : {R"(\na=x-dimensions:(\d{1,5}),)", R"(\na=x-dimensions:\d{1,5},(\d{1,5}))"}) {
    if (std::stoi("0" + field(medium, side)) > kMostJpegPixels)
      throw InputError(
          fmt::format("ffmpeg cannot decode JPEG that is over {} pixels wide or high", kMostJpegPixels));
  }
  leg.is_interlaced = !field(medium, R"(; (interlace)\b)").empty();
  leg.is_narrow_rgb = parameter(medium, "sampling") == "RGB" && parameter(medium, "RANGE") != "FULL";
  leg.colorimetry = parameter(medium, "colorimetry");
  leg.transfer = parameter(medium, "TCS");
}

void add_medium(HandOffLeg& leg, const std::string& medium) {
  const std::string encoding = field(medium, R"(\na=rtpmap:\d+ (\S+))");
  const bool is_sound = medium.starts_with("m=audio");
  if (encoding.starts_with("smpte291")) return;
  // Two destinations of one layer may share the file.
  if (!is_sound && !leg.layers.insert(field(medium, R"(\ni=([^\r\n]*))")).second) return;
  if (encoding.starts_with("jxsv") || encoding.starts_with("AM824"))
    throw InputError(fmt::format("ffmpeg cannot decode {}: give that stream another `sdp`", encoding));
  if (is_sound) {
    leg.tracks.push_back({sound_format_of(encoding), field(medium, R"(SMPTE2110\.\((.*)\))") == "51"});
  } else {
    add_picture(leg, medium, encoding);
  }
  if (!leg.first_stream) leg.first_stream = destination_of(medium);
  leg.sdp += medium;
}

/// Left to guess, ffmpeg takes one channel for low-frequency effects, of which AAC keeps only the bass. These
/// layouts have no such channel. Empty if ffmpeg's AAC has none of that size. It has one of 16, but a loud
/// frame of that is larger than the 8,191 bytes that ADTS or LATM can state.
std::string aac_layout(const HandOffLeg::Track& track) {
  if (track.is_5_1) return "5.1";
  const std::map<int, std::string> layouts{{1, "mono"}, {2, "stereo"}, {3, "3.0"}, {4, "4.0"},
                                           {5, "5.0"},  {6, "6.0"},    {7, "7.0"}, {8, "octagonal"}};
  return layouts.contains(track.format.channels) ? layouts.at(track.format.channels) : "";
}

/// AAC has a number for a few layouts, and spells out the rest in a program config element. ffmpeg's ADTS has
/// that in the first frame alone, and its LATM repeats it, for a decoder that joins later.
bool is_for_latm(const std::vector<HandOffLeg::Track>& tracks) {
  const auto needs_it = [](const auto& track) { return track.format.channels > 5 && !track.is_5_1; };
  return std::ranges::any_of(tracks, needs_it);
}

/// ffmpeg passes on neither the scan nor all of the colours that the SDP file states.
std::string picture_filter(const HandOffLeg& leg) {
  const bool is_wide = leg.colorimetry == "BT2020" || leg.colorimetry == "BT2100";
  const std::string primaries = is_wide ? "bt2020" : leg.colorimetry == "BT601" ? "smpte170m" : "bt709";
  const std::string transfer = leg.transfer == "HLG"  ? "arib-std-b67"
                               : leg.transfer == "PQ" ? "smpte2084"
                               : is_wide              ? "bt2020-10"
                                                      : primaries;
  std::string filter = leg.is_interlaced ? "setfield=tff,scale=interl=1" : "scale=interl=0";
  // ffmpeg takes all RGB for full range.
  if (leg.is_narrow_rgb) filter.insert(0, fmt::format("lutrgb=r={0}:g={0}:b={0},", "(val-16)*255/219+0.5"));
  if (leg.colorimetry.empty()) return filter;
  return filter + fmt::format(
                      ":in_color_matrix={0}:out_color_matrix={0}:out_range=tv,format=yuv420p,"
                      "setparams=color_primaries={0}:color_trc={1}:colorspace={2}",
                      primaries, transfer, is_wide ? "bt2020nc" : primaries);
}

/// Takes it out of the URL, and reads it as ffmpeg would there.
std::string take_passphrase(std::string& url) {
  constexpr std::string_view kKey = "passphrase=";
  std::size_t at = url.find(fmt::format("?{}", kKey));
  if (at == std::string::npos) at = url.find(fmt::format("&{}", kKey));
  if (at == std::string::npos) return "";
  const std::size_t start = at + 1 + kKey.size();
  const std::size_t end = std::min(url.find('&', start), url.size());
  std::string passphrase = url.substr(start, end - start);
  std::ranges::replace(passphrase, '+', ' ');
  end < url.size() ? url.erase(at + 1, end - at) : url.erase(at);
  return passphrase;
}

/// The lines by which ffmpeg finds and reads the streams, less the delays that they state.
std::string essentials(const HandOffLeg& leg) {
  std::string kept;
  std::istringstream lines(leg.sdp);
  for (std::string line; std::getline(lines, line);) {
    for (const char* start : {"m=", "c=", "a=rtpmap:", "a=fmtp:", "a=x-dimensions:", "a=source-filter:"}) {
      if (line.starts_with(start)) kept += std::regex_replace(line, std::regex(R"((TSDELAY|TROFF)=\d+)"), "");
    }
  }
  return kept;
}

}  // namespace

std::vector<HandOffLeg> read_hand_off(const std::string& sdp, const Address& listen) {
  const std::vector<std::string> sections = sections_of(sdp);
  std::vector<HandOffLeg> legs(2, {.sdp = sections.front()});
  for (const std::string& medium : std::span(sections).subspan(1))
    add_medium(legs[field(medium, R"(\na=mid:(secondary))").empty() ? 0 : 1], medium);
  std::erase_if(legs, [](const HandOffLeg& leg) { return !leg.first_stream; });
  if (legs.empty()) throw InputError("the SDP file has no picture and no sound");
  if (legs.size() == 1) return legs;

  std::erase_if(legs, [&](const HandOffLeg& leg) {
    const Address& to = leg.first_stream.value();
    return !is_multicast(to) && !is_wildcard(listen) && to.ip != listen.ip;
  });
  if (legs.empty()) throw InputError(fmt::format("neither twin's leg is sent to {}", listen.ip_string()));
  if (legs.front().first_stream == legs.back().first_stream) legs.resize(1);
  return legs;
}

bool reads_alike(const HandOffLeg& one, const HandOffLeg& other) {
  return essentials(one) == essentials(other);
}

HandOffCommand hand_off_command(const HandOffLeg& leg, const Address& listen, const std::string& video_rate,
                                const std::string& url, const std::string& preset_file) {
  std::vector<std::string> command;
  const auto add = [&](std::initializer_list<std::string> words) { command.insert(command.end(), words); };
  add({"ffmpeg", "-nostdin", "-hide_banner", "-nostats", "-loglevel", "error"});
  add({"-protocol_whitelist", "data,udp,rtp", "-localaddr", listen.ip_string(), "-buffer_size", "16000000"});
  // A receiver that restarts may number its packets from further back, and a queue would drop them as old.
  add({"-reorder_queue_size", "0"});
  add({"-f", "sdp", "-i", "data:application/sdp," + leg.sdp});
  // ffmpeg lines sound up with picture only once it has had RTCP of each.
  add({"-ss", "1"});
  std::string flags = leg.is_interlaced ? "+ildct+ilme" : "";
  if (!leg.layers.empty()) {
    add({"-map", "0:v", "-fps_mode", "passthrough", "-enc_time_base:v", "1/90000", "-pix_fmt", "yuv420p"});
    add({"-vf", picture_filter(leg)});
    add({"-c:v", "libx264", "-preset", "veryfast", "-tune", "zerolatency", "-g", "50"});
    add({"-b:v", video_rate, "-maxrate", video_rate, "-bufsize", video_rate});
  }
  bool fits_mpeg_ts = true;
  for (std::size_t index = 0; index < leg.tracks.size(); ++index) {
    const auto of_track = [&](std::string_view option) { return fmt::format("{}:a:{}", option, index); };
    const std::string layout = aac_layout(leg.tracks[index]);
    // It puts silence in the place of any packet that is lost, so that the sound keeps its place.
    const std::string filter = "aresample=async=1:min_hard_comp=0.0005";
    add({"-map", of_track("0"), of_track("-b"),
         fmt::format("{}k", kKbpsPerChannel * leg.tracks[index].format.channels)});
    if (layout.empty()) {
      // Opus takes any number of unrelated channels, but ffmpeg cannot put them in MPEG-TS.
      add({of_track("-filter"), filter, of_track("-c"), "libopus", of_track("-mapping_family"), "255"});
      fits_mpeg_ts = false;
    } else {
      add({of_track("-filter"), fmt::format("{},channelmap=channel_layout={}", filter, layout),
           of_track("-c"), "aac"});
    }
  }
  if (!fits_mpeg_ts) flags += "+global_header";
  if (!flags.empty()) add({"-flags", flags});
  // While it waits for the far end, ffmpeg goes on reading, and throws away what is old.
  add({"-f", "fifo", "-fifo_format", fits_mpeg_ts ? "mpegts" : "matroska", "-drop_pkts_on_overflow", "1"});
  add({"-queue_size",
       std::to_string(kQueuedPackets * (leg.tracks.size() + std::max<std::size_t>(leg.layers.size(), 1)))});

  std::string open_url = url;
  std::vector<std::string> options;
  if (!fits_mpeg_ts) options.emplace_back("cluster_time_limit=100");
  if (fits_mpeg_ts && is_for_latm(leg.tracks)) options.emplace_back("mpegts_flags=latm");
  if (const std::string passphrase = take_passphrase(open_url); !passphrase.empty())
    options.push_back("passphrase=" + std::regex_replace(passphrase, std::regex(R"([\\':= ])"), R"(\$&)"));
  add({"-fpre", preset_file, open_url});
  return {command, options.empty() ? "" : fmt::format("format_opts={}\n", fmt::join(options, ":"))};
}

}  // namespace framelock::rtp
