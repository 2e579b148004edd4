#include "router/production/old_names.h"

namespace framelock {
namespace {

/// Each kind of thing that a command can name.
constexpr std::tuple kKinds{&Show::outputs, &Show::cameras, &Show::stills, &Show::sounds, &Show::shuffles};

void for_each_kind(const auto& visit) {
  std::apply([&](auto... kinds) { (visit(kinds), ...); }, kKinds);
}

bool names_another(const Show& show, const std::string& name, Id id) {
  bool found = false;
  for_each_kind([&](auto kind) {
    const auto* bearer = (show.*kind).contains(id) ? lookup_named(show.*kind, name) : nullptr;
    found = found || (bearer != nullptr && bearer != lookup(show.*kind, id));
  });
  return found;
}

std::vector<Id> named_by(const Command& command) {
  if (const auto* lock = std::get_if<Lock>(&command.action)) return {lock->output};
  if (const auto* cancel = std::get_if<CancelAt>(&command.action); cancel != nullptr && cancel->output)
    return {*cancel->output};
  std::vector<Id> named;
  for (const auto& [output, sources] : changes_of(command)) {
    if (command.adds_follower(output)) continue;
    named.push_back(output);
    std::ranges::copy(named_sources(sources), std::back_inserter(named));
  }
  return named;
}

}  // namespace

void OldNames::add(const Show& before, const Show& after) {
  for_each_kind([&](auto kind) {
    for (const auto& [id, was] : before.*kind) {
      if (const auto* thing = lookup(after.*kind, id); thing != nullptr && thing->name != was.name)
        renamings_[id].push_back({after.version, after.applied_at, was.name});
    }
  });
}

bool OldNames::mislead(const Command& command, const Show& show, Id production) const {
  // A fallback is a router's own, and was read from no names.
  if (command.version >= show.version || command.replaces) return false;
  return std::ranges::any_of(named_by(command), [&](Id id) {
    const std::vector<Renaming>* all = lookup(renamings_, id);
    if (all == nullptr) return false;
    const auto first = std::ranges::upper_bound(*all, command.version, {}, &Renaming::version);
    return first != all->end() && names_another(show, first->old_name, id) &&
           command.pressed > show.productions.at(production).first_due_from(show.rate, first->applied_at);
  });
}

}  // namespace framelock
