// Where a control system has connected one stream, and how IS-05 writes that.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "nmos/stream.h"

namespace framelock::nmos {

using Json = nlohmann::json;

inline constexpr const char* kTransport = "urn:x-nmos:transport:rtp";

/// Throws a Refusal if it is not JSON, or is nested more deeply than any request.
Json parse_json(std::string_view text);

/// "1800000000:500", in seconds and nanoseconds.
std::string time_text(Duration time);
inline std::string time_text(ShowTime time) { return time_text(time.time_since_epoch()); }
/// Throws a Refusal.
Duration read_time(const Json& text);

struct Activation {
  enum class Mode : std::uint8_t { kNone, kImmediate, kAbsolute, kRelative };

  Mode mode = Mode::kNone;
  std::string requested;  ///< As it was written. Empty unless it is scheduled.
  ShowTime time;

  bool is_scheduled() const { return mode == Mode::kAbsolute || mode == Mode::kRelative; }
  Json to_json() const;
  /// Of a request that came `now`. Throws a Refusal.
  static Activation read(const Json& request, ShowTime now);
  bool operator==(const Activation&) const = default;
};

struct Connection {
  bool is_enabled = true;
  std::string peer;  ///< The id of the other end, if it was given.
  std::string sdp;   ///< Of an input, likewise.
  std::vector<Leg> legs;
  std::optional<std::uint32_t> media_clock_offset;  ///< From `sdp`.
  Activation activation;
  /// Of two connections, the later stays. It is after that of the one replaced, whatever the clock says.
  ShowTime order;
  std::string gave_way;               ///< Why the node has switched it off, or one of its legs, if it has.
  std::set<std::size_t> unconnected;  ///< Legs that the show file has added or changed since.

  /// Takes the legs that `other` was given alone, as when two receivers become twins. True if there are any.
  bool complete_from(const Connection& other);
  bool is_on(std::size_t leg) const { return is_enabled && legs.at(leg).is_enabled; }
  /// This node's show file has cost it a leg or both, so a twin's copy that is whole outranks it.
  void note_loss() { order -= 1ns; }
  bool operator==(const Connection&) const = default;
};

/// By Stream::key. A stream that has none is as the show file has it.
using Connections = std::map<std::string, Connection>;

inline Connection as_in_file(const Stream& stream) { return {.legs = stream.legs}; }

/// "sender_id" or "receiver_id".
const char* peer_key(const Stream& stream);
/// As /active and /staged show it.
Json to_json(const Stream& stream, const Connection& connection);
/// The reverse, but for the activation. Each "auto" becomes what the show file has. Throws a Refusal, or a
/// Json::exception if a key is missing.
Connection resolve(const Stream& stream, const Json& staged);

Json constraints_of(const Stream& stream, const Machine& machine);
/// What is staged once a PATCH has been applied, but for the activation. Throws a Refusal.
Json patched(const Stream& stream, const Machine& machine, Json staged, const Json& patch);

}  // namespace framelock::nmos
