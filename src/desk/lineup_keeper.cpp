#include "desk/lineup_keeper.h"

#include <spdlog/spdlog.h>

#include "show/private_file.h"
#include "wire/packed.h"

namespace framelock {
namespace {

constexpr Duration kCheckPeriod = 500ms;

/// A file that is damaged is passed over, since routers and other desks may know as much.
Lineups read_lineups(const std::filesystem::path& file) try {
  if (!std::filesystem::exists(file)) return {};
  const std::string text = read_private_file(file);
  const auto lineups = unpack<Lineups>(Buffer(text.begin(), text.end()));
  if (!lineups || !is_well_formed(*lineups)) throw std::runtime_error(file.string() + " is damaged");
  return *lineups;
} catch (const std::runtime_error& error) {
  spdlog::warn("the list of earlier routers is passed over: {}", error.what());
  return {};
}

}  // namespace

LineupKeeper::LineupKeeper(const std::filesystem::path& store, DeskLineups& lineups)
    : file_(store / "as-run-routers"), lineups_(lineups) {
  lineups_.learn(read_lineups(file_));
  saved_ = lineups_.seen().get();
  thread_.every(kCheckPeriod, [this] { save_if_changed(); });
  thread_.start();
}

LineupKeeper::~LineupKeeper() {
  thread_.stop();
  save_if_changed();
}

void LineupKeeper::save_if_changed() try {
  const auto seen = lineups_.seen().get();
  if (seen == saved_) return;
  const Buffer bytes = pack(*seen);
  write_private_file(file_, std::string(bytes.begin(), bytes.end()));
  saved_ = seen;
} catch (const std::exception& error) {
  if (std::exchange(last_failure_, error.what()) != error.what())
    spdlog::error("the list of earlier routers is not saved: {}", error.what());
}

}  // namespace framelock
