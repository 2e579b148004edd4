// SW-P-08, as a router speaks it to control panels. A source is a camera, a destination is an output, and a
// level is a layer. All count from 0, in matrix 0.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "wire/bytes.h"

namespace framelock::swp08 {

inline constexpr std::array<std::uint8_t, 2> kAck{0x10, 0x06};
inline constexpr std::array<std::uint8_t, 2> kNak{0x10, 0x15};

/// Finds messages in a stream, however it is cut up and whatever lies between them.
class Deframer {
 public:
  /// The data of each message that ends in these bytes. A damaged message has none.
  std::vector<std::optional<Buffer>> feed(Bytes bytes);

 private:
  Buffer message_;
  bool inside_ = false;
  bool escaped_ = false;
};

Buffer framed(Bytes data);

enum class Command : std::uint8_t {
  kKeepAlive = 0x00,  ///< Not in the specification, but panels send it, or no command at all.
  kInterrogate = 0x01,
  kConnect = 0x02,
  kTally = 0x03,
  kConnected = 0x04,
  kStatus = 0x08,
  kInterrogateProtect = 0x0a,
  kProtectTally = 0x0b,
  kProtect = 0x0c,
  kProtected = 0x0d,
  kUnprotect = 0x0e,
  kUnprotected = 0x0f,
  kDeviceName = 0x11,
  kDeviceNamed = 0x12,
  kDumpProtects = 0x13,
  kProtectsDumped = 0x14,
  kDump = 0x15,
  kDumped = 0x17,
  kNamesUpdated = 0x1e,
  kList = 0x61,
  kSourceNames = 0x64,
  kDestinationNames = 0x66,
  kSourcesNamed = 0x6a,
  kDestinationsNamed = 0x6b,
  kStore = 0x78,  ///< "Connect on go".
  kGo = 0x79,
  kStored = 0x7a,
  kGone = 0x7b,
  kInterrogateGroup = 0x7c,
  kGroupTally = 0x7d,
};

struct Crosspoint {
  std::size_t level = 0;
  std::size_t destination = 0;
  std::size_t source = 0;
};

struct Request {
  Command command{};
  bool extended = false;
  Crosspoint point;  ///< As much of it as the command has.
  std::size_t name_length = 0;
  std::size_t device = 0;  ///< The number by which a panel calls itself in a protect.
  std::size_t group = 0;   ///< A salvo's number.
  std::size_t index = 0;   ///< Of a crosspoint in its group.
  bool clears = false;     ///< A go that empties its group, and cuts nothing.
  std::size_t matrix = 0;
};

struct Protect {
  /// The specification's "Pro-Bel protected" and "OEM protected".
  enum class By : std::uint8_t { kNobody = 0, kRouter = 1, kPanel = 3 };

  By by = By::kNobody;
  std::size_t device = 0;

  bool operator==(const Protect&) const = default;
};
/// Stands for any holder of a lock that has given no device number.
inline constexpr std::size_t kOperatorDevice = 1023;
/// The highest source numbers of the plain and the extended form.
inline constexpr std::size_t kLastPlainSource = 1023;
inline constexpr std::size_t kLastSource = 65535;

enum class GoResult : std::uint8_t { kSet, kCleared, kNothing };

/// Empty if it is not a request that is served here, or is for another matrix. A store is read for any
/// matrix, since its go must know of it.
std::optional<Request> parse(Bytes data);

// Each of these returns framed messages.

/// kTally or kConnected. Numbers that the plain form cannot hold get the extended one.
Buffer crosspoint(Command command, const Crosspoint& point, bool extended);
/// `sources` has an entry for each destination. Those that have none are left out.
Buffer dump(const Request& request, const std::vector<std::optional<std::size_t>>& sources);
/// Each label is padded to the length that was asked for.
Buffer names(const Request& request, const std::vector<std::string>& labels);
/// Asks a panel to read the names of sources and destinations again.
Buffer names_updated();
Buffer command_list();
Buffer controller_status();

/// kProtectTally, kProtected or kUnprotected, for the point's level and destination.
Buffer protect(Command command, const Crosspoint& point, const Protect& state, bool extended);
/// As `dump`.
Buffer protect_dump(const Request& request, const std::vector<std::optional<Protect>>& states);
Buffer device_name(std::size_t device);

Buffer stored(const Request& request);
Buffer gone(std::size_t group, GoResult result);
/// The one of a group's crosspoints that was asked for.
Buffer group_tally(const Request& request, std::span<const Crosspoint> points);

}  // namespace framelock::swp08
