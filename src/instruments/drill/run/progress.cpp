#include "drill/run/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include "drill/file/event_names.h"

namespace framelock::drill {
namespace {

constexpr std::string_view kClearLine = "\r\033[K";

std::string target_of(const Event& event) {
  if (event.kind <= EventKind::kLimit) {
    const Links& links = event.links;
    if (!event.nodes.empty()) {
      return fmt::format("{}{}{}{}",
                         event.one_way   ? "from "
                         : event.inbound ? "to "
                                         : "",
                         fmt::join(event.nodes, " "), links.paths.empty() ? "" : ", path ",
                         fmt::join(links.paths, "+"));
    }
    return fmt::format("{}{}, path {}", links.first,
                       links.second == kAnySite ? "" : (event.one_way ? " to " : " and ") + links.second,
                       fmt::join(links.paths, "+"));
  }
  if (event.kind == EventKind::kBurst) return fmt::format("of {} switches", event.switches);
  // An event has only one of these.
  return fmt::format("{}{}{}{}", event.site, fmt::join(event.nodes, " "), fmt::join(event.cameras, " "),
                     event.output.empty() ? event.production : event.output);
}

}  // namespace

bool Progress::is_terminal() { return isatty(STDOUT_FILENO) != 0; }

void Progress::status(Duration elapsed, const std::string& text) {
  const std::string line = fmt::format("{:7.1f} s  {}", to_seconds(elapsed), text);
  if (terminal_) {
    fmt::print("{}{}", kClearLine, line);
    std::fflush(stdout);
  } else if (elapsed >= next_printed_) {
    next_printed_ += std::clamp<Duration>(elapsed / 10, 5s, 60s);
    say(line);
  }
}

void Progress::say(const std::string& text) const {
  fmt::print("{}{}\n", terminal_ ? kClearLine : "", text);
  std::fflush(stdout);
}

std::string announce(const Event& event, bool undone) {
  return fmt::format("{:7.1f} s  {}{} {}", to_seconds(event.at + (undone ? event.lasts.value_or(0s) : 0s)),
                     undone ? "end of " : "", event.gently ? "restart" : name_of(event.kind),
                     target_of(event));
}

}  // namespace framelock::drill
