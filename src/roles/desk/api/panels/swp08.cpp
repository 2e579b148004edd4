#include "desk/api/panels/swp08.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace framelock::swp08 {
namespace {

constexpr std::uint8_t kEscape = 0x10;
constexpr std::uint8_t kStart = 0x02;
constexpr std::uint8_t kEnd = 0x03;
constexpr std::uint8_t kExtended = 0x80;
constexpr std::size_t kMaxMessageBytes = 257;  ///< The count is one byte.
constexpr std::size_t kPlainNumbers = 1024;
constexpr std::size_t kPlainLevels = 16;
constexpr std::size_t kTalliesPerDump = 64;
constexpr std::size_t kNameBytesPerMessage = 120;
constexpr std::array<std::size_t, 3> kNameLengths{4, 8, 12};
constexpr std::size_t kDeviceNameLength = 8;
constexpr std::size_t kGroups = 128;

std::uint8_t sum(Bytes bytes) { return std::accumulate(bytes.begin(), bytes.end(), std::uint8_t{0}); }

/// The message ends with its count and a checksum that brings the sum to zero.
std::optional<Buffer> checked_data(Buffer message) {
  if (message.size() < 2 || message.end()[-2] != message.size() - 2 || sum(message) != 0) return std::nullopt;
  message.resize(message.size() - 2);
  return message;
}

void add_byte(Buffer& data, std::size_t value) { data.push_back(static_cast<std::uint8_t>(value)); }

void add_word(Buffer& data, std::size_t value) {
  add_byte(data, value >> 8);
  add_byte(data, value);
}

/// The plain forms have matrix and level in one byte, and the extended ones a byte for each.
Buffer begin(Command command, bool extended, std::size_t level) {
  Buffer data;
  add_byte(data, static_cast<std::size_t>(command) | (extended ? kExtended : 0));
  if (extended) add_byte(data, 0);
  if (!extended || command != Command::kDestinationsNamed) add_byte(data, level);
  return data;
}

void append_framed(Buffer& messages, Bytes data) {
  const Buffer message = framed(data);
  messages.insert(messages.end(), message.begin(), message.end());
}

/// Reads past the end as zeros, and remembers that it did.
struct Cursor {
  Bytes rest;
  bool overran = false;

  std::size_t byte() {
    overran |= rest.empty();
    return overran ? 0 : std::exchange(rest, rest.subspan(1)).front();
  }
  std::size_t word() {
    const std::size_t high = byte();
    return high << 8 | byte();
  }
};

void read_crosspoint(Cursor& cursor, bool extended, bool has_source, Crosspoint& point) {
  if (extended) {
    point.destination = cursor.word();
    if (has_source) point.source = cursor.word();
    return;
  }
  const std::size_t multiplier = cursor.byte();  // Each number's bits 7 to 9.
  point.destination = (multiplier >> 4 & 7) * 128 + cursor.byte();
  if (has_source) point.source = (multiplier & 7) * 128 + cursor.byte();
}

bool needs_extended(const Crosspoint& point) {
  return std::max(point.destination, point.source) >= kPlainNumbers || point.level >= kPlainLevels;
}

void add_crosspoint(Buffer& data, bool extended, const Crosspoint& point) {
  if (extended) {
    add_word(data, point.destination);
    add_word(data, point.source);
  } else {
    add_byte(data, point.destination / 128 << 4 | point.source / 128);
    add_byte(data, point.destination % 128);
    add_byte(data, point.source % 128);
  }
}

void add_text(Buffer& data, std::string text, std::size_t length) {
  text.resize(length, ' ');
  data.insert(data.end(), text.begin(), text.end());
}

/// Reads what follows a command that names a matrix. False if it is not served.
bool read_in_matrix(Cursor& cursor, Request& request) {
  std::size_t matrix = cursor.byte();
  Crosspoint& point = request.point;
  if (!request.extended) {
    point.level = matrix & 0x0f;
    matrix >>= 4;
  } else if (request.command != Command::kDestinationNames) {
    point.level = cursor.byte();
  }
  switch (request.command) {
    case Command::kInterrogate:
    case Command::kInterrogateProtect:
    case Command::kConnect:
      read_crosspoint(cursor, request.extended, request.command == Command::kConnect, point);
      break;
    case Command::kProtect:
    case Command::kUnprotect:
      read_crosspoint(cursor, request.extended, true, point);
      request.device = std::exchange(point.source, 0);
      break;
    case Command::kStore:
      read_crosspoint(cursor, request.extended, true, point);
      request.group = cursor.byte();
      break;
    case Command::kSourceNames:
    case Command::kDestinationNames:
      request.name_length = kNameLengths.at(std::min(cursor.byte(), kNameLengths.size() - 1));
      break;
    case Command::kDumpProtects:
      if (!cursor.rest.empty()) point.destination = cursor.word();  // The first that is wanted.
      break;
    case Command::kDump:
      break;
    default:
      return false;
  }
  request.matrix = matrix;
  return matrix == 0 || request.command == Command::kStore;
}

/// Reads what follows the command. False if it is not served.
bool read_arguments(Cursor& cursor, Request& request) {
  switch (request.command) {
    case Command::kList:
      return true;
    case Command::kKeepAlive:
    case Command::kStatus:
      return !request.extended;
    case Command::kDeviceName:
      request.device = (cursor.byte() & 7) * 128;
      request.device += cursor.byte() % 128;
      return !request.extended;
    case Command::kGo: {
      const std::size_t action = cursor.byte();
      request.clears = action == 1;
      request.group = cursor.byte();
      return !request.extended && action <= 1;
    }
    case Command::kInterrogateGroup:
      request.group = cursor.byte();
      request.index = request.extended ? cursor.word() : cursor.byte();
      return true;
    default:
      return read_in_matrix(cursor, request);
  }
}

/// `words` has an entry for each destination.
Buffer dump_words(Command reply, const Request& request,
                  const std::vector<std::optional<std::size_t>>& words) {
  Buffer messages;
  for (std::size_t first = 0; first < words.size();) {
    std::size_t count = 0;
    while (count < kTalliesPerDump && first + count < words.size() && words[first + count]) ++count;
    Buffer data = begin(reply, request.extended, request.point.level);
    add_byte(data, count);
    add_word(data, first);
    for (std::size_t at = first; at < first + count; ++at) add_word(data, *words[at]);
    if (count > 0) append_framed(messages, data);
    first += std::max<std::size_t>(count, 1);
  }
  return messages;
}

}  // namespace

std::vector<std::optional<Buffer>> Deframer::feed(Bytes bytes) {
  std::vector<std::optional<Buffer>> messages;
  for (const std::uint8_t byte : bytes) {
    const bool after_escape = std::exchange(escaped_, false);
    if (byte == kEscape && (!after_escape || !inside_)) {
      escaped_ = true;
    } else if (after_escape && byte == kStart) {
      inside_ = true;
      message_.clear();
    } else if (!inside_ || (after_escape && (byte == kAck[1] || byte == kNak[1]))) {
      continue;  // TCP loses nothing, so a panel's acknowledgements call for nothing.
    } else if (after_escape && byte != kEscape) {
      inside_ = false;
      messages.push_back(byte == kEnd ? checked_data(message_) : std::nullopt);
    } else if (message_.size() <= kMaxMessageBytes) {
      message_.push_back(byte);
    }
  }
  return messages;
}

Buffer framed(Bytes data) {
  Buffer body(data.begin(), data.end());
  add_byte(body, data.size());
  add_byte(body, 0x100 - sum(body));
  Buffer message{kEscape, kStart};
  for (const std::uint8_t byte : body) message.insert(message.end(), byte == kEscape ? 2 : 1, byte);
  message.insert(message.end(), {kEscape, kEnd});
  return message;
}

std::optional<Request> parse(Bytes data) {
  if (data.empty()) return Request{Command::kKeepAlive};
  Request request{static_cast<Command>(data[0] & ~kExtended), (data[0] & kExtended) != 0};
  Cursor cursor{data.subspan(1)};
  if (!read_arguments(cursor, request) || cursor.overran || request.group >= kGroups) return std::nullopt;
  return request;
}

Buffer crosspoint(Command command, const Crosspoint& point, bool extended) {
  extended |= needs_extended(point);
  Buffer data = begin(command, extended, point.level);
  add_crosspoint(data, extended, point);
  return framed(data);
}

Buffer dump(const Request& request, const std::vector<std::optional<std::size_t>>& sources) {
  return dump_words(Command::kDumped, request, sources);
}

Buffer names(const Request& request, const std::vector<std::string>& labels) {
  const Command reply =
      request.command == Command::kSourceNames ? Command::kSourcesNamed : Command::kDestinationsNamed;
  const std::size_t each = std::min<std::size_t>(kNameBytesPerMessage / request.name_length, 16);
  Buffer messages;
  for (std::size_t first = 0; first < labels.size(); first += each) {
    const std::size_t count = std::min(each, labels.size() - first);
    Buffer data = begin(reply, request.extended, request.point.level);
    add_byte(data, request.name_length / 4 - 1);
    add_word(data, first);
    add_byte(data, count);
    for (std::size_t at = first; at < first + count; ++at) add_text(data, labels[at], request.name_length);
    append_framed(messages, data);
  }
  return messages;
}

Buffer names_updated() {
  // Section 3.2.14: a bit for the first matrix, and then those for both lists at 4, 8 and 12 letters.
  return framed(Buffer{static_cast<std::uint8_t>(Command::kNamesUpdated), 0, 0, 0, 0x01, 0, 0, 0x03, 0x0f});
}

Buffer command_list() {
  const Buffer sends{0x03, 0x04, 0x09, 0x0b, 0x0d, 0x0f, 0x12, 0x14, 0x17, 0x1e, 0x62, 0x6a, 0x6b, 0x7a,
                     0x7b, 0x7d, 0x83, 0x84, 0x8b, 0x8d, 0x8f, 0x94, 0x97, 0xea, 0xeb, 0xfa, 0xfd};
  const Buffer takes{0x01, 0x02, 0x08, 0x0a, 0x0c, 0x0e, 0x11, 0x13, 0x15, 0x61, 0x64, 0x66, 0x78,
                     0x79, 0x7c, 0x81, 0x82, 0x8a, 0x8c, 0x8e, 0x93, 0x95, 0xe4, 0xe6, 0xf8, 0xfc};
  Buffer data{0x62};
  for (const Buffer* list : {&sends, &takes}) add_byte(data, list->size());
  for (const Buffer* list : {&sends, &takes}) data.insert(data.end(), list->begin(), list->end());
  return framed(data);
}

Buffer controller_status() {
  // The main controller is the active one, and its standby has no fault.
  return framed(Buffer{0x09, 0x02, 0x00});
}

Buffer protect(Command command, const Crosspoint& point, const Protect& state, bool extended) {
  const Crosspoint numbers{point.level, point.destination,
                           state.device};  // A device is packed as a source is.
  extended |= needs_extended(numbers);
  Buffer data = begin(command, extended, point.level);
  add_byte(data, static_cast<std::size_t>(state.by));
  add_crosspoint(data, extended, numbers);
  return framed(data);
}

Buffer protect_dump(const Request& request, const std::vector<std::optional<Protect>>& states) {
  std::vector<std::optional<std::size_t>> words;
  words.reserve(states.size());
  for (const std::optional<Protect>& state : states) {
    // Even the extended form has only ten bits for the device.
    words.push_back(state ? std::optional(static_cast<std::size_t>(state->by) << 12 |
                                          std::min(state->device, kOperatorDevice))
                          : std::nullopt);
  }
  return dump_words(Command::kProtectsDumped, request, words);
}

Buffer device_name(std::size_t device) {
  Buffer data{static_cast<std::uint8_t>(Command::kDeviceNamed)};
  add_byte(data, device / 128);
  add_byte(data, device % 128);
  add_text(data, device == kOperatorDevice ? "operator" : "dev " + std::to_string(device), kDeviceNameLength);
  return framed(data);
}

Buffer stored(const Request& request) {
  Buffer data = begin(Command::kStored, request.extended, request.point.level);
  add_crosspoint(data, request.extended, request.point);
  add_byte(data, request.group);
  return framed(data);
}

Buffer gone(std::size_t group, GoResult result) {
  Buffer data{static_cast<std::uint8_t>(Command::kGone), static_cast<std::uint8_t>(result)};
  add_byte(data, group);
  return framed(data);
}

Buffer group_tally(const Request& request, std::span<const Crosspoint> points) {
  enum : std::uint8_t { kMoreFollow, kLast, kNoSuchIndex };
  const bool exists = request.index < points.size();
  const Crosspoint point = exists ? points[request.index] : Crosspoint{};
  const bool extended = request.extended || needs_extended(point);
  Buffer data = begin(Command::kGroupTally, extended, point.level);
  add_crosspoint(data, extended, point);
  add_byte(data, request.group);
  extended ? add_word(data, request.index) : add_byte(data, request.index);
  add_byte(data, !exists ? kNoSuchIndex : request.index + 1 == points.size() ? kLast : kMoreFollow);
  return framed(data);
}

}  // namespace framelock::swp08
