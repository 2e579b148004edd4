#include "show/starter.h"

#include <fmt/format.h>

#include "show/address_kind.h"
#include "show/show.h"

namespace framelock {
namespace {

/// Room for four paths and the LAN, at the most workers.
constexpr int kPortsForNode = 100;
static_assert(5 * (1 + kMaxWorkers) <= kPortsForNode);

constexpr std::string_view kTop = R"(# A framelock show. Every node reads this same file.
#
#   framelock check show.toml      finds mistakes, and prints what the show needs
#   framelock up show.toml         starts every node on this machine
#   framelock secrets show.toml    writes the secret bundle of each node that you add
#
# To spread it over real machines, give each node that machine's address. Every key is in docs/show-file.md.
name = "first-show"

[video]
fps = "50"                # or "25", "60", "60000/1001", "30000/1001"
mbps = {mbps:<18} # each camera's mean rate

[network]
paths = 4                 # independent routes between any two sites
delay_ms = 20             # their usual delay, one way: one number, or one for each path
mtu = 1500

# A pair of sites that differs:
# [[link]]
# between = ["v1", "hub1"]
# delay_ms = [35, 40, 60, 80]

# A venue's gateway sends its cameras, which make a test signal until they are given an encoder.
# An address is the first of a block of UDP ports. `path = [...]` gives each path its own address and
# interface instead, and a venue behind NAT gives only `bind`.
)";

constexpr std::string_view kVenue = R"([[venue]]
name = "v{number}"
cameras = {cameras:<15} # v{number}/cam1 and so on; or a list of names
{gateways}

)";

constexpr std::string_view kHubs =
    R"(# A hub's routers make the outputs, its receiver hands them on, and its desk serves the operators.
# A desk that listens beyond loopback needs a TLS certificate.
)";

constexpr std::string_view kHub = R"([[hub]]
name = "hub{number}"
router = [
  {{ address = "{r1}" }},
  {{ address = "{r2}" }},
  {{ address = "{r3}" }},
]
receiver = {{ address = "{receiver}" }}
desk = {{ address = "{desk}", listen = "{listen}" }}

)";

constexpr std::string_view kProduction =
    R"(# A production is a set of outputs with one delay and one schedule of cuts.
[[production]]
name = "world"
hub = "hub1"
outputs = {outputs:<15} # world/out1 and so on; or a list of names
delay_ms = 200            # from capture to leaving the router
survive = {survive:<15} # what may fail without a lost frame: a "router", or with three hubs a whole "hub"
deliver = ["hub1"]        # the hubs whose receivers take these outputs
)";

}  // namespace

std::string starter_text(const Starter& starter) {
  using namespace fmt::literals;
  int nodes = 0;
  const auto next_address = [&] {
    return fmt::format(
        "{}:{}", starter.address.v6 ? "[" + starter.address.ip_string() + "]" : starter.address.ip_string(),
        starter.address.port + kPortsForNode * nodes++);
  };
  Address api = is_loopback(starter.address) ? starter.address : Starter{}.address;
  api.port = 8080;

  std::string text = fmt::format(kTop, "mbps"_a = starter.mbps);
  for (int venue = 1; venue <= starter.venues; ++venue) {
    std::string gateways = fmt::format(R"(address = "{}")", next_address());
    if (starter.gateways == 2)
      gateways = fmt::format(R"(gateway = [{{ {} }}, {{ address = "{}" }}])", gateways, next_address());
    text += fmt::format(kVenue, "number"_a = venue, "cameras"_a = starter.cameras, "gateways"_a = gateways);
  }
  text += kHubs;
  for (int hub = 1; hub <= starter.hubs; ++hub) {
    const std::array at{next_address(), next_address(), next_address(), next_address(), next_address()};
    text += fmt::format(kHub, "number"_a = hub, "r1"_a = at[0], "r2"_a = at[1], "r3"_a = at[2],
                        "receiver"_a = at[3], "desk"_a = at[4], "listen"_a = api.plus(hub - 1).to_string());
  }
  return text + fmt::format(kProduction, "outputs"_a = starter.outputs,
                            "survive"_a = starter.hubs >= 3 ? R"("hub")" : R"("router")");
}

}  // namespace framelock
