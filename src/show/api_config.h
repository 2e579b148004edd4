// A desk's settings: how operators, panels and tally lamps reach it.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "show/numbering.h"
#include "wire/address.h"
#include "wire/id.h"

namespace framelock {

/// SW-P-08 has no login, so it is served only to the addresses in `accept`.
struct PanelConfig {
  Address listen;
  std::vector<std::string> accept;            ///< IP addresses, as Address::ip_string() spells them.
  std::vector<std::string> one_panel;         ///< Those at which all connections are one panel's.
  std::vector<Id> productions;                ///< That panels may cut.
  std::map<std::size_t, std::string> salvos;  ///< The full names of those that panels may fire, by group.
};

/// A TSL UMD v5 listener.
struct TallyConfig {
  Address to;
  std::vector<Id> productions;  ///< Whose outputs light the lamps.
};

struct ApiConfig {
  Address listen;                     ///< HTTP. Beyond loopback it needs a certificate.
  std::string host_name;              ///< If `listen` was written as one. The certificate is then for that.
  std::filesystem::path certificate;  ///< PEM, with its chain. Empty for plain HTTP.
  std::filesystem::path private_key;
  PanelConfig panels;
  std::vector<TallyConfig> tally;
  /// In the order in which panels and tally lamps number them. Empty at a desk that has neither.
  std::vector<Id> cameras;
  std::vector<Id> outputs;
  /// Whether a reload may move their numbers, because the file lists them or says so.
  bool cameras_may_move = false;
  bool outputs_may_move = false;
  NumberHistory camera_history, output_history;  ///< Empty unless the show keeps those numbers for it.
};

/// Whether a host's name or IP address can only mean this machine.
bool names_loopback(const std::string& host);

}  // namespace framelock
