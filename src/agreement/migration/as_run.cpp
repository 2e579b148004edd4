#include "migration/as_run.h"

#include "wire/packed.h"

namespace framelock::migration {
namespace {

// These are as the releases had them.

struct Name {
  Id id{};
  std::string name;
};

struct OldProduction {
  std::string name;
  Rate rate;
  std::array<Id, 3> routers{};
};

/// As formats 2 and 3 parked it, and as every format summed it.
struct PlainRow {
  ShowTime time;
  OldProduction production;
  Name output;
  std::vector<Name> sources;
  RowCause cause{};
  std::string operator_name;
  std::string sender;
  std::uint64_t sequence = 0;
  Level sound_levels = 0;
};

/// As format 4 parked it. Names and productions are numbered from 0, in the order in which records bring
/// them.
struct PackedRow {
  ShowTime time;
  std::uint32_t production = 0;
  std::vector<std::uint32_t> names;  ///< Of its output, operator and sender, and then of its sources.
  RowCause cause{};
  std::uint64_t sequence = 0;
  Level sound_levels = 0;
  bool is_rebuilt = false;
};
constexpr std::size_t kNamesBeforeSources = 3;

struct PackedRecord {
  std::uint8_t zero = 0;  ///< A plain list that began so would end here, so neither passes for the other.
  std::vector<Name> new_names;
  std::vector<OldProduction> new_productions;
  std::vector<PackedRow> rows;
};

ProductionOfTheDay present(const OldProduction& old) { return {old.name, old.rate, old.routers}; }

AsRun present(const PlainRow& old) {
  AsRun row{.time = old.time,
            .production = present(old.production),
            .output = {old.output.id, old.output.name},
            .cause = old.cause,
            .operator_name = old.operator_name,
            .id = {old.sender, old.sequence},
            .sound_levels = old.sound_levels};
  for (const Name& source : old.sources) row.sources.push_back({source.id, source.name});
  return row;
}

Buffer old_bytes(const AsRun& row) {
  PlainRow old{.time = row.time,
               .production = {row.production.name, row.production.rate, row.production.routers},
               .output = {row.output.id, row.output.name},
               .cause = row.cause,
               .operator_name = row.operator_name,
               .sender = row.id.sender,
               .sequence = row.id.sequence,
               .sound_levels = row.sound_levels};
  for (const NameOfTheDay& source : row.sources) old.sources.push_back({source.id, source.name});
  return pack(old);
}

}  // namespace

std::optional<ProductionOfTheDay> read_old_production(Bytes record) {
  const auto old = unpack<OldProduction>(record);
  return old ? std::optional(present(*old)) : std::nullopt;
}

std::int32_t old_checksum(const AsRun& row) {
  const Buffer bytes = old_bytes(row);
  return static_cast<std::int32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

Id parked_rows_key() { return id_of("unsaved as-run rows"); }

Id held_back_key() { return id_of("as-run held back"); }

std::vector<Id> old_log_keys() {
  std::vector<Id> keys{parked_rows_key(), held_back_key()};
  for (const char* phrase :
       {"as-run productions", "as-run first sights", "as-run gaps", "as-run inventory", "as-run seals"})
    keys.push_back(id_of(phrase));
  return keys;
}

std::vector<AsRun> read_parked_rows(std::span<const Buffer> records) {
  std::vector<AsRun> rows;
  std::vector<Name> names;
  std::vector<OldProduction> productions;
  for (const Buffer& bytes : records) {
    for (const PlainRow& row : unpack<std::vector<PlainRow>>(bytes).value_or(std::vector<PlainRow>()))
      rows.push_back(present(row));
    const PackedRecord record = unpack<PackedRecord>(bytes).value_or(PackedRecord{});
    std::ranges::copy(record.new_names, std::back_inserter(names));
    std::ranges::copy(record.new_productions, std::back_inserter(productions));
    for (const PackedRow& packed : record.rows) {
      if (packed.production >= productions.size() || packed.names.size() < kNamesBeforeSources ||
          std::ranges::max(packed.names) >= names.size())
        continue;
      PlainRow row{
          packed.time,        productions[packed.production], names[packed.names[0]],      {},
          packed.cause,       names[packed.names[1]].name,    names[packed.names[2]].name, packed.sequence,
          packed.sound_levels};
      for (const std::uint32_t source : std::span(packed.names).subspan(kNamesBeforeSources))
        row.sources.push_back(names[source]);
      rows.emplace_back(present(row)).is_guess = packed.is_rebuilt;
    }
  }
  return rows;
}

void OldRowNumbers::count(const AsRun& row) {
  std::uint64_t& hash = volumes_[{day_of(row.time), row.production.name}].hash;
  const Buffer bytes = old_bytes(row);
  hash = XXH64(bytes.data(), bytes.size(), hash);
}

void OldRowNumbers::number(AsRun& row) {
  Tally& volume = volumes_.at({day_of(row.time), row.production.name});
  row.volume = VolumeId{volume.hash};
  row.number = ++volume.numbered;
}

std::vector<AsRun> number_old_rows(std::vector<AsRun> rows) {
  std::map<AsRunPlace, AsRun> best;
  for (AsRun& row : std::exchange(rows, {})) add_entry(best, std::move(row));
  OldRowNumbers numbers;
  for (const auto& [place, row] : best) numbers.count(row);
  for (auto& [place, row] : best) numbers.number(rows.emplace_back(std::move(row)));
  return rows;
}

}  // namespace framelock::migration
