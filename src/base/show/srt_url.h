// An SRT link's far end and options, written as ffmpeg takes them: "srt://203.0.113.7:9000?latency=200000".
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/address.h"

namespace framelock {

struct SrtUrl {
  enum class Mode : std::uint8_t { kCaller, kListener, kRendezvous };
  static constexpr std::string_view kScheme = "srt://";

  std::string host;  ///< A name or an IP address.
  std::uint16_t port = 0;
  Mode mode = Mode::kCaller;
  std::string passphrase;
  std::string stream_id;
  std::map<int, std::int64_t> numbers;  ///< By libsrt's option, and in its units.
  std::vector<std::string> unknown;     ///< The names of options that mean nothing here.
  /// Values that SRT refuses. `check` names them, and a version that is in force is read in spite of them.
  std::vector<std::string> mistakes;

  /// Throws std::invalid_argument. Its cause never quotes the text, which may hold a passphrase.
  static SrtUrl parse(std::string_view text);
  /// Likewise.
  void set_passphrase(std::string text);
  /// Host and port, which is all that may be logged.
  std::string place() const;
  /// Where it is called. Empty for a caller, and a wildcard stands for a name.
  std::optional<Address> listen() const;
};

class Setting;

/// A show file's, which may have no passphrase and no unknown option.
std::string read_srt_url(const Setting& setting);

}  // namespace framelock
