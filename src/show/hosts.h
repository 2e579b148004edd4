// Host names in a show file. They are looked up when the file is read, and never on air.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "wire/address.h"

namespace framelock {

/// A name's addresses, without ports. Nothing at all if no name server answered.
using NameService = std::function<std::optional<std::vector<Address>>(const std::string& name)>;

/// The machine's own: /etc/hosts and DNS.
std::optional<std::vector<Address>> ask_system(const std::string& name);

/// The names of one reading of a file.
class Hosts {
 public:
  /// `remembered` is the `to_text` of an earlier reading. It stands in for a name that cannot be found now,
  /// so that a node can restart while its name server is down.
  explicit Hosts(NameService service = ask_system, std::string_view remembered = "");

  /// For the text of that earlier reading: its names stand as they did, whatever has become of them.
  static Hosts as_remembered(NameService service, std::string_view remembered);

  /// Throws std::invalid_argument, with the cause, unless the name has one address.
  Address find(const std::string& name);
  std::string to_text() const;

 private:
  NameService service_;
  bool is_answering_ = true;
  std::map<std::string, Address> remembered_;
  std::map<std::string, Address> found_;
};

/// "192.0.2.1:7000" or "[2001:db8::1]:7000", or with `hosts` "r1.example.net:7000". Empty if it is none of
/// these. Throws as `Hosts::find`.
std::optional<Address> parse_address(std::string text, Hosts* hosts);

/// Letters, digits, hyphens and dots (RFC 1123), and the underscores of containers' names, but not what could
/// be a mistyped IP address.
bool is_host_name(std::string_view text);

}  // namespace framelock
