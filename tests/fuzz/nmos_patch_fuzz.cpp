// A control system's requests, one on each line. None may break a rule, or be lost by a restart.
#include <cstdlib>
#include <sstream>

#include "nmos/plant.h"
#include "nmos/rules.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  static const ShowPtr kShow = parse_show(nmos::kPlant);
  constexpr std::array kNames{"v1", "h/receiver", "h/red"};
  const char* const name = kNames.at(size % kNames.size());
  nmos::PlantNode node(name, kShow);
  const auto& streams = node.bay.streams();
  // The API asks no more of them than which streams there are.
  nmos::Resources resources;
  for (const auto& stream : streams)
    resources.push_back({stream.is_sender() ? "sender" : "receiver", stream.id});
  const auto ask = [&](const char* method, const std::string& path, const std::string& body) {
    nmos::answer(node.bay, resources, {method, path, {}, body, {}, "127.0.0.1"}, node.now += 1ms);
  };

  std::istringstream lines(std::string(data, data + size));
  std::string body;
  for (std::size_t turn = 0; turn < 4 && std::getline(lines, body); ++turn) {
    ask("PATCH", node.path(streams[turn % streams.size()].name, "staged"), body);
    ask("POST", "/x-nmos/connection/v1.1/bulk/" + node.kind(), body);
  }
  node.bay.poll(node.now + 1h);
  if (!nmos::find_conflicts(*node.bay.show(), id_of(name), streams).empty()) std::abort();
  if (!node.disk.empty()) {
    nmos::PlantNode restarted(name, kShow);
    restarted.bay.restore(node.disk);
    if (restarted.bay.record() != node.bay.record()) std::abort();
  }
  try {
    node.bay.follow(lines.str());
  } catch (const nmos::Refusal&) {
    return 0;
  }
  return 0;
}
