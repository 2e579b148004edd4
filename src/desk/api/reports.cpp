#include "desk/api/reports.h"

#include <fmt/core.h>
#include <fmt/format.h>

#include "desk/api/json_text.h"
#include "plan/budget.h"
#include "schedule/fallback.h"
#include "schedule/sound_levels.h"
#include "show/shuffles.h"
#include "time/calendar.h"
#include "time/timecode.h"
#include "time/utc.h"

namespace framelock {
namespace {

std::string text_or_null(const std::string& text) { return text.empty() ? "null" : json_string(text); }

std::string moment_fields(Rate rate, std::optional<FrameNumber> frame) {
  if (!frame) return R"("frame":null,"timecode":null,"date":null)";
  const Timecode time = timecode_of(rate, *frame);
  return fmt::format(R"("frame":{},"timecode":"{}","date":"{}")", *frame, time.label(), time.date());
}

std::string report_sources(const Show& show, std::span<const Id> sources) {
  std::string names = "[";
  for (const Id source : sources)
    add_item(names,
             source == kNotNamed ? "null" : json_string(source == kFollow ? "follow" : show.name_of(source)));
  return names + ']';
}

/// A field for what the sound levels hold, after a comma. An output without sound has none.
std::string sound_field(const Show& show, const Output& output, std::string_view key, const Sources& sources,
                        Id otherwise) {
  if (output.sound.empty()) return "";
  Sources entries;
  for (std::size_t level = 0; level < output.sound.size(); ++level)
    entries.push_back(sound_entry(output, sources, level, otherwise));
  return fmt::format(R"(,"{}":{})", key, report_sources(show, entries));
}

/// What the sound levels hold, and what is therefore heard.
std::string sound_fields(const Show& show, const Output& output, const Sources& sources) {
  if (output.sound.empty()) return "";
  Sources heard;
  for (std::size_t level = 0; level < output.sound.size() && !sources.empty(); ++level)
    heard.push_back(heard_on(show, output, sources, level).source);
  return fmt::format(R"({},"heard":{})",
                     sound_field(show, output, "sound", sources, sources.empty() ? kNotNamed : kFollow),
                     report_sources(show, heard));
}

std::string report_preview(const Show& show, const Output& output, const Sources& preview) {
  const auto cameras = cameras_in(output, preview);
  const bool has_none = std::ranges::count(cameras, kNotNamed) == std::ssize(cameras);
  return (has_none ? "[]" : report_sources(show, cameras)) +
         sound_field(show, output, "sound_preview", preview, kNotNamed);
}

/// The operators who set the preview, and their clients.
std::string previewer_fields(const OutputView& view) {
  std::set<std::string_view> operators;
  std::string senders;
  for (const std::string& sender : view.preview_senders) {
    operators.insert(std::string_view(sender).substr(0, sender.find('/')));
    add_item(senders, json_string(sender));
  }
  return fmt::format(R"("previewed_by":{},"preview_senders":[{}])",
                     text_or_null(fmt::format("{}", fmt::join(operators, " + "))), senders);
}

std::string cut_fields(const Show& show, const Output& output, FrameNumber frame, const Switch& cut) {
  return fmt::format(
      R"({},"cameras":{},"operator":{},"sender":{},"sequence":{},"exact":{},)"
      R"("fallback":{})",
      moment_fields(show.rate, frame),
      report_sources(show, cameras_in(output, cut.cameras)) + sound_fields(show, output, cut.cameras),
      text_or_null(cut.operator_name), text_or_null(cut.id.sender), cut.id.sequence, cut.exact, cut.fallback);
}

/// Empty unless a layer stands on a fallback.
Sources lost_sources(const Output& output, const Switch& cut) {
  Sources lost;
  for (Level level = 0; level < cameras_in(output, cut.cameras).size(); ++level)
    lost.push_back(stands_in_for(cut, level));
  return named_sources(lost).empty() ? Sources{} : lost;
}

std::string report_air(const Air* air) {
  if (air == nullptr) return "null";
  constexpr std::array kStates{"on_air", "unheard", "silent", "frozen", "absent"};
  return fmt::format(R"({{"state":"{}","cause":{},"frozen_on":{},"partial":{}}})",
                     kStates.at(static_cast<std::size_t>(air->state)), text_or_null(air->cause),
                     air->frozen_on == 0 ? "null" : std::to_string(air->frozen_on), air->is_partial);
}

Json describe_output(const Show& show, const Output& output) {
  const Production& production = show.productions.at(output.production);
  Json playout_ms = Json::object();
  for (const Delivery& delivery : output.deliveries) {
    playout_ms[show.name_of(delivery.receiver)] = to_ms(production.final_delay() + delivery.window);
  }
  Json sound = Json::array();
  for (const SoundLevel& level : output.sound) {
    constexpr std::array kFollows{"picture", "venue", "nothing"};
    sound.push_back({{"format", level.format.to_string()},
                     {"follow", kFollows.at(static_cast<std::size_t>(level.follow))}});
    for (const Shuffle* shuffle : shuffles_for(show, output, level)) {
      if (shuffle->id == level.shuffle) {
        sound.back()["least_channels"] = own_channels(*shuffle);
      } else if (!shuffle->is_of_a_level) {
        sound.back()["shuffles"].push_back({{"name", shuffle->name}, {"id", id_text(shuffle->id)}});
      }
    }
  }
  return {{"name", output.name},
          {"id", id_text(output.id)},
          {"layers", output.initial.size()},
          {"sound", std::move(sound)},
          {"replicas", names_of(show, output.replicas)},
          {"fallback", names_of(show, output.fallback.sources)},
          {"follows", output.leader != Id{} ? Json(show.name_of(output.leader)) : Json()},
          {"fallback_after_ms", to_ms(output.fallback.after)},
          {"playout_ms", playout_ms}};
}

/// In the words of a take, which would do the same.
Json describe_salvo(const Show& show, const Salvo& salvo) {
  Json described{{"name", salvo.name}, {"changes", Json::object()}};
  for (const auto& [id, sources] : salvo.changes) {
    const Output& output = show.outputs.at(id);
    const auto cameras = cameras_in(output, sources);
    described["changes"][output.name] = Json::parse(report_sources(show, cameras));
    if (const auto sounds = std::span(sources).subspan(cameras.size()); !sounds.empty())
      described["sound"][output.name] = Json::parse(report_sources(show, sounds));
  }
  return described;
}

Json describe_production(const Show& show, const Production& production) {
  Json outputs = Json::array();
  for (const Id id : production.outputs) outputs.push_back(describe_output(show, show.outputs.at(id)));
  Json salvos = Json::array();
  for (const Salvo& salvo : production.salvos) salvos.push_back(describe_salvo(show, salvo));
  Json on_sight_ms = Json::object();
  for (const Id hub : show.hub_order) {
    if (show.sites.at(hub).desks.empty()) continue;
    on_sight_ms[show.name_of(hub)] = to_ms(delay_to_cut_on_sight(show, production, hub));
  }
  return {{"name", production.name},
          {"on_sight_delay_ms", std::move(on_sight_ms)},
          {"usual_lead_ms", to_ms(budget_of(show, production).lead)},
          {"hub", show.name_of(production.hub)},
          {"delay_ms", to_ms(production.final_delay())},
          {"routers", names_of(show, production.routers)},
          {"venues", names_of(show, production.venues)},
          {"salvos", std::move(salvos)},
          {"outputs", std::move(outputs)}};
}

}  // namespace

std::vector<std::string> names_of(const Show& show, std::span<const Id> ids) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const Id id : ids) names.push_back(show.name_of(id));
  return names;
}

Json report_answer(const Show& show, bool is_take, const Answer& answer) {
  const bool has_frame = is_take && answer.result == Result::kAck;
  Json report = Json::parse(
      '{' + moment_fields(show.rate, has_frame ? std::optional(answer.frame) : std::nullopt) + '}');
  report["result"] = to_string(answer.result);
  report["sender"] = answer.key.id.sender;
  report["sequence"] = answer.key.id.sequence;
  if (answer.reason != Reason::kNone) report["reason"] = explain(answer.reason);
  report["warnings"] = explain(answer.warnings);
  return report;
}

Json report_pages(const Show& show, const TokenScope& scope, const PageBook& book, bool may_be_old) {
  const auto list = [&](const std::vector<Id>& cameras, const auto& spell) {
    Json words = Json::array();
    for (const Id id : cameras)
      words.push_back(show.cameras.contains(id) && scope.sees_camera(id) ? Json(spell(id)) : Json());
    return words;
  };
  const auto name_of = [&](Id id) { return show.name_of(id); };
  Json names = Json::object();
  Json ids = Json::object();
  for (const auto& [name, cameras] : book.pages()) {
    names[name] = list(cameras, name_of);
    ids[name] = list(cameras, id_text);
  }
  Json deleted = Json::array();
  for (const PageSave& page : book.restorable()) {
    deleted.push_back({{"name", page.name},
                       {"cameras", list(page.cameras, name_of)},
                       {"ids", list(page.cameras, id_text)}});
  }
  return {{"pages", std::move(names)},
          {"ids", std::move(ids)},
          {"deleted", std::move(deleted)},
          {"version", fmt::format("{:016x}", book.digest())},
          {"may_be_old", may_be_old}};
}

std::string utc_text(ShowTime time) {
  const UtcTime utc = utc_of(time);
  const auto second = std::chrono::floor<std::chrono::seconds>(utc);
  return fmt::format("{}T{}.{:03}Z", date_text(second), time_of_day_text(second), (utc - second) / 1ms);
}

Json report_grant(const Grant& grant) {
  return {{"operator", grant.name},
          {"productions", grant.productions},
          {"watches", grant.watches},
          {"supervisor", grant.supervisor}};
}

Json report_show(const Show& show, const NodeConfig& desk, const TokenScope& scope) {
  Json cameras = Json::array();
  for (const Id id : show.camera_order) {
    if (!scope.sees_camera(id)) continue;
    const Camera& camera = show.cameras.at(id);
    cameras.push_back({{"name", camera.name}, {"id", id_text(id)}, {"venue", show.name_of(camera.venue)}});
    if (const auto* source = std::get_if<RtpSource>(&camera.source); source != nullptr && source->late > 0s)
      cameras.back()["late_ms"] = to_ms(source->late);
  }
  Json sounds = Json::array();
  std::vector<Id> venues = show.venue_order;
  for (const Id id : show.camera_order) {
    if (show.outputs.contains(id)) venues.push_back(show.cameras.at(id).venue);
  }
  for (const Id venue : venues) {
    if (!scope.sees(venue)) continue;
    for (const Id id : show.sites.at(venue).sounds) {
      const Sound& sound = show.sounds.at(id);
      sounds.push_back({{"name", sound.name},
                        {"id", id_text(id)},
                        {"venue", show.name_of(venue)},
                        {"format", sound.format.to_string()}});
    }
  }
  Json productions = Json::array();
  for (const Id id : scope.productions()) {
    productions.push_back(describe_production(show, show.productions.at(id)));
  }
  std::set<std::string> stills;
  for (const auto& [id, still] : show.stills) stills.insert(still.name);
  return {{"name", show.name},
          {"stills", stills},
          {"desk", desk.name},
          {"hub", show.name_of(desk.site)},
          {"rate", {{"frames", show.rate.frames}, {"seconds", show.rate.seconds}}},
          {"paths", show.paths},
          {"cameras", std::move(cameras)},
          {"sounds", std::move(sounds)},
          {"productions", std::move(productions)}};
}

std::string clock_fields(const Snapshot& snapshot) {
  return fmt::format(R"({},"ms":{})", moment_fields(snapshot.show->rate, snapshot.frame()),
                     snapshot.time ? std::to_string(snapshot.time->time_since_epoch() / 1ms) : "null");
}

std::string report_production(const Snapshot& snapshot, const Production& production) {
  const Watched* watched = lookup(*snapshot.views, production.id);
  return fmt::format(R"({{"name":{},"live":{},"delay_ms":{},"lead_ms":{}}})", json_string(production.name),
                     snapshot.is_live(production.id),
                     to_ms(production.delay_at(snapshot.show->rate, snapshot.aired(production))),
                     watched == nullptr ? 0 : to_ms(watched->view->lead));
}

std::string OutputReport::whole() const {
  return fmt::format(R"({{{},"cuts":[{}],"bookings":[{}]}})", fields, cuts, bookings);
}

std::string OutputReport::brief(bool knows_bookings) const {
  return fmt::format(R"({{{},"cuts":[{}],"bookings":{}}})", fields, unbooked_cuts,
                     knows_bookings ? "null" : '[' + bookings + ']');
}

OutputReport report_output(const Snapshot& snapshot, const Output& output) {
  static const OutputView kUnheardOf;
  const Show& show = *snapshot.show;
  const auto* program = snapshot.program(output);
  const OutputView& view = program == nullptr ? kUnheardOf : *snapshot.view(output);
  const Sources on_air = program == nullptr ? Sources{} : program->second.cameras;
  OutputReport report;
  for (const auto& [frame, cut] : view.cuts) {
    if (frame < program->first) continue;
    const Sources changes = cut.on_its_levels(cut.cameras);
    const std::string text = fmt::format(R"({{{},"changes":{}{}}})", cut_fields(show, output, frame, cut),
                                         report_sources(show, cameras_in(output, changes)),
                                         sound_field(show, output, "sound_changes", changes, kNotNamed));
    add_item(report.cuts, text);
    add_item(cut.is_booking() && frame != program->first ? report.bookings : report.unbooked_cuts, text);
  }
  report.fields =
      fmt::format(R"("name":{},"production":{},"live":{},"program":{},"preview":{},{},)"
                  R"("side_previews":{},"locked_by":{},"lost":{},"air":{})",
                  json_string(output.name), json_string(show.name_of(output.production)),
                  program != nullptr && snapshot.is_live(output.production),
                  report_sources(show, cameras_in(output, on_air)) + sound_fields(show, output, on_air),
                  report_preview(show, output, view.preview), previewer_fields(view),
                  report_sources(show, Sources(view.side_previews.begin(), view.side_previews.end())),
                  text_or_null(view.locked_by),
                  program == nullptr ? "[]" : report_sources(show, lost_sources(output, program->second)),
                  report_air(lookup(*snapshot.airs, output.id)));
  return report;
}

std::string outputs_fields(const Snapshot& snapshot, std::string_view productions, std::string_view outputs) {
  return fmt::format(R"({},"productions":[{}],"outputs":[{}])", clock_fields(snapshot), productions, outputs);
}

std::string outputs_fields(const Snapshot& snapshot, const std::vector<Id>& ids) {
  std::string productions;
  std::string outputs;
  for (const Id id : ids) {
    const Production* production = lookup(snapshot.show->productions, id);
    if (production == nullptr) continue;
    add_item(productions, report_production(snapshot, *production));
    for (const Id output : production->outputs)
      add_item(outputs, report_output(snapshot, snapshot.show->outputs.at(output)).whole());
  }
  return outputs_fields(snapshot, productions, outputs);
}

}  // namespace framelock
