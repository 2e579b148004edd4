#include "cli/commands.h"
#include "cli/overrides.h"
#include "drill/run/run.h"

namespace framelock {

void add_drill(CLI::App& app) {
  struct Options {
    std::filesystem::path file;
    drill::Overrides overrides;
    drill::RunOptions run;
  };
  const auto options = std::make_shared<Options>();
  auto& overrides = options->overrides;
  CLI::App* command =
      app.add_subcommand("drill", "Rehearse a show with faults on this machine, and check every promise");
  command->add_option("FILE", options->file, "The drill file")->required();
  command->add_option("--out", options->run.out,
                      "The folder for the record and the logs (default: out/NAME)");
  add_overrides(*command, overrides);
  command->add_option("--seed", overrides.seed, "Draws delays, losses, frame sizes and operators' choices")
      ->check(CLI::Range(std::int64_t{0}, std::numeric_limits<std::int64_t>::max()));
  command->add_flag("--stay", options->run.stay,
                    "Afterwards, keep the show on air until Ctrl-C, and print its console's address");
  command->add_flag("!--no-stall-watch", options->run.watch_stalls,
                    "Do not watch for stalls of this machine, so that none excuses a frame");
  command
      ->add_option("--next-release", options->run.next_release,
                   "The program that the drill upgrades nodes to")
      ->check(CLI::ExistingFile);
  const auto choose_emulator = [options](const std::string& form) {
    options->run.emulator = form == "layer" ? drill::EmulatorForm::kLayer : drill::EmulatorForm::kProcess;
  };
  command
      ->add_option_function<std::string>("--emulator", choose_emulator,
                                         "The link emulator's form (default: the layer for a large drill)")
      ->check(CLI::IsMember({"process", "layer"}));
  command->callback([options] {
    if (options->run.out.empty()) options->run.out = "out" / options->file.stem();
    if (!drill::run_drill(options->file, options->overrides, options->run)) throw CLI::RuntimeError(1);
  });
}

}  // namespace framelock
