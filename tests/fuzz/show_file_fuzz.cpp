// Any text is either refused with an InputError, or is a show that hangs together.
#include <algorithm>
#include <cstdlib>

#include "show/changes/reload.h"
#include "show/show_file.h"

namespace framelock {
namespace {

void require(bool holds) {
  if (!holds) std::abort();
}

void check(const Show& show) {
  for (const auto& [id, node] : show.nodes)
    require(node.paths.size() == show.paths + 1U && node.workers >= 1);
  for (const auto& [id, output] : show.outputs) {
    const Production& production = show.productions.at(output.production);
    require(output.replicas[0] != output.replicas[1] && !output.deliveries.empty());
    for (const Id replica : output.replicas) require(std::ranges::count(production.routers, replica) == 1);
    for (const Id camera : output.initial) {
      require(std::ranges::count(production.venues, show.cameras.at(camera).venue) == 1);
    }
  }
  check_reload(show, show, &show.nodes.begin()->second, ShowTime(1000h));
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::ShowPtr show;
  try {
    show = framelock::parse_show({reinterpret_cast<const char*>(data), size});
  } catch (const framelock::InputError&) {
    return 0;
  }
  framelock::check(*show);
  return 0;
}
