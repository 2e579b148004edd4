#include "setup/own_note.h"

#include <fmt/core.h>

namespace framelock {
namespace {

/// Each path had its own key, "bind PLACE", which was empty if the node bound the one in "address PLACE".
LocalValues with_todays_keys(const LocalValues& old) {
  LocalValues values;
  for (const auto& [key, value] : old) {
    if (key.starts_with("bind ")) {
      const std::string* const text = lookup(old, "address" + key.substr(key.find(' ')));
      const Address address = Address::parse(text != nullptr ? *text : "").value_or(Address{});
      values[kBindSetting] += bind_word({address, Address::parse(value).value_or(address)}) + " ";
    } else if (!key.starts_with("address ") && (key != "swp08" || !value.empty())) {
      values[key] = value;
    }
  }
  return values;
}

}  // namespace

bool is_of_a_feed(std::string_view key) {
  return key.starts_with("folder ") || key.starts_with("passphrase_file ") || key.starts_with("sdp ");
}

LocalValues OwnNote::settings() const {
  LocalValues all = inherited;
  all.insert(values.begin(), values.end());
  return all;
}

bool key_by_id(OwnNote& note, const Show& version) {
  const OwnNote before = note;
  for (LocalValues* values : {&note.old_seen, &note.old_used, &note.values, &note.inherited})
    *values = with_keys_by_id(*values, version);
  return note != before;
}

void keep_old_addresses(OwnNote& note, const Show& version) {
  if (note.old_used.empty()) return;
  for (const auto& [id, node] : version.nodes) {
    for (std::size_t path = 0; path < node.paths.size(); ++path) {
      const std::string key = address_setting(id, path);
      if (const auto* edited =
              lookup(note.old_used, fmt::format("{}/{} {}", key, node.paths.size(), node.workers)))
        note.addresses[key] = {node.paths[path].address.to_string(), *edited};
    }
  }
}

OwnNote migrated(OwnNote note, const LocalValues& usual) {
  if (note.old_seen.empty()) return note;
  note.values = with_todays_keys(std::exchange(note.old_seen, {}));
  note.inherited = differences(usual, note.values);
  for (const auto& [key, value] : usual) {
    if (is_of_a_feed(key)) note.inherited[key] = value;
  }
  for (const auto& [key, value] : with_todays_keys(std::exchange(note.old_used, {})))
    note.inherited.erase(key);
  return note;
}

}  // namespace framelock
