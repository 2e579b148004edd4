#include "show/hosts.h"

#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <memory>
#include <regex>
#include <set>
#include <sstream>

namespace framelock {

std::optional<std::vector<Address>> ask_system(const std::string& name) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (getaddrinfo(name.c_str(), nullptr, &hints, &first) == EAI_AGAIN) return std::nullopt;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, freeaddrinfo);
  std::vector<Address> addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> ip{};
    getnameinfo(entry->ai_addr, entry->ai_addrlen, ip.data(), ip.size(), nullptr, 0, NI_NUMERICHOST);
    if (const auto address = Address::parse_ip(ip.data())) addresses.push_back(*address);
  }
  return addresses;
}

Hosts::Hosts(NameService service, std::string_view remembered) : service_(std::move(service)) {
  std::istringstream lines{std::string(remembered)};
  for (std::string ip, name; lines >> ip >> name;) {
    if (const auto address = Address::parse_ip(ip)) remembered_[name] = *address;
  }
}

Hosts Hosts::as_remembered(NameService service, std::string_view remembered) {
  Hosts hosts(std::move(service), remembered);
  hosts.found_ = hosts.remembered_;
  return hosts;
}

Address Hosts::find(const std::string& name) {
  if (found_.contains(name)) return found_.at(name);
  // A name server that is down takes seconds to fail, so remembered names do not wait for it twice.
  const bool asks = is_answering_ || !remembered_.contains(name);
  const auto answer = asks ? service_(name) : std::nullopt;
  is_answering_ &= answer.has_value();
  std::set<Address> addresses;
  if (answer) addresses.insert(answer->begin(), answer->end());
  if (std::ranges::count(addresses, false, &Address::v6) > 0)
    std::erase_if(addresses, std::mem_fn(&Address::v6));
  if (addresses.empty() && remembered_.contains(name)) addresses = {remembered_.at(name)};

  const auto refuse = [&](std::string_view cause) { throw std::invalid_argument(name + std::string(cause)); };
  if (addresses.empty())
    refuse(answer ? " is not a known host" : " cannot be looked up: no name server answers");
  if (addresses.size() > 1) refuse(" has several addresses, so nodes might not choose the same one");
  // Debian gives a machine's own name this address, at which no other could reach it.
  if (addresses.begin()->ip_string() == "127.0.1.1")
    refuse(" is 127.0.1.1 here: give it its real address in /etc/hosts");
  return found_[name] = *addresses.begin();
}

std::string Hosts::to_text() const {
  std::string text;
  for (const auto& [name, address] : found_) text += fmt::format("{} {}\n", address.ip_string(), name);
  return text;
}

std::optional<Address> parse_address(std::string text, Hosts* hosts) {
  if (const std::string host = text.substr(0, text.rfind(':')); hosts != nullptr && is_host_name(host)) {
    const Address found = hosts->find(host);
    text.replace(0, host.size(), found.v6 ? "[" + found.ip_string() + "]" : found.ip_string());
  }
  return Address::parse(text);
}

bool is_host_name(std::string_view text) {
  constexpr std::size_t kLongest = 253;
  static const std::regex kName(R"((\w[-\w]*\.)*\w[-\w]*\.?)");
  static const std::regex kLikeAnAddress(R"((.*\.)?(\d+|0x[0-9a-f]*)\.?|(\d+\.){3}[^.]*)", std::regex::icase);
  return text.size() <= kLongest && std::regex_match(text.begin(), text.end(), kName) &&
         !std::regex_match(text.begin(), text.end(), kLikeAnAddress);
}

}  // namespace framelock
