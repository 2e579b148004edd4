#include "migration/facts.h"

#include "wire/packed.h"

namespace framelock::migration {
namespace {

using Names = std::vector<std::string>;

// Never edit these two.

struct OldTeam {
  std::string production;
  Names members, outputs;
};

struct OldFact {
  Id node{};
  std::uint64_t run = 0, number = 0, version = 0;
  std::string witness, kind, subject, about, text;
  ShowTime start, end;
  bool stands = false;
  std::uint32_t frames = 0;
  Role role{};
  std::uint32_t fellows = 0;
  bool has_onlookers = false;
  double frames_per_second = 0;
  std::vector<OldTeam> teams;
  Names productions, suspects;
};

}  // namespace

std::optional<Fact> read_format1_fact(Bytes bytes) {
  const auto old = unpack<OldFact>(bytes);
  if (!old) return std::nullopt;
  Fact fact{.id = {old->node, old->run, old->number},
            .version = old->version,
            .witness = old->witness,
            .kind = old->kind,
            .subject = old->subject,
            .about = old->about,
            .text = old->text,
            .start = old->start,
            .end = old->end,
            .stands = old->stands,
            .frames = old->frames,
            .context = {.role = old->role,
                        .fellows = old->fellows,
                        .has_onlookers = old->has_onlookers,
                        .frames_per_second = old->frames_per_second,
                        .productions = old->productions,
                        .suspects = old->suspects}};
  for (const OldTeam& team : old->teams)
    fact.context.teams.push_back({team.production, team.members, team.outputs});
  return fact;
}

}  // namespace framelock::migration
