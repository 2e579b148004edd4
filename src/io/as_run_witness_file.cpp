#include "io/as_run_witness_file.h"

#include <spdlog/spdlog.h>

#include "show/private_file.h"

namespace framelock {

WitnessFile::WitnessFile(const std::filesystem::path& store, LogWitness& witness) {
  const std::filesystem::path file = store / "as-run-seen";
  std::string saved;
  try {
    if (std::filesystem::exists(file)) saved = read_private_file(file);
  } catch (const std::runtime_error& error) {
    spdlog::warn("the list of earlier routers is passed over: {}", error.what());
  }
  witness.keep(Buffer(saved.begin(), saved.end()), [this, file](const Buffer& seen) {
    saver_.save(file, [file, text = std::string(seen.begin(), seen.end())] { write_private_file(file, text); });
  });
}

}  // namespace framelock
