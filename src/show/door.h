// A desk's settings: how operators, panels and tally lamps reach it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "wire/address.h"

namespace framelock {

/// SW-P-08 has no login, so it is served only to the addresses in `accept`.
struct PanelConfig {
  Address listen;
  std::vector<std::string> accept;       ///< IP addresses, as Address::ip_string() spells them.
  std::vector<std::string> productions;  ///< That panels may cut. Empty for all.

  bool operator==(const PanelConfig&) const = default;
};

/// A TSL UMD v5 listener, whose display n is the show's camera n.
struct TallyConfig {
  Address to;
  std::vector<std::string> productions;  ///< Whose outputs light the lamps. Empty for all.
};

struct DoorConfig {
  Address listen;                     ///< HTTP. Beyond loopback it needs a certificate.
  std::filesystem::path certificate;  ///< PEM, with its chain. Empty for plain HTTP.
  std::filesystem::path private_key;
  PanelConfig panels;
  std::vector<TallyConfig> tally;
};

}  // namespace framelock
