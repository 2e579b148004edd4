#include "drill/report/report.h"

#include "drill/report/frame_rows.h"
#include "drill/report/switch_lines.h"
#include "drill/report/text_file.h"

namespace framelock::drill {
namespace {

constexpr double kNotableLatenessMs = 5;

Report spread_json(const Spread& spread) {
  return {{"p50", to_ms(spread.p50)}, {"p99", to_ms(spread.p99)}, {"max", to_ms(spread.max)}};
}

Report checks_json(const Verdict& verdict) {
  Report checks = Report::array();
  for (std::size_t index = 0; index < kCheckCount; ++index) {
    const Finding& finding = verdict.checks[index];
    checks.push_back({{"check", index + 1},
                      {"title", title_of(static_cast<Check>(index))},
                      {"checked", finding.checked},
                      {"failures", finding.failures},
                      {"examples", finding.examples}});
  }
  return checks;
}

Report report_json(const Show& show, const Terms& terms, const Record& record, const Outcome& outcome) {
  const Verdict& verdict = outcome.verdict;
  Changes initial;
  for (const auto& [id, output] : show.outputs) initial[id] = output.initial;
  Report stalls = Report::array();
  for (const Span& stall : record.stalls) {
    stalls.push_back({stall.begin.time_since_epoch().count(), stall.end.time_since_epoch().count()});
  }
  Report fallbacks = Report::array();
  for (const Switch& fallback : record.fallbacks)
    fallbacks.push_back({{"frame", fallback.frame}, {"changes", changes_by_name(show, fallback.changes)}});
  Report unqueued = Report::object();
  for (const auto& [kind, spread] : verdict.unqueued_cuts) unqueued[kind] = spread_json(spread);
  Report playout = Report::object();
  for (const auto& [key, time] : verdict.playout)
    playout[show.name_of(key.receiver)][show.name_of(key.output)] = to_ms(time);
  return {{"passed", outcome.passed()},
          {"start_ns", terms.judged.begin.time_since_epoch().count()},
          {"end_ns", terms.judged.end.time_since_epoch().count()},
          {"checks", checks_json(verdict)},
          {"mishaps", outcome.mishaps},
          {"initial", changes_by_name(show, initial)},
          {"pictures", verdict.pictures},
          {"repeats", verdict.repeats},
          {"repeat_runs", verdict.repeat_runs},
          {"excused_repeats", verdict.excused_repeats},
          {"stalled_frames", verdict.stalled_frames},
          {"sound_frames", verdict.sound_frames},
          {"silences", verdict.silences},
          {"excused_silences", verdict.excused_silences},
          {"stalls", stalls},
          {"least_replica_share", verdict.least_replica_share},
          {"switches", {{"ack", verdict.acked}, {"refused", verdict.refused}, {"unknown", verdict.unknown}}},
          {"fallbacks", fallbacks},
          {"acked_share", verdict.acked_share},
          {"cut_ms", spread_json(verdict.cut)},
          {"unqueued_cut_ms", unqueued},
          {"wait_ms", spread_json(verdict.wait)},
          {"playout_ms", playout},
          {"merged_frames", verdict.merged_frames}};
}

}  // namespace

void write_record(const std::filesystem::path& folder, const Show& show, const Terms& terms,
                  const Record& record, const Outcome& outcome, const Report& more) {
  write_frames(folder / "frames.csv", show, record);
  if (!show.sounds.empty()) write_frames(folder / "sound.csv", show, record, Essence::kSound);
  write_switches(folder / "switches.jsonl", show, record.switches);
  write_switches(folder / "previews.jsonl", show, record.previews);
  Report report = report_json(show, terms, record, outcome);
  report.update(more);
  write_file(folder / "report.json", [&](std::ostream& out) {
    out << report.dump(1, ' ', false, Report::error_handler_t::replace) << '\n';
  });
}

std::string describe(const Outcome& outcome, const Record& record) {
  const Verdict& verdict = outcome.verdict;
  std::string text = verdict.to_string();
  for (const std::string& mishap : outcome.mishaps) text += fmt::format("FAILED {}\n", mishap);
  text += fmt::format("\nViewers saw {} pictures and {} repeats", verdict.pictures, verdict.repeats);
  if (verdict.excused_repeats > 0)
    text += fmt::format(", and {} repeats that events excuse", verdict.excused_repeats);
  if (!record.stalls.empty()) {
    text += fmt::format("; {} stalls of this machine touched {} frames", record.stalls.size(),
                        verdict.stalled_frames);
  }
  if (verdict.sound_frames + verdict.silences > 0) {
    text +=
        fmt::format(".\nListeners heard {} frames of sound and {} of silence, and {} more that are excused",
                    verdict.sound_frames, verdict.silences, verdict.excused_silences);
  }
  text += fmt::format(".\nOperators had {} switches acknowledged, {} refused and {} unknown.\n",
                      verdict.acked, verdict.refused, verdict.unknown);
  const auto add_row = [&](std::string_view what, const Spread& spread) {
    text += fmt::format("  {:<52}{:>7}{:>6.0f}{:>6.0f}{:>6.0f}\n", what, spread.count, to_ms(spread.p50),
                        to_ms(spread.p99), to_ms(spread.max));
  };
  if (verdict.cut.count == 0) return text;
  text += fmt::format("{:<54}{:>7}{:>6}{:>6}{:>6}\n", "Press to cut, in ms", "count", "p50", "p99", "max");
  for (const auto& [kind, spread] : verdict.unqueued_cuts) add_row(kind, spread);
  add_row("all, to the head of any queue", verdict.cut);
  add_row("all, with the wait in the queue", verdict.wait);
  return text;
}

std::string describe_costs(const Report& report) {
  std::string text = "Cores (and the most memory):";
  for (const auto& role : report["cores"].items()) {
    text += fmt::format(" {} {:.2f} ({:.0f} MB),", role.key(), role.value().get<double>(),
                        report["peak_rss_mb"][role.key()].get<double>());
  }
  text.back() = '.';
  const double wan_bytes = report["wan_bytes"];
  text +=
      fmt::format("\nVenues sent {:.3g} GB, {:.2f} times what was needed. Hubs sent each other {:.3g} GB.\n",
                  wan_bytes / 1e9, wan_bytes / std::max(1.0, report["needed_bytes"].get<double>()),
                  report["hub_bytes"].get<double>() / 1e9);
  if (report["emulator_dropped"] > 0) {
    text += fmt::format(
        "The link emulator was too slow for {} packets: this machine may be too small for the drill.\n",
        report["emulator_dropped"].dump());
  }
  if (const double late_ms = report["emulator_late_ms"]["p99"]; late_ms > kNotableLatenessMs) {
    text += fmt::format(
        "The link emulator ran {:.0f} ms late at p99: this machine may be too small for the drill.\n",
        late_ms);
  }
  if (report.contains("sched_rt_runtime_us"))
    text += fmt::format("kernel.sched_rt_runtime_us was {}.\n", report["sched_rt_runtime_us"].dump());
  if (!report.value("real_time", true))
    text +=
        "Without the right to real-time priority, stalls could not be watched for, and none was excused.\n";
  return text;
}

}  // namespace framelock::drill
