// What nodes report, and what incidents are made from.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "show/show.h"

namespace framelock {

/// Nodes that stand in for each other: a production's routers, twins, or the desks.
struct Team {
  std::string production;  ///< Only of routers.
  std::vector<std::string> members;
  std::vector<std::string> outputs;   ///< Those that stop when too few members are left.
  std::vector<std::string> standbys;  ///< Routers that may take the seat of the fact's subject.

  bool operator==(const Team&) const = default;
  int needed() const { return production.empty() ? 1 : 2; }
};

/// All that the show said of a fact's subject at the time. A month later it may have other venues and nodes.
struct Context {
  Role role = Role::kVenue;  ///< Of a subject that is a node.
  std::uint32_t fellows =
      0;  ///< Of a node: how many of its role its site has. Of a path: how many its link has.
  /// Of a node: whether a third site would miss it, and the witness, if either were down.
  bool has_onlookers = false;
  double frames_per_second = 1;
  std::vector<Team> teams;
  std::vector<std::string> productions;  ///< Whose tokens may see the fact.
  std::vector<std::string> suspects;     ///< What may be behind it, the likeliest first.
  /// Of a router that holds no seat: the teams in which it could take one. Their standbys are the others.
  std::vector<Team> reserves;
  /// Production::added, for those of `productions` whose names earlier ones may have had.
  std::map<std::string, std::uint64_t> additions;
};

struct FactId {
  Id node{};
  std::uint64_t run = 0;  ///< Of that node's process.
  std::uint64_t number = 0;

  auto operator<=>(const FactId&) const = default;
};

/// One alarm at one node, from its start to its end. Its fields are a format on disk (io/fact_file.h).
struct Fact {
  FactId id;
  std::uint64_t version = 0;  ///< Only the witness raises it, and the highest holds.
  std::string witness;
  std::string kind;
  std::string subject;
  std::string about;  ///< As in Alarm.
  std::string text;
  ShowTime start;
  ShowTime end;  ///< While it stands, when the witness last said so.
  bool stands = false;
  std::uint32_t frames = 0;  ///< That were repeated or skipped.
  Context context;
};

using FactPtr = std::shared_ptr<const Fact>;
using Facts = std::vector<FactPtr>;

/// The kinds of a run's first fact. The first is no trouble, but shows that all facts of earlier runs are
/// over.
inline constexpr const char* kNodeStarted = "node_started";
inline constexpr const char* kNodeCrashed = "node_crashed";
/// What a router says of itself after a crash (incident/blackouts.h).
inline constexpr const char* kNodeWasDown = "node_was_down";
/// From a receiver's start until an output has a picture, or its repeats are counted. It is no trouble by
/// itself, since every show starts so, but it adds to the cost of the outage before it.
inline constexpr const char* kOutputStarting = "output_starting";

inline constexpr std::chrono::days kFactLife{30};
/// A witness repeats a standing fact this often. One that it has stopped repeating is over, or it is dead.
inline constexpr Duration kFactRefresh = 5s;

/// One that is dated well ahead was last repeated before the show's time was put back.
inline bool stands_at(const Fact& fact, ShowTime now) {
  return fact.stands && std::chrono::abs(now - fact.end) < 3 * kFactRefresh;
}

inline ShowTime end_of(const Fact& fact, ShowTime now) {
  return stands_at(fact, now) ? std::max(now, fact.end) : fact.end;
}

/// The site of a node or source, or the production of an output.
inline std::string first_part(const std::string& name) { return name.substr(0, name.find('/')); }
/// The output of a sound level, or the camera of its sound. A shorter name stays as it is.
inline std::string output_part(const std::string& name) {
  return name.substr(0, name.find('/', first_part(name).size() + 1));
}

}  // namespace framelock
