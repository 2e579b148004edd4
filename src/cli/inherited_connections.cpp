#include "cli/inherited_connections.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "nmos/record.h"
#include "show/address_kind.h"
#include "show/keys/private_file.h"
#include "show/read_failure.h"
#include "show/setting.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

/// The gateways of every show that this one has run, itself included. An earlier release kept no such record.
constexpr std::string_view kFellowsRecord = "show/fellows";
using Fellows = std::set<Id>;

std::optional<Fellows> saved_fellows(const Records& records) {
  const std::optional<Buffer> record = records.get(kFellowsRecord);
  return record ? decode<Fellows>(*record) : std::nullopt;
}

/// Of twins that share a machine, the first is the heir.
bool may_inherit(const Show& show, const NodeConfig& self) {
  if (self.role != Role::kVenue) return false;
  const NodeConfig& first = show.nodes.at(show.sites.at(self.venue()).gateways.front());
  const Address& listen = first.nmos.listen;
  return first.id == self.id || !listen.is_set() || (!is_loopback(listen) && interface_with(listen).empty());
}

/// Each file is named for its node's id.
Id owner_of(const fs::path& file) {
  const std::string name = file.stem();
  std::uint32_t id = 0;
  std::from_chars(name.data(), name.data() + name.size(), id, 16);
  return Id{id};
}

bool is_heir_to(const NodeShow& show, const fs::path& file) {
  using Part = nmos::Record::Part;
  nmos::Record record(read_patiently([&] { return read_text_file(file); }));
  // This gateway may have been down for all the time that the two were twins.
  if (record.names_gateway(show.self().id)) return false;
  const auto no_route = [](const Address& /*to*/, const std::string& /*interface*/) { return std::nullopt; };
  const auto streams =
      nmos::streams_of(*show.show(), show.self().id, {list_interfaces(), no_route, show.hosts()});
  return std::ranges::any_of(streams, [&](const nmos::Stream& stream) {
    return record.find(stream, Part::kActive) || record.find(stream, Part::kScheduled);
  });
}

}  // namespace

void note_never_started(Records& records) { records.put(std::string(kFellowsRecord), encode(Fellows()), {}); }

void note_fellow_gateways(NodeShow& show) {
  if (show.self().role != Role::kVenue) return;
  Fellows fellows = saved_fellows(show.records()).value_or(Fellows());
  const std::size_t known = fellows.size();
  for (const auto& [id, node] : show.show()->nodes) {
    if (node.role == Role::kVenue) fellows.insert(id);
  }
  if (fellows.size() > known) show.records().put(std::string(kFellowsRecord), encode(fellows), {});
}

void inherit_connections(NodeShow& show) try {
  const fs::path& own = show.self().nmos.store;
  if (!may_inherit(*show.show(), show.self()) || !fs::exists(own.parent_path()) || fs::exists(own)) return;
  const std::optional<Fellows> saved = saved_fellows(show.records());
  if (!saved && show.home().exists()) return;  // It cannot tell which nodes were its twins.
  const Fellows fellows = saved.value_or(Fellows());
  const auto home_of = [&](const fs::path& file) {
    return Home(show.own_file().path(), show.home().show(), owner_of(file));
  };
  fs::path latest;
  // Each start saves that record.
  fs::file_time_type since = fellows.empty() ? fs::file_time_type::min()
                                             : RecordFolder::saved_at(show.home().folder(), kIdentityRecord);
  for (const fs::path& file : fs::directory_iterator(own.parent_path())) {
    if (file.extension() != own.extension() || show.show()->nodes.contains(owner_of(file)) ||
        fellows.contains(owner_of(file)) || !home_of(file).exists() || fs::last_write_time(file) <= since ||
        !is_heir_to(show, file))
      continue;
    latest = file;
    since = fs::last_write_time(file);
  }
  if (latest.empty()) return;
  if (home_of(latest).is_in_use()) {
    write_private_file(own, read_text_file(latest));
  } else {
    // With the new date, the other can take it back. Unlike a copy, this needs no room on the disk.
    fs::last_write_time(latest, fs::file_time_type::clock::now());
    fs::rename(latest, own);
    sync_folder(own.parent_path());
  }
  spdlog::info("it has taken over the NMOS connections in {}", latest.string());
} catch (const std::runtime_error& error) {
  spdlog::warn("it could not look for the NMOS connections of an earlier gateway: {}", error.what());
}

}  // namespace framelock
