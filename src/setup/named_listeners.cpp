#include "setup/named_listeners.h"

#include "show/address_kind.h"
#include "show/draft.h"

namespace framelock {
namespace {

std::string name_key(const std::string& listener) { return listener + " name"; }

/// Visits the key, host name and address of each listener that has a name.
void for_each_named(const LocalValues& settings, const auto& visit) {
  for (const auto& [key, text] : settings) {
    const std::string* const name = lookup(settings, name_key(key));
    if (name == nullptr || name->empty()) continue;
    // A desk that listens on every address has the name by which it is reached.
    if (const auto address = Address::parse(text); address && !is_wildcard(*address))
      visit(key, *name, *address);
  }
}

}  // namespace

LocalValues names_of_listeners(const ShowFile& copy, const std::filesystem::path& origin, Id node) {
  Hosts hosts = Hosts::as_remembered([](const std::string& /*name*/) { return NameAnswer(); }, copy.hosts);
  const Draft draft = read_draft(copy.text, origin, &hosts, copy.pins, Reading::kInForce);
  const Setting& table = draft.node_tables.at(node);
  LocalValues names;
  const auto note = [&](const std::string& listener, const Setting& setting) {
    if (const std::string name = host_name_in(setting.text("")); !name.empty())
      names[name_key(listener)] = name;
  };
  // The name of a desk's `listen` is a setting of the show's own.
  note("metrics", table["metrics"]);
  note("swp08", table["swp08"]["listen"]);
  note("nmos", table["nmos"]["listen"]);
  return names;
}

HostTable hosts_of_listeners(const LocalValues& settings) {
  HostTable hosts;
  for_each_named(settings, [&](const std::string& /*key*/, const std::string& name, Address address) {
    address.port = 0;
    hosts[name] = address;
  });
  return hosts;
}

LocalValues with_names_at(LocalValues values, const LocalValues& settings, const HostTable& hosts) {
  for_each_named(settings, [&](const std::string& key, const std::string& name, const Address& address) {
    if (!values.contains(key) || !hosts.contains(name)) return;
    Address moved = hosts.at(name);
    moved.port = address.port;
    values[key] = moved.to_string();
  });
  return values;
}

}  // namespace framelock
