// A record of connections, from the disk or a twin, is either refused, or keeps the rules through a reload.
#include <cstdlib>

#include "nmos/plant.h"
#include "nmos/rules.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  static const ShowPtr kShow = parse_show(nmos::kPlant);
  for (const char* name : {"v1", "h/receiver", "h/red"}) {
    nmos::PlantNode node(name, kShow);
    try {
      node.bay.restore({data, data + size});
    } catch (const nmos::Refusal&) {
      continue;
    }
    const std::string record = node.bay.record();
    node.bay.reload(kShow, nmos::two_networks());
    if (node.bay.record() != record) std::abort();
    if (!nmos::find_conflicts(*node.bay.show(), id_of(name), node.bay.streams()).empty()) std::abort();
    nmos::resources_of(node.bay, {}, node.now);
    for (const nmos::Stream& stream : node.bay.streams()) {
      if (stream.is_sender()) nmos::transport_file_of(node.bay, stream, node.now);
    }
  }
  return 0;
}
