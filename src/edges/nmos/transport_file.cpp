#include "nmos/transport_file.h"

#include <fmt/core.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <cmath>
#include <sstream>

#include "nmos/refusal.h"
#include "rtp/formats/sdp.h"

namespace framelock::nmos {
namespace {

using Words = std::vector<std::string_view>;

/// Leaves out those that are empty.
Words split(std::string_view text, std::string_view separators) {
  Words words;
  while (!text.empty()) {
    const std::size_t length = std::min(text.find_first_of(separators), text.size());
    if (length > 0) words.push_back(text.substr(0, length));
    text.remove_prefix(std::min(length + 1, text.size()));
  }
  return words;
}

std::string lowered(std::string_view text) { return boost::to_lower_copy(std::string(text)); }

template <class Number>
Number read_number(std::string_view text, std::string_view what) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end())
    throw Refusal(fmt::format("in the SDP file, \"{}\" is not {}", text, what));
  return number;
}

/// RFC 8866, section 6.13. It is a decimal, so 23.98 must pass for 24000/1001, though not for 24.
bool is_rate(std::string_view text, Rate rate) {
  constexpr double kRounding = 0.0005;
  if (Rate::parse(text) == rate) return true;
  double stated = 0;
  std::istringstream(std::string(text)) >> stated;
  return std::abs(stated / rate.per_second() - 1) < kRounding;
}

/// A TTL or a count may follow it.
Address read_ip(std::string_view text) {
  const auto address = Address::parse_ip(text.substr(0, text.find('/')));
  if (!address) throw Refusal(fmt::format("in the SDP file, \"{}\" is not an IP address", text));
  return *address;
}

/// The lines of the session, or of one medium.
struct Section {
  Words lines;

  /// What follows `start`, in each line that has it.
  Words all(std::string_view start) const {
    Words found;
    for (const std::string_view line : lines) {
      if (line.starts_with(start)) found.push_back(line.substr(start.size()));
    }
    return found;
  }
  std::string_view first(std::string_view start) const {
    const Words found = all(start);
    return found.empty() ? "" : found.front();
  }
};

class Medium {
 public:
  Medium(const Section& session, const Section& own)
      : session_(session), own_(own), heading_(split(own.first("m="), " ")) {
    if (heading_.size() < 4) throw Refusal("in the SDP file, an m= line lacks its port or its payload type");
  }

  /// Why an input of that format cannot take it.
  std::optional<std::string> misfit(const RtpFormat& format, Rate rate) const {
    const Words map = split(rtpmap(), "/ ");
    const std::string type = fmt::format("{}/{}", heading_[0], map.empty() ? "" : map[0]);
    if (lowered(type) != lowered(media_type_of(format)))
      return fmt::format("it is {}, and not {}", type, media_type_of(format));
    if (heading_[2] != "RTP/AVP") return fmt::format("it is {}, and not RTP/AVP", heading_[2]);
    if (const auto* const sound = std::get_if<SoundFormat>(&format)) {
      const std::string stated = fmt::format("{}{}", rtpmap(), map.size() < 3 ? "/1" : "");
      if (lowered(stated) == lowered(sound->to_string())) return std::nullopt;
      return fmt::format("it is {}, and not {}", stated, sound->to_string());
    }
    const std::map<std::string, std::string> stated = parameters();
    if (const auto* text = lookup(stated, "exactframerate"); text != nullptr && Rate::parse(*text) != rate)
      return fmt::format("it has {} frames a second, and not {}", *text, rate.to_string());
    const auto* const video = std::get_if<VideoFormat>(&format);
    if (const std::string_view text = own_or_shared("a=framerate:"); !text.empty() && !is_rate(text, rate))
      return fmt::format("it has {} frames a second, and not {}", text, rate.to_string());
    return video != nullptr ? picture_misfit(*video, stated) : std::nullopt;
  }

  /// Two, if two sources send duplicates to one group (RFC 7104, section 4.1).
  std::vector<Leg> legs() const {
    const Words connection = split(own_or_shared("c="), " ");
    if (connection.size() != 3) throw Refusal("the SDP file lacks a c= line with an address");
    Leg leg{.to = read_ip(connection[2])};
    const std::vector<Address> sources = sources_of(leg.to);
    leg.to.port = read_number<std::uint16_t>(heading_[1].substr(0, heading_[1].find('/')), "a port");
    if (!sources.empty()) leg.source = sources[0];
    if (sources.size() < 2 || own_.all("a=ssrc-group:DUP").empty()) return {leg};
    return {leg, {.to = leg.to, .source = sources[1]}};
  }

  /// RFC 7273, section 5.2.
  std::uint32_t media_clock_offset() const {
    const Words words = split(own_or_shared("a=mediaclk:direct="), " ");
    return words.empty() ? 0 : read_number<std::uint32_t>(words[0], "a clock's offset");
  }

  std::string_view id() const { return own_.first("a=mid:"); }

 private:
  std::string_view own_or_shared(std::string_view start) const {
    return (own_.all(start).empty() ? session_ : own_).first(start);
  }

  std::string_view rtpmap() const {
    const std::string_view stated = own_.first(fmt::format("a=rtpmap:{} ", heading_[3]));
    return stated.empty() && heading_[3] == "26" ? "JPEG/90000" : stated;  // RFC 3551, table 5.
  }

  /// By their names in lower case. One that stands alone has an empty value.
  std::map<std::string, std::string> parameters() const {
    std::map<std::string, std::string> parameters;
    for (const std::string_view item : split(own_.first(fmt::format("a=fmtp:{} ", heading_[3])), "; ")) {
      const Words sides = split(item, "=");
      if (!sides.empty()) parameters[lowered(sides[0])] = sides.size() > 1 ? sides[1] : "";
    }
    if (const Words size = split(own_.first("a=x-dimensions:"), ", "); size.size() == 2)
      parameters.insert({{"width", std::string(size[0])}, {"height", std::string(size[1])}});
    return parameters;
  }

  /// Only what is stated can be judged here. The gateway judges the frames themselves.
  static std::optional<std::string> picture_misfit(const VideoFormat& format,
                                                   std::map<std::string, std::string> stated) {
    std::map<std::string, std::string> wanted{{"width", std::to_string(format.width)},
                                              {"height", std::to_string(format.height)}};
    if (states_sampling(format.encoding)) {
      // A file that describes its picture says nothing of a progressive scan or a narrow range.
      if (stated.contains("interlace") || stated.contains("height"))
        stated["scan"] = stated.contains("interlace") ? "interlaced" : "progressive";
      if (stated.contains("colorimetry")) stated.try_emplace("range", "NARROW");
      wanted.insert({{"scan", format.interlaced ? "interlaced" : "progressive"},
                     {"sampling", rtp::sampling_name(format)},
                     {"depth", std::to_string(format.depth)},
                     {"colorimetry", rtp::colorimetry_name(format)},
                     {"tcs", rtp::transfer_name(format)},
                     {"range", format.full_range ? "FULL" : "NARROW"}});
    }
    for (const auto& [name, value] : wanted) {
      const std::string* const given = lookup(stated, name);
      if (given == nullptr || *given == "UNSPECIFIED") continue;
      // RFC 4175 adds a standard's revision, as in "BT709-2".
      if (*given != value && !(name == "colorimetry" && given->starts_with(value + "-")))
        return fmt::format("its {} is {}, and not {}", name, *given, value);
    }
    return std::nullopt;
  }

  /// RFC 4570, section 3.
  std::vector<Address> sources_of(const Address& to) const {
    constexpr std::string_view kStart = "a=source-filter:";
    std::vector<Address> sources;
    for (const std::string_view line : (own_.all(kStart).empty() ? session_ : own_).all(kStart)) {
      const Words words = split(line, " ");
      if (words.size() < 5 || words[0] != "incl")
        throw Refusal("in the SDP file, a source-filter must name the sources to include");
      if (words[3] != "*" && read_ip(words[3]) != to) continue;
      for (const std::string_view source : std::span(words).subspan(4)) sources.push_back(read_ip(source));
    }
    return sources;
  }

  const Section& session_;
  const Section& own_;
  Words heading_;
};

/// RFC 7104, section 4.2.
bool are_duplicates(const Section& session, const Medium& one, const Medium& other) {
  return one.id() != other.id() && std::ranges::any_of(session.all("a=group:DUP "), [&](auto line) {
           const Words ids = split(line, " ");
           return std::ranges::count(ids, one.id()) > 0 && std::ranges::count(ids, other.id()) > 0;
         });
}

}  // namespace

TransportFile read_transport_file(std::string_view sdp, const RtpFormat& format, Rate rate) {
  constexpr std::size_t kMaxBytes = 32 << 10;
  if (sdp.size() > kMaxBytes) throw Refusal(fmt::format("the SDP file is over {} bytes", kMaxBytes));
  std::vector<Section> sections(1);
  for (const std::string_view line : split(sdp, "\r\n")) {
    if (line.starts_with("m=")) sections.emplace_back();
    sections.back().lines.push_back(line.substr(0, line.find_last_not_of(' ') + 1));
  }
  const Section& session = sections.front();
  if (session.first("v=") != "0" || sections.size() == 1)
    throw Refusal("the transport file is not SDP, with v=0 and an m= line");

  std::vector<Medium> fitting;
  std::optional<std::string> first_misfit;
  for (const Section& section : std::span(sections).subspan(1)) {
    const Medium medium(session, section);
    const auto misfit = medium.misfit(format, rate);
    if (!misfit) fitting.push_back(medium);
    if (!first_misfit) first_misfit = misfit;
  }
  if (fitting.empty()) throw Refusal("the stream has another format: " + first_misfit.value_or(""));

  TransportFile file{fitting.front().legs(), fitting.front().media_clock_offset()};
  for (const Medium& other : fitting) {
    if (file.legs.size() == 1 && are_duplicates(session, fitting.front(), other))
      file.legs.push_back(other.legs().front());
  }
  return file;
}

}  // namespace framelock::nmos
