#include "io/sqlite.h"

#include <sqlite3.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <functional>
#include <thread>
#include <utility>

#include "show/private_file.h"
#include "show/read_failure.h"

namespace framelock {
namespace {

constexpr int kPageBytes = 4096;
/// What the log's reserve leaves of a low disk, for tokens, pages and the last good show file.
constexpr sqlite3_int64 kLeftFreeBytes = 1 << 20;
/// Other routers' stores may be on that disk, and have yet to open. So of a low disk it takes only this part.
constexpr sqlite3_int64 kShareOfFreeRoom = 4;

/// The database's own file or its log, by the operation that gives it. Null if it is not open.
sqlite3_file* file_of(sqlite3* database, int operation) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(database, "main", operation, &file);
  return file != nullptr && file->pMethods != nullptr ? file : nullptr;
}

/// SQLite reports a read that the disk refused as damage, or as a finding of its integrity check. So its
/// files are opened through a layer that notes the refusal, for the `check` that follows.
struct Refusal {
  int error = 0;
  bool is_bad_sector = false;  ///< It was refused again and again, while another part of the file was given.
};
thread_local Refusal last_refusal;

/// SQLite's own, but for those that read, write and close.
struct WatchedMethods : sqlite3_io_methods {
  const sqlite3_io_methods* system = nullptr;
  mutable std::optional<KeptFile> kept;  ///< Of a database or its log.
};

const WatchedMethods& methods_of(sqlite3_file* file) {
  return *static_cast<const WatchedMethods*>(file->pMethods);
}

bool is_refused(int result) { return result != SQLITE_OK && result != SQLITE_IOERR_SHORT_READ; }

int watched_read(sqlite3_file* file, void* bytes, int count, sqlite3_int64 offset) {
  constexpr int kRetries = 10;
  constexpr std::chrono::milliseconds kPause{50};
  const auto read = std::bind_front(methods_of(file).system->xRead, file);
  const auto gives_another_part = [&] {
    char byte = 0;
    return !is_refused(read(&byte, 1, offset < 2L * kPageBytes ? 3L * kPageBytes : 0));
  };
  int result = read(bytes, count, offset);
  if (last_refusal.error != 0) return result;
  int retries = 0;
  for (; is_refused(result) && retries < kRetries && gives_another_part(); ++retries) {
    std::this_thread::sleep_for(kPause);
    result = read(bytes, count, offset);
  }
  if (is_refused(result)) {
    file->pMethods->xFileControl(file, SQLITE_FCNTL_LAST_ERRNO, &last_refusal.error);
    last_refusal.is_bad_sector = retries == kRetries;
  }
  return result;
}

int watched_write(sqlite3_file* file, const void* bytes, int count, sqlite3_int64 offset) {
  const WatchedMethods& methods = methods_of(file);
  return methods.kept->write([&] { return methods.system->xWrite(file, bytes, count, offset); });
}

int watched_truncate(sqlite3_file* file, sqlite3_int64 bytes) {
  const WatchedMethods& methods = methods_of(file);
  return methods.kept->write([&] { return methods.system->xTruncate(file, bytes); }, bytes);
}

int watched_control(sqlite3_file* file, int operation, void* argument) {
  const WatchedMethods& methods = methods_of(file);
  const auto control = [&] { return methods.system->xFileControl(file, operation, argument); };
  return operation == SQLITE_FCNTL_SIZE_HINT ? methods.kept->write(control) : control();
}

int watched_close(sqlite3_file* file) {
  const WatchedMethods& methods = methods_of(file);
  methods.kept.reset();
  return methods.system->xClose(file);
}

/// A file's methods are kept in the room behind what SQLite's own layer keeps of it.
int watched_open(sqlite3_vfs* /*layer*/, const char* name, sqlite3_file* file, int flags, int* flags_out) {
  sqlite3_vfs* system = sqlite3_vfs_find(nullptr);
  const int result = system->xOpen(system, name, file, flags, flags_out);
  if (result != SQLITE_OK) return result;
  auto* methods =
      new (reinterpret_cast<char*>(file) + system->szOsFile) WatchedMethods{*file->pMethods, file->pMethods};
  methods->xRead = watched_read;
  if (name != nullptr && (flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL)) != 0) {
    methods->kept.emplace(name);
    methods->xWrite = watched_write;
    methods->xTruncate = watched_truncate;
    methods->xFileControl = watched_control;
    methods->xClose = watched_close;
  }
  file->pMethods = methods;
  return result;
}

const char* watching_layer() {
  static sqlite3_vfs layer;
  static const char* const name = [] {
    layer = *sqlite3_vfs_find(nullptr);
    layer.zName = "watched";
    layer.szOsFile += sizeof(WatchedMethods);
    layer.xOpen = watched_open;
    sqlite3_vfs_register(&layer, 0);
    return layer.zName;
  }();
  return name;
}

int check(sqlite3* database, int result) {
  const Refusal refusal = std::exchange(last_refusal, {});
  // A commit that has ended well stands, though the checkpoint after it could not read.
  if (refusal.error != 0 && result != SQLITE_OK && result != SQLITE_DONE) {
    if (refusal.is_bad_sector) throw CorruptStore("the disk has a bad sector in it");
    throw ReadFailure("it cannot be read: " + std::generic_category().message(refusal.error));
  }
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return result;
  // In a fixed statement, a plain error means that the schema is damaged. Whoever makes one from a request
  // must confirm the damage.
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB || result == SQLITE_ERROR ||
      result == SQLITE_CONSTRAINT) {
    throw CorruptStore(sqlite3_errmsg(database));
  }
  throw std::runtime_error(sqlite3_errmsg(database));
}

}  // namespace

Statement::Statement(sqlite3* database, const std::string& sql)
    : database_(database), statement_(nullptr, sqlite3_finalize) {
  sqlite3_stmt* prepared = nullptr;
  check(database, sqlite3_prepare_v2(database, sql.c_str(), -1, &prepared, nullptr));
  statement_.reset(prepared);
}

bool Statement::step() { return check(database_, sqlite3_step(statement_.get())) == SQLITE_ROW; }

std::int64_t Statement::number(int column) { return sqlite3_column_int64(statement_.get(), column); }

Bytes Statement::bytes(int column) {
  const auto* start = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_.get(), column));
  return {start, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

std::string_view Statement::text(int column) {
  const auto* start = static_cast<const char*>(sqlite3_column_blob(statement_.get(), column));
  return {start, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

void Statement::reset() { sqlite3_reset(statement_.get()); }

void Statement::bind(int place, std::int64_t number) {
  check(database_, sqlite3_bind_int64(statement_.get(), place, number));
}

void Statement::bind(int place, std::string_view text) {
  check(database_, sqlite3_bind_text64(statement_.get(), place, text.data(), text.size(), SQLITE_TRANSIENT,
                                       SQLITE_UTF8));
}

void Statement::bind(int place, Bytes bytes) {
  check(database_,
        sqlite3_bind_blob64(statement_.get(), place, bytes.data(), bytes.size(), SQLITE_TRANSIENT));
}

Database::Database(const std::filesystem::path& path) : database_(nullptr, sqlite3_close) {
  sqlite3* opened = nullptr;
  const int result =
      sqlite3_open_v2(path.c_str(), &opened, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX,
                      watching_layer());
  database_.reset(opened);
  check(opened, result);
  // The cache is enough for a commit. SQLite's own 2 MB would fill with pages that the kernel has too.
  execute("PRAGMA locking_mode = EXCLUSIVE; PRAGMA cache_size = 32; PRAGMA schema_version");
  if (sqlite3_db_readonly(opened, "main") == 1 && access(path.c_str(), W_OK) == 0) {
    throw CorruptStore("its header forbids writing");
  }
}

void Database::grow_by(int step_bytes) {
  sqlite3_file_control(database_.get(), "main", SQLITE_FCNTL_CHUNK_SIZE, &step_bytes);
}

void Database::lay_out_log(int bytes) {
  execute("PRAGMA journal_size_limit = -1");  // It gives no room back.
  // The log starts again only after the commit that passes this mark.
  sqlite3_wal_autocheckpoint(database_.get(), bytes / kPageBytes * 7 / 8);
  sqlite3_file* log = file_of(database_.get(), SQLITE_FCNTL_JOURNAL_POINTER);
  sqlite3_int64 end = 0;
  if (log == nullptr || log->pMethods->xFileSize(log, &end) != SQLITE_OK) return;
  // Zeros fail a frame's checksum, so SQLite reads no further. A full disk is for the commit to report.
  constexpr std::array<char, kPageBytes> kZeros{};
  while (end < bytes && log->pMethods->xWrite(log, kZeros.data(), kZeros.size(), end) == SQLITE_OK)
    end += kZeros.size();
}

void Database::reserve_log() {
  // A page takes 24 bytes more in the log, and a commit may write its last page twice.
  constexpr sqlite3_int64 kFrameBytes = kPageBytes + 24;
  sqlite3_file* file = file_of(database_.get(), SQLITE_FCNTL_FILE_POINTER);
  sqlite3_file* log = file_of(database_.get(), SQLITE_FCNTL_JOURNAL_POINTER);
  sqlite3_int64 file_bytes = 0;
  if (file == nullptr || log == nullptr || file->pMethods->xFileSize(file, &file_bytes) != SQLITE_OK) return;
  sqlite3_int64 log_bytes = (file_bytes / kPageBytes + 2) * kFrameBytes;
  sqlite3_int64 taken_bytes = 0;
  if (log->pMethods->xFileSize(log, &taken_bytes) != SQLITE_OK || taken_bytes >= log_bytes) return;
  std::error_code unknown;
  const auto disk = std::filesystem::space(sqlite3_db_filename(database_.get(), "main"), unknown);
  if (!unknown && disk.capacity > 0) {
    const sqlite3_int64 room_bytes =
        taken_bytes + static_cast<sqlite3_int64>(disk.available) - kLeftFreeBytes;
    if (room_bytes < log_bytes + log_bytes / 2) log_bytes = room_bytes / kShareOfFreeRoom;
    if (log_bytes <= taken_bytes) return;
  }
  // SQLite takes a hint only for a file that grows in steps. If the disk is full, the next call tries again.
  int step_bytes = kPageBytes;
  log->pMethods->xFileControl(log, SQLITE_FCNTL_CHUNK_SIZE, &step_bytes);
  log->pMethods->xFileControl(log, SQLITE_FCNTL_SIZE_HINT, &log_bytes);
}

// If this fails, the log stays as it was, and the next commit may still fit.
void Database::restart_log() { sqlite3_wal_checkpoint(database_.get(), "main"); }

Statement& Database::kept(const std::string& sql) {
  return kept_.try_emplace(sql, database_.get(), sql).first->second;
}

void Database::execute(const std::string& sql) {
  check(database_.get(), sqlite3_exec(database_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

std::int64_t Database::number(const std::string& sql) {
  Statement statement = prepare(sql);
  return statement.step() ? statement.number(0) : 0;
}

void Database::check_integrity() {
  if (number("SELECT count(*) FROM pragma_integrity_check WHERE integrity_check != 'ok'") > 0)
    throw CorruptStore("its pages are damaged");
}

bool Database::is_lost() {
  return std::ranges::any_of(
      std::array{SQLITE_FCNTL_FILE_POINTER, SQLITE_FCNTL_JOURNAL_POINTER}, [&](int part) {
        sqlite3_file* file = file_of(database_.get(), part);
        return file != nullptr && methods_of(file).kept && methods_of(file).kept->is_lost();
      });
}

void Database::commit() {
  kept("COMMIT").with().step();
  if (is_lost()) throw LostFile(sqlite3_db_filename(database_.get(), "main"));
}

void Database::begin() {
  if (is_lost()) throw LostFile(sqlite3_db_filename(database_.get(), "main"));
  if (sqlite3_get_autocommit(database_.get()) == 0) execute("ROLLBACK");
  if (!has_journal_) {
    if (number("PRAGMA page_count") == 0) sync_folders_above(sqlite3_db_filename(database_.get(), "main"));
    execute("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 4194304");
  }
  has_journal_ = true;
  kept("BEGIN").with().step();
}

}  // namespace framelock
