#include <fmt/core.h>

#include <fstream>

#include "cli/commands.h"
#include "cli/desk_client.h"
#include "desk/api/reports.h"
#include "io/platform.h"
#include "io/process_host.h"
#include "plan/findings.h"
#include "plan/needs.h"
#include "plan/needs_json.h"
#include "rtp/stills.h"
#include "schedule/sound_levels.h"
#include "setup/founding.h"
#include "setup/last_version.h"
#include "show/change.h"
#include "show/reload.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "show/show_file.h"
#include "show/sources.h"
#include "show/version_mark.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

struct CheckOptions {
  fs::path file;
  fs::path running_file;
  bool json = false;
};

void print_kernel_settings() {
  fmt::print("\nKernel settings, on every node's machine\n");
  for (const std::string name : {"rmem_max", "wmem_max"}) {
    std::int64_t here = 0;
    std::ifstream("/proc/sys/net/core/" + name) >> here;
    fmt::print("  sysctl -w net.core.{}={}  ({})\n", name, kMediaBufferBytes,
               here >= kMediaBufferBytes ? "this machine has enough"
                                         : fmt::format("raise it: this machine has {}", here));
  }
}

/// A machine should hold only its own nodes' bundles, so one that is missing is no mistake. Returns how many
/// are here.
std::size_t check_bundles(const Show& show, Findings& findings) {
  std::size_t here = 0;
  for (const Id id : show.node_order) {
    if (!exists(find_bundle(show, show.nodes.at(id)))) continue;
    ++here;
    try {
      load_bundle(show, show.nodes.at(id));
    } catch (const InputError& error) {
      findings.mistakes.emplace_back(error.what());
    }
  }
  try {
    for (const std::filesystem::path& file : find_retired_bundles(show)) {
      findings.mistakes.push_back(
          fmt::format("{}: is of a secret that is no longer in use; `framelock secrets SHOW` makes a new one",
                      file.string()));
    }
  } catch (const InputError& error) {
    findings.mistakes.emplace_back(error.what());
  }
  return here;
}

/// `examine` judges the delays that productions end up with. One that is on air has its first delay already.
void check_first_delays(const Show& show, const Show* running, Findings& findings) {
  Show at_first = show;
  for (auto& [id, production] : at_first.productions) {
    const bool is_to_come = production.delay_change &&
                            production.delay_change->frame > show.rate.frame_at(real_platform().wall());
    if (is_to_come && (running == nullptr || !running->productions.contains(id)))
      production.delay_change.reset();
  }
  for (const std::string& mistake : examine(at_first).mistakes) {
    if (std::ranges::count(findings.mistakes, mistake) == 0)
      findings.mistakes.push_back(mistake + ", until its delay_change");
  }
}

/// What the desk says of each output. Without a desk, all that is known is what each started on.
nlohmann::json outputs_on_air(const Show& running, const DeskClient& desk, Findings& findings) {
  try {
    return nlohmann::json::parse(desk.get("/v1/outputs").body).at("outputs");
  } catch (const std::exception& error) {
    findings.warnings.push_back(
        fmt::format("No desk says which cameras are on air ({}), so each output is taken to be on its "
                    "initial cameras. The "
                    "nodes will refuse the file while anything shows a camera that it drops.",
                    error.what()));
  }
  nlohmann::json outputs;
  for (const auto& [id, output] : running.outputs) {
    std::vector<Id> heard;
    for (std::size_t level = 0; level < output.sound.size(); ++level)
      heard.push_back(sound_on(running, output, initial_sources(output), level));
    std::erase(heard, Id{});
    outputs.push_back({{"name", output.name},
                       {"program", names_of(running, output.initial)},
                       {"heard", names_of(running, heard)}});
  }
  return outputs;
}

/// Whether the output could not keep that camera, sound or still.
bool is_taken_from(const Output& output, Id source, const Show& running, const Show& next) {
  const Output& successor = next.outputs.at(output.id);
  if (running.stills.contains(source)) return !can_show_still(next, successor, source);
  const Camera* const camera = lookup(next.cameras, source);
  return !may_use(next, next.productions.at(output.production), source) ||
         (camera != nullptr && !can_show(successor, *camera));
}

/// A forecast of what the productions' routers will say when the file is applied.
void check_removals(const Show& running, const Show& next, const DeskClient& desk, Findings& findings) {
  std::set<Id> unseen = productions_to_ask(running, next);
  if (unseen.empty()) return;
  std::map<std::string, Id> sources;
  for (const auto& [id, camera] : running.cameras) sources[camera.name] = id;
  for (const auto& [id, sound] : running.sounds) sources[sound.name] = id;
  for (const auto& [id, shuffle] : running.shuffles) {
    if (!shuffle.is_of_a_level) sources[shuffle.name] = id;
  }
  for (const auto& [id, still] : running.stills) sources[still.name] = id;
  for (nlohmann::json& shown : outputs_on_air(running, desk, findings)) {
    const Output* output = lookup_named(running.outputs, shown["name"].get<std::string>());
    if (output == nullptr) continue;
    if (shown.value("live", true)) unseen.erase(output->production);
    if (successor_of(*output, next) == nullptr) {
      if (shown["locked_by"].is_string() || !shown["bookings"].empty())
        findings.mistakes.push_back(output->name + " has a lock or bookings, so it cannot be removed yet");
      continue;
    }
    const auto check = [&](const nlohmann::json& names, std::string_view how) {
      for (const nlohmann::json& name : names) {
        const Id* source = name.is_string() ? lookup(sources, name.get<std::string>()) : nullptr;
        if (source != nullptr && is_taken_from(*output, *source, running, next))
          throw InputError(removal_refusal(running, next, *output, *source, how));
      }
    };
    for (const char* key : {"program", "sound", "heard"}) check(shown[key], "on air");
    for (nlohmann::json& cut : shown["cuts"]) {
      for (const char* key : {"cameras", "sound", "heard"}) check(cut[key], "booked");
    }
    for (const char* key : {"preview", "sound_preview"}) check(shown[key], "on preview");
  }
  for (const Id production : unseen) {
    findings.warnings.push_back(
        fmt::format("The desk does not say what {} has on air: the token may not see it, or it is not live. "
                    "The file will be refused while that uses anything that it takes away.",
                    running.name_of(production)));
  }
}

/// What must be done besides applying it. Nothing at all if the change cannot be made on air.
using Steps = std::optional<std::vector<std::string>>;

Steps check_change(const Show& running, const Show& next, const DeskClient& desk, Findings& findings) {
  try {
    check_reload(running, next, nullptr, real_platform().wall());
    for (const auto& [id, node] : next.nodes) {
      const NodeConfig* was = lookup(running.nodes, id);
      if (was != nullptr && exists(find_bundle(running, *was))) check_secrets(running, next, node);
    }
    check_removals(running, next, desk, findings);
  } catch (const InputError& error) {
    findings.mistakes.emplace_back(error.what());
    return std::nullopt;
  }
  std::vector<std::string> steps;
  for (const Id id : running.node_order) {
    if (const auto cause = restart_cause(running.nodes.at(id), next)) steps.push_back(*cause);
  }
  for (const Id id : next.node_order) {
    if (!running.nodes.contains(id)) steps.push_back(next.name_of(id) + " is new, and must be started");
  }
  return steps;
}

void print_text(const Show& show, std::size_t bundles, const Steps& steps, const Findings& findings) {
  fmt::print("{}", describe_needs(show));
  print_kernel_settings();
  fmt::print("\nSecrets: {} of the {} nodes have their bundle in {}\n", bundles, show.nodes.size(),
             show.secrets.string());
  if (steps) {
    fmt::print("\nThe change can be made on air, by `framelock apply`\n");
    for (const std::string& step : *steps) fmt::print("  {}\n", step);
  }
  fmt::print("\n");
  for (const std::string& warning : findings.warnings) fmt::print("Warning: {}\n", warning);
  for (const std::string& point : findings.single_points) fmt::print("Single point: {}\n", point);
  for (const std::string& mistake : findings.mistakes) fmt::print("Mistake: {}\n", mistake);
  if (findings.mistakes.empty()) fmt::print("No mistakes found.\n");
}

void print_json(const Show& show, bool is_change, const Steps& steps, const Findings& findings) {
  nlohmann::ordered_json report = needs_json(show);
  report["sysctl"] = {{"net.core.rmem_max", kMediaBufferBytes}, {"net.core.wmem_max", kMediaBufferBytes}};
  if (is_change)
    report["change"] = {{"on_air", steps.has_value()}, {"steps", steps.value_or(std::vector<std::string>{})}};
  report["warnings"] = findings.warnings;
  report["single_points"] = findings.single_points;
  report["mistakes"] = findings.mistakes;
  // A finding may quote a file's path, which need not be UTF-8.
  fmt::print("{}\n", report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

/// The defaults that `apply` would keep, if this folder knows them.
Pins pins_in_force(const CheckOptions& options, std::vector<std::string>& warnings) {
  ShowPtr plain;
  try {
    plain = load_show(options.file);
  } catch (const InputError&) {
    return {};  // It is said again.
  }
  const std::optional<Version> last = last_known_version(options.file, *plain);
  const std::string text = read_text_file(options.file);
  if (last ? marked_version(text, last->show) > last->number
           : is_founded(plain->secrets) || without_marks(text) != text) {
    warnings.emplace_back(
        "The running show keeps its routers, workers and ports as they were first chosen, so they may "
        "differ. "
        "Run `framelock show` in the engineers' folder, and check there.");
  }
  if (!last) return {};
  ShowFile kept{.pins = last->file.pins};
  try {
    const Version next{.file = pack_show_without_stills(options.file, &last->file)};
    if (options.running_file.empty())
      check_reload(*read_show(*last, {options.file}), *read_show(next, {options.file}), nullptr,
                   real_platform().wall());
  } catch (const InputError&) {
    kept.pins.workers = workers_kept_by_restart(last->file, options.file);  // It needs --restart.
  }
  return kept.pins;
}

void check(const CheckOptions& options, DeskClient desk) {
  std::vector<std::string> doubts;
  const ShowFile in_force{.pins = pins_in_force(options, doubts)};
  std::optional<ShowFile> before;
  if (!options.running_file.empty()) before = pack_show_without_stills(options.running_file, &in_force);
  // Read as if it stood in the new file's place, so that relative paths mean the same in both.
  const ShowPtr running = before ? read_show({.file = *before}, {options.file}) : nullptr;
  const ShowFile file = pack_show_without_stills(options.file, before ? &*before : &in_force, ask_system);
  // Nodes do without a name that has no address. This says where it is, and what is wrong with it.
  if (Hosts strict; !file.hosts.empty()) parse_pinned_show(file.text, options.file, &strict, file.pins);
  const ShowPtr show = read_show({.file = file}, {options.file});
  Findings findings = examine(*show);
  std::ranges::copy(doubts, std::back_inserter(findings.warnings));
  check_first_delays(*show, running.get(), findings);
  const std::size_t bundles = check_bundles(*show, findings);
  for (const auto& [still, fault] : rtp::make_stills(*show).faults) findings.mistakes.push_back(fault);
  desk.use_show_file(options.file);
  const Steps steps = running ? check_change(*running, *show, desk, findings) : std::nullopt;
  if (options.json) {
    print_json(*show, running != nullptr, steps, findings);
  } else {
    print_text(*show, bundles, steps, findings);
  }
  if (!findings.mistakes.empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_check(CLI::App& app) {
  const auto options = std::make_shared<CheckOptions>();
  auto* command = app.add_subcommand("check", "Find a show file's mistakes, and print what the show needs");
  command->add_option("SHOW", options->file, "The show file")->required();
  command->add_option("--from", options->running_file,
                      "The file that is on air: check the change from it too");
  command->add_flag("--json", options->json, "Print it all as JSON");
  const auto desk = std::make_shared<DeskClient>(*command);
  command->remove_option(command->get_option("--show"));
  command->callback([=] { check(*options, *desk); });
}

}  // namespace framelock
