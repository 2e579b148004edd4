#include "wire/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>

namespace framelock {

std::optional<Address> Address::parse(std::string_view text) {
  const auto colon = text.rfind(':');
  if (colon == std::string_view::npos || text.find('\0') != std::string_view::npos) return std::nullopt;
  Address address;
  std::string_view host = text.substr(0, colon);
  address.v6 = host.starts_with('[') && host.ends_with(']');
  if (address.v6) host = host.substr(1, host.size() - 2);
  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), address.port);
  if (error != std::errc{} || end != text.end() || !address.is_set()) return std::nullopt;
  if (inet_pton(address.v6 ? AF_INET6 : AF_INET, std::string(host).c_str(), address.ip.data()) != 1) {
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
