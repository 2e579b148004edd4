#include "rtp/hand_off.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <regex>
#include <span>
#include <sstream>

#include "show/address_kind.h"
#include "show/input_error.h"

namespace framelock::rtp {
namespace {

constexpr int kKbpsPerChannel = 128;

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

void add_medium(HandOffLeg& leg, const std::string& medium) {
  const std::string encoding = field(medium, R"(\na=rtpmap:\d+ (\S+))");
  const bool is_sound = medium.starts_with("m=audio");
  if (encoding.starts_with("smpte291") || (!is_sound && leg.has_picture)) return;
  if (encoding.starts_with("jxsv") || encoding.starts_with("AM824"))
    throw InputError(fmt::format("ffmpeg cannot decode {}: give that stream another `sdp`", encoding));
  if (is_sound)
    leg.tracks.push_back({sound_format_of(encoding), field(medium, R"(SMPTE2110\.\((.*)\))") == "51"});
  leg.has_picture = leg.has_picture || !is_sound;
  if (!leg.first_stream) leg.first_stream = destination_of(medium);
  leg.sdp += medium;
}

/// Left to guess, ffmpeg takes one channel for low-frequency effects, of which AAC keeps only the bass. These
/// layouts have no such channel. Empty if ffmpeg's AAC has none of that size.
std::string aac_layout(const HandOffLeg::Track& track) {
  if (track.is_5_1) return "5.1";
  const std::map<int, std::string> layouts{{1, "mono"}, {2, "stereo"},    {3, "3.0"},
                                           {4, "4.0"},  {5, "5.0"},       {6, "6.0"},
                                           {7, "7.0"},  {8, "octagonal"}, {16, "hexadecagonal"}};
  return layouts.contains(track.format.channels) ? layouts.at(track.format.channels) : "";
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

std::vector<std::string> hand_off_command(const HandOffLeg& leg, const Address& listen,
                                          const std::string& video_rate, const std::string& url) {
  std::vector<std::string> command;
  const auto add = [&](std::initializer_list<std::string> words) { command.insert(command.end(), words); };
  add({"ffmpeg", "-nostdin", "-hide_banner", "-nostats", "-loglevel", "error"});
  add({"-protocol_whitelist", "data,udp,rtp", "-localaddr", listen.ip_string(), "-buffer_size", "16000000"});
  add({"-f", "sdp", "-i", "data:application/sdp," + leg.sdp});
  // ffmpeg lines sound up with picture only once it has had RTCP of each.
  add({"-ss", "1"});
  if (leg.has_picture) {
    add({"-map", "0:v:0", "-fps_mode", "passthrough", "-enc_time_base:v", "1/90000", "-pix_fmt", "yuv420p"});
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
  fits_mpeg_ts ? add({"-f", "mpegts", url}) : add({"-f", "matroska", "-cluster_time_limit", "100", url});
  return command;
}

}  // namespace framelock::rtp
