#include <fmt/core.h>

#include <fstream>

#include "cli/commands.h"
#include "io/platform.h"
#include "io/process_host.h"
#include "plan/findings.h"
#include "plan/needs.h"
#include "plan/needs_json.h"
#include "rtp/stills.h"
#include "show/hosts.h"
#include "show/reload.h"
#include "show/secrets.h"
#include "show/setting.h"
#include "show/show_file.h"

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

/// What must be done besides applying it. Nothing at all if the change cannot be made on air.
using Steps = std::optional<std::vector<std::string>>;

Steps check_change(const Show& running, const Show& next, Findings& findings) {
  try {
    check_reload(running, next, nullptr, real_platform().wall());
    for (const auto& [id, node] : next.nodes) {
      const NodeConfig* was = lookup(running.nodes, id);
      if (was != nullptr && exists(find_bundle(running, *was))) check_secrets(running, next, node);
    }
  } catch (const InputError& error) {
    findings.mistakes.emplace_back(error.what());
    return std::nullopt;
  }
  std::vector<std::string> steps;
  for (const Id id : running.node_order) {
    if (const auto cause = restart_cause(running, running.nodes.at(id), next)) steps.push_back(*cause);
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
    fmt::print("\nThe change can be made on air, unless it takes away what is in use\n");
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

void check(const CheckOptions& options) {
  const ShowPtr show = load_show(options.file);
  Hosts hosts;
  // Read as if it stood in the new file's place, so that relative paths mean the same in both.
  const ShowPtr running =
      options.running_file.empty()
          ? nullptr
          : parse_show(read_text_file(options.running_file),
                       options.file.parent_path() / options.running_file.filename(), &hosts);
  Findings findings = examine(*show);
  check_first_delays(*show, running.get(), findings);
  const std::size_t bundles = check_bundles(*show, findings);
  for (const auto& [still, fault] : rtp::make_stills(*show).faults) findings.mistakes.push_back(fault);
  const Steps steps = running ? check_change(*running, *show, findings) : std::nullopt;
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
  for (const char* name : {"--desk", "--token-file", "--ca-file"})
    command->add_option(name)->group("");  // Earlier releases asked a desk, as `apply` now does.
  command->callback([=] { check(*options); });
}

}  // namespace framelock
