// Whatever a node's note of host names holds, each name that it gives an address is given the same again.
#include <cstdlib>
#include <sstream>

#include "show/hosts.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  const NameService down = [](const std::string& /*name*/) { return std::nullopt; };
  const std::string note(data, data + size);
  Hosts hosts(down, note);
  std::map<std::string, Address> found;
  std::istringstream words(note);
  for (std::string name; words >> name;) {
    try {
      if (is_host_name(name)) found.emplace(name, hosts.find(name));
    } catch (const std::invalid_argument&) {
      continue;
    }
  }
  Hosts restarted(down, hosts.to_text());
  for (const auto& [name, address] : found) {
    if (restarted.find(name) != address) std::abort();
  }
  return 0;
}
