// A control system's requests, one on each line. None may break a rule, or be lost by a restart.
#include <cstdlib>
#include <sstream>

#include "nmos/plant.h"
#include "nmos/rules.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  static const ShowPtr kShow = parse_show(nmos::kPlant);
  for (const char* name : {"v1", "h/receiver", "h/red"}) {
    nmos::PlantNode node(name, kShow);
    const auto& streams = node.bay.streams();
    std::istringstream lines(std::string(data, data + size));
    std::string body;
    for (std::size_t turn = 0; turn < 4 && std::getline(lines, body); ++turn) {
      node.ask({"PATCH", node.path(streams[turn % streams.size()].name, "staged"), {}, body});
      node.ask({"POST", "/x-nmos/connection/v1.1/bulk/" + node.kind(), {}, body});
    }
    node.bay.poll(node.now + 1h);
    if (!nmos::find_conflicts(*node.bay.show(), id_of(name), streams).empty()) std::abort();

    nmos::PlantNode restarted(name, kShow);
    restarted.bay.restore(node.bay.record());
    if (restarted.bay.record() != node.bay.record()) std::abort();
    try {
      restarted.bay.follow(lines.str());
    } catch (const nmos::Refusal&) {
      continue;
    }
  }
  return 0;
}
