#include "wire/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>

namespace framelock {

std::optional<Address> Address::parse(std::string_view text) {
  const auto colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  auto address = parse_ip(bracketed ? host.substr(1, host.size() - 2) : host);
  if (!address || address->v6 != bracketed) return std::nullopt;
  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), address->port);
  if (error != std::errc{} || end != text.end() || !address->is_set()) return std::nullopt;
  return address;
}

std::optional<Address> Address::parse_ip(std::string_view text) {
  Address address{.v6 = text.find(':') != std::string_view::npos};
  if (text.find('\0') != std::string_view::npos ||
      inet_pton(address.v6 ? AF_INET6 : AF_INET, std::string(text).c_str(), address.ip.data()) != 1) {
    return std::nullopt;
  }
  return address;
}

std::string Address::ip_string() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(v6 ? AF_INET6 : AF_INET, ip.data(), text.data(), text.size());
}

std::string Address::to_string() const {
  return v6 ? fmt::format("[{}]:{}", ip_string(), port) : fmt::format("{}:{}", ip_string(), port);
}

}  // namespace framelock
