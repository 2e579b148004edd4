#include "io/store_file.h"

#include <fmt/core.h>

#include "migration/as_run.h"
#include "wire/codec.h"

namespace framelock {
namespace {

// A production's records have positions from 0, with no gap: these two, then its ticks.
constexpr std::int64_t kPapersPosition = 0;
constexpr std::int64_t kSnapshotPosition = 1;

std::uint32_t key_of(Id production) { return static_cast<std::uint32_t>(production); }

struct Head {
  schedule::Papers papers{};
  bool is_copy = false;
};

std::int64_t named_checksum(std::string_view name, Bytes bytes) {
  return record_checksum(id_of(name), -1, bytes);
}

}  // namespace

std::int64_t record_checksum(Id production, std::int64_t position, Bytes bytes) {
  const std::uint64_t seed = (std::uint64_t{key_of(production)} << 32) ^ static_cast<std::uint64_t>(position);
  return static_cast<std::int64_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed) >> 1);
}

StoreFile::StoreFile(const std::filesystem::path& path)
    : database_(path), version_(database_.number("PRAGMA user_version")) {
  database_.grow_by(kStoreStepBytes);
  // Some builds of SQLite fill freed pages with zeros, which doubles what a new snapshot puts in the log.
  database_.execute("PRAGMA secure_delete = OFF");
  if (version_ < 0 || version_ > kStoreVersion) {
    throw std::runtime_error(fmt::format(
        "it has format version {}, and this framelock reads only up to version {}. Run the framelock "
        "that wrote it, or remove it and let the router rejoin from its peers",
        version_, kStoreVersion));
  }
  if (version_ == 0 && database_.number("PRAGMA schema_version") != 0)
    throw CorruptStore("it has no version");
}

std::map<Id, std::vector<Buffer>> StoreFile::read_records() {
  std::map<Id, std::vector<Buffer>> productions;
  if (version_ == 0) return productions;
  database_.check_integrity();
  Statement rows =
      database_.prepare("SELECT production, position, checksum, bytes FROM records ORDER BY 1, 2");
  while (rows.step()) {
    const Id production{static_cast<std::uint32_t>(rows.number(0))};
    std::vector<Buffer>& records = productions[production];
    const std::int64_t position = std::ssize(records);
    const Bytes bytes = rows.bytes(3);
    if (rows.number(1) != position || rows.number(2) != record_checksum(production, position, bytes)) {
      throw CorruptStore("a record is missing, or fails its checksum");
    }
    records.emplace_back(bytes.begin(), bytes.end());
  }
  return productions;
}

std::map<Id, schedule::Stored> StoreFile::read() {
  std::map<Id, schedule::Stored> productions;
  for (const auto& [production, records] : read_records()) {
    const auto head = decode<Head>(records.front());
    if (!head) throw CorruptStore("a schedule's papers make no sense");
    schedule::Stored& stored = productions[production] = {.papers = head->papers, .is_copy = head->is_copy};
    if (std::ssize(records) <= kSnapshotPosition) continue;
    stored.snapshot = records[kSnapshotPosition];
    stored.ticks.assign(records.begin() + kSnapshotPosition + 1, records.end());
  }
  return productions;
}

RecordTable StoreFile::read_named() {
  RecordTable records;
  if (is_new()) return records;
  for (Statement rows = database_.prepare("SELECT name, checksum, bytes FROM named"); rows.step();) {
    const std::string name(rows.text(0));
    const Bytes bytes = rows.bytes(2);
    if (rows.number(1) != named_checksum(name, bytes)) throw CorruptStore("a record fails its checksum");
    records.put(name, Buffer(bytes.begin(), bytes.end()));
  }
  return records;
}

std::set<Id> StoreFile::old_keys() {
  std::set<Id> keys;
  if (version_ >= 5) return keys;
  for (const auto& [key, records] : read_records()) keys.insert(key);
  for (const Id key : migration::old_log_keys()) keys.erase(key);
  return keys;
}

void StoreFile::begin() {
  database_.begin();
  // SQLite restarts the log only after a commit, and on a full disk what is left of it may be too little.
  if (!std::exchange(has_committed_, false) && !is_new()) database_.restart_log();
  if (is_new()) make_tables();
}

void StoreFile::make_tables() {
  database_.execute(fmt::format(
      "CREATE TABLE IF NOT EXISTS records (production INTEGER, position INTEGER, checksum INTEGER, "
      "bytes BLOB, PRIMARY KEY (production, position)); "
      "CREATE TABLE IF NOT EXISTS named (name TEXT PRIMARY KEY, checksum INTEGER, bytes BLOB); "
      "PRAGMA user_version = {}",
      kStoreVersion));
}

void StoreFile::add(Id production, const schedule::Save& save) {
  put(production, kPapersPosition, encode(Head{save.papers, save.is_copy}));
  if (save.snapshot) {
    database_.execute(fmt::format("DELETE FROM records WHERE production = {} AND position > {}",
                                  key_of(production), kPapersPosition));
    put(production, kSnapshotPosition, *save.snapshot);
  }
  std::int64_t position = 0;
  Statement& last = database_.kept("SELECT max(position) FROM records WHERE production = ?");
  for (last.with(key_of(production)); last.step();) position = last.number(0);
  for (const Buffer& tick : save.ticks) put(production, ++position, tick);
}

void StoreFile::add(const RecordSave& save) {
  if (save.value) {
    database_.kept("REPLACE INTO named VALUES (?, ?, ?)")
        .with(save.name, named_checksum(save.name, *save.value), *save.value)
        .step();
  } else {
    database_.kept("DELETE FROM named WHERE name = ?").with(save.name).step();
  }
}

void StoreFile::put(Id production, std::int64_t position, Bytes bytes) {
  database_.kept("REPLACE INTO records VALUES (?, ?, ?, ?)")
      .with(key_of(production), position, record_checksum(production, position, bytes), bytes)
      .step();
}

void StoreFile::commit() {
  if (!std::exchange(is_log_laid_out_, true)) database_.lay_out_log(kStoreLogBytes);
  database_.commit();
  has_committed_ = true;
  version_ = kStoreVersion;
  // So on a full disk, a save fails only if the file itself has no room for it.
  database_.reserve_log();
}

}  // namespace framelock
