#include "cli/commands.h"
#include "drill/emulator/process.h"

namespace framelock {

void add_emulator(CLI::App& app) {
  // It has no group, which keeps it out of the help: only a drill runs it.
  CLI::App* command = app.add_subcommand("emulator", "Run a drill's link emulator")->group("");
  const CLI::Option* plan = command->add_option("PLAN")->required();
  command->callback([plan] { serve_emulator(plan->as<std::string>()); });
}

}  // namespace framelock
