#include "desk/version_history.h"

#include <fmt/core.h>

#include "catalogue/parts.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr std::string_view kFiles = "history/file/";
constexpr std::string_view kRevisions = "history/revision/";

/// They sort by their numbers.
std::string record_of(std::string_view kind, std::uint64_t number) {
  return fmt::format("{}{:020}", kind, number);
}

std::string record_of(const std::string& production, std::uint64_t revision) {
  return fmt::format("{}-{:08x}", record_of(kRevisions, revision),
                     static_cast<std::uint32_t>(id_of(production)));
}

void drop_oldest(Records& records, std::string_view kind, std::size_t most) {
  std::vector<std::string> names = records.names(kind);
  names.resize(names.size() - std::min(names.size(), most));
  for (std::string& name : names) records.put(std::move(name), std::nullopt, {});
}

}  // namespace

std::uint64_t first_version_with_plant(const ShowFile& file) {
  // A file that productions are asked about is first proposed, in a version of its own.
  const Approval& approval = plant_approval(file);
  return first_version_of(approval) + (approval.asked.empty() ? 0 : 1);
}

void keep_history(Records& records, const Version& before, const Version& next) {
  if (before.number == 0) return;
  if (plant_approval(before.file) != plant_approval(next.file)) {
    Version last{.show = before.show, .number = before.number, .file = before.file};
    last.file.stills.clear();
    last.file.pins.roster.of_teams.clear();
    last.file.approval = plant_approval(before.file);
    last.file.plant.reset();
    records.put(record_of(kFiles, last.number), encode(last), {});
    drop_oldest(records, kFiles, kMostEarlierFiles);
  }
  for (const auto& [name, listed] : before.file.pins.roster.of_teams) {
    const ListedProduction* now = lookup(next.file.pins.roster.of_teams, name);
    if (now == nullptr || *now != listed) records.put(record_of(name, listed.revision), encode(listed), {});
  }
  drop_oldest(records, kRevisions, kMostEarlierRevisions);
}

std::optional<Version> earlier_version(const Records& records, std::uint64_t number) {
  const std::vector<std::string> names = records.names(kFiles);
  const auto name = std::ranges::lower_bound(names, record_of(kFiles, number));
  const std::optional<Buffer> record = name != names.end() ? records.get(*name) : std::nullopt;
  std::optional<Version> version = record ? decode<Version>(*record) : std::nullopt;
  if (!version || number < first_version_with_plant(version->file)) return std::nullopt;
  version->number = number;
  return version;
}

std::optional<ListedProduction> earlier_revision(const Records& records, const std::string& production,
                                                 std::uint64_t revision) {
  const std::optional<Buffer> record = records.get(record_of(production, revision));
  return record ? decode<ListedProduction>(*record) : std::nullopt;
}

}  // namespace framelock
