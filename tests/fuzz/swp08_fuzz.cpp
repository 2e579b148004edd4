// A mixer's tally, or a panel's bytes and the replies that they call for, which must read back whole.
#include <cstdlib>

#include "desk/api/panels/labels.h"
#include "desk/api/panels/swp08.h"
#include "tally/tsl.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace framelock;
  if (const auto displays = read_tsl({data, size}, 0); displays && displays->size() > size) std::abort();
  const std::string name(data, data + size);
  auto messages = swp08::Deframer().feed({data, size});
  messages.emplace_back(std::in_place, data,
                        data + size);  // Past the checksum, which a fuzzer seldom gets right.
  for (const auto& message : messages) {
    const auto request = message ? swp08::parse(*message) : std::nullopt;
    if (!request) continue;
    const swp08::Protect state{swp08::Protect::By::kPanel, request->device};
    for (const Buffer& reply :
         {request->name_length > 0
              ? swp08::names(*request, make_labels({name}, {}, request->name_length))
              : swp08::crosspoint(swp08::Command::kTally, request->point, request->extended),
          swp08::protect(swp08::Command::kProtected, request->point, state, request->extended),
          swp08::stored(*request), swp08::group_tally(*request, {&request->point, 1})}) {
      const auto read_back = swp08::Deframer().feed(reply);
      if (read_back.size() != 1 || !read_back[0]) std::abort();
    }
  }
  return 0;
}
