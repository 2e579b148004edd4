#include <fmt/core.h>

#include <set>

#include "drill/rehearsal/rehearsal.h"
#include "drill/rehearsal/rehearsal_file.h"
#include "drill/report/frame_rows.h"
#include "drill/report/report.h"
#include "drill/report/switch_lines.h"
#include "drill/run/stall_watch.h"
#include "show/changes/version.h"
#include "show/setting.h"
#include "wire/codec.h"

namespace framelock::drill {
namespace {

/// Somebody else's fault is carried out only about when they say.
constexpr Duration kFaultSlack = 1s;

ShowPtr show_as_run(const RehearsalFiles& files) {
  const std::string pins = exists(files.pins()) ? read_text_file(files.pins()) : "";
  const ShowFile in_force{.pins = decode<Pins>(Buffer(pins.begin(), pins.end())).value_or(Pins{})};
  return read_show({.file = pack_show_without_stills(files.show, &in_force)}, {files.show});
}

/// Puts what was on air into the show. Returns the time that the operators played.
Span read_played(const std::filesystem::path& file, Show& show) {
  try {
    const auto played = nlohmann::json::parse(read_text_file(file));
    for (auto& [id, output] : show.outputs) {
      output.initial.clear();
      for (const std::string camera : played.at("initial").at(output.name)) {
        if (!show.cameras.contains(id_of(camera)))
          throw InputError(fmt::format("{}: the show has no {}", file.string(), camera));
        output.initial.push_back(id_of(camera));
      }
    }
    return {ShowTime(Duration(played.at("start_ns").get<Duration::rep>())),
            ShowTime(Duration(played.at("end_ns").get<Duration::rep>()))};
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

Duration clock_ahead(const Rehearsal& rehearsal, Id node) {
  const Duration* ahead = lookup(rehearsal.clocks_ahead, node);
  return ahead != nullptr ? *ahead : 0ms;
}

/// A node may have several files, as when its machine was replaced. Returns the nodes that have any.
std::set<Id> gather(const std::filesystem::path& folder, const Show& show, const Rehearsal& rehearsal,
                    Record& record) {
  std::map<std::string, const NodeConfig*> by_stem;
  for (const auto& [id, node] : show.nodes) by_stem[file_stem(node)] = &node;
  std::set<std::filesystem::path> files{std::filesystem::recursive_directory_iterator(folder), {}};
  std::set<Id> found;
  for (const auto& file : files) {
    if (file.extension() != ".record" && file.extension() != ".stalls") continue;
    const auto* node = lookup(by_stem, file.stem().string());
    if (node == nullptr)
      throw InputError(file.string() +
                       ": is not named after a node of the show, as london-r1 is after london/r1");
    const Duration ahead = clock_ahead(rehearsal, (*node)->id);
    if (file.extension() == ".record") {
      RecordReader(file, **node, ahead).read_into(record);
      found.insert((*node)->id);
      continue;
    }
    std::ifstream stalls(file);
    for (Duration::rep begin = 0, end = 0; stalls >> begin >> end;) {
      record.stalls.push_back({ShowTime(Duration(begin)) - ahead, ShowTime(Duration(end)) - ahead});
    }
  }
  record.stalls = merged(std::move(record.stalls));
  for (auto& [key, stream] : record.streams) {
    for (Layer& layer : stream.layers) {
      if (const Camera* camera = lookup(show.cameras, layer.camera))
        layer.captured -= clock_ahead(rehearsal, camera->venue);
    }
  }
  return found;
}

}  // namespace

bool judge_rehearsal(const RehearsalFiles& files, const std::filesystem::path& records) {
  Show show = *show_as_run(files);
  const Span played = read_played(files.out / "played.json", show);
  const Rehearsal rehearsal =
      parse_rehearsal(read_text_file(files.rehearsal), files.rehearsal, show, played.begin);
  Record record{.switches = read_switches(files.out / "switches.jsonl", show),
                .previews = read_switches(files.out / "previews.jsonl", show)};
  const std::set<Id> found = gather(records, show, rehearsal, record);
  std::erase_if(record.stalls, [&](const Span& stall) {
    return !stall.overlaps({played.begin - kMaxDelay, played.end});
  });
  for (const auto& [id, node] : show.nodes) {
    if (node.role != Role::kReceiver || found.contains(id)) continue;
    throw InputError(fmt::format("{}: has no {}.record", records.string(), file_stem(node)));
  }

  Terms terms = Terms::of(rehearsal.drill, played);
  terms.clock_tolerance = rehearsal.clock_tolerance;
  terms.kills_lose_records = true;
  for (Incident& incident : terms.incidents) incident.done = incident.span.begin + kFaultSlack;
  const Outcome outcome{judge(show, terms, record)};
  write_record(files.out, show, terms, record, outcome,
               {{"name", rehearsal.drill.name},
                {"clock_tolerance_ms", to_ms(terms.clock_tolerance)},
                {"untimed_copies", outcome.verdict.untimed_copies}});
  fmt::print("{}\n{}: {}. The record is in {}\n", describe(outcome, record), rehearsal.drill.name,
             outcome.passed() ? "PASSED" : "FAILED", files.out.string());
  return outcome.passed();
}

}  // namespace framelock::drill
