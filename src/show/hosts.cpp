#include "show/hosts.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <regex>
#include <set>
#include <sstream>

#include "show/address_kind.h"
#include "wire/id.h"

namespace framelock {

namespace {

/// Names get different ones, so that their nodes' ports do not seem to clash.
Address stand_in_for(const std::string& name) {
  Address address;
  const Id hash = id_of(name);
  std::memcpy(address.ip.data(), &hash, sizeof hash);
  address.ip[0] = kStandInNetwork;
  return address;
}

}  // namespace

HostTable read_host_table(std::string_view text) {
  HostTable table;
  std::istringstream lines{std::string(text)};
  for (std::string ip, name; lines >> ip >> name;) {
    if (const auto address = Address::parse_ip(ip)) table[name] = *address;
  }
  return table;
}

std::string write_host_table(const HostTable& table) {
  std::string text;
  for (const auto& [name, address] : table) text += fmt::format("{} {}\n", address.ip_string(), name);
  return text;
}

Address address_in(const NameAnswer& answer, const std::string& name) {
  std::set<Address> addresses;
  if (answer) addresses.insert(answer->begin(), answer->end());
  if (std::ranges::count(addresses, false, &Address::v6) > 0)
    std::erase_if(addresses, std::mem_fn(&Address::v6));

  const auto refuse = [&](std::string_view cause) { throw std::invalid_argument(name + std::string(cause)); };
  if (addresses.empty())
    refuse(answer ? " is not a known host" : " cannot be looked up: no name server answers");
  if (addresses.size() > 1) refuse(" has several addresses, so nodes might not choose the same one");
  // Debian gives a machine's own name this address, at which no other could reach it.
  if (addresses.begin()->ip_string() == "127.0.1.1")
    refuse(" is 127.0.1.1 here: give it its real address in /etc/hosts");
  return *addresses.begin();
}

Hosts::Hosts(NameService service, std::string_view remembered, IfUnknown if_unknown)
    : service_(std::move(service)), if_unknown_(if_unknown), remembered_(read_host_table(remembered)) {}

Hosts Hosts::as_remembered(NameService service, std::string_view remembered) {
  Hosts hosts(std::move(service), remembered, IfUnknown::kStandIn);
  hosts.found_ = hosts.remembered_;
  return hosts;
}

Address Hosts::find(const std::string& name) try {
  if (found_.contains(name)) return found_.at(name);
  // A name server that is down is slow to fail, so remembered names do not wait for it twice.
  const bool asks = is_answering_ || !remembered_.contains(name);
  const auto answer = asks ? service_(name) : std::nullopt;
  is_answering_ &= answer.has_value();
  return found_[name] = address_in(answer, name);
} catch (const std::invalid_argument&) {
  if (remembered_.contains(name)) return found_[name] = remembered_.at(name);
  if (if_unknown_ == IfUnknown::kRefuse) throw;
  return found_[name] = stand_in_for(name);
}

std::optional<Address> parse_address(std::string text, Hosts* hosts) {
  if (const std::string host = host_name_in(text); hosts != nullptr && !host.empty()) {
    const Address found = hosts->find(host);
    text.replace(0, host.size(), found.v6 ? "[" + found.ip_string() + "]" : found.ip_string());
  }
  return Address::parse(text);
}

std::string host_name_in(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  return is_host_name(host) ? host : "";
}

bool is_host_name(std::string_view text) {
  constexpr std::size_t kLongest = 253;
  static const std::regex kName(R"((\w[-\w]*\.)*\w[-\w]*\.?)");
  static const std::regex kLikeAnAddress(R"((.*\.)?(\d+|0x[0-9a-f]*)\.?|(\d+\.){3}[^.]*)", std::regex::icase);
  return text.size() <= kLongest && std::regex_match(text.begin(), text.end(), kName) &&
         !std::regex_match(text.begin(), text.end(), kLikeAnAddress);
}

}  // namespace framelock
