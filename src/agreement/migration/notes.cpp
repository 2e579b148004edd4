#include "migration/notes.h"

#include <fmt/core.h>

#include <fstream>

namespace framelock::migration {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFolder = ".last-good";

std::string key_of(const Show& show, Id node) {
  return fmt::format("{:08x}-{:08x}", static_cast<std::uint32_t>(id_of(show.name)),
                     static_cast<std::uint32_t>(node));
}

}  // namespace

Pins read_old_pins(const fs::path& state, const Show& show) {
  Pins pins;
  for (const auto& [id, node] : show.nodes) {
    if (node.role != Role::kReceiver) continue;
    std::ifstream lines(state / kFolder / (key_of(show, id) + ".destinations"));
    std::uint32_t flow = 0;
    for (DestinationNumber entry; lines >> flow >> entry.to >> entry.from >> entry.number;) {
      entry.flow = Id{flow};
      pins.destinations[id].push_back(entry);
    }
  }
  return pins;
}

fs::path last_good_file(const fs::path& state, const fs::path& show_file, const std::string& node) {
  const std::string key = fs::absolute(show_file).lexically_normal().string() + "\n" + node;
  return state / kFolder / fmt::format("{:016x}.toml", XXH3_64bits(key.data(), key.size()));
}

std::vector<fs::path> last_good_files(const fs::path& state, const fs::path& show_file, const Show& show) {
  std::vector<fs::path> copies;
  for (const auto& [id, node] : show.nodes) {
    const fs::path copy = last_good_file(state, show_file, node.name);
    if (std::error_code unknown; node.role == Role::kRouter && fs::exists(copy, unknown))
      copies.push_back(copy);
  }
  return copies;
}

void retire_last_good_files(const fs::path& state, const fs::path& show_file, const Show& show) {
  std::error_code ignored;  // Another router has been quicker.
  for (const fs::path& copy : last_good_files(state, show_file, show))
    fs::rename(copy, fs::path(copy).replace_extension("upgraded"), ignored);
}

void move_old_notes(const fs::path& state, const Show& show, Id node, const fs::path& home) {
  for (const std::string kind : {"incidents-", "holders-"}) {
    const std::string name = kind + key_of(show, node);
    std::error_code ignored;  // The next start tries again.
    if (!fs::exists(state / kFolder / name, ignored)) continue;
    fs::create_directories(home, ignored);
    fs::rename(state / kFolder / name, home / name, ignored);
  }
}

}  // namespace framelock::migration
