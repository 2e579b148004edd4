#include <fmt/core.h>

#include "show/draft.h"
#include "show/sources.h"

namespace framelock {
namespace {

constexpr std::size_t kMaxSalvos = 200;

template <class Find>
Sources read_levels(const Show& show, const Setting& names, std::string_view kind, Find find) {
  Sources sources;
  for (const Setting& name : names.list()) {
    const std::optional<Id> source = name.text() == "keep" ? kNotNamed : find(show, name.text());
    if (!source) name.fail(fmt::format("the show has no {} \"{}\"", kind, name.text()));
    sources.push_back(*source);
  }
  return sources;
}

void read_cut(const Show& show, const Production& production, const Setting& cut, Changes& changes) {
  Sources sources = read_levels(show, cut["camera"], "camera", picture_named);
  const Sources sounds = read_levels(show, cut["sound"], "sound", sound_named);
  if (cut["output"].list().empty()) cut["output"].fail("must name an output, or several");
  for (const Setting& name : cut["output"].list()) {
    const Output* output = lookup_named(show.outputs, production.name + "/" + name.text());
    if (output == nullptr) name.fail(fmt::format("{} has no output \"{}\"", production.name, name.text()));
    if (!cut["camera"]) sources.assign(output->initial.size(), kNotNamed);
    if (sources.size() != output->initial.size()) {
      cut["camera"].fail(fmt::format("must name a camera or \"keep\" for each layer, and {} has {}",
                                     output->name, output->initial.size()));
    }
    if (sounds.size() > output->sound.size())
      cut["sound"].fail(fmt::format("{} has {} sound level(s)", output->name, output->sound.size()));
    const auto [change, is_new] = changes.emplace(output->id, sources);
    if (!is_new) name.fail(fmt::format("this salvo cuts {} twice", output->name));
    change->second.insert(change->second.end(), sounds.begin(), sounds.end());
    if (const auto mistake = check_sources(show, production, *output, change->second)) cut.fail(*mistake);
  }
}

}  // namespace

std::vector<Salvo> read_salvos(const Show& show, const Production& production, const Setting& tables) {
  std::vector<Salvo> salvos;
  for (const Setting& table : tables.list()) {
    if (salvos.size() == kMaxSalvos) table.fail(fmt::format("a production may have at most {}", kMaxSalvos));
    Salvo salvo{production.name + "/" + table["name"].name()};
    if (std::ranges::count(salvos, salvo.name, &Salvo::name) > 0)
      table["name"].fail("another salvo of this production has that name");
    for (const Setting& cut : table["cuts"].list()) read_cut(show, production, cut, salvo.changes);
    if (salvo.changes.empty() || salvo.changes.size() > kMaxSalvoOutputs)
      table["cuts"].fail(fmt::format("a salvo cuts from 1 to {} outputs", kMaxSalvoOutputs));
    salvos.push_back(std::move(salvo));
  }
  return salvos;
}

}  // namespace framelock
