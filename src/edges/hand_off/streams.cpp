#include "hand_off/streams.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <regex>
#include <set>
#include <sstream>

#include "show/address_kind.h"
#include "show/input_error.h"
#include "show/show.h"

namespace framelock::hand_off {
namespace {

/// std::regex takes stack for each letter.
constexpr std::size_t kLongestLine = 1000;

std::vector<std::string> media_of(const std::string& sdp) {
  std::vector<std::string> media;
  std::istringstream lines(sdp);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("m=")) media.emplace_back();
    if (!media.empty()) media.back() += line.substr(0, kLongestLine) + '\n';
  }
  return media;
}

std::string field(const std::string& medium, const std::string& pattern) {
  std::smatch found;
  return std::regex_search(medium, found, std::regex(pattern)) ? found.str(1) : "";
}

std::string parameter(const std::string& medium, const std::string& name) {
  return field(medium, R"(\na=fmtp:.*[ ;])" + name + R"(=([^;\s]+))");
}

Address destination_of(const std::string& medium) {
  const auto address = Address::parse_ip(field(medium, R"(\nc=IN IP[46] ([^/\s]+))"));
  const int port = std::stoi("0" + field(medium, R"(^m=\w+ (\d{1,5}) )"));
  if (!address || port == 0 || port > UINT16_MAX)
    throw InputError("a stream in the SDP file has no address and port");
  return address->plus(port);
}

/// As VideoFormat::parse takes it, with its space.
std::string colour_of(const std::string& medium) {
  const std::string transfer = parameter(medium, "TCS");
  const std::string number = field(parameter(medium, "colorimetry"), R"(^BT(601|709|2020))");
  return transfer == "HLG"  ? " bt2100-hlg"
         : transfer == "PQ" ? " bt2100-pq"
         : number.empty()   ? ""
                            : " bt" + number;
}

VideoFormat picture_format_of(const std::string& medium, const std::string& encoding) {
  if (encoding.starts_with("JPEG/")) {
    return VideoFormat::parse(fmt::format("jpeg {}x{}", field(medium, R"(\na=x-dimensions:(\d+),)"),
                                          field(medium, R"(\na=x-dimensions:\d+,(\d+))")));
  }
  const std::string sampling = parameter(medium, "sampling");
  return VideoFormat::parse(fmt::format(
      "{} {}x{}{} {} {}-bit{}{}", encoding.starts_with("jxsv/") ? "jpeg-xs" : field(encoding, "^(raw)/"),
      parameter(medium, "width"), parameter(medium, "height"), field(medium, R"(; (i)nterlace\b)"),
      sampling == "RGB" ? "rgb" : field(sampling, "^YCbCr-(.*)"), parameter(medium, "depth"),
      colour_of(medium), parameter(medium, "RANGE") == "FULL" ? " full-range" : ""));
}

/// JPEG's is stated only to five digits.
std::optional<Rate> rate_of(const std::string& medium) {
  const std::string rounded = field(medium, R"(\na=framerate:(\d{1,3}(?:\.\d{1,9})?))");
  if (rounded.empty()) return Rate::parse(parameter(medium, "exactframerate"));
  const double ntsc = std::stod(rounded) * 1.001;
  return Rate::parse(std::abs(ntsc - std::round(ntsc)) < ntsc * 1e-4
                         ? fmt::format("{:.0f}000/1001", ntsc)
                         : fmt::format("{:.0f}/1000", std::stod(rounded) * 1000));
}

/// Returns the new stream's legs.
std::vector<Address>& add_stream(Streams& streams, const std::string& medium, const std::string& encoding,
                                 bool is_sound) try {
  if (is_sound) {
    streams.sounds.push_back({SoundFormat::parse(encoding), field(medium, R"(SMPTE2110\.\((.*)\))") == "51"});
    return streams.sounds.back().legs;
  }
  streams.layers.push_back({picture_format_of(medium, encoding)});
  if (streams.layers.back().format.encoding != streams.layers.front().format.encoding)
    throw std::invalid_argument("its layers must have one encoding");
  const auto rate = rate_of(medium);
  if (!rate) throw std::invalid_argument("it must state its frame rate");
  streams.rate = *rate;
  return streams.layers.back().legs;
} catch (const std::invalid_argument& error) {
  throw InputError(
      fmt::format("the SDP file's {} \"{}\": {}", is_sound ? "sound" : "picture", encoding, error.what()));
}

void keep_own_legs(std::vector<Address>& legs, const Address& listen) {
  if (legs.size() == 1) return;
  std::erase_if(legs, [&](const Address& to) {
    return !is_multicast(to) && !is_wildcard(listen) && to.ip != listen.ip;
  });
  if (legs.empty()) throw InputError(fmt::format("neither twin's leg is sent to {}", listen.ip_string()));
  if (legs.front() == legs.back()) legs.resize(1);
}

}  // namespace

Streams read_streams(const std::string& sdp, const Address& listen) {
  Streams streams;
  std::set<std::string> titles;
  std::vector<Address>* legs = nullptr;
  for (const std::string& medium : media_of(sdp)) {
    const std::string encoding = field(medium, R"(\na=rtpmap:\d+ (\S+))");
    const bool is_sound = medium.starts_with("m=audio");
    // A second leg follows its first.
    if (field(medium, R"(\na=mid:(secondary))").empty()) {
      // Two destinations of one layer may share the file.
      const bool is_wanted = is_sound || (!encoding.starts_with("smpte291") &&
                                          titles.insert(field(medium, R"(\ni=([^\r\n]*))")).second);
      legs = is_wanted ? &add_stream(streams, medium, encoding, is_sound) : nullptr;
    }
    if (legs != nullptr && legs->size() < 2) legs->push_back(destination_of(medium));
  }
  if (streams.layers.empty() && streams.sounds.empty())
    throw InputError("the SDP file has no picture and no sound");
  if (streams.layers.size() > kMaxLayers || streams.sounds.size() > kMaxSoundLevels)
    throw InputError("the SDP file has more streams than an output can");
  for (Streams::Layer& layer : streams.layers) keep_own_legs(layer.legs, listen);
  for (Streams::Sound& sound : streams.sounds) keep_own_legs(sound.legs, listen);
  return streams;
}

}  // namespace framelock::hand_off
