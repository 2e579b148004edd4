// A show with NMOS, and one node of it as a control system meets it, with no socket.
#pragma once

#include <fmt/core.h>

#include "nmos/api.h"
#include "show/show_file.h"

namespace framelock::nmos {

inline const std::string kPlant = R"(name = "plant"
video.fps = 25
[[venue]]
name = "v1"
address = "10.1.1.1:7000"
cameras = 0
nmos.listen = "10.1.1.1:8090"
[[venue.camera]]
name = "xs"
format = "jpeg-xs 1920x1080i 4:2:2 10-bit"
mbps = 100
rtp = "239.10.1.1:5004"
second_leg = { rtp = "239.11.1.1:5004", interface = "blue" }
sound = { rtp = "239.10.2.1:5004", format = "L24/48000/2" }
data.rtp = "239.10.3.1:5004"
[[venue.camera]]
name = "small"
format = "jpeg 64x64"
rtp = "0.0.0.0:5010"

[[hub]]
name = "h"
router = [{ address = "10.2.1.1:7000" }, { address = "10.2.1.2:7000" }, { address = "10.2.1.3:7000" }]
receiver = [
  { address = "10.2.1.4:7000", nmos.listen = "10.2.1.4:8090" },
  { name = "red", address = "10.2.1.5:7000", nmos.listen = "10.2.1.5:8090" },
  { name = "blue", address = "10.2.1.6:7000", twin_of = "red", nmos.listen = "10.2.1.6:8090" },
]

[[production]]
name = "world"
deliver = "h/receiver"
format = "jpeg-xs 1920x1080i 4:2:2 10-bit"
[[production.output]]
name = "out1"
initial = "v1/xs"
rtp.to = "239.20.1.1:5004"
sound = { format = "L24/48000/6", rtp = { to = "239.20.2.1:5004", channel_order = "51" } }
data.rtp.to = "239.20.3.1:5004"
[[production.output]]
name = "split"
layers = 2
initial = ["v1/xs", "v1/xs"]
rtp.to = ["239.20.4.1:5004", "239.20.4.2:5004"]

[[production]]
name = "safe"
deliver = "h/red"
format = "jpeg-xs 1920x1080i 4:2:2 10-bit"
[[production.output]]
name = "out1"
initial = "v1/xs"
rtp = { to = "239.21.1.1:5004", from = "10.8.0.5", twin = { to = "239.22.1.1:5004", from = "10.9.0.6" } }
)";

inline const std::string kXsSdp = R"(v=0
o=- 1 1 IN IP4 10.8.0.9
s=encoder
t=0 0
m=video 6000 RTP/AVP 112
c=IN IP4 232.1.1.1/32
a=source-filter: incl IN IP4 232.1.1.1 10.8.0.9
a=rtpmap:112 jxsv/90000
a=fmtp:112 packetmode=0; sampling=YCbCr-4:2:2; width=1920; height=1080; interlace; depth=10; exactframerate=25; colorimetry=BT709; TCS=SDR
)";

inline Address ip(std::string_view text) { return Address::parse_ip(text).value(); }

inline Machine two_networks() {
  return {{{"red", {2, 0, 0, 0, 0, 1}, {ip("10.8.0.1")}}, {"blue", {2, 0, 0, 0, 0, 2}, {ip("10.9.0.1")}}},
          [](const Address& to, const std::string& interface) {
            if (to.ip == Address().ip) return ip("127.0.0.1");
            return ip(interface == "blue" ? "10.9.0.1" : "10.8.0.1");
          }};
}

struct PlantNode {
  explicit PlantNode(std::string_view name, const std::string& text = kPlant)
      : PlantNode(name, parse_show(text)) {}
  PlantNode(std::string_view name, const ShowPtr& show)
      : bay(show, id_of(name), two_networks(), [this](const std::string& record) {
          if (is_disk_full) throw std::runtime_error("no space");
          disk = record;
        }) {}

  http::Response ask(http::Request request) {
    now += 1ms;
    if (request.peer.empty()) request.peer = "127.0.0.1";
    resources = resources_of(bay, resources, now);
    return answer(bay, resources, request, now, elsewhere);
  }
  Json get(const std::string& path) { return Json::parse(ask({"GET", path}).body); }

  const Stream& stream(std::string_view name) const {
    return bay.streams().at(std::ranges::find(bay.streams(), name, &Stream::name) - bay.streams().begin());
  }
  std::string path(std::string_view name, std::string_view part) const {
    return fmt::format("/x-nmos/connection/v1.1/single/{}/{}/{}", kind(), stream(name).id, part);
  }
  std::string kind() const { return bay.node().role == Role::kVenue ? "receivers" : "senders"; }

  http::Response patch(std::string_view name, const Json& body) {
    return ask({"PATCH", path(name, "staged"), {}, body.dump()});
  }
  /// Activates at once.
  http::Response connect(std::string_view name, Json body) {
    body["activation"]["mode"] = "activate_immediate";
    return patch(name, body);
  }

  ShowTime now{1'800'000'000s};
  std::string disk;
  bool is_disk_full = false;
  Elsewhere elsewhere;
  PatchBay bay;
  Resources resources;
};

inline Json with_sdp(const std::string& sdp) {
  return {{"transport_file", {{"data", sdp}, {"type", "application/sdp"}}}};
}

inline Json with_legs(const std::vector<Json>& legs) { return {{"transport_params", legs}}; }

inline Json sending_to(const std::string& group, int port = 5004) {
  return {{"destination_ip", group}, {"destination_port", port}};
}

}  // namespace framelock::nmos
