// Checks a command against the desk's own show file, so that a mistake is named before anything is sent.
#include <fmt/core.h>

#include <algorithm>

#include "desk/desk.h"
#include "show/sources.h"

namespace framelock {
namespace {

using Mistake = std::optional<std::string>;

Mistake check_output(const Show& show, const Production& production, Id id) {
  const Output* output = lookup(show.outputs, id);
  if (output == nullptr) return fmt::format("{}: there is no such output", show.name_of(id));
  if (output->production == production.id) return std::nullopt;
  return fmt::format("{}: it is not an output of {}, and one command cannot span productions", output->name,
                     production.name);
}

Mistake check_changes(const Show& show, const Production& production, const Changes& changes) {
  if (changes.empty()) return "changes: it names no output";
  if (changes.size() > kMaxSalvoOutputs)
    return fmt::format("changes: a salvo may have at most {} outputs", kMaxSalvoOutputs);
  for (const auto& [id, cameras] : changes) {
    if (auto mistake = check_output(show, production, id)) return mistake;
    if (cameras.empty()) continue;  // It clears the preview, or takes it.
    if (auto mistake = check_sources(show, production, show.outputs.at(id), cameras)) return mistake;
  }
  return std::nullopt;
}

}  // namespace

Mistake find_mistake(const Show& show, Id production, const Action& action) {
  const Production* config = lookup(show.productions, production);
  if (config == nullptr) return fmt::format("{}: there is no such production", show.name_of(production));
  if (const auto* take = std::get_if<Take>(&action)) {
    if (take->not_before < 0 || take->not_after > kForever) return "frame: it is out of range";
    if (take->not_before > take->not_after) return "not_after: it is before not_before";
    return check_changes(show, *config, take->changes);
  }
  if (const auto* preview = std::get_if<Preview>(&action))
    return check_changes(show, *config, preview->changes);
  if (const auto* lock = std::get_if<Lock>(&action)) return check_output(show, *config, lock->output);
  return std::nullopt;
}

}  // namespace framelock
