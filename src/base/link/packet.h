// A control packet: a clear header, then its contents, encrypted.
#pragma once

#include <variant>

#include "clock/exchange.h"
#include "link/message.h"
#include "link/versions_told.h"
#include "show/show.h"
#include "wire/keyring.h"
#include "wire/port.h"
#include "wire/quiet.h"

namespace framelock {

/// Follows the version byte, little-endian. Every version of the wire must begin with the version and the
/// sender, so that an alarm can name a node that speaks another.
struct ControlHeader {
  Id sender{};
  Session session = 0;
  std::uint64_t counter = 0;  ///< With kQuietBit.

  std::uint64_t number() const { return counter & ~kQuietBit; }
};
inline constexpr std::size_t kControlHeaderBytes = 21;

/// One moment in one run of one node. To echo it proves that a packet was made after that moment.
struct Stamp {
  Session session = 0;
  MonoTime time;
};

/// Asks for a Challenge, when there is no stamp to echo.
struct Hello {
  ShowId show{};
  Rate rate;
};
/// Answers a packet that is not fresh, by echoing that packet's stamp. Only this brings a node its first
/// stamp of a peer's, so one that ignores another show's never has a link to it.
struct Challenge {
  ShowId show{};
  Rate rate;
};

/// The last probe that came the other way on this path.
struct ProbeEcho {
  MonoTime sent;
  MonoTime received;
};

/// Each end sends these at its own pace on each path, and each answers the other's last, as in BFD.
struct Probe {
  static constexpr bool kIsTagged = true;

  Path path = kLan;
  std::uint64_t sequence = 0;
  std::uint16_t pace_ms = 0;      ///< How often they come, at the least.
  std::uint16_t asked_ms = 0;     ///< How often the sender wants them. 0 if it does not.
  bool urgent = false;            ///< The sender has missed one, and wants another at once.
  std::optional<ProbeEcho> echo;  ///< Empty unless the sender is hearing this path.
  std::uint16_t loss = 0;         ///< Of probes to the sender, in 65,535ths.
  bool follows_filler = false;
  std::uint8_t fillers_missed = 0;  ///< In a row, on their way to the sender.
  VersionsTold versions;
  bool has_time = false;  ///< The sender's clock has locked.
  std::optional<ClockReport> clock;
};

/// A packet of the largest size, sent just before a probe. If only the probe comes, the path is too narrow.
struct Filler {
  Path path = kLan;
  Buffer padding;
};

struct Fragment {
  Topic topic{};
  std::uint64_t message = 0;
  std::uint32_t message_bytes = 0;
  std::uint32_t offset = 0;
  Buffer bytes;
};

/// Of messages that left for one peer in one turn.
using Fragments = std::vector<Fragment>;

struct ByteRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;  ///< Not included.

  bool operator==(const ByteRange&) const = default;
};

/// Asks for the parts of a long message that have not come.
struct Gaps {
  std::uint64_t message = 0;
  std::vector<ByteRange> ranges;
};

/// Is sent only to `address`, and sent back. So its return proves that the address leads to the peer.
struct AddressCheck {
  Path path = kLan;
  Address address;
  bool is_returned = false;
};

struct Contents {
  MonoTime sent;
  Stamp echo;
  std::variant<Hello, Challenge, Probe, Filler, Fragments, Gaps, AddressCheck> body;
};

/// The most that a packet adds to the bytes of a fragment.
inline constexpr std::size_t kFragmentOverheadBytes = 96;
/// The most that each further fragment adds to its bytes.
inline constexpr std::size_t kFragmentHeaderBytes = 24;

/// Reads the header, whatever the version. Empty if the packet is too short to be one.
std::optional<ControlHeader> read_control_header(Bytes packet);

/// Answers a packet of another version, so that both ends can name both versions. It is the same in every
/// version: the version, the sender and zeros. Anyone could make one, so it only ever raises an alarm.
Buffer version_notice(Id sender);
/// Whether a packet of another version may be answered. A notice is not, and no answer is the longer packet.
bool earns_version_notice(const ControlHeader& header, Bytes packet);

// These write over `spare`, whose memory saves an allocation.

/// `mark` is its first byte.
Buffer seal_packet(const SessionCipher& cipher, std::uint8_t mark, const ControlHeader& header, Bytes plain,
                   Buffer spare = {});
Buffer encrypt_packet(const SessionCipher& cipher, const ControlHeader& header, const Contents& contents,
                      Buffer spare = {});
/// Returns the encoded contents, or nothing if the packet is not authentic.
std::optional<Buffer> open_packet(const SessionCipher& cipher, const ControlHeader& header, Bytes packet,
                                  Buffer spare = {});

/// Empty unless the contents are well formed, and every value is safe to do arithmetic on.
std::optional<Contents> read_contents(Bytes plain);

/// Pads the filler that `contents` holds, so that its packet has this size.
void pad_filler(Contents& contents, std::size_t packet_bytes);

}  // namespace framelock
