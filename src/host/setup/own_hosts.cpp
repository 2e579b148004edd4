#include "setup/own_hosts.h"

#include <spdlog/spdlog.h>

#include "show/address_kind.h"

namespace framelock {
namespace {

constexpr std::string_view kHostsRecord = "show/hosts";

}  // namespace

OwnHosts::OwnHosts(Records& records) : records_(records) {
  if (const auto record = records.get(kHostsRecord))
    in_use_ = read_host_table(std::string(record->begin(), record->end()));
}

std::vector<std::string> OwnHosts::unknown() const {
  std::vector<std::string> names;
  for (const auto& [name, address] : in_use_) {
    if (is_stand_in(address)) names.push_back(name);
  }
  return names;
}

void OwnHosts::hear_version(std::string_view hosts, bool is_first) {
  const HostTable before = std::exchange(of_version_, read_host_table(hosts));
  HostTable table = of_version_;
  for (auto& [name, address] : table) {
    if (!is_first && before.contains(name) && before.at(name) != address && !is_stand_in(address))
      offered_[name] = address;
    if (in_use_.contains(name) && !is_stand_in(in_use_.at(name))) address = in_use_.at(name);
  }
  use(std::move(table));
}

void OwnHosts::ask(const NameService& names) {
  for (const auto& [name, address] : in_use_) {
    try {
      if (const NameAnswer answer = names(name)) offered_[name] = address_in(answer, name);
    } catch (const std::invalid_argument& error) {
      spdlog::debug("{}", error.what());
    }
  }
}

bool OwnHosts::move(const std::function<bool(const HostTable&)>& accept) {
  std::erase_if(offered_, [&](const auto& offer) {
    return !in_use_.contains(offer.first) || in_use_.at(offer.first) == offer.second;
  });
  const auto try_moves = [&](const HostTable& moves) {
    HostTable table = moves;
    table.insert(in_use_.begin(), in_use_.end());
    if (!accept(table)) return false;
    for (const auto& [name, address] : moves) spdlog::info("{} is now at {}", name, address.ip_string());
    use(std::move(table));
    return true;
  };
  if (offered_.size() > 1 && try_moves(offered_)) return true;
  bool has_moved = false;
  for (const auto& offer : offered_) has_moved |= try_moves({offer});
  return has_moved;
}

void OwnHosts::use(HostTable table) {
  if (table == in_use_) return;
  in_use_ = std::move(table);
  const std::string text = write_host_table(in_use_);
  records_.put(std::string(kHostsRecord), Buffer(text.begin(), text.end()), {});
}

}  // namespace framelock
