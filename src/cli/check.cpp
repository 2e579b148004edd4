#include <fmt/core.h>

#include <fstream>

#include "cli/commands.h"
#include "io/fault_layer.h"
#include "io/process_host.h"
#include "plan/findings.h"
#include "plan/needs.h"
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

/// A machine should hold only its own nodes' bundles, so one that is missing is no mistake.
void check_bundles(const Show& show, Findings& findings) {
  std::size_t here = 0;
  for (const Id id : show.node_order) {
    if (!exists(bundle_file(show, show.nodes.at(id)))) continue;
    ++here;
    try {
      load_bundle(show, show.nodes.at(id));
    } catch (const InputError& error) {
      findings.mistakes.emplace_back(error.what());
    }
  }
  fmt::print("\nSecrets: {} of the {} nodes have their bundle in {}\n", here, show.nodes.size(),
             show.secrets.string());
}

void check_change(const Show& running, const Show& next, Findings& findings) {
  try {
    check_reload(running, next, nullptr, true_time());
  } catch (const InputError& error) {
    findings.mistakes.emplace_back(error.what());
    return;
  }
  fmt::print("\nThe change can be made on air, by reloading every node\n");
  for (const Id id : running.node_order) {
    if (const auto cause = restart_cause(running, running.nodes.at(id), next)) fmt::print("  {}\n", *cause);
  }
  for (const Id id : next.node_order) {
    if (!running.nodes.contains(id)) fmt::print("  {} is new, and must be started\n", next.name_of(id));
  }
}

void check(const CheckOptions& options) {
  const ShowPtr show = load_show(options.file);
  // Read as if it stood in the new file's place, so that relative paths mean the same in both.
  const ShowPtr running = options.running_file.empty()
                              ? nullptr
                              : parse_show(read_text_file(options.running_file),
                                           options.file.parent_path() / options.running_file.filename());
  Findings findings = examine(*show);
  fmt::print("{}", describe_needs(*show));
  print_kernel_settings();
  check_bundles(*show, findings);
  if (running) check_change(*running, *show, findings);

  fmt::print("\n");
  for (const std::string& warning : findings.warnings) fmt::print("Warning: {}\n", warning);
  for (const std::string& mistake : findings.mistakes) fmt::print("Mistake: {}\n", mistake);
  if (!findings.mistakes.empty()) throw CLI::RuntimeError(1);
  fmt::print("No mistakes found.\n");
}

}  // namespace

void add_check(CLI::App& app) {
  const auto options = std::make_shared<CheckOptions>();
  auto* command = app.add_subcommand("check", "Find a show file's mistakes, and print what the show needs");
  command->add_option("SHOW", options->file, "The show file")->required();
  command->add_option("--from", options->running_file,
                      "The file that is on air: check the change from it too");
  command->callback([options] { check(*options); });
}

}  // namespace framelock
