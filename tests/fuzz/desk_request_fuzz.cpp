// What a client can send a desk: a command's body, a query, and the headers that the guard reads.
#include "desk/api/authorizer.h"
#include "show/show_file.h"

namespace framelock {
namespace {

constexpr std::string_view kShow = R"(
name = "fuzz"
video = { sound_channels = 2 }
venue = { name = "v1", cameras = 2, address = "10.0.0.1:7000" }
production = { name = "world", outputs = 2 }
[[hub]]
name = "london"
router = [{ address = "10.0.0.2:7000" }, { address = "10.0.0.3:7000" }, { address = "10.0.0.4:7000" }]
receiver = { address = "10.0.0.5:7000" }
)";

/// Anything but an ApiError would end the API server's thread.
template <class Read>
void attempt(const Read& read) {
  try {
    read();
  } catch (const ApiError& error) {
    if (error.status / 100 != 4) std::abort();
  }
}

void check(const Press& press) {
  Command command;
  command.operator_name = press.operator_name;
  command.action = press.action;
  command.id.sender = press.sender;
  command.pressed = press.pressed_frame.value_or(0);
  if (!press.sender.starts_with("anna/") || !is_well_formed(command)) std::abort();
}

void read_all_ways(const std::string& text) {
  static const ShowPtr show = parse_show(kShow);
  const Grant grant{"anna", {"world"}, true};
  attempt([&] {
    const Json body = parse_object(text);
    for (const char* type : {"take", "preview", "cancel", "lock"}) {
      attempt([&] { check(read_press(*show, grant, type, body, 90'000'000'000)); });
    }
    attempt([&] { read_start(*show, grant, body); });
    attempt([&] { read_meters(*show, grant, body); });
    attempt([&] { read_listen(*show, grant, body); });
    attempt([&] { read_pages(*show, grant, body); });
    read_watch(*show, grant, body);
  });
  attempt([&] {
    const Query query(text, {"production", "limit", "since"});
    query.time("since");
    query.integer("limit", 100, 0);
    query.productions(*show, grant);
  });
  for (const char* header : {"host", "authorization", "sec-websocket-protocol"}) {
    const http::Request request{.headers = {{header, text}}};
    attempt([&] { Authorizer(false).check_site(request); });
    attempt([&] { Authorizer::token_hash(request); });
  }
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::read_all_ways({data, data + size});
  return 0;
}
