#include "sim/show/storm_edition.h"

#include <fmt/core.h>

namespace framelock::sim {
namespace {

/// More than one piece of a fetch.
constexpr std::size_t kSlateBytes = 130 << 10;

}  // namespace

Edition Edition::of(const Version& version, const Show& show) {
  Edition edition;
  for (const char* name : kComeAndGo) {
    const Id id = id_of(name);
    if (!show.cameras.contains(id) && !show.stills.contains(id) && !show.outputs.contains(id))
      edition.lacks.insert(name);
  }
  for (const SoundLevel& level : show.outputs.at(id_of("home/out1")).sound) {
    if (level.follow == Follow::kNothing) edition.sound = level.initial == id_of("v1/cam1/sound") ? 1 : 2;
  }
  for (const auto& [name, bytes] : version.file.stills) edition.slate = bytes.front();
  if (version.file.text.find("routers = [") == std::string::npos) return edition;
  for (const auto& [id, production] : show.productions) edition.routers[production.name] = production.wanted;
  edition.routers["catalogue"] = show.wanted_catalogue;
  return edition;
}

void Edition::toggle(const std::string& name) {
  if (lacks.erase(name) == 0) lacks.insert(name);
}

std::string Edition::text(const StormStage& stage) const {
  drill::Lineup lineup = stage.staging.opening();
  std::erase_if(lineup.cameras, [&](const std::string& name) { return lacks.contains(name); });
  std::string text = stage.staging.show_text(lineup);
  const std::size_t table = text.find("[[production]]");
  text.erase(table, text.find("\n]\n", table) + 3 - table);

  const bool fits_in_hub = stage.layout->sites.at(id_of("a")).routers.size() >= 3;
  const auto placement = [&](std::string_view name, std::string_view otherwise) {
    const Routers* named = lookup(routers, name);
    if (named == nullptr) return std::string(otherwise);
    const auto router = [&](std::size_t place) { return stage.layout->name_of(named->at(place)); };
    return fmt::format(R"(routers = ["{}", "{}", "{}"])", router(0), router(1), router(2));
  };
  text += fmt::format("\n[catalogue]\n{}\n", placement("catalogue", ""));
  const auto add_production = [&](std::string_view name, bool spans_hubs) {
    // No fault lasts until a fallback, so the bars air only when they are taken.
    text += fmt::format(R"(
[[production]]
name = "{}"
hub = "a"
deliver = "a"
{}
delay_ms = 600
fallback = [{}]
fallback_after_ms = 60000
)",
                        name, placement(name, spans_hubs ? R"(survive = "hub")" : R"(survive = "router")"),
                        lacks.contains("still/bars") ? "" : R"("bars")");
  };
  const auto add_output = [&](std::string_view name, int camera, std::string_view levels) {
    text += fmt::format("[[production.output]]\nname = \"{}\"\ninitial = \"v1/cam{}\"\nsound = [{}]\n", name,
                        camera, levels);
  };
  const std::string level = fmt::format(R"({{ format = "L24/48000/1"{} }})",
                                        sound == 0 ? "" : fmt::format(R"(, initial = "v1/cam{}")", sound));
  add_production("home", !fits_in_hub);
  add_output("out1", 1, stage.drill.sound_channels > 0 ? level : "");
  if (!lacks.contains("home/out2")) add_output("out2", 2, "");
  if (lacks.contains("extra/out1")) return text;
  add_production("extra", stage.layout->hub_order.size() > 1);
  add_output("out1", 3, "");
  return text;
}

std::map<std::string, Buffer> Edition::stills() const {
  if (slate == 0) return {};
  return {{"still/slate.png", Buffer(kSlateBytes, slate)}};
}

}  // namespace framelock::sim
