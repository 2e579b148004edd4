#include "desk/api/token_scope.h"

#include "show/groups.h"
#include "show/roster.h"

namespace framelock {
namespace {

bool is_in_word(std::string_view text, std::size_t at) {
  return at < text.size() && std::isalnum(static_cast<unsigned char>(text[at])) != 0;
}

/// The length of the longest name with which the text starts, as a whole word.
std::size_t longest_at_start(const std::vector<std::string>& names, std::string_view text) {
  std::size_t longest = 0;
  for (const std::string& name : names) {
    if (!text.starts_with(name)) continue;
    const std::string_view rest = text.substr(name.size());
    if (!is_in_word(rest, 0) && !rest.starts_with('-') && !rest.starts_with('_'))
      longest = std::max(longest, name.size());
  }
  return longest;
}

}  // namespace

TokenScope::TokenScope(const Show& show, const std::set<std::string>& productions) : sights_(productions) {
  if (productions.contains(kEveryProduction)) {
    sees_all_ = true;
    productions_ = show.production_order;
    return;
  }
  const auto hide = [&](Id id, const std::string& name, const std::vector<Id>& parts) {
    hidden_.insert(id);
    hidden_.insert(parts.begin(), parts.end());
    hidden_names_.insert(name);
  };
  for (const auto& [name, listed] : roster_of(show).productions) {
    if (!productions.contains(name) && lookup_named(show.sites, name) == nullptr) hidden_names_.insert(name);
  }
  std::set<Id> serving;  // Venues and nodes.
  for (const Id id : show.production_order) {
    const Production& production = show.productions.at(id);
    if (!productions.contains(production.name)) {
      hide(id, production.name, production.outputs);
      continue;
    }
    productions_.push_back(id);
    serving.insert(production.venues.begin(), production.venues.end());
    serving.insert(production.routers.begin(), production.routers.end());
    serving.insert(production.carriers.begin(), production.carriers.end());
    for (const Id output : production.outputs) {
      for (const Delivery& delivery : show.outputs.at(output).deliveries) serving.insert(delivery.receiver);
    }
  }
  for (const Id id : with_groups(show, show.venue_order)) {
    if (!serving.contains(id)) hide(id, show.sites.at(id).name, {});
  }
  for (const auto& [id, site] : show.sites) {
    if (!site.is_cascade) continue;
    if (serving.contains(id)) {
      cascades_.push_back(site.name);
      serving.insert(site.gateways.begin(), site.gateways.end());
    } else {
      hidden_.insert(id);
    }
  }
  for (const auto& [id, output] : show.outputs) {
    if (!sees(id) && std::ranges::count(cascades_, output.name) == 0) hidden_outputs_.push_back(output.name);
  }
  for (const auto& [id, camera] : show.cameras) {
    if (!sees(camera.venue)) hidden_cameras_.insert(id);
  }
  for (const auto& [id, node] : show.nodes) {
    if (node.role != Role::kDesk && !serving.contains(node.role == Role::kVenue ? node.venue() : id))
      hide(id, node.name, {});
    if (sees(id)) seen_names_.insert(node.name);
  }
  for (const Id id : serving) seen_names_.insert(show.name_of(id));
  for (const Id id : productions_) seen_names_.insert(show.name_of(id));
}

/// The longest name decides, since "world/feed 2" also starts with "world/feed".
bool TokenScope::starts_with_cascade(std::string_view text) const {
  const std::size_t length = longest_at_start(cascades_, text);
  return length > 0 && length > longest_at_start(hidden_outputs_, text);
}

bool TokenScope::hides_name(std::string_view name) const {
  if (starts_with_cascade(name)) return false;
  return hidden_names_.contains(name) || hidden_names_.contains(name.substr(0, name.find('/')));
}

bool TokenScope::sees_name(std::string_view name) const {
  if (hidden_names_.contains(name)) return false;  // Such as another's receiver, at a venue that it sees.
  return sees_all_ || seen_names_.contains(name) || seen_names_.contains(name.substr(0, name.find('/')));
}

std::string TokenScope::cause_to_show(std::string_view kind, const std::string& text) const {
  // These quote a file that was not accepted, so the desk cannot know whose names are in them.
  if (!sees_all_ && (kind == "show_refused" || kind == "no_version" || kind == "bundle_refused" ||
                     kind == "tokens_unreadable"))
    return "Its cause quotes a file, which only a token for the whole show may read.";
  return hides_text(text) ? "Its cause names a part of the show that this token does not see." : text;
}

bool TokenScope::hides_text(std::string_view text) const {
  // "v1" is not named by "v10/cam1". A name that is also a plain word hides more than it need, never less.
  return std::ranges::any_of(hidden_names_, [&](const std::string& name) {
    for (auto at = text.find(name); at != std::string_view::npos; at = text.find(name, at + 1)) {
      if (!is_in_word(text, at - 1) && !is_in_word(text, at + name.size()) &&
          !starts_with_cascade(text.substr(at)))
        return true;
    }
    return false;
  });
}

}  // namespace framelock
