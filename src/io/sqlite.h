// As much of SQLite as the store needs. Every failure is an exception.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>

#include "io/kept_file.h"
#include "wire/bytes.h"

struct sqlite3;
struct sqlite3_stmt;

namespace framelock {

/// What was read is wrong, or lies in a bad sector. Any other read that fails is a ReadFailure.
struct CorruptStore : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Statement {
 public:
  Statement(sqlite3* database, const std::string& sql);

  /// Starts it afresh with these parameters, which are numbers, text or bytes.
  Statement& with(const auto&... values) {
    reset();
    [[maybe_unused]] int place = 0;
    (bind(++place, values), ...);
    return *this;
  }
  /// Whether there is a row to read.
  bool step();
  std::int64_t number(int column);
  /// These two last until the next step.
  Bytes bytes(int column);
  std::string_view text(int column);

 private:
  void reset();
  void bind(int place, std::int64_t number);
  void bind(int place, std::string_view text);
  void bind(int place, Bytes bytes);

  sqlite3* database_;
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
};

/// A file that only this connection uses, and whose commits survive a power cut.
class Database {
 public:
  explicit Database(const std::filesystem::path& path);

  /// Makes the file take its space in steps, and give none back.
  void grow_by(int step_bytes);
  /// Writes the log out to about the size at which it starts again. A sync that makes a file longer must also
  /// wait for the file system's own records. Call it in a transaction that has written something.
  void lay_out_log(int bytes);
  /// Takes room on the disk for a log of every page that the file has room for, as far as the disk can
  /// spare it.
  void reserve_log();
  /// Moves the log into the file, if it can, so that the next commit has all of the log's room. Call it
  /// before a transaction has read or written anything.
  void restart_log();
  Statement prepare(const std::string& sql) { return {database_.get(), sql}; }
  /// For a statement that is run at every commit. It is parsed once, and must be stepped to its end.
  Statement& kept(const std::string& sql);
  void execute(const std::string& sql);
  /// The first column of the first row, or 0.
  std::int64_t number(const std::string& sql);
  /// Reads every page, and throws CorruptStore if they do not fit together.
  void check_integrity();
  /// Undoes a transaction that failed, and begins the next.
  void begin();
  /// Throws LostFile unless what it has saved is under the file's name.
  void commit();
  /// Whether the file or its log is lost, as a KeptFile is. It must then be opened again.
  bool is_lost();

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  std::map<std::string, Statement> kept_;
  bool has_journal_ = false;
};

}  // namespace framelock
