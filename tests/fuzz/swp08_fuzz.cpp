// A panel's bytes, and the replies that they call for, which must read back whole.
#include <cstdlib>

#include "desk/door/panels/swp08.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  const std::string name(data, data + size);
  std::vector<Buffer> messages = swp08::Deframer().feed({data, size});
  messages.emplace_back(data, data + size);  // Past the checksum, which a fuzzer seldom gets right.
  for (const Buffer& message : messages) {
    const auto request = swp08::parse(message);
    if (!request) continue;
    const Buffer reply = request->name_length > 0
                             ? swp08::names(*request, {name})
                             : swp08::crosspoint(swp08::Command::kTally, request->point, request->extended);
    const auto read_back = swp08::Deframer().feed(reply);
    if (read_back.size() != 1 || read_back[0].empty()) std::abort();
  }
  return 0;
}
