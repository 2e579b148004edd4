#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace framelock {

/// An IPv4 or IPv6 address and a port. The default value means "none".
struct Address {
  std::array<std::uint8_t, 16> ip{};  ///< IPv4 uses the first four bytes.
  std::uint16_t port = 0;
  bool v6 = false;

  /// Reads "192.0.2.1:7000" or "[2001:db8::1]:7000".
  static std::optional<Address> parse(std::string_view text);
  /// Reads "192.0.2.1" or "2001:db8::1", and leaves the port at 0.
  static std::optional<Address> parse_ip(std::string_view text);
  std::string to_string() const;
  std::string ip_string() const;

  bool is_set() const { return port != 0; }
  Address plus(int ports) const { return {ip, static_cast<std::uint16_t>(port + ports), v6}; }

  auto operator<=>(const Address&) const = default;
};

}  // namespace framelock
