#include "io/fact_file.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "io/as_run_store.h"
#include "migration/facts.h"
#include "wire/codec.h"
#include "wire/packed.h"

namespace framelock {
namespace {

constexpr std::int64_t kFormat = 2;
/// A disk that stays full must not fill the memory too. Rows that are left behind expire after the next
/// start.
constexpr std::size_t kMaxForgotten = 100'000;

std::vector<Fact> read_facts(Database& database, std::int64_t format) {
  std::vector<Fact> found;
  if (format == 0) return found;
  for (Statement rows = database.prepare("SELECT fact FROM facts"); rows.step();) {
    auto fact = format == kFormat ? decode<Fact>(rows.bytes(0)) : migration::read_format1_fact(rows.bytes(0));
    if (!fact) throw CorruptStore("a row cannot be read");
    found.push_back(*std::move(fact));
  }
  return found;
}

/// A row that is there stays, unless this version is higher.
void put(Database& database, const Fact& fact) {
  database
      .kept(
          "INSERT INTO facts VALUES (?, ?, ?) ON CONFLICT (id) DO UPDATE SET version = excluded.version, "
          "fact = excluded.fact WHERE excluded.version > version")
      .with(Bytes(pack(fact.id)), static_cast<std::int64_t>(fact.version), Bytes(encode(fact)))
      .step();
}

}  // namespace

FactFile::Outcome FactFile::save(const Facts& changed, const std::vector<FactId>& forgotten) {
  if (forgotten_.size() < kMaxForgotten)
    forgotten_.insert(forgotten_.end(), forgotten.begin(), forgotten.end());
  Outcome outcome;
  try {
    if (database_ && database_->is_lost()) {
      database_.reset();
      return {.is_new = true};
    }
    if (!database_) outcome.found = open();
    if (!changed.empty() || !forgotten_.empty()) write(changed);
  } catch (const CorruptStore& error) {
    spdlog::error("{} is damaged ({}), so it is set aside, and filled again from the other routers",
                  path_.string(), error.what());
    database_.reset();
    std::error_code failure;
    std::filesystem::rename(path_, path_.string() + ".corrupt", failure);
    outcome = {.failure = failure ? failure.message() : "", .is_new = true};
  } catch (const std::runtime_error& error) {
    outcome.failure = error.what();
  }
  return outcome;
}

std::vector<Fact> FactFile::open() {
  Database database(path_);
  const std::int64_t format = database.number("PRAGMA user_version");
  if (format > kFormat) throw std::runtime_error("a newer release wrote " + path_.string());
  std::vector<Fact> found = read_facts(database, format);
  database_ = std::move(database);
  return found;
}

void FactFile::write(const Facts& changed) {
  if (std::filesystem::space(path_.parent_path()).available < kScheduleRoomBytes)
    throw std::runtime_error("what is left of the disk is kept for the schedules");
  database_->begin();
  if (const std::int64_t format = database_->number("PRAGMA user_version"); format != kFormat) {
    const std::vector<Fact> older = read_facts(*database_, format);
    database_->execute(
        fmt::format("CREATE TABLE IF NOT EXISTS facts (id BLOB PRIMARY KEY, version INTEGER, fact BLOB); "
                    "DELETE FROM facts; PRAGMA user_version = {}",
                    kFormat));
    for (const Fact& fact : older) put(*database_, fact);
  }
  for (const FactId& id : forgotten_)
    database_->kept("DELETE FROM facts WHERE id = ?").with(Bytes(pack(id))).step();
  for (const FactPtr& fact : changed) put(*database_, *fact);
  database_->commit();
  forgotten_.clear();
}

}  // namespace framelock
