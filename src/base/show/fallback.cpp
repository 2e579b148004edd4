#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <regex>

#include "show/draft.h"

namespace framelock {
namespace {

constexpr std::size_t kMaxListedStills = 16;

/// Empty if that is no still's name.
std::optional<Id> read_still(Draft& draft, const Setting& name) {
  static const std::regex kPictureFile(R"(\.(png|jpe?g|jxs))", std::regex::icase);
  const bool is_file =
      std::regex_match(std::filesystem::path(name.text()).extension().string().substr(0, 8), kPictureFile);
  if (!is_file && name.text() != "black" && name.text() != "bars") return std::nullopt;
  Still still{.file = is_file ? name.path() : std::filesystem::path()};
  still.name = "still/" + (is_file ? still.file.filename().string() : name.text());
  const Still* known = lookup_named(draft.show.stills, still.name);
  // Two paths that lead to one file in this folder may not do so in another.
  const std::filesystem::path written = std::filesystem::path(name.text()).lexically_normal();
  if (known != nullptr && draft.reading == Reading::kNewFile && name.is_in_file() &&
      draft.stills_as_written.at(known->id) != written) {
    name.fail(
        fmt::format("{} has the same name, and operators could not tell them apart; if they are one file, "
                    "write both alike",
                    draft.stills_as_written.at(known->id).string()));
  }
  if (known != nullptr) return known->id;
  still.id = draft.claim(still.name, name);
  draft.stills_as_written[still.id] = written;
  return draft.show.stills.emplace(still.id, still).first->first;
}

Id use_camera(const Setting& name, const Camera& camera, Production& production, const Output& output) {
  if (const auto conflict = format_conflict(output, camera)) name.fail(*conflict);
  if (std::ranges::count(production.carried, camera.id) == 0) production.carried.push_back(camera.id);
  return camera.id;
}

/// "*/wide" is the camera of that name at each venue that has one.
std::vector<Id> read_local_cameras(const Show& show, const Setting& name, Production& production,
                                   const Output& output) {
  std::vector<Id> cameras;
  for (const Id venue : production.venues) {
    if (const Camera* camera = lookup_named(show.cameras, show.name_of(venue) + name.text().substr(1)))
      cameras.push_back(use_camera(name, *camera, production, output));
  }
  if (cameras.empty())
    name.fail(
        fmt::format(R"(no venue of {} has a camera named "{}")", production.name, name.text().substr(2)));
  return cameras;
}

Id read_source(Draft& draft, const Setting& name, Production& production, const Output& output) {
  const std::string text = name.text();
  const Camera* camera = lookup_named(draft.show.cameras, text);
  if (camera == nullptr) {
    if (const auto still = read_still(draft, name)) return *still;
    name.fail(fmt::format(
        R"("{}" is not a camera of the show, "black", "bars", or a .png, .jpg or .jxs file)", text));
  }
  if (const auto bar = why_unusable(draft.show, production, *camera)) name.fail(*bar);
  return use_camera(name, *camera, production, output);
}

}  // namespace

std::optional<std::string> Still::mistake_in_name() const {
  std::string shown = name;
  std::ranges::replace_if(
      shown, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; }, '?');
  if (shown == name && shown.find_first_of(",+*") == std::string::npos) return std::nullopt;
  return shown + ": the names of stills may not have , + * or control characters; rename its file";
}

const std::vector<Id>& Fallback::sources_for(Id venue) const {
  return by_venue.empty() ? sources : by_venue.at(by_venue.contains(venue) ? venue : Id{});
}

bool Still::is_codestream() const { return boost::algorithm::iends_with(name, ".jxs"); }

void read_stills(Draft& draft, const Setting& names) {
  if (names.list().size() > kMaxListedStills)
    names.fail(fmt::format("may list at most {} stills", kMaxListedStills));
  for (const Setting& name : names.list()) {
    const auto still = read_still(draft, name);
    if (!still || draft.show.stills.at(*still).is_codestream())
      name.fail(fmt::format(R"("{}" is not "black", "bars", or a .png or .jpg file)", name.text()));
  }
}

void read_fallback(Draft& draft, const Setting& table, const Setting& shared, Production& production,
                   Output& output) {
  Fallback& fallback = output.fallback;
  for (const Setting& place : {shared, table})
    fallback.after =
        place["fallback_after_ms"].milliseconds(kLeastFallbackAfter, kMaxFallbackAfter, fallback.after);
  const Setting inherited = shared["fallback"];
  const Setting names = table["fallback"] ? table["fallback"] : inherited;
  if (names.list().size() > kMaxFallbacks)
    names.fail(fmt::format("may list at most {} sources", kMaxFallbacks));
  std::map<Id, std::vector<Id>> lists{{Id{}, {}}};
  const auto add = [&](Id venue, Id source) {
    for (auto* list : {&fallback.sources, &lists.try_emplace(venue, lists.at(Id{})).first->second}) {
      if (std::ranges::count(*list, source) == 0) list->push_back(source);
    }
  };
  for (const Setting& name : names.list()) {
    if (name.text().starts_with("*/")) {
      for (const Id camera : read_local_cameras(draft.show, name, production, output))
        add(draft.show.cameras.at(camera).venue, camera);
      continue;
    }
    const Id source = read_source(draft, name, production, output);
    if (std::ranges::count(lists.at(Id{}), source) > 0)
      name.fail(fmt::format("\"{}\" is named twice", name.text()));
    for (const auto& [venue, list] : lists) add(venue, source);
  }
  if (lists.size() > 1) fallback.by_venue = std::move(lists);
}

}  // namespace framelock
