#include "show/srt_url.h"

#include <fmt/core.h>
#include <srt/srt.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <sstream>
#include <stdexcept>

#include "show/setting.h"

namespace framelock {
namespace {

/// The handshake has 16 bits for it, in milliseconds.
constexpr std::int64_t kLongestLatency = 65'535'999;
constexpr int kLargestDatagram = 1500;
/// IPv4's, UDP's and SRT's.
constexpr int kHeaderBytes = 44;

/// The ranges are those of libsrt's socketconfig.cpp, in the URL's units.
struct NumberOption {
  std::string_view name;
  SRT_SOCKOPT option;
  std::int64_t least = 0;
  std::int64_t most = INT64_MAX;
  int divisor = 1;  ///< ffmpeg has microseconds where libsrt has milliseconds.
};

constexpr auto kNumberOptions = std::to_array<NumberOption>({
    {"latency", SRTO_LATENCY, 0, kLongestLatency, 1000},
    {"tsbpddelay", SRTO_LATENCY, 0, kLongestLatency, 1000},
    {"rcvlatency", SRTO_RCVLATENCY, 0, kLongestLatency, 1000},
    {"peerlatency", SRTO_PEERLATENCY, 0, kLongestLatency, 1000},
    {"snddropdelay", SRTO_SNDDROPDELAY, 0, INT64_MAX, 1000},
    {"connect_timeout", SRTO_CONNTIMEO},
    {"pbkeylen", SRTO_PBKEYLEN},
    {"enforced_encryption", SRTO_ENFORCEDENCRYPTION},
    {"kmrefreshrate", SRTO_KMREFRESHRATE},
    {"kmpreannounce", SRTO_KMPREANNOUNCE},
    {"maxbw", SRTO_MAXBW},
    {"inputbw", SRTO_INPUTBW},
    {"oheadbw", SRTO_OHEADBW, 5, 100},
    {"mss", SRTO_MSS, 76, kLargestDatagram},
    {"ffs", SRTO_FC, 32},
    {"ipttl", SRTO_IPTTL, 1, 255},
    {"iptos", SRTO_IPTOS, 0, 255},
    {"tlpktdrop", SRTO_TLPKTDROP},
    {"nakreport", SRTO_NAKREPORT},
    {"tsbpd", SRTO_TSBPDMODE},
    {"payload_size", SRTO_PAYLOADSIZE, 0, kLargestDatagram - kHeaderBytes},
    {"pkt_size", SRTO_PAYLOADSIZE, 0, kLargestDatagram - kHeaderBytes},
    {"sndbuf", SRTO_SNDBUF, kLargestDatagram},
    {"rcvbuf", SRTO_RCVBUF, 1},
    {"send_buffer_size", SRTO_UDP_SNDBUF},
    {"recv_buffer_size", SRTO_UDP_RCVBUF},
    {"lossmaxttl", SRTO_LOSSMAXTTL},
    {"minversion", SRTO_MINVERSION},
});

void require(bool holds, const std::string& cause) {
  if (!holds) throw std::invalid_argument(cause);
}

template <class Number>
std::optional<Number> number_in(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

void read_option(SrtUrl& url, const std::string& name, const std::string& value) {
  constexpr std::array<std::string_view, 3> kModes{"caller", "listener", "rendezvous"};
  constexpr std::size_t kLongestStreamId = 512;
  const auto* const known = std::ranges::find(kNumberOptions, name, &NumberOption::name);
  if (name == "mode") {
    require(std::ranges::count(kModes, value) == 1, "its mode must be caller, listener or rendezvous");
    url.mode = static_cast<SrtUrl::Mode>(std::ranges::find(kModes, value) - kModes.begin());
  } else if (name == "passphrase") {
    if (!value.empty()) url.set_passphrase(value);
  } else if (name == "streamid" || name == "srt_streamid") {
    require(value.size() <= kLongestStreamId, fmt::format("its streamid is over {} bytes", kLongestStreamId));
    url.stream_id = value;
  } else if (known != kNumberOptions.end()) {
    const auto number = number_in<std::int64_t>(value);
    if (!number) throw std::invalid_argument(fmt::format("its {} must be a whole number", name));
    url.numbers[known->option] = *number < 0 ? *number : *number / known->divisor;
    if (*number >= 0 && (*number < known->least || *number > known->most)) {
      url.mistakes.push_back(*number < known->least
                                 ? fmt::format("its {} must be at least {}", name, known->least)
                                 : fmt::format("its {} must be at most {}", name, known->most));
    }
  } else {
    url.unknown.push_back(name);
  }
}

void check_keys(SrtUrl& url) {
  constexpr std::int64_t kUsualRefreshRate = 1 << 24;
  const auto number = [&](SRT_SOCKOPT option, std::int64_t usual) {
    return url.numbers.contains(option) && url.numbers.at(option) > 0 ? url.numbers.at(option) : usual;
  };
  if (const std::int64_t bytes = number(SRTO_PBKEYLEN, 16); bytes != 16 && bytes != 24 && bytes != 32)
    url.mistakes.emplace_back("its pbkeylen is in bytes, and must be 16, 24 or 32");
  if (number(SRTO_KMPREANNOUNCE, 0) > (number(SRTO_KMREFRESHRATE, kUsualRefreshRate) - 1) / 2)
    url.mistakes.emplace_back("its kmpreannounce must be under half of its kmrefreshrate");
}

}  // namespace

SrtUrl SrtUrl::parse(std::string_view text) {
  const std::string form = "expected srt://HOST:PORT, with any options after a `?`";
  require(text.starts_with(kScheme) && std::ranges::none_of(text, [](unsigned char c) { return c < ' '; }),
          form);
  text.remove_prefix(kScheme.size());
  std::string_view place = text.substr(0, text.find('?'));
  std::istringstream options(std::string(text.substr(std::min(place.size() + 1, text.size()))));
  place = place.substr(0, place.find('/'));
  const std::size_t colon = place.rfind(':');
  SrtUrl url{std::string(place.substr(0, colon)),
             number_in<std::uint16_t>(place.substr(colon + 1)).value_or(0)};
  if (url.host.starts_with('[') && url.host.ends_with(']'))
    url.host = url.host.substr(1, url.host.size() - 2);
  require(colon != std::string_view::npos && url.port != 0 &&
              url.host.find_first_of("[]@&= ") == std::string::npos,
          form);

  for (std::string option; std::getline(options, option, '&');) {
    const std::size_t equals = option.find('=');
    if (option.empty()) continue;
    require(equals != std::string::npos, "each of its options must be NAME=VALUE");
    std::ranges::replace(option, '+', ' ');
    read_option(url, option.substr(0, equals), option.substr(equals + 1));
  }
  check_keys(url);
  require(!url.host.empty() || url.mode == Mode::kListener, "only a listener may leave its host out");
  if (url.host.empty()) url.host = "0.0.0.0";
  return url;
}

std::optional<Address> SrtUrl::listen() const {
  if (mode == Mode::kCaller) return std::nullopt;
  std::optional<Address> address = Address::parse_ip(host);
  if (mode == Mode::kRendezvous || !address) address = Address{.v6 = address && address->v6};
  address->port = port;
  return address;
}

void SrtUrl::set_passphrase(std::string text) {
  require(text.size() >= 10 && text.size() <= 79, "an SRT passphrase must have from 10 to 79 characters");
  passphrase = std::move(text);
}

std::string SrtUrl::place() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

std::string read_srt_url(const Setting& setting) try {
  const SrtUrl url = SrtUrl::parse(setting.text());
  if (!url.passphrase.empty())
    setting.fail("every node holds the show file, so put the passphrase in a `passphrase_file`");
  if (!url.unknown.empty()) setting.fail(fmt::format("it has no option \"{}\"", url.unknown.front()));
  return setting.text();
} catch (const std::invalid_argument& error) {
  setting.fail(error.what());
}

}  // namespace framelock
