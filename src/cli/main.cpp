#include <fmt/core.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/first_process.h"
#include "wire/protocol.h"

namespace framelock {
namespace {

/// An unset variable leaves an empty word, which would pass for zero, or for an option that was left out.
void refuse_empty_words(CLI::App& app) {
  const CLI::Validator is_not_empty([](const std::string& word) { return word.empty() ? "it is empty" : ""; },
                                    "");
  for (std::vector<CLI::App*> left{&app}; !left.empty();) {
    CLI::App* command = left.back();
    left.pop_back();
    for (CLI::Option* option : command->get_options()) {
      if (option->get_items_expected_max() > 0) option->check(is_not_empty);
    }
    std::ranges::copy(command->get_subcommands({}), std::back_inserter(left));
  }
}

/// A log that takes nothing must not keep a process that has failed from ending.
void say_last_words(const char* words) {
  constexpr unsigned kSeconds = 2;
  static_cast<void>(std::signal(SIGALRM, [](int /*signal*/) { std::_Exit(kCouldNotRun); }));
  alarm(kSeconds);
  std::fputs(fmt::format("framelock: {}\n", words).c_str(), stderr);
  alarm(0);
}

int run(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("framelock"));
  CLI::App app{"A live production router for distant venues", "framelock"};
  app.set_version_flag("--version", fmt::format("framelock {}", this_release().name));

  // Setting up.
  add_init(app);
  add_secrets(app);
  add_check(app);
  add_up(app);
  add_join(app);
  add_reset(app);

  // Changing the show.
  add_apply(app);
  add_show(app);
  add_reload(app);
  add_drain(app);
  add_upgrade(app);

  // Running nodes.
  add_nodes(app);
  app.get_subcommand("venue")->preparse_callback([](std::size_t /*words*/) { leave_first_process(); });
  add_hand_off(app);
  add_srt_in(app);
  add_record(app);

  // Operating.
  add_take(app);
  add_start(app);
  add_status(app);
  add_incidents(app);
  add_token(app);
  add_production(app);
  add_backup(app);
  add_restore(app);

  // Rehearsing.
  add_drill(app);
  add_rehearse(app);
  add_emulator(app);
  add_simulate(app);

  refuse_empty_words(app);
  app.require_subcommand(0, 1);
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCouldNotRun;
  }
  if (!app.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", app.help());
  return kCouldNotRun;
}

}  // namespace
}  // namespace framelock

int main(int argc, char** argv) {
  try {
    const int status = framelock::run(argc, argv);
    // The last of the output is still in a buffer, whose failure at the exit nobody would see.
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      throw std::system_error(errno, std::generic_category(), "the output cannot be written");
    return status;
  } catch (const std::exception& error) {
    framelock::say_last_words(error.what());
    return framelock::kCouldNotRun;
  }
}
