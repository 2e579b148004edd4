#include "desk/api/requests.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <regex>
#include <set>

#include "access/grant_in_show.h"
#include "desk/api/json_text.h"
#include "show/seats.h"
#include "show/sources.h"
#include "time/timecode.h"
#include "time/utc.h"

namespace framelock {
namespace {

constexpr std::int64_t kMaxJsonInteger = (std::int64_t{1} << 53) - 1;
constexpr std::int64_t kMaxPatienceMs = kMaxPatience / 1ms;
/// Times past the year 2200 are refused, since in nanoseconds they would soon overflow.
constexpr ShowTime kLastTime{std::chrono::years(230)};
constexpr int kMaxJsonDepth = 8;
/// With a callback, the library takes time that is quadratic in the number of objects.
constexpr int kMaxJsonObjects = 16;
constexpr std::size_t kMaxOwnSenderBytes = 40;
/// Enough to replace all that several sides of a broken network have saved.
constexpr std::size_t kMaxEditedPages = 16 * kMaxPages;
/// Of an `id` that is picked out of a message.
constexpr std::size_t kMaxIdBytes = 1024;

/// A JSON object of which every key must be asked for.
class Fields {
 public:
  Fields(const Json& object, std::string prefix) : object_(object), prefix_(std::move(prefix)) {}

  /// Null if it is left out or null.
  const Json* find(const std::string& key) {
    known_.insert(key);
    const auto found = object_.find(key);
    return found == object_.end() || found->is_null() ? nullptr : &*found;
  }
  const Json& required(const std::string& key, Json::value_t type) {
    const Json* value = find(key);
    if (value == nullptr || value->type() != type) {
      fail(key, fmt::format("a JSON {} is needed", Json(type).type_name()));
    }
    return *value;
  }
  std::string text(const std::string& key) { return required(key, Json::value_t::string); }
  bool flag(const std::string& key) { return required(key, Json::value_t::boolean); }
  std::optional<std::int64_t> integer(const std::string& key, std::int64_t most) {
    const Json* value = find(key);
    if (value == nullptr) return std::nullopt;
    const double number = value->is_number() ? value->get<double>() : -1;
    if (number < 0 || number > static_cast<double>(most) || number != std::floor(number)) {
      fail(key, fmt::format("a whole number from 0 to {} is needed", most));
    }
    return static_cast<std::int64_t>(number);
  }

  void reject_unknown_keys() const {
    for (const auto& item : object_.items()) {
      if (!known_.contains(item.key())) fail(item.key().substr(0, 200), "there is no such key");
    }
  }
  [[noreturn]] void fail(const std::string& key, std::string_view cause) const {
    reject(prefix_ + key, cause);
  }

 private:
  const Json& object_;
  std::string prefix_;
  std::set<std::string> known_;
};

std::optional<FrameNumber> read_frame(const Show& show, Fields& fields, const std::string& key) {
  return fields.integer(key, show.rate.frame_at(kLastTime));
}

/// From `frame`, or from `timecode` and perhaps `date`.
std::optional<FrameNumber> read_exact_frame(const Show& show, Fields& fields,
                                            std::optional<FrameNumber> now) {
  const auto frame = read_frame(show, fields, "frame");
  const bool has_date = fields.find("date") != nullptr;
  if (fields.find("timecode") == nullptr && !has_date) return frame;
  if (frame) fields.fail("frame", "a command has a frame or a timecode, not both");
  const std::string label = fields.text("timecode");
  const auto parsed = [&](const std::string& key, const auto& parse) {
    try {
      return parse();
    } catch (const std::invalid_argument& error) {
      fields.fail(key, error.what());
    }
  };
  if (!has_date) {
    if (!now) fields.fail("date", "it is needed while the desk has not locked to show time");
    return parsed("timecode", [&] { return frame_labelled_next(show.rate, label, *now); });
  }
  const auto day = parsed("date", [&] { return parse_date(fields.text("date")); });
  return parsed("timecode", [&] { return frame_labelled(show.rate, label, day); });
}

/// A full name is the operator's, a slash, and the client's own word.
std::string full_sender(const Grant& grant, Fields& fields) {
  const std::string sender = fields.find("sender") == nullptr ? "api" : fields.text("sender");
  const bool is_full = sender.find('/') != std::string::npos;
  const std::size_t most = is_full ? kMaxSenderBytes : kMaxOwnSenderBytes;
  if (sender.empty() || sender.size() > most || has_control_character(sender)) {
    fields.fail("sender", fmt::format("1 to {} bytes are needed, with no control character", most));
  }
  return is_full ? sender : grant.name + "/" + sender;
}

void require_names(std::string_view kind, const Json& names, const std::string& place) {
  if (!names.is_array() || !std::all_of(names.begin(), names.end(), std::mem_fn(&Json::is_string))) {
    reject(place, fmt::format("a list of {}s' names is needed", kind));
  }
}

template <class Thing>
std::vector<Id> read_names(const std::map<Id, Thing>& things, std::string_view kind, const Json& names,
                           const std::string& place) {
  require_names(kind, names, place);
  std::vector<Id> ids;
  for (const Json& name : names) ids.push_back(find_named(things, kind, name, place).id);
  return ids;
}

/// A camera or output. A name outside the token's sight is refused alike, whether or not the show has it.
template <class Thing>
const Thing& find_seen(const Grant& grant, const TokenScope& scope, const std::map<Id, Thing>& things,
                       std::string_view kind, const std::string& name, std::string_view place) {
  const Thing* thing = lookup_named(things, name);
  const bool is_seen = thing == nullptr ? name.find('/') == std::string::npos || name.starts_with("still/") ||
                                              scope.sees_name(name)
                       : kind == "camera" ? scope.sees_camera(thing->id)
                                          : scope.sees(thing->id);
  if (!is_seen) refuse_sight(grant, kind, name);
  return find_named(things, kind, name, place);
}

std::optional<std::uint64_t> read_version(Fields& fields) {
  if (fields.find("version") == nullptr) return std::nullopt;
  const std::string text = fields.text("version");
  std::uint64_t digest = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, digest, 16) != std::from_chars_result{end, std::errc()})
    fields.fail("version", "that of an earlier answer is needed");
  return digest;
}

/// A body whose one key lists things of that kind, all of which the token must see.
template <class Thing>
std::vector<Id> read_seen(const Show& show, const Grant& grant, const std::map<Id, Thing>& things,
                          const std::string& kind, const Json& body) {
  Fields fields(body, "");
  const std::string key = kind + "s";
  const Json& names = fields.required(key, Json::value_t::array);
  fields.reject_unknown_keys();
  require_names(kind, names, key);
  const TokenScope scope(show, grant);
  std::vector<Id> ids;
  for (const Json& name : names) ids.push_back(find_seen(grant, scope, things, kind, name, key).id);
  return ids;
}

void require_salvo_size(const Fields& fields, const std::string& key, std::size_t outputs) {
  if (outputs == 0 || outputs > kMaxSalvoOutputs)
    fields.fail(key, fmt::format("1 to {} outputs are needed", kMaxSalvoOutputs));
}

void join_salvo(const Output& output, const std::string& key, Id& production) {
  if (production != Id{} && output.production != production)
    reject(key + "." + output.name, "the outputs of a salvo must be of one production");
  production = output.production;
}

/// A null leaves its level as it is.
template <class Find>
Sources read_sources(const Json& names, const std::string& place, std::string_view wanted, Find find) {
  const auto is_source = [](const Json& name) { return name.is_string() || name.is_null(); };
  if (!names.is_array() || !std::all_of(names.begin(), names.end(), is_source))
    reject(place, fmt::format("a list is needed, with {}", wanted));
  Sources sources;
  for (const Json& name : names) sources.push_back(name.is_null() ? kNotNamed : find(name));
  return sources;
}

/// The entries of `changes` or `sound`, whose outputs must all be of `production` once that is set.
std::vector<std::pair<const Output*, const Json*>> read_outputs(const Show& show, Fields& fields,
                                                                const std::string& key, Id& production) {
  const Json& given = fields.required(key, Json::value_t::object);
  require_salvo_size(fields, key, given.size());
  std::vector<std::pair<const Output*, const Json*>> entries;
  for (const auto& item : given.items()) {
    const Output& output = find_named(show.outputs, "output", item.key(), key);
    join_salvo(output, key, production);
    entries.emplace_back(&output, &item.value());
  }
  return entries;
}

void read_sound_changes(const Show& show, Fields& fields, Id& production, Changes& changes) {
  for (const auto& [output, names] : read_outputs(show, fields, "sound", production)) {
    const std::string place = "sound." + output->name;
    const Sources sounds = read_sources(
        *names, place, R"(a sound's name, "follow" or null for each level)", [&](const std::string& name) {
          const auto sound = sound_named(show, name);
          if (!sound)
            reject(place,
                   fmt::format(R"(the show has no sound "{:.200}", nor a camera of that name with sound)",
                               name));
          return *sound;
        });
    if (sounds.empty() || sounds.size() > output->sound.size())
      reject(place, fmt::format("it has {} sound level(s), and the list has {}", output->sound.size(),
                                sounds.size()));
    Sources& sources = changes.try_emplace(output->id, output->initial.size(), kNotNamed).first->second;
    if (sources.size() != output->initial.size())
      reject("changes." + output->name, "with sound, it needs a camera or null for each layer");
    sources.insert(sources.end(), sounds.begin(), sounds.end());
  }
}

/// `salvo` and `preview` each say all that a command cuts.
void require_alone(Fields& fields, const std::string& key) {
  for (const char* other : {"changes", "sound", "salvo"}) {
    if (other != key && fields.find(other) != nullptr)
      fields.fail(key, fmt::format("it cannot go with {}", other));
  }
}

Changes read_salvo(const Show& show, Fields& fields, Id& production) {
  require_alone(fields, "salvo");
  const std::string name = fields.text("salvo");
  for (const auto& [id, owner] : show.productions) {
    const auto salvo = std::ranges::find(owner.salvos, name, &Salvo::name);
    if (salvo == owner.salvos.end()) continue;
    production = id;
    return salvo->changes;
  }
  fields.fail("salvo",
              fmt::format(R"(the show has no salvo "{:.200}"; a name has the form PRODUCTION/SALVO)", name));
}

Changes read_previewed(const Show& show, Fields& fields, Id& production) {
  require_alone(fields, "preview");
  const std::vector<Id> outputs = read_names(show.outputs, "output", *fields.find("preview"), "preview");
  require_salvo_size(fields, "preview", outputs.size());
  Changes changes;
  for (const Id id : outputs) {
    join_salvo(show.outputs.at(id), "preview", production);
    changes[id] = {};
  }
  return changes;
}

Changes read_changes(const Show& show, Fields& fields, Id& production) {
  if (fields.find("salvo") != nullptr) return read_salvo(show, fields, production);
  Changes changes;
  const bool has_sound = fields.find("sound") != nullptr;
  if (fields.find("changes") != nullptr || !has_sound) {
    for (const auto& [output, names] : read_outputs(show, fields, "changes", production)) {
      const std::string place = "changes." + output->name;
      changes[output->id] =
          read_sources(*names, place, "a camera's name or null for each layer", [&](const std::string& name) {
            const auto picture = picture_named(show, name);
            if (!picture) reject(place, fmt::format(R"(the show has no camera "{:.200}")", name));
            return *picture;
          });
    }
  }
  if (has_sound) read_sound_changes(show, fields, production, changes);
  return changes;
}

Take read_take(const Show& show, Fields& fields, std::optional<FrameNumber> now, Press& press) {
  const bool is_of_preview = fields.find("preview") != nullptr;
  Changes changes = (is_of_preview ? read_previewed : read_changes)(show, fields, press.production);
  for (const auto& [id, sources] : changes) {
    // To the schedule an empty list means the preview, and a slip must not air that.
    if (sources.empty() && !is_of_preview)
      reject("take",
             *check_sources(show, show.productions.at(press.production), show.outputs.at(id), sources));
  }
  const auto exact = read_exact_frame(show, fields, now);
  const auto first = read_frame(show, fields, "not_before");
  const auto last = read_frame(show, fields, "not_after");
  if (exact && (first || last)) fields.fail("frame", "an exact take has no not_before or not_after");
  if (exact) return {std::move(changes), *exact, *exact, true};
  if (first && last && *last < *first) fields.fail("not_after", "it is before not_before");
  return {std::move(changes), first.value_or(0), last.value_or(kForever)};
}

Id read_production(const Show& show, Fields& fields) {
  return find_named(show.productions, "production", fields.text("production"), "production").id;
}

Action read_cancel(const Show& show, const Grant& grant, Fields& fields, std::optional<FrameNumber> now,
                   Id& production) {
  const auto frame = read_exact_frame(show, fields, now);
  if (frame && fields.find("booking") != nullptr)
    fields.fail("booking", "it cannot go with a frame or timecode");
  if (frame && fields.find("output") != nullptr) {
    if (fields.find("production") != nullptr) fields.fail("output", "it cannot go with production");
    const Output& output = find_named(show.outputs, "output", fields.text("output"), "output");
    production = output.production;
    return CancelAt{*frame, output.id};
  }
  production = read_production(show, fields);
  if (frame) return CancelAt{*frame};
  Fields booking(fields.required("booking", Json::value_t::object), "booking.");
  std::string sender = full_sender(grant, booking);
  const auto sequence = booking.integer("sequence", kMaxJsonInteger);
  if (!sequence) booking.fail("sequence", "a number is needed");
  booking.reject_unknown_keys();
  return Cancel{{std::move(sender), static_cast<std::uint64_t>(*sequence)}};
}

void require_supervisor(const Grant& grant, std::string_view deed) {
  if (grant.supervisor) return;
  throw ApiError(403, "forbidden", fmt::format("token: only a supervisor may {}", deed));
}

[[noreturn]] void refuse_production(const Grant& grant, std::string_view name) {
  throw ApiError(
      403, "forbidden",
      fmt::format("token: {} may not cut the production {:.200}{}", grant.name, name,
                  has_lost_name(grant, std::string(name)) ? "; it was for an earlier one of that name" : ""));
}

void require_production(const Show& show, const Grant& grant, Id production) {
  const std::string& name = show.productions.at(production).name;
  if (!grant.may_cut(name)) refuse_production(grant, name);
}

Action read_action(const Show& show, const Grant& grant, std::string_view type, Fields& fields,
                   std::optional<FrameNumber> now, Press& press) {
  if (type == "take") return read_take(show, fields, now, press);
  if (type == "preview") return Preview{read_changes(show, fields, press.production)};
  if (type == "cancel") return read_cancel(show, grant, fields, now, press.production);
  if (type != "lock") fields.fail("type", "it must be take, preview, cancel, lock, watch, meters or listen");
  const Output& output = find_named(show.outputs, "output", fields.text("output"), "output");
  press.production = output.production;
  const bool force = fields.find("force") != nullptr && fields.flag("force");
  if (force) require_supervisor(grant, "break a lock");
  return Lock{output.id, fields.flag("locked"), force};
}

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (std::size_t at = 0; at < text.size(); ++at) {
    auto byte = static_cast<std::uint8_t>(text[at] == '+' ? ' ' : text[at]);
    if (byte == '%') {
      const std::string_view digits = text.substr(at + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) {
        reject("query", "a % is not followed by two hex digits");
      }
      at += 2;
    }
    decoded += static_cast<char>(byte);
  }
  return decoded;
}

}  // namespace

void reject(std::string_view place, std::string_view cause) {
  throw ApiError(400, "bad_request", fmt::format("{}: {}", place, cause));
}

void refuse_sight(const Grant& grant, std::string_view kind, std::string_view name) {
  throw ApiError(403, "forbidden",
                 fmt::format("token: {} may not see the {} {:.200}", grant.name, kind, name));
}

Json parse_object(std::string_view text) {
  // JSON leaves open which of two equal keys counts, and a cut must not rest on a guess.
  std::vector<std::set<std::string>> keys;
  int objects = 0;
  const auto check = [&](int depth, Json::parse_event_t event, const Json& parsed) {
    if (depth > kMaxJsonDepth) reject("body", "it is nested too deeply");
    if (event == Json::parse_event_t::object_start) keys.emplace_back();
    if (event == Json::parse_event_t::object_end) keys.pop_back();
    if (event == Json::parse_event_t::object_end && ++objects > kMaxJsonObjects)
      reject("body", "it has too many objects");
    if (event == Json::parse_event_t::key && !keys.back().insert(parsed).second) {
      reject(parsed.get<std::string>().substr(0, 200), "it is given twice");
    }
    return true;
  };
  try {
    Json body = Json::parse(text, check);
    if (!body.is_object()) reject("body", "a JSON object is needed");
    return body;
  } catch (const Json::exception& error) {
    const std::string_view explained = error.what();
    reject("body", explained.substr(explained.find(' ') + 1, 300));  // Without the library's own code.
  }
}

namespace {

Press read_name_and_date(const Show& show, const Grant& grant, Fields& fields) {
  Press press{.operator_name = grant.name, .sender = full_sender(grant, fields)};
  if (!press.sender.starts_with(grant.name + "/")) {
    throw ApiError(403, "forbidden", fmt::format("sender: {} is not one of {}'s", press.sender, grant.name));
  }
  press.sequence = fields.integer("sequence", kMaxJsonInteger);
  press.pressed_frame = read_frame(show, fields, "pressed_frame");
  if (const auto ms = fields.integer("pressed_ms", kLastTime.time_since_epoch() / 1ms)) {
    if (press.pressed_frame) fields.fail("pressed_ms", "it cannot go with pressed_frame");
    press.pressed_time = ShowTime(std::chrono::milliseconds(*ms));
    press.pressed_frame = show.rate.frame_at(*press.pressed_time);
  }
  return press;
}

Press read_command(const Show& show, const Grant& grant, std::string_view type, const Json& body,
                   std::optional<FrameNumber> now) {
  Fields fields(body, "");
  Press press = read_name_and_date(show, grant, fields);
  // A retry repeats its press, and so means the same day by a timecode.
  press.action =
      read_action(show, grant, type, fields, press.pressed_frame ? press.pressed_frame : now, press);
  if (const auto ms = fields.integer("patience_ms", kMaxPatienceMs))
    press.patience = std::chrono::milliseconds(*ms);
  press.only_own = type == "preview" && fields.find("only_own") != nullptr && fields.flag("only_own");
  fields.reject_unknown_keys();
  if (fields.find("salvo") != nullptr) press.salvo = fields.text("salvo");
  require_production(show, grant, press.production);
  if (const auto mistake = find_mistake(show, press.production, press.action)) reject(type, *mistake);
  return press;
}

/// Refuses a command that names something outside the token's sight, alike whether or not that exists.
void refuse_hidden_names(const Show& show, const Grant& grant, const Json& body) {
  const TokenScope scope(show, grant);
  if (scope.sees_all()) return;
  const auto check_part = [&](std::string_view kind, const std::string& name) {
    const auto slash = name.find('/');
    if ((slash != std::string::npos || kind == "production") && !grant.may_see(name.substr(0, slash)))
      refuse_production(grant, name.substr(0, slash));
  };
  const auto check_source = [&](std::string_view kind, const std::string& name) {
    const bool exists = picture_named(show, name) || sound_named(show, name);
    if (exists ? scope.hides_name(name) : name.find('/') != std::string::npos && !scope.sees_name(name))
      refuse_sight(grant, kind, name);
  };
  const auto each_name = [](const Json& names, const auto& check, std::string_view kind) {
    for (const Json& name : names) {
      if (name.is_string()) check(kind, name.get<std::string>());
    }
  };
  for (const char* key : {"production", "output", "salvo"})
    each_name(body.value(key, Json()), check_part, key);
  each_name(body.value("preview", Json()), check_part, "output");
  for (const std::string key : {"changes", "sound"}) {
    if (!body.contains(key) || !body[key].is_object()) continue;
    for (const auto& item : body[key].items()) {
      check_part("output", item.key());
      each_name(item.value(), check_source, key == "sound" ? "sound" : "camera");
    }
  }
}

}  // namespace

Press read_press(const Show& show, const Grant& grant, std::string_view type, const Json& body,
                 std::optional<FrameNumber> now) {
  try {
    return read_command(show, grant, type, body, now);
  } catch (const ApiError&) {
    // Whatever is hidden is a mistake of some kind, and the mistake would tell of it.
    refuse_hidden_names(show, grant, body);
    throw;
  }
}

Press read_name_and_date(const Show& show, const Grant& grant, const Json& body) {
  Fields fields(body, "");
  return read_name_and_date(show, grant, fields);
}

void require_date(const Grant& grant, const Press& press) {
  if (press.pressed_frame || grant.may_be_undated) return;
  reject("pressed_ms",
         "a command from another machine needs this or pressed_frame, so that it cannot air late; "
         "GET /v1/clock gives both, and `framelock token add --undated` gives a token that needs neither");
}

Json id_in(std::string_view text) {
  int depth = 0;
  std::string_view last_string;
  std::size_t value = std::string_view::npos;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char byte = text[at];
    if (byte == '"') {
      const std::size_t first = ++at;
      while (at < text.size() && text[at] != '"') at += text[at] == '\\' ? 2 : 1;
      last_string = text.substr(first, at - first);
    } else if (depth == 1 && byte == ':' && last_string == "id") {
      value = at + 1;
    } else if (depth == 1 && (byte == ',' || byte == '}') && value != std::string_view::npos) {
      const Json id =
          at - value <= kMaxIdBytes ? Json::parse(text.substr(value, at - value), nullptr, false) : Json();
      return id.is_discarded() ? Json() : id;
    } else {
      depth += byte == '{' || byte == '[' ? 1 : byte == '}' || byte == ']' ? -1 : 0;
    }
  }
  return {};
}

std::vector<Id> read_watch(const Show& show, const Grant& grant, const Json& body) {
  return read_seen(show, grant, show.cameras, "camera", body);
}

std::vector<Id> read_meters(const Show& show, const Grant& grant, const Json& body) {
  return read_seen(show, grant, show.outputs, "output", body);
}

std::optional<Tap> read_listen(const Show& show, const Grant& grant, const Json& body) {
  Fields fields(body, "");
  const bool has_output = fields.find("output") != nullptr;
  const auto level = fields.integer("level", kMaxSoundLevels).value_or(1);
  const auto channel = fields.integer("channel", kMaxChannels).value_or(1);
  fields.reject_unknown_keys();
  if (!has_output) return std::nullopt;
  const Output& output =
      find_seen(grant, TokenScope(show, grant), show.outputs, "output", fields.text("output"), "output");
  if (level < 1 || level > std::ssize(output.sound))
    fields.fail("level", fmt::format("{} has {} sound level(s)", output.name, output.sound.size()));
  const SoundLevel& sound = output.sound[level - 1];
  if (!sound.format.is_pcm())
    fields.fail("level", "AM824 may hold coded data, which would be heard as noise");
  if (channel < 1 || channel > sound.format.channels)
    fields.fail("channel", fmt::format("that level has {} channel(s)", sound.format.channels));
  return Tap{sound.flow, static_cast<std::uint8_t>(channel - 1)};
}

PageEdits read_pages(const Show& show, const Grant& grant, const Json& body) {
  Fields fields(body, "");
  const Json& given = fields.required("pages", Json::value_t::object);
  const std::optional<std::uint64_t> made_from = read_version(fields);
  fields.reject_unknown_keys();
  if (given.size() > kMaxEditedPages)
    fields.fail("pages",
                fmt::format("an operator may have {}, and an edit may name {}", kMaxPages, kMaxEditedPages));
  // A camera may be given by its id, which still means it if a rename comes while the request is on its way.
  const TokenScope scope(show, grant);
  std::map<std::string, std::string> names_by_id;
  for (const auto& [id, camera] : show.cameras) {
    if (scope.sees_camera(id)) names_by_id[id_text(id)] = camera.name;
  }
  Pages pages;
  for (const auto& page : given.items()) {
    if (page.key().empty() || page.key().size() > kMaxPageNameBytes || has_control_character(page.key()))
      fields.fail("pages",
                  fmt::format("a name needs 1 to {} bytes, with no control character", kMaxPageNameBytes));
    const std::string place = "pages." + page.key();
    Json without_gaps = page.value();
    if (without_gaps.is_array()) std::erase(without_gaps.get_ref<Json::array_t&>(), Json());
    require_names("camera", without_gaps, place);
    const auto find = [&](const std::string& text) {
      const std::string* name = lookup(names_by_id, text);
      return find_seen(grant, scope, show.cameras, "camera", name != nullptr ? *name : text, place).id;
    };
    std::vector<Id>& cameras = pages[page.key()];
    for (const Json& word : page.value()) {
      const Id id = word.is_null() ? Id{} : find(word);
      if (cameras.size() == kMaxPageCameras || (id != Id{} && std::ranges::count(cameras, id) > 0))
        reject(place, fmt::format("a page has at most {} cameras, each once", kMaxPageCameras));
      cameras.push_back(id);
    }
  }
  return {std::move(pages), made_from};
}

std::pair<Id, Id> read_start(const Show& show, const Grant& grant, const Json& body) {
  Fields fields(body, "");
  if (const std::string name = fields.text("production"); !grant.may_cut(name))
    refuse_production(grant, name);
  const Id production = read_production(show, fields);
  const std::string name = fields.find("survivor") != nullptr ? fields.text("survivor") : "";
  fields.reject_unknown_keys();
  require_supervisor(grant, "order a start");
  if (name.empty()) return {production, Id{}};
  for (const Id router : possible_routers(show.productions.at(production))) {
    if (show.name_of(router) == name) return {production, router};
  }
  reject("survivor", "it must be one of the production's routers");
}

Query::Query(std::string_view target, std::initializer_list<std::string_view> known_keys) {
  for (auto at = target.find('?'); at != std::string_view::npos; at = target.find('&')) {
    target.remove_prefix(at + 1);
    const std::string_view pair = target.substr(0, target.find('&'));
    if (pair.empty()) continue;
    const std::string_view key = pair.substr(0, pair.find('='));
    if (std::ranges::find(known_keys, key) == known_keys.end()) reject(key, "there is no such parameter");
    values_.emplace(key, percent_decoded(pair.substr(std::min(pair.size(), key.size() + 1))));
  }
}

std::set<std::string> Query::all(const std::string& key) const {
  std::set<std::string> values;
  for (auto [at, end] = values_.equal_range(key); at != end; ++at) values.insert(at->second);
  return values;
}

std::vector<Id> Query::productions(const Show& show, const Grant& grant) const {
  std::set<Id> named;
  for (const std::string& name : all("production")) {
    if (!grant.may_see(name)) refuse_sight(grant, "production", name);
    named.insert(find_named(show.productions, "production", name, "production").id);
  }
  std::vector<Id> productions;
  for (const Id id : show.production_order) {
    if (named.empty() ? grant.may_see(show.productions.at(id).name) : named.contains(id))
      productions.push_back(id);
  }
  return productions;
}

std::optional<ShowTime> Query::time(const std::string& key) const {
  if (!has(key)) return std::nullopt;
  std::string text = *all(key).begin();
  std::ranges::replace(text, ' ', '+');  // A zone's plus that was not escaped.
  static const std::regex kGrammar(
      R"((\d{4})-(\d\d?)-(\d\d?)T(\d\d?):(\d\d?):(\d\d?)(\.\d{1,99})?(?:Z|([+-])(\d\d)(?::?([0-5]\d))?))");
  std::smatch parts;
  const auto number = [&](int part) { return parts[part].matched ? std::stoi(parts[part]) : 0; };
  if (!std::regex_match(text, parts, kGrammar) || number(1) < 1971 || number(1) > 2200)
    reject(key, "a time with its zone is needed, such as 2030-06-13T19:00:00Z or 2030-06-13T21:00:00+02:00");
  const auto day = std::chrono::year(number(1)) / number(2) / number(3);
  if (!day.ok() || number(4) > 23 || number(5) > 59 || number(6) > 60 || number(9) > 23)
    reject(key, "there is no such day, time or zone");
  const Duration zone = (number(9) * 1h + number(10) * 1min) * (parts[8] == "-" ? -1 : 1);
  const Duration fraction = from_seconds(std::stod("0" + parts[7].str()));
  return show_time_of(std::chrono::sys_days(day) + number(4) * 1h + number(5) * 1min + number(6) * 1s - zone +
                      fraction);
}

std::int64_t Query::integer(const std::string& key, std::int64_t most, std::int64_t fallback) const {
  const std::string* text = lookup(values_, key);
  if (text == nullptr) return fallback;
  std::int64_t value = -1;
  const char* end = text->data() + text->size();
  if (std::from_chars(text->data(), end, value).ptr != end || value < 0 || value > most) {
    reject(key, fmt::format("a whole number from 0 to {} is needed", most));
  }
  return value;
}

}  // namespace framelock
