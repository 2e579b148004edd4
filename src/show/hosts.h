// Host names in a show file.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "show/lookups.h"

namespace framelock {

using NameService = std::function<NameAnswer(const std::string& name)>;

using HostTable = std::map<std::string, Address>;
/// As in /etc/hosts. Of two lines for one name, the later counts.
HostTable read_host_table(std::string_view text);
std::string write_host_table(const HostTable& table);

/// Throws std::invalid_argument, with the cause, unless the name has one address.
Address address_in(const NameAnswer& answer, const std::string& name);

/// What becomes of a name that has no address, and is not remembered. Nothing is ever sent to a stand-in.
enum class IfUnknown : std::uint8_t { kRefuse, kStandIn };

/// The names of one reading of a file.
class Hosts {
 public:
  /// `remembered` is the `to_text` of an earlier reading. It stands in for a name that cannot be found now,
  /// so that a node can restart while its name server is down.
  explicit Hosts(NameService service = ask_system, std::string_view remembered = "",
                 IfUnknown if_unknown = IfUnknown::kRefuse);

  /// For the text of that earlier reading: its names stand as they did, whatever has become of them.
  static Hosts as_remembered(NameService service, std::string_view remembered);

  /// To refuse a name, it throws as `address_in`.
  Address find(const std::string& name);
  std::string to_text() const { return write_host_table(found_); }

 private:
  NameService service_;
  IfUnknown if_unknown_;
  bool is_answering_ = true;
  HostTable remembered_;
  HostTable found_;
};

/// "192.0.2.1:7000" or "[2001:db8::1]:7000", or with `hosts` "r1.example.net:7000". Empty if it is none of
/// these. Throws as `Hosts::find`.
std::optional<Address> parse_address(std::string text, Hosts* hosts);

/// Letters, digits, hyphens and dots (RFC 1123), and the underscores of containers' names, but not what could
/// be a mistyped IP address.
bool is_host_name(std::string_view text);
/// That of "r1.example.net:7000". Empty if the address has none.
std::string host_name_in(const std::string& address);

}  // namespace framelock
